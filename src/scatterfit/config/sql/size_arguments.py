"""Refuses the sizes that the parser's estimate misses, which adds up the digits of a literal.

Only new jobs are checked, so that stored runs and exports with such an expression still open.
"""

import re

from scatterfit.config.sql.allowlist import SIZE_ARGUMENTS
from scatterfit.config.sql.trees import get_function_name, get_literal, iterate_nodes, parse_tree

_WIDTH_ARGUMENTS = {
    "printf": re.compile(r"(?:[^%]|%[^a-zA-Z%*]*+[a-zA-Z%])*+%[^a-zA-Z%*]*+\*"),
    "format": re.compile(r"(?:[^{]|\{\{|\{[^{}]*+\})*+\{[^{}]++\{"),
}
"""Match a format string that takes a width or a precision from a further argument."""
_OTHER_NOTATION = re.compile(r"[\s\d.+-]*+[_a-zA-Z]")
"""Matches numbers such as 1_000, 1e5 and 0xff."""


def check_size_arguments(sql: str, key: str) -> None:
    """Raise `ValueError` unless the expression `key` states each size in decimal digits."""
    for node in iterate_nodes(parse_tree(sql)):
        name = get_function_name(node)
        for argument in node["arguments"][SIZE_ARGUMENTS[name]] if name in SIZE_ARGUMENTS else ():
            literal = get_literal(argument["expression"]) or ""
            if _WIDTH_ARGUMENTS.get(name, _OTHER_NOTATION).match(literal):
                raise ValueError(
                    f"{key}: the size of {name!r} must be a literal of decimal digits, unlike "
                    f"{literal!r:.40}"
                )
