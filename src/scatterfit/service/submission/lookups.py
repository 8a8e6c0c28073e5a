"""Freezes the tables of `data.lookups`, and refuses a lookup that a sample shows to be wrong."""

from typing import TYPE_CHECKING

from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.core.input_files import TailSource
from scatterfit.core.rows import RowBatch
from scatterfit.data.dataset import Dataset
from scatterfit.service.submission.compilation import wait_for_imports
from scatterfit.service.submission.selection import Selection

if TYPE_CHECKING:
    from scatterfit.preparation.lookups.creation import InspectedTables


def open_tables(
    config: DataConfig, selection: Selection, source: TailSource
) -> "InspectedTables | None":
    """Return `source` with the job's tables, if it reads any. Each is read when first needed."""
    if not selection.tables:
        return None
    wait_for_imports()
    from scatterfit.preparation.lookups.creation import InspectedTables

    config = replace(config, table_schemas=selection.table_schemas, path_templates={})
    row_files = {file.name: file for file in (*selection.train, *selection.holdout)}
    row_files |= {file.name: file for file in selection.listed_rows}
    return InspectedTables(source, config, selection.tables, list(row_files.values()))


def check_sampled_matches(tables: "InspectedTables", train: Dataset, rows: RowBatch) -> None:
    """Raise `InvalidInputError` if a key of the inspected `rows` matches almost nothing."""
    from scatterfit.data.profile.lookups import LookupCounter, check_match_rate

    counter = LookupCounter(train.config)
    counter.add_rows(rows)
    counts = counter.get_value()
    for name in tables.list_exact_names():
        arguments = counts.keyed_counts[name], counts.matched_counts[name]
        check_match_rate(train.config, name, *arguments, is_sample=not train.is_exact)
