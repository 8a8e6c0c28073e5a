"""Relates the members of a JSON object to the steps that read them, and to a base's types."""

import json
from collections.abc import Iterator, Sequence
from typing import Any

import duckdb
from duckdb.sqltypes import DuckDBPyType

from scatterfit.config.sql.analysis import mentions_name
from scatterfit.config.sql.members import MemberRead, MemberUse, list_member_reads
from scatterfit.config.sql.program import Step
from scatterfit.data.expressions.queries import parse_type


def trace_member_reads(step: Step, name: str, steps: Sequence[Step]) -> Iterator[MemberRead]:
    """Yield what `step` may select of its column `name`, and what `steps` select of its result."""
    later_reads: list[MemberRead] = []
    for other in steps:
        if step.name and step.name in other.derived_names:
            column = other.expression.column_names[other.derived_names.index(step.name)]
            later_reads += trace_member_reads(other, column, steps)
    later_uses = {read.use for read in later_reads if not read.path}
    result_uses: list[MemberUse] = ["value"]
    result_uses += ["string"] if later_uses & {"string", "string_cast"} else []
    for read in list_member_reads(step.expression.sql):
        if read.column_index is None or step.expression.column_names[read.column_index] == name:
            uses: list[MemberUse] = result_uses if read.use == "result" else [read.use]
            yield from (read._replace(use=use) for use in uses)
    yield from (read._replace(column_index=None) for read in later_reads if read.path)


def inherit_members(
    base_name: str, type_name: str, structure: str, keeps_all: bool, new_sql: str = ""
) -> str:
    """Return a struct type with the member types of `base_name` and of `type_name`.

    A member that has only nulls in the base's `structure` has its type in `type_name`, unless that
    is a time. Any other keeps its type in `base_name`, but without `keeps_all` only VARCHAR or
    JSON, which hold every value. With `keeps_all` the members are those of `base_name`, followed by
    the others that `new_sql` names.
    """

    def merge_types(old: DuckDBPyType, new: DuckDBPyType, sampled: Any) -> DuckDBPyType:
        if old.id == new.id == "list":
            element = sampled[0] if isinstance(sampled, list) else sampled
            old_child, new_child = (_get_children(kind)["child"] for kind in (old, new))
            return duckdb.list_type(merge_types(old_child, new_child, element))
        if old.id == new.id == "struct":
            old_members, new_members = _get_children(old), _get_children(new)
            kinds = sampled if isinstance(sampled, dict) else {}
            merged = {
                key: merge_types(old_members[key], new_members[key], kinds.get(key))
                for key in old_members.keys() & new_members.keys()
            }
            old_keys = set(map(str.casefold, old_members))
            added = {
                key: kind
                for key, kind in new_members.items()
                if key.casefold() not in old_keys and mentions_name(new_sql, key)
            }
            return duckdb.struct_type((old_members | added if keeps_all else new_members) | merged)
        # The base may have inherited VARCHAR from an ancestor whose rows had times.
        if sampled == "NULL" and str(old) == "VARCHAR" and not new.id.startswith(("date", "time")):
            return new
        return old if keeps_all or old.id == "varchar" else new

    types = parse_type(base_name), parse_type(type_name)
    merged_type = merge_types(*types, json.loads(structure or "{}"))
    return base_name if str(merged_type) == str(types[0]) else str(merged_type)


def _get_children(kind: DuckDBPyType) -> dict[str, Any]:
    return dict(kind.children)
