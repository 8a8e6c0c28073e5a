"""Freezes the tables of `data.lookups`, and refuses a lookup that a sample shows to be wrong."""

from contextlib import suppress
from typing import TYPE_CHECKING

from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.config.job import Job
from scatterfit.config.lookups import list_key_names
from scatterfit.config.sql.program import list_steps
from scatterfit.core.input_files import FileSource, TailSource
from scatterfit.core.rows import RowBatch
from scatterfit.data.dataset import Dataset
from scatterfit.data.schema import list_job_steps, list_lookup_columns
from scatterfit.errors import CorruptObjectError, InvalidJobError
from scatterfit.nightly.registry import Registry
from scatterfit.preparation.lookups.spec import LookupInput, select_exchanged
from scatterfit.protocol.model_copies import open_model
from scatterfit.service.connection import Connection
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
    return InspectedTables(source, config, selection.tables, selection.incumbent_columns)


async def read_incumbent_columns(job: Job, connection: Connection | None) -> dict[str, list[str]]:
    """Return `Selection.incumbent_columns`, for the lookups whose keys the job can compute."""
    if connection is None or job.registry is None or not job.data.lookups:
        return {}
    client, buckets = connection.client, connection.buckets
    registry = Registry(client, buckets, job.name)
    columns: dict[str, list[str]] = {}
    # A run that repeats a date is compared with the model before the last.
    for entry in await registry.list_recent_entries(await registry.find_last_number(), 2):
        with suppress(CorruptObjectError, InvalidJobError):  # The gate reports a damaged model.
            config = (await open_model(client, buckets, entry.run_id)).spec.job.data
            for name, names in list_lookup_columns(config, has_label=False).items():
                columns[name] = list(dict.fromkeys([*columns.get(name, ()), *names]))
    # Inspection chooses the types only for the expressions that the job evaluates.
    steps = set(list_job_steps(job.data, has_label=True))
    return {
        name: names
        for name, names in columns.items()
        if name in job.data.lookups
        and steps.issuperset(list_steps(job.data, list_key_names(job.data, [name]), False))
    }


def describe_tables(
    tables: "InspectedTables", train: Dataset, source: FileSource
) -> dict[str, LookupInput]:
    """Return `Inputs.lookups`. `train` has its final features."""
    from scatterfit.preparation.lookups.demand import measure_demands

    described = tables.describe_tables()
    if exchanged := select_exchanged(described):
        demands = measure_demands(train, exchanged, source)
        described |= {name: replace(exchanged[name], demand=demands[name]) for name in exchanged}
    return described


def check_sampled_matches(tables: "InspectedTables", train: Dataset, rows: RowBatch) -> None:
    """Raise `InvalidInputError` if a key of the inspected `rows` matches almost nothing."""
    from scatterfit.data.profile.lookups import LookupCounter, check_match_rate

    counter = LookupCounter(train.config)
    counter.add_rows(rows)
    counts = counter.get_value()
    for name in sorted(counts.keyed_counts.keys() - tables.list_substituted_names()):
        arguments = counts.keyed_counts[name], counts.matched_counts[name]
        check_match_rate(train.config, name, *arguments, is_exact=train.is_exact)
