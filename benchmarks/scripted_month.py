"""Runs a month of a schedule with incidents on the emulator, and checks what it serves and logs.

The script calls the watchdog with scripted times. Submissions, workers and gates are real
invocations. With RELEASE_COMMAND, the `scatterfit` of an earlier release starts the chain.

    python -m benchmarks.scripted_month [RELEASE_COMMAND]
"""

import asyncio
import contextlib
import datetime
import io
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import msgspec
import numpy as np
import pandas as pd
import tomli_w

import scatterfit
from scatterfit.config.nightly import format_date, get_instant, split_date
from scatterfit.emulator.launcher import open_local_emulator
from scatterfit.nightly.schedules import SubmissionKeys
from scatterfit.protocol.inputs import Inputs
from scatterfit.service.connection import Connection
from scatterfit.service.events import Submit, check_store, invoke_action
from tests.jobs import COMMAND
from tests.nightly.idle_nights import read_times
from tests.released.sample_store import EMULATOR
from tests.service.scheduling.test_nights import wait_until

START = datetime.datetime(2025, 1, 1, tzinfo=datetime.UTC)
HOUR = datetime.timedelta(hours=1)
DAY = 24 * HOUR
MAX_SERVED_ENTROPY = 0.8
"""On clean rows. The generator's own probabilities have 0.74, and a leaked model has over 1."""
JOB = {
    "name": "clicks",
    "data": {
        "train": "logs/dt={date-2}",
        "holdout": "logs/dt={date-1}",
        "categorical": ["ad", "site", "dwell"],
    },
    "model": {"parameter_count": 20_000},
    "training": {"shard_count": 2, "round_count": 2, "epoch_count": 1, "tune": False},
    "workers": {"count": 2},
    "emulator": {"latency": "none", "bucket_count": 2, "watchdog_interval_seconds": 1e6},
    "schedule": {"time": "02:00"},
    "registry": {},
}
RANGES = {
    "data.train": "logs",
    "data.holdout": [],
    "data.time": "ts",
    "data.train_range": ["{date-6}", "{date-1}"],
    "data.holdout_range": ["{date-1}", "{date}"],
    "registry.keep_count": 7,
}
INCIDENTS = ["delay_logs", "omit_hours", "leak_label", "roll_back", "stop_platform"]
MONTH = [
    *["run_healthy", "omit_hours", "use_ranges", "run_healthy", "add_late_file"],
    *(step for incident in INCIDENTS for step in [incident, *["run_healthy"] * 3]),
    *["compact_day", "run_healthy", "use_hours", *["run_healthy"] * 22],
    *(step for incident in INCIDENTS for step in [incident, *["run_healthy"] * 4]),
]


def generate_hour(hour, seed=0, has_leak=False, row_count=None):
    """The traffic at midnight is a fifth of that at noon. A row's time identifies it."""
    random = np.random.default_rng([(hour - START) // HOUR, seed])
    row_count = row_count or round(900 - 600 * np.cos(hour.hour * np.pi / 12))
    rows = pd.DataFrame(
        random.integers(0, [8, 50, 2], (row_count, 3)), columns=JOB["data"]["categorical"]
    )
    rows["label"] = (random.random(row_count) < 0.04 + 0.5 * (rows.ad % 2)).astype(int)
    offsets = 2 * np.sort(random.choice(1_800_000_000, row_count, replace=False)) + seed
    rows["ts"] = (pd.Timestamp(hour) + pd.to_timedelta(offsets, "us")).as_unit("us")
    return rows.assign(dwell=rows.label) if has_leak else rows


class Month:
    """Each public method without arguments is a step. All paths are in the working directory."""

    def __init__(self, stack, release_command):
        self.stack = stack
        self.instant = START + 3 * DAY
        self.interval = DAY
        self.log_end = START
        self.written_times = set()
        self.trained_times = {}
        self.alerts = []
        self.outcomes = {}
        Path("job.toml").write_text(tomli_w.dumps(JOB))
        self._write_logs(self.instant)
        for day in (self.instant - DAY, self.instant):
            self._run_command(release_command, "train", "job.toml", f"--date={day.date()}")
        first_date = (self.instant + DAY).date()
        self._run_command(release_command, "schedule", "job.toml", f"--first-date={first_date}")
        self._start_platform()
        for result in scatterfit.list_runs(platform=self.platform):
            self._record_rows(result.run_id)

    def run_healthy(self):
        self._advance_date()
        self._expect_outcome("promoted")

    def use_ranges(self):
        scatterfit.schedule("job.toml", overrides=RANGES, platform=self.platform)

    def use_hours(self):
        self.interval = HOUR
        overrides = RANGES | {"schedule.interval_hours": 1, "schedule.max_delay_seconds": 1800}
        first_date = self.instant + HOUR
        scatterfit.schedule(
            "job.toml", first_date=first_date, overrides=overrides, platform=self.platform
        )

    def add_late_file(self):
        self._write_hour(self.instant - 2 * DAY, seed=1, row_count=50)
        self.run_healthy()

    def compact_day(self):
        directory = Path(f"logs/dt={(self.instant - 3 * DAY).date()}")
        paths = sorted(directory.rglob("*.parquet"))
        pd.concat(map(pd.read_parquet, paths), ignore_index=True).to_parquet(
            directory / "all.parquet"
        )
        for path in paths:
            path.unlink()
        self.run_healthy()

    def delay_logs(self):
        self._advance_date(missing_duration=self.interval)
        self._expect_outcome("missing")
        self._write_logs(self.instant)
        # The watchdog spaces its retries by the store's clock, which is not scripted.
        asyncio.run(self.connection.client.delete([self._get_keys().error]))
        asyncio.run(
            invoke_action(self.connection, Submit("clicks", *split_date(self._get_date())), 3008)
        )
        self._expect_outcome("promoted")

    def omit_hours(self):
        self._advance_date(missing_duration=min(self.interval, 8 * HOUR))
        assert "missing partitions" in self._expect_outcome("missing")["reason"]

    def leak_label(self):
        self._advance_date()
        hours = [self.instant - i * HOUR for i in range(1, (DAY + self.interval) // HOUR + 1)]
        for hour in hours:
            self._write_hour(hour, has_leak=True)
        assert "max_auc_gain_share" in str(self._expect_outcome("refused")["promotion"])
        for hour in hours:
            self._write_hour(hour)

    def roll_back(self):
        self.run_healthy()
        scatterfit.rollback("clicks", platform=self.platform)
        self._expect_outcome("rolled_back")

    def stop_platform(self):
        self.stack.close()
        for _ in range(2):
            self._advance_date()
        missed_date = format_date(self._get_date())
        self._start_platform()
        self.run_healthy()
        assert (missed_date, "missing") in self.alerts

    def count_served_rows(self):
        """Return the rows of the served chain, after checking that it has trained each one once."""
        entries = scatterfit.list_models("clicks", platform=self.platform)
        bases = {entry.run_id: entry.warm_start_run for entry in entries}
        run_id = entries[-1].run_id
        times = []
        while run_id:
            times += self.trained_times[run_id]
            run_id = bases[run_id]
        end_time = (self.instant - DAY).timestamp() * 1e6
        assert sorted(times) == sorted(time for time in self.written_times if time < end_time)
        return len(times)

    def _run_command(self, command, *arguments):
        subprocess.run([*command, *arguments], check=True, stdout=subprocess.DEVNULL)

    def _start_platform(self):
        self.platform = self.stack.enter_context(open_local_emulator(Path(".scatterfit"), EMULATOR))
        self.connection = Connection(self.platform)

    def _get_date(self):
        return self.instant.date() if self.interval == DAY else get_instant(self.instant)

    def _get_keys(self):
        return SubmissionKeys(self.connection.buckets[0], "clicks", self._get_date())

    def _advance_date(self, missing_duration=0 * HOUR):
        self.instant += self.interval
        self._write_logs(self.instant - missing_duration)

    def _write_logs(self, end):
        while self.log_end < end:
            self._write_hour(self.log_end)
            self.log_end += HOUR

    def _write_hour(self, hour, seed=0, **options):
        path = Path(f"logs/dt={hour:%Y-%m-%d}/hour={hour:%H}/part-{seed}.parquet")
        path.parent.mkdir(parents=True, exist_ok=True)
        rows = generate_hour(hour, seed, **options)
        rows.to_parquet(path)
        self.written_times.update(rows.ts.astype("int64").tolist())

    def _call_watchdog(self, delay):
        due_time = self.instant + (2 * HOUR if self.interval == DAY else 0 * HOUR)
        with contextlib.redirect_stdout(io.StringIO()) as output:
            asyncio.run(check_store(self.connection, (due_time + delay).timestamp()))
        for line in map(json.loads, output.getvalue().splitlines()):
            self.outcomes[line["date"]] = line
            self.alerts += [(line["date"], line["outcome"])] * line["needs_attention"]
            print(line["date"], line["outcome"], line["reason"] or "", flush=True)

    def _expect_outcome(self, expected):
        keys = self._get_keys()
        self._call_watchdog(0 * HOUR)
        wait_until(lambda: self._has_object(keys.started_marker) or self._has_object(keys.error))
        if self._has_object(keys.started_marker):
            run_id = scatterfit.list_runs(platform=self.platform)[-1].run_id
            wait_until(lambda: scatterfit.get_status(run_id, platform=self.platform).promotion)
            self._record_rows(run_id)
        self._call_watchdog(min(HOUR, self.interval / 2))
        line = self.outcomes[format_date(self._get_date())]
        assert line["outcome"] == expected, line
        assert line["needs_attention"] == (expected != "promoted")
        self._check_served_model()
        return line

    def _has_object(self, location):
        return asyncio.run(self.connection.client.head(location))

    def _record_rows(self, run_id):
        spec = asyncio.run(self.connection.open_run(run_id)).spec
        times = read_times(msgspec.json.decode(spec.inputs, type=Inputs).train)[0]
        assert len(times) == scatterfit.get_status(run_id, platform=self.platform).row_count
        self.trained_times[run_id] = times

    def _check_served_model(self):
        scatterfit.export_promoted("clicks", "model", platform=self.platform)
        metrics = scatterfit.evaluate("model", generate_hour(START, 2, row_count=20_000)).metrics
        assert metrics.normalized_entropy < MAX_SERVED_ENTROPY, metrics


def run_steps(steps, release_command=COMMAND):
    """Return the alerts, and the number of rows in the served chain."""
    with contextlib.ExitStack() as stack:
        month = Month(stack, release_command)
        for step in steps:
            getattr(month, step)()
        return month.alerts, month.count_served_rows()


if __name__ == "__main__":
    start_time = time.monotonic()
    with tempfile.TemporaryDirectory() as directory, contextlib.chdir(directory):
        alerts, row_count = run_steps(MONTH, sys.argv[1:] or COMMAND)
    seconds = time.monotonic() - start_time
    print(f"{len(alerts)} alerts, and {row_count:,} rows trained once, in {seconds:.0f} s")
