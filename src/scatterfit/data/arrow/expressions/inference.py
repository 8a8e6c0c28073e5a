"""Chooses the type of each column that an expression reads.

Text, JSON and partition directories declare no types. So a column of strings gets the narrowest
type that holds all its sampled values and with which the expressions can be evaluated.
"""

from collections.abc import Mapping, Sequence
from itertools import islice, product

import pyarrow as pa
import pyarrow.compute as pc

from scatterfit.config.sql.program import Step, list_input_names
from scatterfit.data.arrow.columns import STRING_TYPES, ColumnTypeError
from scatterfit.data.arrow.expressions.conversion import LIST_SUFFIX, convert_column
from scatterfit.data.arrow.expressions.evaluation import evaluate_steps
from scatterfit.data.arrow.lists import is_list_type
from scatterfit.data.features.columns import ExpressionError

MAX_TRIAL_COUNT = 256
"""The combinations of types that are tried for one expression."""

_TYPE_NAMES = ("integer", "float", "boolean", "date", "timestamp", "string")
_DECLARED_TYPE_NAMES = (
    (pa.types.is_boolean, "boolean"),
    (pa.types.is_floating, "float"),
    (pa.types.is_decimal, "float"),
    (pa.types.is_timestamp, "timestamp"),
)
"""The stored types that a narrower type would misrepresent, even if it holds the sample."""


def infer_column_types(
    steps: Sequence[Step], declared_types: Mapping[str, str], failures: Sequence[ExpressionError]
) -> dict[str, str]:
    """Return types with which `steps` succeed on the samples of `failures`, if there are any."""
    candidates = {
        name: [declared_types[name]]
        if name in declared_types
        else _list_candidates([failure.sample[name] for failure in failures])
        for name in list_input_names(steps)
    }
    types = {name: type_names[0] for name, type_names in candidates.items()}
    while (index := _count_valid_steps(steps, types, failures)) < len(steps):
        names = steps[index].input_names
        combinations = islice(product(*(candidates[name] for name in names)), MAX_TRIAL_COUNT)
        trials = (types | dict(zip(names, choice, strict=True)) for choice in combinations)
        better = next((t for t in trials if _count_valid_steps(steps, t, failures) > index), None)
        if better is None:
            break
        types = better
    return types


def _count_valid_steps(
    steps: Sequence[Step], types: Mapping[str, str], failures: Sequence[ExpressionError]
) -> int:
    """Return the index of the first step that fails on any sample, or the number of steps."""
    count = len(steps)
    for failure in failures:
        rows = range(len(next(iter(failure.sample.values()))))
        try:
            for _ in evaluate_steps(steps, types, failure.sample, rows, ""):
                pass
        except ExpressionError as error:
            count = min(count, error.step_index)
    return count


def _list_candidates(arrays: Sequence[pa.Array]) -> list[str]:
    """Return the types that hold all values, the preferred one first."""
    if any(is_list_type(array.type) for array in arrays):
        elements = [array.flatten() for array in arrays if is_list_type(array.type)]
        return [name + LIST_SUFFIX for name in _list_scalar_candidates(elements)]
    names = _list_scalar_candidates(arrays)
    has_values = any(array.null_count < len(array) for array in arrays)
    return names if has_values else names + [name + LIST_SUFFIX for name in names]


def _list_scalar_candidates(arrays: Sequence[pa.Array]) -> list[str]:
    arrays = [array.dictionary if pa.types.is_dictionary(array.type) else array for array in arrays]
    names = [name for name in _TYPE_NAMES if all(_is_convertible(a, name) for a in arrays)]
    strings = [array for array in arrays if array.type in STRING_TYPES]
    if "string" in names and any(map(_has_unrecoverable_digits, strings)):
        names[-1] = "verbatim"
        if "integer" not in names and "float" in names and any(map(_has_long_integers, strings)):
            names.remove("float")
    preferred = [
        name
        for has_type, name in _DECLARED_TYPE_NAMES
        if name in names and any(has_type(array.type) for array in arrays)
    ]
    if any(_has_match(array, r"^(?i:true|false)$") for array in strings) and "boolean" in names:
        preferred.append("boolean")
    if {"integer", "float"} <= set(names):  # Floats would hide an overflow and lose digits.
        names.remove("float")
    return list(dict.fromkeys(preferred + names)) or ["string"]


def _is_convertible(array: pa.Array, type_name: str) -> bool:
    try:
        # A failing cast is slow for every value, so a few values go first.
        convert_column(array[:16], type_name)
        convert_column(array, type_name)
    except ColumnTypeError:
        return False
    return True


def _has_unrecoverable_digits(strings: pa.Array) -> bool:
    """Return whether reading the strings as numbers would change them."""
    return _has_match(strings, r"^(\+\d+|0\d+|\d+\.\d*)$") or _has_long_integers(strings)


def _has_long_integers(strings: pa.Array) -> bool:
    return _has_match(strings, r"^-?\d{19,}$")


def _has_match(strings: pa.Array, pattern: str) -> bool:
    return bool(pc.match_substring_regex(strings.cast(pa.large_binary()), pattern).true_count)
