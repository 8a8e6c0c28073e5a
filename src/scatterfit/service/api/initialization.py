"""The Python API that writes a first job."""

import asyncio
import os
from contextlib import nullcontext

from scatterfit.config.job import load_job, load_job_template
from scatterfit.core.concurrency import ThreadBridge, run_coroutine
from scatterfit.data.formats.stored_schema import read_stored_schema
from scatterfit.platforms.selection import PlatformSource
from scatterfit.service.connection import open_connection
from scatterfit.service.first_job import format_first_job
from scatterfit.service.submission.inputs import ClientStorage, has_store_input
from scatterfit.service.submission.listing import list_input_files
from scatterfit.storage.client import StoreClient


def init(
    source: str | os.PathLike[str], label: str = "label", *, platform: PlatformSource = None
) -> str:
    """Return the text of a job file that trains on `source`, in the notation of `data.train`.

    The columns are those of the largest file, or of the table's current schema.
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
        return format_first_job(template.data.train[0], label, file.name, schema)

    with open_connection(platform, job) if has_store_input(job) else nullcontext() as connection:
        return run_coroutine(describe_input(connection.client if connection else None))
