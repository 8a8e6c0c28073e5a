"""What the spec stores for the tables of `data.lookups`. Imports no kernel."""

from collections.abc import Mapping

import msgspec

from scatterfit.config.data import Format
from scatterfit.config.lookups import list_read_lookups
from scatterfit.core.input_files import InputFile, TimeKind
from scatterfit.data.dataset import Dataset
from scatterfit.data.formats.interface import Layout
from scatterfit.preparation.join.spec import KeyInput

THREAD_COUNT = 2
"""The messages that a task of the exchange encodes or decodes at once."""


class Demand(msgspec.Struct, frozen=True, kw_only=True):
    """What a sample of the training rows asks of a table. Only the planner uses it."""

    row_count: int
    distinct_count: int
    singleton_count: int
    """The keys that only one of those rows has."""
    key_layout: Layout
    """Of the rows' files, for the columns that the exchange reads."""

    def estimate_key_count(self, row_count: float) -> float:
        """Return the distinct keys of `row_count` rows, by a power law with the sample's slope.

        The slope falls as the rows grow, so this is too high for far more rows than the sample's.
        """
        if not self.distinct_count:
            return row_count
        exponent = self.singleton_count / self.distinct_count
        return min(row_count, self.distinct_count * (row_count / self.row_count) ** exponent)


class LookupInput(KeyInput, frozen=True, kw_only=True, dict=True):
    """One table. `config` reads it, and `exchange_size` is that of its encoded rows."""

    column_names: tuple[str, ...]
    """What the rows get, which includes the columns that only the gate's incumbent reads."""
    decoded_size: int
    """The bytes of a `LookupTable` with all rows. Like `row_count`, estimated for a large one."""
    time_kind: TimeKind | None = None
    is_exchanged: bool = False
    """Whether a stage sends the rows only the versions that they need. No result depends on it."""
    demand: Demand | None = None
    """Only for an exchanged table."""

    @property
    def file_format(self) -> Format:
        """That of the largest file."""
        return self.layout.format  # type: ignore[return-value]


def select_exchanged(tables: Mapping[str, LookupInput]) -> dict[str, LookupInput]:
    return {name: table for name, table in tables.items() if table.is_exchanged}


def can_sample_rows(train: Dataset, tables: Mapping[str, LookupInput]) -> bool:
    """Return whether the exchange can tell which rows negative sampling will keep."""
    config = train.config
    names = list_read_lookups(config, [config.weight, *config.label_columns], has_filter=True)
    return not train.is_resident and tables.keys().isdisjoint(names)


def index_table_files(
    tables: Mapping[str, LookupInput], includes_exchanged: bool = True
) -> dict[str, tuple[InputFile, ...]]:
    """Return the argument of `BroadcastSource`."""
    return {n: t.files for n, t in tables.items() if includes_exchanged or not t.is_exchanged}
