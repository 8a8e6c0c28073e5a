"""The Python API of schedules and the registry."""

import datetime
import logging
import os
import time
from contextlib import suppress

from scatterfit.config.job import (
    JobSource,
    list_input_patterns,
    list_table_patterns,
    load_job,
    load_job_template,
)
from scatterfit.config.nightly import get_instant, split_date
from scatterfit.config.overrides import Overrides
from scatterfit.core.concurrency import run_coroutine
from scatterfit.errors import CorruptObjectError, InvalidJobError
from scatterfit.nightly.manual_entries import promote_manually, roll_back_registry
from scatterfit.nightly.model_pins import open_retained_model
from scatterfit.nightly.registry import DamagedEntry, Registry, RegistryEntry
from scatterfit.nightly.retention import add_model_settings, apply_retention
from scatterfit.nightly.schedule_mirror import (
    list_mirrored_names,
    read_latest_schedule,
    synchronize_schedule,
    write_revision,
)
from scatterfit.nightly.schedules import Schedule, list_submitted_dates
from scatterfit.platforms.local.external import ExternalStorePlatform
from scatterfit.platforms.selection import PlatformSource, find_platform
from scatterfit.protocol.model_copies import read_model
from scatterfit.protocol.run import Run
from scatterfit.service.connection import Connection, open_connection
from scatterfit.service.operations import operate_on_run
from scatterfit.service.outputs import open_output
from scatterfit.service.scheduling.history import ScheduleStatus, describe_schedule
from scatterfit.storage.interface import confirm_listings

_logger = logging.getLogger(__name__)


def schedule(
    job: JobSource,
    *,
    first_date: datetime.date | None = None,
    overrides: Overrides | None = None,
    platform: PlatformSource = None,
) -> ScheduleStatus:
    """Store or replace the schedule of `job`.

    `first_date` defaults to that of a replaced schedule with this interval, or else to the next.
    `overrides` are those of `load_job`, and are stored with the job.
    """
    template = load_job_template(job, overrides)
    if template.schedule is None or template.date is not None:
        raise InvalidJobError("a scheduled job needs a [schedule] table and no `date` key")
    interval = template.schedule.interval
    due_date = template.schedule.get_due_date(time.time())
    next_date = due_date + interval
    data = load_job(template, next_date).data
    paths = list_input_patterns(data) + list_table_patterns(data)

    async def store_schedule(connection: Connection) -> ScheduleStatus:
        local_paths = [path for path in paths if not path.startswith(("s3://", "iceberg://"))]
        if local_paths and not connection.platform.shares_client_disk:
            raise InvalidJobError(f"a scheduled job needs s3:// input, got {local_paths[0]}")
        client = connection.client
        bucket = connection.buckets[0]
        try:
            previous = await read_latest_schedule(client, connection.buckets, template.name)
            default_date = next_date
            if previous and previous.config.interval == interval:
                default_date = previous.get_first_date()
        except CorruptObjectError:  # This is the repair. The damage may have prevented a due date.
            default_date = min(
                [due_date, *await list_submitted_dates(client, bucket, template.name)],
                key=get_instant,
            )
        day, hour = split_date(first_date or default_date)
        stored = Schedule(template, day, bool(template.data.quoting), hour)
        await write_revision(client, connection.buckets, template.name, stored, time.time())
        return await describe_schedule(connection, stored, time.time())

    if find_platform(platform, template) is None:
        _logger.warning("note: a local schedule fires only while `scatterfit emulator` runs here")
    with open_connection(platform, template) as connection:
        if isinstance(connection.platform, ExternalStorePlatform):
            _logger.warning(
                "note: this schedule fires only while `scatterfit emulator --platform FILE` runs, "
                "where FILE has the [store] table of this store"
            )
        return run_coroutine(store_schedule(connection))


def unschedule(name: str, *, platform: PlatformSource = None) -> None:
    """Remove the schedule of the job `name`. Its runs and its registry stay."""

    async def delete_schedule(connection: Connection) -> None:
        client = connection.client
        with suppress(CorruptObjectError):
            if await read_latest_schedule(client, connection.buckets, name) is None:
                # An interrupted removal may have reached only the first bucket.
                await synchronize_schedule(client, connection.buckets, name)
                raise InvalidJobError(f"job {name} has no schedule")
        await write_revision(client, connection.buckets, name, None, time.time())

    with open_connection(platform) as connection:
        run_coroutine(delete_schedule(connection))


def list_schedules(*, platform: PlatformSource = None) -> list[ScheduleStatus]:
    """Return each schedule with the outcomes of its recent dates."""

    async def describe_schedules(connection: Connection) -> list[ScheduleStatus]:
        client = connection.client
        statuses = []
        with confirm_listings():
            names = await list_mirrored_names(client, connection.buckets)
        for name in names:
            try:
                if stored := await read_latest_schedule(client, connection.buckets, name):
                    statuses.append(await describe_schedule(connection, stored, time.time()))
            except CorruptObjectError as error:
                statuses.append(ScheduleStatus(name=name, error=str(error)))
        return statuses

    with open_connection(platform) as connection:
        return run_coroutine(describe_schedules(connection))


def list_models(
    name: str, *, platform: PlatformSource = None
) -> list[RegistryEntry | DamagedEntry]:
    """Return the promoted models of the job `name`, in order of their numbers."""

    async def read_entries(connection: Connection) -> list[RegistryEntry | DamagedEntry]:
        entries = await open_served_registry(connection, name).list_entries()
        return await add_model_settings(connection.restricted_client, connection.buckets, entries)

    with open_connection(platform) as connection:
        return run_coroutine(read_entries(connection))


def export_promoted(
    name: str,
    output_directory: str | os.PathLike[str],
    *,
    number: int | None = None,
    platform: PlatformSource = None,
) -> RegistryEntry:
    """Write a promoted model of the job `name`, by default the served one, and return its entry."""
    from scatterfit.service.runs.export import export_final_version  # Only this needs kernels.

    async def export_entry(connection: Connection) -> RegistryEntry:
        entry = await open_served_registry(connection, name).select_entry(number)
        client = connection.restricted_client
        model = await open_retained_model(client, connection.buckets, entry.run_id)
        async with open_output(connection, output_directory) as directory:
            await read_model(model, lambda run: export_final_version(run, directory))
        return entry

    with open_connection(platform) as connection:
        return run_coroutine(export_entry(connection))


def rollback(
    name: str, *, number: int | None = None, platform: PlatformSource = None
) -> RegistryEntry:
    """Serve the previous model of the job `name`, or model `number`, and return its new entry.

    Each further call without `number` goes back one more model. Naming the served model adds
    no entry.
    """
    with open_connection(platform) as connection:
        return run_coroutine(
            roll_back_registry(connection.client, connection.buckets, name, number)
        )


def promote(name: str, run_id: str, *, platform: PlatformSource = None) -> RegistryEntry:
    """Serve the model of a succeeded run of the job `name`, whatever the gate has decided.

    Returns the new entry, or the last one if it already has this model.
    """
    from scatterfit.service.runs.promotion import repair_and_promote  # This needs kernels.

    async def promote_model(connection: Connection, run: Run) -> RegistryEntry:
        job = run.spec.job
        if job.name != name:
            raise InvalidJobError(f"run {run_id} belongs to job {job.name}, not to {name}")
        if job.registry is None:
            raise InvalidJobError(f"the job of run {run_id} has no [registry] table")
        # If the gate itself promotes the run, only this marker shows that it was chosen.
        await run.client.create(run.keys.manual_request, b"")
        # The gate finishes first, so that it cannot add an entry for this run after a rollback.
        outcome = await repair_and_promote(
            connection.platform.create_launcher(), run, must_decide=True
        )
        entry = await promote_manually(run, outcome, time.time())
        await apply_retention(run)
        return entry

    return operate_on_run(run_id, platform, promote_model, invokes_functions=True)


def open_served_registry(connection: Connection, name: str) -> Registry:
    return Registry(connection.restricted_client, connection.buckets, name, is_read_only=True)
