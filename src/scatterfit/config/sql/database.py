"""The in-memory DuckDB database that parses and evaluates expressions (journal/sql-engine.md)."""

from functools import cache

import duckdb

_MAX_PARSER_DEPTH = 100
"""Keeps the parser's recursion within Python's. The allowlist has a lower limit."""


def open_connection() -> duckdb.DuckDBPyConnection:
    """Return a connection for one thread. Its queries run in the calling thread."""
    return _open_database().cursor()


@cache
def _open_database() -> duckdb.DuckDBPyConnection:
    database = duckdb.connect(
        config={
            "threads": 1,
            "async_threads": 0,
            "enable_external_access": False,
            "autoinstall_known_extensions": False,
            "autoload_known_extensions": False,
            "python_enable_replacements": False,
            # A projection gains nothing from it, and planning is most of a small batch's time.
            "enable_optimizer": False,
            "max_expression_depth": _MAX_PARSER_DEPTH,
        }
    )
    # Both default to the settings of the machine.
    database.execute(
        "SET GLOBAL TimeZone = 'UTC'; SET GLOBAL Calendar = 'gregorian'; "
        "SET GLOBAL error_on_division_by_zero = false; SET lock_configuration = true"
    ).fetchall()
    return database
