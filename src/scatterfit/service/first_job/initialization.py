"""The Python API that writes a first job."""

import os
from collections.abc import Mapping, Sequence
from contextlib import suppress
from typing import NamedTuple

import pyarrow as pa
from msgspec.structs import replace

from scatterfit.config.job import load_job, load_job_template
from scatterfit.core.input_files import FileSource, InputFile
from scatterfit.data.formats.stored_schema import read_stored_schema
from scatterfit.data.sampling.sampler import select_evenly
from scatterfit.errors import InvalidInputError, InvalidJobError
from scatterfit.models.serving.serving_input import PathLike
from scatterfit.platforms.selection import PlatformSource
from scatterfit.service.first_job.proposal import DescribedInput, Table, format_first_job
from scatterfit.service.first_job.sample_checks import SampleFindings, inspect_proposal
from scatterfit.service.serving.store_access import StoreAccess, open_store_access

SAMPLE_FILE_COUNT = 16


class _ListedInput(NamedTuple):
    description: DescribedInput
    files: list[InputFile]
    table_schemas: dict[str, bytes]


def init(
    source: PathLike,
    label: str | None = None,
    *,
    events: Mapping[str, PathLike | Sequence[PathLike]] | None = None,
    lookups: Mapping[str, PathLike | Sequence[PathLike]] | None = None,
    platform: PlatformSource = None,
) -> str:
    """Return the text of a job file that trains on `source`, in the notation of `data.train`.

    `label` is a column, and `events` has the event stream of each further label. Without either,
    the label is the column `label`. The columns are those of the largest file, or of the table's
    current schema. Those that a sample of the other files lacks are in `data.optional_columns`.
    `lookups` has the tables of `data.lookups` by name, such as `item` for the rows' `item_id`.
    """
    events, lookups = events or {}, lookups or {}
    label_column = None if label in events else label or (None if events else "label")
    inputs = (source, *events.values(), *lookups.values())
    tables = [{"data": {"train": _list_paths(paths)}} for paths in inputs]
    patterns = [pattern for table in tables for pattern in load_job(table).data.train]
    with open_store_access(platform, patterns) as access:
        rows, *others = (_list_input(table, label_column or "", access) for table in tables)

        def inspect_table(data: Table) -> SampleFindings | None:
            try:  # Only `deepfm` accepts several labels.
                config = load_job({"data": data, "model": {"type": "deepfm"}}).data
            except InvalidJobError:  # Such as a name that the user must replace.
                return None
            config = replace(config, table_schemas=rows.table_schemas, holdout_fraction=None)
            return inspect_proposal(rows.files, config, access.source)

        _check_disjoint_inputs(rows, others)
        descriptions = (other.description for other in others)
        streams = {name: next(descriptions) for name in events}
        lookup_tables = dict(zip(lookups, descriptions, strict=True))
        return format_first_job(
            rows.description, label_column, streams, lookup_tables, inspect_table
        )


def _list_paths(paths: PathLike | Sequence[PathLike]) -> list[str]:
    return [os.fspath(p) for p in ([paths] if isinstance(paths, str | os.PathLike) else paths)]


def _list_input(job: Table, label: str, access: StoreAccess) -> _ListedInput:
    template = load_job_template(job)
    files, table_schemas, source = access.list_files(load_job(template).data.train)
    file = max(files, key=lambda file: file.size)
    others = [other for other in files if other is not file and not other.table_key]
    schema = read_stored_schema(file, label, table_schemas, source)
    schemas = _sample_schemas(others, label, source) | {file.name: schema}
    patterns = template.data.train
    description = DescribedInput(patterns if len(patterns) > 1 else patterns[0], file.name, schemas)
    return _ListedInput(description, files, table_schemas)


def _check_disjoint_inputs(rows: _ListedInput, streams: Sequence[_ListedInput]) -> None:
    row_names = {file.name for file in rows.files}
    for stream in streams:
        if shared_names := row_names.intersection(file.name for file in stream.files):
            raise InvalidInputError(
                f"{rows.description.pattern} also selects the events or the table in "
                f"{min(shared_names)}; pass only the impressions, or write a job file with "
                "filters for both"
            )


def _sample_schemas(
    files: Sequence[InputFile], label: str, source: FileSource
) -> dict[str, pa.Schema]:
    """Return the schemas of evenly spaced `files` by name, including the first and the last."""
    schemas = {}
    for file in (files[index] for index in select_evenly(len(files), SAMPLE_FILE_COUNT)):
        with suppress(InvalidInputError):  # Training reports a file that it cannot read.
            schemas[file.name] = read_stored_schema(file, label, {}, source)
    return schemas
