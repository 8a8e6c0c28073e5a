"""Keeps the latest versions of a lookup table in memory for a server."""

import time
from collections.abc import Sequence
from typing import NamedTuple

from scatterfit.config.data import DataConfig
from scatterfit.core.input_files import InputFile
from scatterfit.core.lookups import LookupRows
from scatterfit.core.rows import RowOptions
from scatterfit.data.features.columns import get_features
from scatterfit.data.schema import list_lookup_columns
from scatterfit.errors import InvalidInputError
from scatterfit.models.serving.lookup_tables import check_table_values, read_listed_table
from scatterfit.models.serving.serving_input import FileOpener

RETRY_SECONDS = 300.0
"""A table that was refused is read again only this late, unless its files change."""


class _LoadedTable(NamedTuple):
    table: LookupRows
    files: list[InputFile]
    reading: object
    """Equal for two models that read the same values from a table, and accept the same ones."""


class _Refusal(NamedTuple):
    files: list[InputFile]
    reading: object
    message: str
    retry_time: float


class TableFollower:
    """Used by one thread at a time."""

    def __init__(self, name: str, patterns: Sequence[str], open_files: FileOpener) -> None:
        self.name = name
        self.patterns = patterns
        self._open_files = open_files
        self._loaded: _LoadedTable | None = None
        self._last_files: list[InputFile] = []
        self._refusal: _Refusal | None = None

    def get_table(self, config: DataConfig) -> LookupRows | None:
        """Return the loaded table, if it has what the model with `config` reads."""
        loaded = self._loaded
        return loaded.table if loaded and loaded.reading == self._describe_reading(config) else None

    def refresh_table(self, config: DataConfig, options: RowOptions) -> bool:
        """Load the table if its files or the model's columns have changed, and return whether.

        A directory may be half written, so a change counts once two polls have listed the same
        files. After an error, the earlier table stays.
        """
        reading = self._describe_reading(config)
        with self._open_files(self.patterns) as listed:
            is_stable = listed.files == self._last_files
            self._last_files = listed.files
            loaded = self._loaded
            if (
                loaded
                and loaded.reading == reading
                and (listed.files == loaded.files or not is_stable)
            ):
                return False
            if refusal := self._refusal:
                is_recent = time.monotonic() < refusal.retry_time
                if is_recent and (refusal.files, refusal.reading) == (listed.files, reading):
                    raise InvalidInputError(refusal.message)
            column_names = list_lookup_columns(config, has_label=False)[self.name]
            try:
                table = read_listed_table(config, self.name, column_names, listed, True)
                check_table_values(config, options, table)
            except InvalidInputError as error:
                retry_time = time.monotonic() + RETRY_SECONDS
                self._refusal = _Refusal(listed.files, reading, str(error), retry_time)
                raise
        with self._open_files(self.patterns) as later:
            if later.files != listed.files and loaded:
                raise InvalidInputError(
                    f"data.lookups.{self.name}: the table changed while it was read"
                )
        self._loaded = _LoadedTable(table, listed.files, reading)
        return True

    def _describe_reading(self, config: DataConfig) -> object:
        column_names = list_lookup_columns(config, has_label=False).get(self.name)
        lengths = {field.name: field.vector.length for field in get_features(config).vector_fields}
        return config.lookups.get(self.name), column_names, lengths, config.numeric, config.derived
