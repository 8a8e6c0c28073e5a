"""Over simulated weeks, a schedule waits for each usual partition and for no other one.

The oracle knows only which partitions each day has, and which ones each run has seen.
"""

import asyncio
import random
from pathlib import Path

import pytest

from scatterfit import load_job
from scatterfit.config.job import load_job_template
from scatterfit.config.times import MICROSECONDS_PER_HOUR
from scatterfit.core.input_files import InputFile
from scatterfit.core.metrics import Metrics
from scatterfit.data.order.path_times import assign_partitions
from scatterfit.errors import InvalidInputError
from scatterfit.nightly.registry import Registry, RegistryEntry, StoredPartitions
from scatterfit.nightly.schedules import SubmissionKeys
from scatterfit.nightly.stored_partitions import compute_selection_digest, get_date_time
from scatterfit.service.scheduling import submission
from tests.nightly.idle_nights import get_date
from tests.service.scheduling.test_complete_input import RANGES, ScheduledJob, get_hour

DAY_COUNT = 18
FIRST_DAY = -10
HOURS = (3, 20)
SELECTIONS = {"path": {"train": "logs/dt={date-1}"}, "range": RANGES}
LAYOUTS = [("sparse", 0), ("weekends", 3), ("new", 2), ("lost hour", 2)]
LAYOUTS += [(layout, change_day) for layout in ("ended", "outage") for change_day in (2, 10)]
DAY_LAYOUT = "logs/dt=%Y-%m-%d/hour=%H/source={}/part"
PERIOD_CASES = {
    # The interval in hours, the paths, the layout, and the first simulated hour.
    "day": (1, ["logs/dt={date-1h:%Y-%m-%d}"], DAY_LAYOUT, 64),
    "two days": (1, ["logs/dt={date-25h:%Y-%m-%d}", "logs/dt={date-1h:%Y-%m-%d}"], DAY_LAYOUT, 64),
    "range of hours": (1, ["logs/dt={date-3h..date-1h:%Y-%m-%d}"], DAY_LAYOUT, 66),
    "three hours": (3, ["logs/dt={date-3h:%Y-%m-%d}"], DAY_LAYOUT, 63),
    "month": (24, ["logs/{date-1:%Y/%m}"], "logs/%Y/%m/%d/source={}/part", 24 * 24),
    "month of files": (24, ["logs/{date-1:%Y/%m}"], "logs/%Y/%m/{}/%Y%m%d", 24 * 24),
    "export date": (24, ["logs/{date:%j}"], "logs/EXPORT/dt=%Y-%m-%d/source={}/part", 24 * 24),
}


class SubmittedError(Exception):
    """Ends a submission that does not wait."""


async def reject_submission(*_):
    raise SubmittedError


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


@pytest.mark.parametrize(("skipped_count", "late_run_period"), [(0, 1), (0, 4), (6, 99)])
@pytest.mark.parametrize("case", PERIOD_CASES)
def test_date_waits_only_for_partitions_that_its_paths_can_list(
    case, skipped_count, late_run_period, monkeypatch
):
    """The paths move to another day or month, with a complete baseline or after a few runs.

    Every `late_run_period`-th run also lists the first partitions after its date.
    """
    interval, paths, layout, first_hour = PERIOD_CASES[case]
    step = 24 if interval == 24 else 1
    scheduled = ScheduledJob({"time": "00:20", "interval_hours": interval}, train=paths)

    def get_file(hour, source):
        export_name = f"{get_hour(hour + 24):%j}"
        return Path(get_hour(hour).strftime(layout.format(source).replace("EXPORT", export_name)))

    def write_file(path):
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text("label,user\n0,a\n1,b\n")

    def is_waiting(date):
        with pytest.raises((SubmittedError, InvalidInputError)) as error:
            scheduled.submit_date(date)
        return error.type is not SubmittedError

    monkeypatch.setattr(submission, "_store_submission", reject_submission)
    template = load_job_template(scheduled.job)
    registry = Registry(scheduled.connection.client, scheduled.connection.buckets, "job")
    partitions = []
    for number, index in enumerate(range(skipped_count, 12), start=1):
        hour = first_hour + index * interval
        date = get_date(hour // 24) if interval == 24 else get_hour(hour)
        for other in range(len(partitions) // 2 * step, hour, step):
            for source in ("web", "app"):
                partitions.append((other, source))
                write_file(get_file(other, source))
        late = get_file(hour - step, "app")
        late.unlink()
        assert is_waiting(date), f"{date} does not wait for {late}"
        write_file(late)
        assert not is_waiting(date), f"{date} waits although it is complete"
        next_files = [get_file(hour, source) for source in ("web", "app")]
        next_files *= number % late_run_period == 0
        for path in next_files:
            write_file(path)
        job = load_job(template, date)
        files = [
            InputFile(str(file), 1)
            for path in job.data.train
            for file in Path(path).rglob("*")
            if file.is_file()
        ]
        hours = {}
        for part in assign_partitions(files):
            start = (part.start_time - get_date_time(date)) // MICROSECONDS_PER_HOUR
            hours.setdefault(part.series, []).append((start, start + step, step))
        listing_time = template.schedule.get_due_time(date)
        entry = RegistryEntry(
            number=number,
            date=job.date,
            hour=job.hour,
            run_id=f"job-20250101-{number:06}-0123abcd",
            warm_start_run=None,
            model_digest="",
            metrics=Metrics(0, None, None, None, None),
            partitions=StoredPartitions(compute_selection_digest(job), hours, listing_time),
        )
        asyncio.run(registry.create_entry(entry))
