"""Invokes the function once, and combines its report with the client's own checks."""

import asyncio
import time

import msgspec

from scatterfit.config.job import Job, list_patterns
from scatterfit.config.nightly import get_utc_date
from scatterfit.config.platform import FunctionConfig, check_function_exists
from scatterfit.core.billing import MEMORY_MB_PER_VCPU
from scatterfit.core.concurrency import gather
from scatterfit.errors import FunctionError, InvalidJobError, StoreError, WorkerImageError
from scatterfit.fleet.invoker import ACTIVATION_ATTEMPT_COUNT, ACTIVATION_POLL_SECONDS
from scatterfit.planner.measurements import Measurements, store_measurements
from scatterfit.platforms.interface import Platform
from scatterfit.service.connection import Connection
from scatterfit.service.doctor.function_checks import IMAGE_REMEDY, list_versions
from scatterfit.service.doctor.input_access import MAX_PATTERN_COUNT, list_sample_files
from scatterfit.service.doctor.results import Check, Diagnose, Diagnosis, FunctionReport

MIN_AMPLE_QUOTA = 100
"""The planner's fleets for default deadlines fit this, with their successors."""
RESPONSE_TIMEOUT_SECONDS = 60
"""The first cold start of a new image can take 15 s or more."""
CALL_TIMEOUT_SECONDS = RESPONSE_TIMEOUT_SECONDS + ACTIVATION_ATTEMPT_COUNT * ACTIVATION_POLL_SECONDS
REQUEST_TIMEOUT_SECONDS = 5
MATCHED_VERSIONS = ("scatterfit", "kernels")


async def diagnose_platform(
    connection: Connection, job: Job | None, stores_measurements: bool
) -> Diagnosis:
    (quota, quota_check), (report, checks) = await asyncio.gather(
        _check_quota(connection.platform, job), _check_function(connection, job)
    )
    checks.append(quota_check)
    if report and report.cpu_time_factor:
        checks += _describe_speed(report)
        measurements = Measurements(
            date=get_utc_date(time.time()),
            concurrency_quota=quota or None,
            cpu_time_factor=report.cpu_time_factor,
            bytes_per_second=report.bytes_per_second,
        )
        if stores_measurements:
            checks.append(await _store_for_planner(connection, measurements))
    return Diagnosis(all(check.state != "failed" for check in checks), tuple(checks))


async def _check_function(
    connection: Connection, job: Job | None
) -> tuple[FunctionReport | None, list[Check]]:
    request, checks = await _create_request(connection, job) if job else (Diagnose(), [])
    platform = connection.platform
    try:
        async with asyncio.timeout(CALL_TIMEOUT_SECONDS):
            text = await platform.call_action(request, *_select_function(platform.function, job))
        report = msgspec.json.decode(text, type=FunctionReport)
    except (WorkerImageError, msgspec.DecodeError) as error:
        return None, [Check("image", "failed", str(error), IMAGE_REMEDY), *checks]
    except (FunctionError, InvalidJobError, TimeoutError) as error:
        detail = str(error) or f"the function did not respond within {CALL_TIMEOUT_SECONDS:g} s"
        remedy = (
            "run `scatterfit deploy` with an image that Lambda may pull, allow this user "
            "lambda:InvokeFunction, and leave one invocation of the concurrency quota free"
        )
        return None, [Check("invocation", "failed", detail, remedy), *checks]
    return report, [_compare_versions(report.versions), *checks, *report.checks]


async def _create_request(connection: Connection, job: Job) -> tuple[Diagnose, list[Check]]:
    """Each side lists what it would list for a run: the function only submits scheduled jobs."""
    data = job.data
    inputs = [data.train, data.holdout, *(table.input for table in data.events.values())]
    inputs += (table.input for table in data.lookups.values())
    patterns = tuple(p for value in inputs for p in list_patterns(value)[-MAX_PATTERN_COUNT:])
    model = job.model.type, job.model.builder, job.model.import_directory
    if job.schedule:
        return Diagnose(*model, patterns), []
    listings = await gather(list_sample_files(connection.client, p, False) for p in patterns)
    files = tuple(file for _, sample in listings for file in sample)
    return Diagnose(*model, files=files), [check for check, _ in listings]


def _select_function(function: FunctionConfig, job: Job | None) -> tuple[int, int]:
    """Return a memory size with a whole vCPU, which the link needs, and a lifetime."""
    sizes = sorted(function.memory_sizes_mb) or [MEMORY_MB_PER_VCPU]
    memory_mb = next((size for size in sizes if size >= MEMORY_MB_PER_VCPU), sizes[-1])
    if job:
        workers = job.workers
        check_function_exists(function, workers.memory_mb or memory_mb, workers.lifetime_seconds)
    return memory_mb, max(function.lifetimes_seconds, default=RESPONSE_TIMEOUT_SECONDS)


def _compare_versions(versions: dict[str, str]) -> Check:
    own = list_versions()
    for name in MATCHED_VERSIONS:
        if versions.get(name) != own.get(name):
            detail = f"the function has {name} {versions.get(name)}, and the client {own.get(name)}"
            return Check("versions", "failed", detail, IMAGE_REMEDY)
    return Check("versions", "ok", ", ".join(map(" ".join, versions.items())))


async def _check_quota(platform: Platform, job: Job | None) -> tuple[int | None, Check]:
    name = "concurrency quota"
    try:
        async with asyncio.timeout(REQUEST_TIMEOUT_SECONDS):
            quota = await platform.fetch_concurrency_quota()
    except (FunctionError, TimeoutError) as error:
        detail = str(error) or "the platform did not report it"
        return None, Check(name, "warning", detail, "allow this user lambda:GetAccountSettings")
    # A handover needs a successor for each worker.
    ample_quota = max(MIN_AMPLE_QUOTA, 2 * (job.workers.count or 0) if job else 0)
    if quota >= ample_quota:
        return quota, Check(name, "ok", f"{quota:,} invocations")
    detail = f"only {quota} invocations can run at a time, so a large job takes longer"
    remedy = (
        f'raise Lambda\'s "Concurrent executions" to at least {ample_quota} in Service Quotas '
        "(on the emulator, emulator.concurrency_quota), and run `scatterfit doctor` again"
    )
    return quota, Check(name, "warning", detail, remedy)


def _describe_speed(report: FunctionReport) -> list[Check]:
    detail = f"{report.cpu_time_factor} times the CPU time of the calibration machine"
    remedy = "place the function and the buckets in one region"
    bandwidth = Check("bandwidth", "warning", "the downloads timed out", remedy)
    if report.bytes_per_second:
        bandwidth = Check("bandwidth", "ok", f"{report.bytes_per_second / 1e6:.0f} MB/s")
    return [Check("CPU speed", "ok", detail), bandwidth]


async def _store_for_planner(connection: Connection, measurements: Measurements) -> Check:
    bucket = connection.buckets[0]
    try:
        async with asyncio.timeout(REQUEST_TIMEOUT_SECONDS):
            await store_measurements(connection.client, bucket, measurements)
    except (StoreError, TimeoutError) as error:
        detail = f"the client cannot write to bucket {bucket}: {str(error) or 'no response'}"
        return Check("planner", "failed", detail, "allow this user s3:PutObject in the buckets")
    return Check("planner", "ok", "later plans use this quota, CPU speed and bandwidth")
