"""The base class and the value types of all settings tables."""

from typing import Annotated

import msgspec

PositiveInt = Annotated[int, msgspec.Meta(gt=0)]
PositiveFloat = Annotated[float, msgspec.Meta(gt=0, le=1e12)]
Seed = Annotated[int, msgspec.Meta(ge=0, lt=2**32)]


class ConfigSection(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """An immutable TOML table in which an unknown key is an error."""
