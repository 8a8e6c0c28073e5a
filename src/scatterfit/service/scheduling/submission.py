"""Submits one date of a schedule. Duplicates and retries end with the same single run."""

import datetime

from msgspec.structs import replace

from scatterfit.config.job import Job, load_job
from scatterfit.config.model_types import list_unused_keys
from scatterfit.errors import InvalidJobError, ScatterfitError
from scatterfit.nightly.schedule_mirror import read_latest_schedule
from scatterfit.nightly.schedules import (
    Submission,
    SubmissionError,
    SubmissionKeys,
)
from scatterfit.protocol.garbage import list_directory
from scatterfit.protocol.records import (
    create_record,
    encode_record,
    read_record,
    wait_until_visible,
)
from scatterfit.protocol.run import read_run
from scatterfit.service.connection import Connection
from scatterfit.service.scheduling.completeness import MissingPartitionsError, check_input_complete
from scatterfit.service.scheduling.history import find_superseding_run
from scatterfit.service.submission.preparation import prepare_spec
from scatterfit.service.submission.start import activate_run, store_run


async def submit_scheduled_job(connection: Connection, name: str, date: datetime.date) -> str:
    """Return the id of the date's run, which has started. An error is also left in the store.

    A run of `train --date` postpones the submission, and replaces it once it is promoted.
    """
    client = connection.client
    keys = SubmissionKeys(connection.buckets[0], name, date)
    try:
        submission = await read_record(client, keys.submission, Submission)
        if submission is None:
            job = await _read_scheduled_job(connection, name)
            if (other := await find_superseding_run(connection, job, date)) and other.run_id:
                if other.outcome:
                    await client.create(keys.started_marker, b"")
                return other.run_id
            await check_input_complete(connection, job, date)
            submission = await _store_submission(connection, keys, load_job(job, date))
        run_id = submission.run_id
        billed_client = connection.create_billed_client(run_id)
        run = await wait_until_visible(
            client, lambda: read_run(billed_client, connection.buckets, run_id), run_id
        )
        await activate_run(connection.platform.create_launcher(), run)
    except Exception as error:
        message = str(error) if isinstance(error, ScatterfitError) else repr(error)
        partitions = error.partitions if isinstance(error, MissingPartitionsError) else ()
        await client.put(keys.error, encode_record(SubmissionError(message, partitions)))
        raise
    await client.create(keys.started_marker, b"")
    return run_id


async def _read_scheduled_job(connection: Connection, name: str) -> Job:
    schedule = await read_latest_schedule(connection.client, connection.buckets, name)
    if schedule is None:
        raise InvalidJobError(f"job {name} has no schedule")
    job = schedule.job
    if job.data.quoting == "standard" and not schedule.is_quoting_declared:
        job = replace(job, data=replace(job.data, quoting=None))
    return _remove_ignored_keys(job)


def _remove_ignored_keys(job: Job) -> Job:
    """Release 0.1.0 accepted the learning rates and batch size of other model types."""
    unused_keys = list_unused_keys(job.training, job.model.type)
    keys = [key for key in unused_keys if key.endswith("_learning_rate") or key == "batch_size"]
    return replace(job, training=replace(job.training, **dict.fromkeys(keys)))


async def _store_submission(connection: Connection, keys: SubmissionKeys, job: Job) -> Submission:
    """Store a spec and propose it. A spec that loses has no workers and is deleted."""
    client = connection.client
    spec = await prepare_spec(connection, job)
    run = await store_run(connection.create_billed_client(spec.run_id), spec)
    submission = await create_record(client, keys.submission, Submission(spec.run_id))
    if submission.run_id != spec.run_id:
        unused = await list_directory(run, "inputs") + await list_directory(run, "rounds")
        await client.delete([*unused, *run.keys.chain_copies, *run.keys.spec_copies])
    return submission
