"""Over simulated weeks, a schedule waits for each usual partition and for no other one.

The oracle knows only which partitions each day has, and which ones each run has seen.
"""

import asyncio
import random
from pathlib import Path

import pytest

from scatterfit import load_job
from scatterfit.config.job import load_job_template
from scatterfit.core.metrics import Metrics
from scatterfit.errors import InvalidInputError
from scatterfit.nightly.registry import Registry, RegistryEntry, StoredPartitions
from scatterfit.nightly.schedules import SubmissionKeys
from scatterfit.nightly.stored_partitions import compute_selection_digest
from scatterfit.service.scheduling import submission
from tests.nightly.idle_nights import get_date
from tests.service.scheduling.test_complete_input import RANGES, ScheduledJob

DAY_COUNT = 18
FIRST_DAY = -10
HOURS = (3, 20)
SELECTIONS = {"path": {"train": "logs/dt={date-1}"}, "range": RANGES}
LAYOUTS = [("sparse", 0), ("weekends", 3), ("new", 2), ("lost hour", 2)]
LAYOUTS += [(layout, change_day) for layout in ("ended", "outage") for change_day in (2, 10)]


class SubmittedError(Exception):
    """Ends a submission that does not wait."""


def draw_partitions(layout, change_day, rng):
    """Return the `(day, hour, source)` of each partition that ever exists."""
    days = range(FIRST_DAY, DAY_COUNT)
    sources = {"web": days, "app": days}
    if layout == "sparse":
        sources |= {f"small{i}": [day for day in days if rng.random() < 0.5] for i in range(8)}
    sources["other"] = {
        "weekends": [day for day in days if (day + change_day) % 7 < 5],
        "ended": range(FIRST_DAY, change_day),
        "new": range(change_day - 5, DAY_COUNT),
        "outage": [day for day in days if day - change_day not in range(3)],
    }.get(layout, ())
    partitions = {(day, hour, name) for name in sources for day in sources[name] for hour in HOURS}
    return partitions - {(change_day, HOURS[0], "web")} if layout == "lost hour" else partitions


def get_path(day, hour, source):
    return Path(f"logs/dt={get_date(day)}/hour={hour:02}/source={source}/part")


class SimulatedSchedule:
    """The run of day N selects the logs before that day. Runs have only their registry entries."""

    def __init__(self, selection):
        self.scheduled = ScheduledJob(**SELECTIONS[selection])
        self.template = load_job_template(self.scheduled.job)
        self.is_range = selection == "range"
        self.present = set()
        self.runs = []
        self.missed = []

    def set_partitions(self, partitions):
        for path in (get_path(*part) for part in partitions - self.present):
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_text("row")
        for part in self.present - partitions:
            get_path(*part).unlink()
        self.present = set(partitions)

    def is_waiting(self, day):
        with pytest.raises((SubmittedError, InvalidInputError)) as error:
            self.scheduled.submit_date(get_date(day))
        return error.type is not SubmittedError

    def list_selected(self, day):
        """Return the present partitions that the job lists, with days relative to `day`."""
        parts = {(other - day, hour, source) for other, hour, source in self.present}
        return {part for part in parts if part[0] == -1 or (self.is_range and part[0] <= 0)}

    def record_run(self, day):
        hours = {}
        for offset, hour, source in self.list_selected(day):
            start = 24 * offset + hour
            series = f"{Path.cwd()}/logs/dt=*/hour=*/source={source}/"
            hours.setdefault(series, []).append((start, start + 1, 1))
        self.runs.append((day, self.list_selected(day)))
        self.missed = []
        entry = RegistryEntry(
            number=len(self.runs),
            date=get_date(day),
            run_id=f"job-20250101-{len(self.runs):06}-0123abcd",
            warm_start_run=None,
            model_digest="",
            metrics=Metrics(0, None, None, None, None),
            partitions=StoredPartitions(
                compute_selection_digest(load_job(self.template, get_date(day))), hours
            ),
        )
        client = self.scheduled.connection.client
        buckets = self.scheduled.connection.buckets
        asyncio.run(Registry(client, buckets, "job").create_entry(entry))
        asyncio.run(
            client.create(SubmissionKeys(buckets[0], "job", entry.date).started_marker, b"")
        )

    def predict_wait(self, day):
        """Return whether `day` must wait, and whether it may.

        It may also wait for a source that all runs had, and that has had no gap since it began.
        """
        last_runs = self.runs[-7:]
        usual = set.intersection(*(parts for _, parts in last_runs))
        lacking = {part for part in usual - self.list_selected(day) if part[0] < 0}
        lacking = {part for part in lacking if day + part[0] >= max(last_runs[-1][0], day - 4)}
        if len(last_runs) == 7:
            return bool(lacking), bool(lacking)
        run_days = {run_day for run_day, _ in last_runs}
        earlier_days = range(min(run_days) - 14 + len(run_days), min(run_days))
        must_wait = False
        may_wait = False
        for offset, hour, source in lacking:
            history = [(other + offset, hour, source) in self.present for other in earlier_days]
            missed_count = sum(
                any(
                    (other, hour, source) in parts
                    for other in range(start + offset, day + offset + 1)
                )
                for start, parts in self.missed
            )
            must_wait |= missed_count < 2 and all(history[7:])
            may_wait |= missed_count < 2 and (all(history[7:]) or history == sorted(history))
        return must_wait, may_wait


@pytest.mark.parametrize("selection", SELECTIONS)
@pytest.mark.parametrize(("layout", "change_day"), LAYOUTS)
def test_date_waits_only_for_usual_partitions(layout, change_day, selection, monkeypatch):
    async def reject_submission(*_):
        raise SubmittedError

    monkeypatch.setattr(submission, "_store_submission", reject_submission)
    rng = random.Random(f"{change_day} {layout} {selection}")
    partitions = draw_partitions(layout, change_day, rng)
    schedule = SimulatedSchedule(selection)
    schedule.set_partitions({part for part in partitions if part[0] < 1})
    for day in range(1 - rng.choice([1, 1, 3]), 1):  # Backfills, which also list later days.
        schedule.record_run(day)
    for day in range(1, DAY_COUNT):
        complete = {part for part in partitions if part[0] < day}
        late = rng.choice(sorted(part for part in complete if part[0] == day - 1))
        for present in (complete - {late}, complete):
            schedule.set_partitions(present)
            must_wait, may_wait = schedule.predict_wait(day)
            is_waiting = schedule.is_waiting(day)
            assert is_waiting or not must_wait, f"day {day} does not wait; {late} is late"
            assert may_wait or not is_waiting, f"day {day} waits although it is complete"
        if is_waiting and len(schedule.missed) < 3:
            keys = {(hour, source) for _, hour, source in complete}
            absent = {(other, *key) for other in range(day) for key in keys} - complete
            schedule.missed.append((day, absent))
        else:  # After three missed dates, the operator uses `train --date`.
            for _ in range(rng.choice([1, 1, 1, 1, 2])):
                schedule.record_run(day)
