"""The Python API that writes a first job."""

import asyncio
import os
from collections.abc import Sequence
from contextlib import nullcontext, suppress

import pyarrow as pa

from scatterfit.config.job import load_job, load_job_template
from scatterfit.core.concurrency import ThreadBridge, run_coroutine
from scatterfit.core.input_files import FileSource, InputFile
from scatterfit.data.formats.stored_schema import read_stored_schema
from scatterfit.errors import InvalidInputError
from scatterfit.platforms.selection import PlatformSource
from scatterfit.service.connection import open_connection
from scatterfit.service.first_job import format_first_job
from scatterfit.service.submission.client_storage import ClientStorage
from scatterfit.service.submission.inputs import has_store_input
from scatterfit.service.submission.listing import list_input_files
from scatterfit.storage.client import StoreClient

SAMPLE_FILE_COUNT = 16


def init(
    source: str | os.PathLike[str], label: str = "label", *, platform: PlatformSource = None
) -> str:
    """Return the text of a job file that trains on `source`, in the notation of `data.train`.

    The columns are those of the largest file, or of the table's current schema. Those that a
    sample of the other files lacks are in `data.optional_columns`.
    """
    template = load_job_template({"data": {"train": os.fspath(source)}})
    job = load_job(template)

    async def describe_input(client: StoreClient | None) -> str:
        table_schemas: dict[str, bytes] = {}
        files = await list_input_files(job.data.train, client, table_schemas)
        file = max(files, key=lambda file: file.size)
        with ThreadBridge() as bridge:
            storage = ClientStorage(client, bridge)
            schema = await asyncio.to_thread(
                read_stored_schema, file, label, table_schemas, storage
            )
            others = [other for other in files if other is not file and not other.table_key]
            schemas = await asyncio.to_thread(_sample_schemas, others, label, storage)
        schemas[file.name] = schema
        return format_first_job(template.data.train[0], label, file.name, schemas)

    with open_connection(platform, job) if has_store_input(job) else nullcontext() as connection:
        return run_coroutine(describe_input(connection.client if connection else None))


def _sample_schemas(
    files: Sequence[InputFile], label: str, source: FileSource
) -> dict[str, pa.Schema]:
    """Return the schemas of evenly spaced `files` by name, including the first and the last."""
    count = min(len(files), SAMPLE_FILE_COUNT)
    schemas = {}
    for index in range(count):
        file = files[index * (len(files) - 1) // max(count - 1, 1)]
        with suppress(InvalidInputError):  # Training reports a file that it cannot read.
            schemas[file.name] = read_stored_schema(file, label, {}, source)
    return schemas
