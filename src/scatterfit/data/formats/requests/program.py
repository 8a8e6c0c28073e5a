"""Describes a feature spec in the arrays that `hash_request` takes."""

from typing import NamedTuple

import numpy as np

from scatterfit.config.features import FeatureSpec, Field
from scatterfit.data.features.bins import round_boundaries
from scatterfit.data.features.lists import SHARED_HASH_KEY, sort_members
from scatterfit.data.features.notations import get_value_mask
from scatterfit.data.formats.requests import hashing
from scatterfit.data.formats.requests.decoding import Integers
from scatterfit.kernels.arrays import Floats


class HashProgram(NamedTuple):
    uses: Integers
    fields: Integers
    boundaries: Floats
    bin_indices: Integers


class _Use(NamedTuple):
    name: str
    role: int
    hash_key: int


def list_hashed_names(features: FeatureSpec) -> list[str]:
    """Return the columns of the program in order. They may be derived."""
    return list(dict.fromkeys(name for f in features.fields for name in f.members or [f.name]))


def compile_program(features: FeatureSpec) -> HashProgram:
    numeric_fields = {field.name: field for field in features.fields if field.kind == "numeric"}
    indices: dict[_Use, int] = {}
    width = max(len(field.members) or 1 for field in features.fields)
    fields = np.zeros((len(features.fields), 3 + width), np.int64)
    for row, field in zip(fields, features.fields, strict=True):
        own = [indices.setdefault(use, len(indices)) for use in _list_uses(field, numeric_fields)]
        row[: 3 + len(own)] = field.is_list, field.hash_key if field.members else -1, len(own), *own
    names = list_hashed_names(features)
    uses = np.zeros((len(indices), hashing.USE_SIZE), np.int64)
    boundaries: list[float] = []
    bin_indices: list[int] = []
    for row, (name, role, hash_key) in zip(uses, indices, strict=True):
        masks = (get_value_mask(features, name, refuses_lists) for refuses_lists in (True, False))
        row[: hashing.IS_CANONICAL] = names.index(name), role, hash_key, *masks
        if role == hashing.NUMERIC:
            field = numeric_fields[name]
            rules = features.version > 1, features.get_value_rules(name).time_unit
            cycle = field.cycle_hour_count, field.units_per_hour
            row[hashing.IS_CANONICAL :] = *rules, len(boundaries), len(field.boundaries), *cycle
            boundaries += [*round_boundaries(field.boundaries), np.inf]
            bin_indices += field.get_bin_indices()
    return HashProgram(uses, fields, np.array(boundaries, "f4"), np.array(bin_indices, "i8"))


def _list_uses(field: Field, numeric_fields: dict[str, Field]) -> list[_Use]:
    role = hashing.ELEMENTS if field.is_list else hashing.CATEGORICAL
    if field.kind != "cross":
        role = hashing.NUMERIC if field.kind == "numeric" else role
        return [_Use(field.name, role, field.hash_key)]
    return [
        _Use(name, hashing.NUMERIC, numeric_fields[name].hash_key)
        if name in numeric_fields
        else _Use(name, role, SHARED_HASH_KEY)
        for name in sort_members(field)
    ]
