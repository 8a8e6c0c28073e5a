"""Guesses the key, the time and the features of a lookup table from its columns' names."""

import re
from collections.abc import Mapping

import pyarrow as pa

from scatterfit.data.schema import format_names
from scatterfit.errors import InvalidInputError
from scatterfit.service.first_job.roles import TIME_ROLE, choose_role, split_words

_KEY = re.compile(r"(.* )?(id|uuid|key|sku)")
_VERSION_TIME = re.compile(
    r"(last )?(updated?|modified|changed|valid|effective|version|snapshot|as of)"
    r"( (at|on|from|time|date|timestamp))?|(event )?(time|timestamp|ts)|date|dt"
)
"""Unlike `created_at` or `birth_date`, such a column says when the other values were true."""


def choose_key(
    name: str, file_name: str, rows: Mapping[str, pa.Field], table: Mapping[str, pa.Field]
) -> dict[str, str]:
    """Return `data.lookups.NAME.keys`. `rows` and `table` are the fields of both sides."""
    row_names = {split_words(column): column for column in rows}
    table_names = {split_words(column): column for column in table}
    words = split_words(name)
    for key in (f"{words} id", f"{words.removesuffix('s')} id"):
        if key in row_names and (column := table_names.get(key, table_names.get("id"))):
            return {row_names[key]: column}
    keys = [key for key in table_names if key in row_names and key != "id" and _KEY.fullmatch(key)]
    if len(keys) != 1:
        raise InvalidInputError(
            f"{file_name}: cannot tell which of {format_names(list(table))} is the key of the "
            f"lookup {name!r}; name the lookup after the rows' key, such as 'item' for 'item_id', "
            f"or write a job file with data.lookups.{name}.keys"
        )
    return {row_names[keys[0]]: table_names[keys[0]]}


def list_version_times(table: Mapping[str, pa.Field]) -> list[str]:
    """Return the columns that may be `data.lookups.NAME.time`."""
    return [
        name
        for name, field in table.items()
        if choose_role(field) == TIME_ROLE and _VERSION_TIME.fullmatch(split_words(name))
    ]
