"""The stored form of what tasks have counted. `data/profile/` computes and decodes it."""

from collections.abc import Collection
from typing import Any, Literal, NamedTuple

InputProfile = dict[str, Any]
"""The JSON value of each `ProfileMember` by its name. A member that counted nothing is absent."""


class ObservedValues(NamedTuple):
    """One of `RowBatch.observations`: texts that belong in a field of the `FeatureSpec`."""

    kind: Literal["fractions", "json_keys", "null_words", "object_paths"]
    column_name: str
    values: Collection[str]
