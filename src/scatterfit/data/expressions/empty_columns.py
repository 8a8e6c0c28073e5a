"""Gives a column without a sampled value the type that the rest of its expression implies."""

from collections.abc import Collection, Mapping, Sequence
from contextlib import suppress
from functools import reduce

import duckdb
import pyarrow as pa
from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.config.features import InputType
from scatterfit.config.sql.members import list_integer_columns
from scatterfit.config.sql.operands import list_column_uses
from scatterfit.config.sql.program import Step
from scatterfit.data.expressions.detection import NULL_TYPE
from scatterfit.data.expressions.queries import TypedArray, parse_type, run_query, unify_types

_UNINFORMATIVE_TYPES = (None, NULL_TYPE, "INTERVAL")
"""An interval is usually added to a time."""


def rank_empty_types(
    step: Step,
    options: Mapping[str, list[InputType]],
    empty_names: Collection[str],
    derived_types: Mapping[str, str | None],
    float_names: Collection[str],
) -> dict[str, list[InputType]]:
    """Return the `options` of `empty_names`, starting with one that changes no other column.

    For `float_names`, DOUBLE replaces BIGINT. In a condition, a timestamp also replaces DATE.
    """
    sql, names = step.expression.sql, step.expression.column_names
    type_names = [
        derived_types[derived]
        if derived
        else None
        if name in empty_names
        else options[name][0].name
        for name, derived in zip(names, step.derived_names, strict=True)
    ]
    wider_types = {"BIGINT": "DOUBLE"}
    if bind_type(sql, type_names) == "BOOLEAN":
        wider_types["DATE"] = "TIMESTAMP WITH TIME ZONE"
    ranked = {}
    for index, name in enumerate(names):
        if step.derived_names[index] or name not in empty_names:
            continue
        groups = [
            group
            for use in list_column_uses(sql, False)
            for group in use.operand_groups
            if use.column_index == index
        ]
        operand_types = _list_operand_types(groups, type_names)
        preferred = [*operand_types, *(option.name for option in options[name])]
        if name in float_names:
            preferred = [n for kind in preferred for n in (wider_types.get(kind, kind), kind)]
        for kind in dict.fromkeys(preferred):
            trial = [*type_names[:index], kind, *type_names[index + 1 :]]
            if bind_type(sql, trial) and not any(_has_invalid_literal(g, trial) for g in groups):
                type_names[index] = kind
                break
        else:  # Another column needs another type too.
            kind = preferred[0]
        others = [other for other in options[name] if other.name != kind]
        ranked[name] = [replace(options[name][0], name=kind), *others]
    return ranked


def list_float_columns(steps: Sequence[Step], config: DataConfig) -> dict[str, set[str]]:
    """Return by `Step.key` the columns whose integers give the job the same values as floats."""
    exact_names = {name for cross in config.crosses for name in cross}.difference(config.numeric)
    exact_names.update(filter(None, (config.row_id, config.time)))
    exact_names.update(config.categorical, config.segments)
    float_names = {}
    for step in reversed(steps):
        uses = list_column_uses(step.expression.sql, step.name not in exact_names)
        indices = {use.column_index for use in uses if not use.accepts_floats}
        exact_names.update(filter(None, (step.derived_names[index] for index in indices)))
        names = enumerate(step.expression.column_names)
        float_names[step.key] = {name for index, name in names if index not in indices}
    return float_names


def list_digit_columns(steps: Sequence[Step], config: DataConfig) -> dict[str, set[str]]:
    """Return by `Step.key` the columns whose integers give the job the same values as strings."""
    integer_names = {None, config.row_id, config.time, config.weight}
    integer_names.update(config.numeric, config.label_names)
    digit_names = {}
    for step in reversed(steps):
        indices, unified = list_integer_columns(step.expression.sql, step.name not in integer_names)
        integer_names.update(step.derived_names[index] for index in indices | unified)
        names = enumerate(step.expression.column_names)
        digit_names[step.key] = {name for index, name in names if index not in indices}
    return digit_names


def widen_empty_integers(
    step: Step,
    options: Mapping[str, list[InputType]],
    empty_names: Collection[str],
    derived_types: Mapping[str, str | None],
    digit_names: Collection[str],
) -> dict[str, list[InputType]]:
    """Return `options` that start with strings for the integers of `digit_names`, if one is empty.

    The later values of `user_uuid` in `coalesce(user_uuid, user_id)` need not be integers.
    """
    widened = {
        name: [InputType("VARCHAR", types[0].is_text, has_integers=True), *types]
        for name, types in options.items()
        if name in digit_names and types[0].name in ("BIGINT", "HUGEINT") and len(types) > 1
    }
    columns = zip(step.expression.column_names, step.derived_names, strict=True)
    ranked = {**options, **widened}
    type_names = [derived_types[other] if other else ranked[n][0].name for n, other in columns]
    is_valid = widened.keys() & empty_names and bind_type(step.expression.sql, type_names)
    return widened if is_valid else {}


def bind_type(sql: str, type_names: Sequence[str | None]) -> str | None:
    """Return the type of `sql`, or None if it is invalid. A column without a type is NULL."""
    try:
        return run_query(sql, [TypedArray(pa.nulls(0), name) for name in type_names], 0).type_name
    except (duckdb.Error, pa.ArrowException):
        return None


def _has_invalid_literal(sql: str, type_names: Sequence[str | None]) -> bool:
    """The engine casts the literal in `nullif(x, '-')` only for a row in which x has a value."""
    try:
        run_query(sql, [TypedArray(pa.nulls(1), name) for name in type_names], 1)
    except (duckdb.Error, pa.ArrowException) as error:
        return isinstance(error, duckdb.ConversionException)
    return False


def _list_operand_types(groups: Sequence[str], type_names: Sequence[str | None]) -> list[str]:
    """Return the types of the `groups` of operands around a column, their common type first."""
    bound = (bind_type(group, type_names) for group in groups)
    names = [str(name) for name in bound if name not in _UNINFORMATIVE_TYPES]
    names = [name.replace(NULL_TYPE, "VARCHAR") for name in names]
    with suppress(duckdb.Error):
        names = [reduce(unify_types, names), *names] if names else []
    return [_widen_number_type(name, name in type_names) for name in names]


def _widen_number_type(name: str, is_column_type: bool) -> str:
    """The digits of a literal are no limit, and neither is the width of another integer."""
    if name.endswith("[]"):
        return f"{_widen_number_type(name[:-2], is_column_type)}[]"
    kind = parse_type(name).id
    if kind == "decimal" and not is_column_type:
        return "DOUBLE"
    return unify_types(name, "BIGINT") if kind.endswith(("int", "integer")) else name
