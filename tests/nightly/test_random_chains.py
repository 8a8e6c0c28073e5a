"""In any history, a chain trains on each selected row once, and evaluates on no trained row."""

import asyncio
from pathlib import Path
from random import Random
from typing import NamedTuple

import pytest

from scatterfit.config.times import MICROSECONDS_PER_DAY, MICROSECONDS_PER_HOUR
from scatterfit.errors import InvalidJobError
from scatterfit.nightly.manual_entries import roll_back_registry
from scatterfit.service.connection import Connection
from tests.nightly.idle_nights import (
    IdlePlatform,
    draw_times,
    get_date,
    get_day,
    run_night,
    write_rows,
)

WINDOW = ["{date-6}", "{date-1}"]
JOBS = {
    "range of a column": {"time": "ts", "train_range": WINDOW},
    "range of paths": {"train_range": WINDOW},
    "dated path": {"train": "logs/dt={date-2}"},
    "filter": {"filter": "ts::DATE = '{date-2}'"},
}


class Logs:
    def __init__(self, random, is_partitioned):
        self.random = random
        self.is_partitioned = is_partitioned
        self.files = {}
        self.day_count = 0
        self.late_rows = set()
        self.erased_rows = set()

    def add_rows(self, times):
        for day in {get_day(time) for time in times} if self.is_partitioned else [None]:
            directory = "logs" if day is None else f"logs/dt={get_date(day)}"
            path = f"{directory}/{''.join(self.random.choices('ghijklmn', k=12))}.parquet"
            self.files[path] = {time for time in times if day in (None, get_day(time))}
            write_rows(path, self.files[path])

    def append_days(self, day_count):
        for day in range(self.day_count, day_count):
            self.add_rows(draw_times(day))
        self.day_count = day_count

    def append_late_rows(self):
        day = self.day_count - self.random.randint(1, 4)
        times = draw_times(day, 20, self.random.randrange(1, 10**9))
        self.late_rows |= times
        self.add_rows(times)

    def rewrite_files(self):
        """Compact or split some files, and sometimes erase a row."""
        paths = self.random.sample(sorted(self.files), self.random.randint(1, len(self.files)))
        times = sorted(set().union(*map(self.files.pop, paths)))
        for path in paths:
            Path(path).unlink()
        if self.random.random() < 0.5:
            # Late rows often replace trained ones of their hour.
            index = self.random.randrange(len(times) - 1)
            self.erased_rows.update(times[index : index + 2])
            late_times = self.random.choice([[], [times[index] + 1]])
            times[index : index + 2] = late_times
            self.late_rows.update(late_times)
        split_index = self.random.choice([0, self.random.randint(0, len(times))])
        for part in filter(None, (times[:split_index], times[split_index:])):
            self.add_rows(part)

    def select_rows(self, days):
        return {time for times in self.files.values() for time in times if get_day(time) in days}


class Model(NamedTuple):
    run_id: str | None = None
    day: int = 0
    trained: frozenset = frozenset()
    exempt: frozenset = frozenset()
    """Held out by a fraction, or left out by `late_rows = "skip"`."""


def draw_holdout(random, data):
    if "train_range" in data and random.random() < 0.5:
        return {"holdout_range": ["{date-1}", "{date}"]}
    return {"holdout_fraction": random.choice([0.1, 0.3, 0.5])}


@pytest.mark.parametrize(
    ("name", "seed", "keep_count", "policy"),
    [(name, seed, None, "train") for name in JOBS for seed in range(3 if "range" in name else 1)]
    + [(name, 3, 2, "train") for name in JOBS if name != "filter"]
    + [(name, seed, None, "skip") for name in JOBS if "range" in name for seed in range(2)],
)
def test_rows_are_trained_once_and_evaluated_before_that(
    name, seed, keep_count, policy, monkeypatch
):
    """With `"skip"`, no refusal excuses a repeated row. With `"train"`, none excuses a lost one."""
    monkeypatch.setattr("scatterfit.nightly.chain_expiry.EXACT_DAY_COUNT", 1)
    random = Random(f"{name}{seed}")
    data = JOBS[name] | {"keep_count": keep_count}
    platform = IdlePlatform()
    logs = Logs(random, is_partitioned="path" in name)
    period = MICROSECONDS_PER_HOUR if "time" in data else MICROSECONDS_PER_DAY
    lineage = [Model()]
    day = 6
    for _ in range(12):
        day += random.choice([0, 1, 1, 1, 3, 7])
        logs.append_days(day)
        if random.random() < 0.4:
            logs.append_late_rows()
        if random.random() < 0.4:
            logs.rewrite_files()
        if len(lineage) > 2 and random.random() < 0.2:
            client = Connection(platform).client
            asyncio.run(roll_back_registry(client, platform.buckets, "job", None))
            lineage.pop()
        base = next(model for model in reversed(lineage) if model.day < day)
        holdout = draw_holdout(random, data)
        late_periods = set()
        try:
            night = run_night(platform, day, **data, **holdout)
        except InvalidJobError as error:
            assert "registry.late_rows" in str(error)
            changed_rows = (logs.late_rows - base.trained - base.exempt) | logs.erased_rows
            late_periods = {time // period for time in changed_rows}
            assert late_periods
            night = run_night(platform, day, **data, **holdout, late_rows=policy)
        assert night.base_run_id == base.run_id
        trained = base.trained | night.trained
        repeated_periods = {time // period for time in night.trained & base.trained}
        assert repeated_periods <= (late_periods if policy == "train" else set())
        assert night.evaluated and not night.evaluated & trained
        exempt = base.exempt | (night.evaluated if "holdout_fraction" in holdout else set())
        selected = logs.select_rows(range(day - (6 if "train_range" in data else 2), day - 1))
        assert night.trained <= selected
        if policy == "skip":
            exempt |= {
                t for t in selected & logs.late_rows - trained if t // period in late_periods
            }
        assert not selected - trained - exempt
        lineage.append(Model(night.run_id, day, trained, exempt))
