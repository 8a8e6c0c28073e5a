"""The messages of the lookups' exchange: Arrow columns as compressed bytes."""

from collections.abc import Sequence

from scatterfit.preparation.lookups.loading import TableRows


def encode_table_rows(parts: Sequence[TableRows]) -> bytes:
    return b""
