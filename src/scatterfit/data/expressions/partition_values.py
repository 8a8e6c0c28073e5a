"""Tells decimal numbers from versions by all values of a partition key. `2.1` is not `2.10`."""

import re
from collections.abc import Collection
from decimal import Decimal
from itertools import product

from scatterfit.config.sql.syntax import Expression
from scatterfit.data.expressions.comparisons import list_column_comparisons
from scatterfit.errors import InvalidInputError

_FRACTION = re.compile(r"[0-9]+\.[0-9]+")
_PADDED_FRACTION = re.compile(r"[0-9]+\.0[0-9]+")


def needs_numeric_equality(expression: Expression, name: str, values: Collection[str]) -> bool:
    """Return whether a literal such as '2' means one of `values`, `2.0`, and no versions merge."""
    literals = {
        text for other in list_column_comparisons(expression, name) for text in other.strings
    }
    fractions = set(filter(_FRACTION.fullmatch, literals.union(values)))
    numbers = set(map(Decimal, fractions))
    integers = map(Decimal, filter(str.isdecimal, literals))
    return len(numbers) == len(fractions) and not numbers.isdisjoint(integers)


def check_version_order(expression: Expression, name: str, values: Collection[str]) -> None:
    """Refuse a filter whose result depends on whether `values` are versions, if they may be.

    A value such as `2.05` shows that they are numbers.
    """
    if any(map(_PADDED_FRACTION.fullmatch, values)):
        return
    orderings = [other for other in list_column_comparisons(expression, name) if other.is_ordering]
    literals = [(text, other.is_lower_bound) for other in orderings for text in other.strings]
    for value, (literal, is_lower_bound) in product(sorted(values), literals):
        if _has_two_orders(value, literal) or (
            _has_two_orders(literal, value) and not is_lower_bound
        ):
            raise InvalidInputError(
                f"data.filter: the partition {name}={value} and {literal!r} have one order as "
                f"numbers and another as versions. Compare with the number {literal}, or compare "
                f"string_split({name}, '.')::INTEGER[] with {_parse_version(literal)}"
            )


def _has_two_orders(text: str, other: str) -> bool:
    """Return whether `text` is less than `other` either as a number or as a version."""
    if not (_FRACTION.fullmatch(text) and _FRACTION.fullmatch(other)):
        return False
    return (Decimal(text) < Decimal(other)) != (_parse_version(text) < _parse_version(other))


def _parse_version(text: str) -> list[int]:
    return list(map(int, text.split(".")))
