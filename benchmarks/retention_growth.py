"""Measures the stored bytes and the requests of a schedule with `registry.keep_count = 14`.

The nights are submitted and promoted on an in-memory store, and are not trained.

    python -m benchmarks.retention_growth
"""

import asyncio
import contextlib
import io
import tempfile
from collections import Counter
from unittest.mock import patch

import scatterfit
from scatterfit.nightly.retention import apply_retention
from scatterfit.service.scheduling.outcome_log import log_outcomes
from tests.nightly.idle_nights import draw_times, finish_run, get_date, write_rows
from tests.service.scheduling.test_complete_input import ScheduledJob, get_hour

MEASURED_NIGHTS = (30, 100, 200, 300)


def run_night(scheduled, night):
    write_rows(f"logs/dt={get_date(night - 1)}/part", draw_times(night - 1))
    now = get_hour(24 * night + 2).timestamp()
    scheduled.platform.store_time = now
    run_id = f"job-{get_date(night):%Y%m%d}-020000-0123abcd"
    with patch("scatterfit.service.submission.preparation.create_run_id", lambda _: run_id):
        run = scheduled.submit_date(get_date(night))
    asyncio.run(finish_run(run))
    asyncio.run(apply_retention(run))
    with contextlib.redirect_stdout(io.StringIO()):
        asyncio.run(log_outcomes(scheduled.connection, "job", now))


def measure_nights():
    scheduled = ScheduledJob(train="logs/dt={date-1}", time="ts")
    scheduled.job["registry"]["keep_count"] = 14
    scheduled.store_schedule()
    store = scheduled.platform.store

    def count_requests(function, *arguments, **keywords):
        store.requests.clear()
        function(*arguments, **keywords)
        return store.requests.total()

    for night in range(1, MEASURED_NIGHTS[-1] + 1):
        counts = {"night": count_requests(run_night, scheduled, night)}
        if night in MEASURED_NIGHTS:
            for function in (scatterfit.list_runs, scatterfit.prune_all):
                counts[function.__name__] = count_requests(function, platform=scheduled.platform)
            sizes = Counter()
            for (_, key), stored in store.objects.items():
                sizes[key.partition("/")[0]] += len(stored[0])
            print(f"night {night}: requests {counts}, bytes {dict(sizes)}", flush=True)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory, contextlib.chdir(directory):
        measure_nights()
