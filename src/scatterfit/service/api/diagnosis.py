"""The Python API that checks a platform."""

from scatterfit.config.job import JobSource, load_job
from scatterfit.core.concurrency import run_coroutine
from scatterfit.platforms.selection import LOCAL_DIRECTORY, PlatformSource, find_platform
from scatterfit.service.connection import open_connection
from scatterfit.service.doctor.client_checks import diagnose_platform
from scatterfit.service.doctor.results import Diagnosis


def doctor(job: JobSource | None = None, *, platform: PlatformSource = None) -> Diagnosis:
    """Invoke the function once, and check that it can run `job`, or any job.

    Later plans use the measured quota, CPU speed and bandwidth, except on the emulator that a
    command starts for itself, which follows the job's `[emulator]` table.
    """
    loaded_job = None if job is None else load_job(job)
    stores_measurements = find_platform(platform, loaded_job) is not None
    if not stores_measurements:
        LOCAL_DIRECTORY.mkdir(exist_ok=True)  # This may be the first command, and have no job.
    with open_connection(platform, loaded_job, invokes_functions=True) as connection:
        return run_coroutine(diagnose_platform(connection, loaded_job, stores_measurements))
