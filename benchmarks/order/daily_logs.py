"""Logs whose click rate depends on time, as Parquet files with a true probability for each row.

Each workload writes `train`, `holdout` (the next day) and `later` (the week after the holdout).
"""

import datetime
import tomllib
from dataclasses import dataclass, replace

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

import scatterfit
from benchmarks.order.sources import parse_criteo
from scatterfit.synthetic import compute_true_probabilities, generate_text
from scatterfit.synthetic.retail_files import JOB_TEXT
from scatterfit.synthetic.retail_rows import generate_retail_table

FIRST_MONDAY = datetime.date(2026, 3, 2)
LATER_DAY_COUNT = 7
LATER_ROW_COUNT = 420_000
VALUE_COUNTS = {
    "user": 200_000,
    "country": 6,
    "campaign": 200,
    "ad": 3000,
    "site": 1000,
    "device": 4,
    "slot": 12,
    "category": 40,
}
CROSSES = [("campaign", "device"), ("slot", "category")]


@dataclass(frozen=True)
class DailyLogs:
    """The truth is linear weights plus two crosses. All effects are on the logit."""

    day_count: int = 14
    first_weekday: int = 0
    """Monday is 0, so by default the training rows end on a Sunday evening."""
    bias: float = -3.8
    weekend_effect: float = 0.0
    daily_amplitude: float = 0.0
    """Of a sine with its peak at 21:00."""
    day_deviation: float = 0.0
    """Of an independent effect for each day of `train` and `holdout`."""
    mean_delay_days: float = 0.0
    """Training lacks the positive labels whose exponential delay ends after its last row."""
    drift: float = 0.0
    """At 1, all weights move to independent values during the training days."""
    trend: float = 0.0
    """The linear change during the training days."""
    step: float = 0.0
    step_age_days: float = 0.0
    """A lasting change of `step` occurs this long before the last training row."""
    layout: str = "dt"
    """`dt`, `country` for `country=/dt=`, or `user` for undated files that are sorted by user."""

    def generate_day(self, seed, day_index, row_count):
        """Return one day in time order. Drift and trend end with the training days."""
        random = np.random.default_rng([seed, day_index])
        times = day_index + np.sort(random.random(row_count))
        progress = np.minimum(times / self.day_count, 1)
        columns = {
            name: (np.exp(random.random(row_count) * np.log(count + 1)) - 1).astype(np.int64)
            for name, count in VALUE_COUNTS.items()
        }
        terms = [(columns[name], count) for name, count in VALUE_COUNTS.items()]
        for first, second in CROSSES:
            values = columns[first] * VALUE_COUNTS[second] + columns[second]
            terms.append((values, VALUE_COUNTS[first] * VALUE_COUNTS[second]))
        logits = self._compute_time_effects(day_index, times, random) + self.trend * progress
        angles = self.drift * progress * np.pi / 2
        truth = np.random.default_rng(seed)
        for values, count in terms:
            first, last = truth.normal(0, 0.35, (2, count))[:, values]
            logits += np.cos(angles) * first + np.sin(angles) * last
        probabilities = 1 / (1 + np.exp(-logits))
        is_clicked = random.random(row_count) < probabilities
        if day_index < self.day_count:
            delays = random.exponential(self.mean_delay_days, row_count)
            is_clicked &= times + delays <= self.day_count
        return pa.table(columns | {"clicked": is_clicked, "true_probability": probabilities})

    def write_files(self, directory, seed, row_count):
        """Return the `[data]` table without paths, and the training rows in time order."""
        day_row_count = row_count // self.day_count
        days = [self.generate_day(seed, index, day_row_count) for index in range(self.day_count)]
        train = pa.concat_tables(days)
        if self.layout == "user":
            rows = train.sort_by("user")
            for index in range(8):
                part = rows[index * len(rows) // 8 : (index + 1) * len(rows) // 8]
                write_table(part, directory / f"train/part-{index}.parquet")
        for index, day in enumerate(days):
            date = FIRST_MONDAY + datetime.timedelta(self.first_weekday + index)
            if self.layout == "dt":
                write_table(day, directory / f"train/dt={date}/part.parquet")
            elif self.layout == "country":
                for country in range(VALUE_COUNTS["country"]):
                    rows = day.filter(pc.field("country") == country).drop_columns("country")
                    write_table(rows, directory / f"train/country={country}/dt={date}/part.parquet")
        holdout = self.generate_day(seed, self.day_count, day_row_count)
        write_table(holdout, directory / "holdout/part.parquet")
        later = [
            self.generate_day(seed, self.day_count + 1 + index, LATER_ROW_COUNT // LATER_DAY_COUNT)
            for index in range(LATER_DAY_COUNT)
        ]
        write_table(pa.concat_tables(later), directory / "later/part.parquet")
        return {"label": "clicked", "categorical": list(VALUE_COUNTS)}, train

    def _compute_time_effects(self, day_index, times, random):
        is_weekend = (self.first_weekday + day_index) % 7 >= 5
        return (
            self.bias
            + self.weekend_effect * is_weekend
            + self.daily_amplitude * np.sin(2 * np.pi * (times - 15 / 24))
            + self.day_deviation * random.normal() * (day_index <= self.day_count)
            + self.step * (times >= self.day_count - self.step_age_days)
        )


@dataclass(frozen=True)
class CriteoLogs:
    """The logs of `scatterfit generate`, whose holdout has the distribution of their end."""

    drift: float

    def write_files(self, directory, seed, row_count):
        workload = scatterfit.Workload(seed=seed, drift=self.drift)
        train = parse_criteo(generate_text(workload, 0, row_count, row_count))
        write_table(train, directory / "train/part.parquet")
        count = row_count // 14 + LATER_ROW_COUNT
        rows = parse_criteo(generate_text(workload, 0, count, count, True))
        probabilities = compute_true_probabilities(workload, 0, count, count, True)
        rows = rows.append_column("true_probability", pa.array(probabilities))
        write_table(rows[LATER_ROW_COUNT:], directory / "holdout/part.parquet")
        write_table(rows[:LATER_ROW_COUNT], directory / "later/part.parquet")
        names = train.column_names
        return {"label": "label", "numeric": names[1:14], "categorical": names[14:]}, train


@dataclass(frozen=True)
class RetailLogs:
    """The retail workload with the features of its job file."""

    day_count: int = 7

    def write_files(self, directory, seed, row_count):
        workload = scatterfit.RetailWorkload(seed=seed, day_count=self.day_count)
        scatterfit.generate_logs(
            directory, row_count, workload=workload, holdout_row_count=row_count // self.day_count
        )

        def generate_hours(first_day_index, day_count, count):
            hours = range(24 * first_day_index, 24 * (first_day_index + day_count))
            return pa.concat_tables(
                table.append_column("hour", pc.hour(table["event_time"]))
                for hour in hours
                for table in [generate_retail_table(workload, hour, 0, count // len(hours))]
            )

        later = generate_hours(self.day_count + 1, LATER_DAY_COUNT, LATER_ROW_COUNT)
        write_table(later.filter(~pc.field("is_bot")), directory / "later/part.parquet")
        data = tomllib.loads(JOB_TEXT)["data"]
        del data["train"], data["holdout"], data["segments"]
        return data, generate_hours(0, self.day_count, row_count)


def write_table(table, path):
    path.parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(table, path, row_group_size=100_000)


WEEKLY = DailyLogs(weekend_effect=0.45, daily_amplitude=0.3)
MAIN_WORKLOADS = {
    "weekly": WEEKLY,
    "late-labels": DailyLogs(mean_delay_days=1),
    "country": replace(WEEKLY, layout="country"),
    "user": replace(WEEKLY, layout="user"),
    "drift": CriteoLogs(drift=1),
    "retail": RetailLogs(),
}
WORKLOADS = MAIN_WORKLOADS | {
    "stationary": DailyLogs(),
    "weekly-to-saturday": replace(WEEKLY, first_weekday=6),
    "weekly-to-friday": replace(WEEKLY, first_weekday=5),
    "weekly-low-weekend": replace(WEEKLY, weekend_effect=-0.45),
    "weekly-rare-clicks": replace(WEEKLY, bias=-6),
    "one-week": replace(WEEKLY, day_count=7),
    "four-weeks": replace(WEEKLY, day_count=28),
    "noisy-days": DailyLogs(day_deviation=0.15),
    "weekly-late-labels": replace(WEEKLY, mean_delay_days=0.5),
    "country-drift": DailyLogs(drift=1, layout="country"),
    "crosses-drift": DailyLogs(drift=1),
    "half-drift": CriteoLogs(drift=0.5),
    "rising": DailyLogs(trend=0.4),
    "falling": DailyLogs(trend=-0.4),
    "weekly-rising": replace(WEEKLY, trend=0.4),
    "old-step": DailyLogs(step=-0.3, step_age_days=7),
    "recent-step": DailyLogs(step=0.3, step_age_days=3),
}
