"""What the spec stores for the tables of `data.lookups`. Imports no kernel."""

from collections.abc import Mapping

from scatterfit.config.data import Format
from scatterfit.core.input_files import InputFile, TimeKind
from scatterfit.preparation.join.spec import KeyInput


class LookupInput(KeyInput, frozen=True, kw_only=True, dict=True):
    """One table. `config` reads it, and `exchange_size` is that of its encoded rows."""

    column_names: tuple[str, ...]
    """What the rows get, which includes the columns that only the gate's incumbent reads."""
    decoded_size: int
    """The bytes of a `LookupTable` with all rows. Like `row_count`, estimated for a large one."""
    time_kind: TimeKind | None = None
    is_exchanged: bool = False
    """Whether a stage sends the rows only the versions that they need. No result depends on it."""

    @property
    def file_format(self) -> Format:
        """That of the largest file."""
        return self.layout.format  # type: ignore[return-value]


def index_table_files(
    tables: Mapping[str, LookupInput], includes_exchanged: bool = True
) -> dict[str, tuple[InputFile, ...]]:
    """Return the argument of `BroadcastSource`."""
    return {n: t.files for n, t in tables.items() if includes_exchanged or not t.is_exchanged}
