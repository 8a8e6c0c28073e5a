"""Refuses an ordering of JSON members that has one result as numbers and another as strings."""

import re
from collections.abc import Mapping, Sequence

import duckdb
import pyarrow.compute as pc

from scatterfit.config.features import InputType
from scatterfit.config.sql.analysis import list_member_orderings
from scatterfit.config.sql.program import Step
from scatterfit.data.expressions.queries import TypedArray, run_query
from scatterfit.errors import InvalidInputError

_STRING_MEMBER = re.compile(r" VARCHAR(?=[,)\[])")


def check_member_readings(
    step: Step, arguments: Sequence[TypedArray], types: Mapping[str, InputType], file_name: str
) -> None:
    """Like `check_readings`, for the string members of the structs with an `implied_name`."""
    names = step.expression.column_names
    object_indices = {
        index
        for index, name in enumerate(names)
        if not step.derived_names[index]
        and types[name].implied_name
        and _STRING_MEMBER.search(types[name].name)
    }
    for sql, column_indices in list_member_orderings(step.expression.sql) if object_indices else ():
        if not (indices := object_indices & column_indices):
            continue
        row_count = len(arguments[0].array)
        numbers = list(arguments)
        try:
            for index in indices:
                type_name = _STRING_MEMBER.sub(" DOUBLE", types[names[index]].name)
                cast = f"TRY_CAST(c0 AS {type_name})"
                numbers[index] = run_query(cast, [arguments[index]], row_count)
            results = [run_query(sql, items, row_count).array for items in (arguments, numbers)]
        except duckdb.Error:  # A literal rules out numbers, or `sql` has a lambda's parameter.
            continue
        if pc.not_equal(*results).true_count:
            raise InvalidInputError(
                f"{file_name}: {step.key}: an ordering of the members of {names[min(indices)]!r} "
                "has one result as numbers and another as strings; convert them with "
                "TRY_CAST(... AS DOUBLE) or with ::VARCHAR"
            )
