"""Random nights of a chain, with an oracle that follows each row by its id."""

import asyncio
import os
from fractions import Fraction
from pathlib import Path
from random import Random
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace
from pyarrow import array, parquet, table, timestamp

from scatterfit.config.job import load_job
from scatterfit.config.times import MICROSECONDS_PER_DAY
from scatterfit.data.labels.flags import select_head
from scatterfit.data.profile.row_counts import ROW_COUNTS
from scatterfit.data.reader import RangeReader, RowReader, list_whole_ranges
from scatterfit.errors import InvalidJobError
from scatterfit.nightly.manual_entries import roll_back_registry
from scatterfit.nightly.promotion import describe_model
from scatterfit.nightly.verdicts import Promotion, open_registry
from scatterfit.preparation.join.local import run_join
from scatterfit.protocol.control import find_latest_control
from scatterfit.protocol.inputs import Inputs
from scatterfit.protocol.manifest import Manifest
from scatterfit.protocol.model_copies import copy_model
from scatterfit.protocol.outcome import record_success
from scatterfit.service.connection import Connection
from scatterfit.service.submission.preparation import submit_job
from tests.nightly.idle_nights import IdlePlatform, create_job, get_date, get_day
from tests.nightly.random_logs import BUCKET, DIRECTORIES, ROOTS, Logs, collect_rows, get_hour
from tests.service.idle_runs import commit_result

SEEDS = range(*map(int, os.environ.get("SCATTERFIT_CHAIN_SEEDS", "0:8").split(":")))
NIGHT_COUNT = 7
FILTERS = {
    None: lambda row, is_arrived: True,
    "arrival_date < '{date}'": lambda row, is_arrived: is_arrived,
    "site != 0": lambda row, is_arrived: row % 7 != 0,
}
WINDOW_DAY_COUNTS = {"label": 0, "converted": 3}


class Model(NamedTuple):
    run_id: str | None
    day: int
    trained: dict[str, frozenset[int]]
    """By label, including the rows that `late_rows = "skip"` has left out."""
    features: tuple = ()
    """Each list of features that the chain has had."""
    decided_periods: frozenset[int] = frozenset()
    """The hours or days whose record `late_rows` has replaced."""


class History:
    """Draws a job and its nights, and checks each against the rules of the nightly guide."""

    def __init__(self, seed):
        self.random = random = Random(seed)
        self.has_time = seed % 3 > 0
        self.has_registry = seed % 4 > 0
        self.is_large = seed % 2 > 0
        self.labels = ["label", "converted"] if seed % 3 == 2 and seed % 5 < 3 else ["label"]
        self.has_dated_paths = random.random() < 0.4
        self.filter = random.choice(list(FILTERS))
        self.features = ["user"]
        self.platform = IdlePlatform()
        self.platform.buckets = (BUCKET,)
        self.logs = Logs(random, self.platform, self.has_time)
        self.lineage = [Model(None, -1, dict.fromkeys(self.labels, frozenset()))]
        self.listings = []
        self.day = 6

    def run_night(self):
        random = self.random
        self.day += random.choice([0, 1, 1, 1, 1, 2]) if self.has_registry else 1
        self.logs.append_days(self.day)
        if self.has_registry and len(self.lineage) > 2 and random.random() < 0.15:
            client = Connection(self.platform).client
            asyncio.run(roll_back_registry(client, self.platform.buckets, "job", None))
            self.lineage.pop()
        base = next(model for model in reversed(self.lineage) if model.day < self.day)
        self._change_logs(base)
        if random.random() < 0.15:
            self.filter = random.choice(list(FILTERS))
        if len(self.labels) == 1 and random.random() < 0.15:
            self.features = random.choice([["user"], ["user", "site"]])
        self.logs.store_files()
        self.listings.append(dict(self.logs.files))
        self._check_night(base)

    def _change_logs(self, base):
        random = self.random
        logs = self.logs
        if random.random() < 0.5:
            logs.append_late_file()
        late_rows = {r for r, day in logs.arrival_days.items() if day > get_day(r)}
        for _ in range(random.choice([0, 1, 1, 2])):
            is_mixing = self.has_registry and random.random() < 0.2
            kept_rows = () if is_mixing else late_rows - base.trained["label"]
            logs.rewrite_day(kept_rows, is_erasing=is_mixing and random.random() < 0.5)
        if self.listings and random.random() < 0.2:
            logs.restore_days(random.choice(self.listings[-3:]))
        if random.random() < 0.15:
            logs.root = random.choice(ROOTS)

    def _check_night(self, base):
        selected = {name: self._select_rows(name) for name in self.labels}
        ambiguous = self._list_ambiguous_periods(base, selected)
        policy = None
        try:
            spec, trained = asyncio.run(self._submit_job(base, None))
        except InvalidJobError as error:
            assert "registry.late_rows" in str(error), error
            (file,) = (file for name, file in self.logs.files.items() if name in str(error))
            assert ambiguous & self._list_periods(file.rows), error
            if not self.has_registry:
                return
            policy = self.random.choice(["train", "skip"])
            spec, trained = asyncio.run(self._submit_job(base, policy))
        assert spec.job.warm_start_run == base.run_id
        for name, rows in trained.items():
            assert len(set(rows)) == len(rows) and set(rows) <= selected[name]
            repeated = self._list_periods(base.trained[name].intersection(rows))
            lost = self._list_periods(selected[name].difference(base.trained[name], rows))
            assert repeated <= (ambiguous if policy == "train" else set())
            assert lost <= (ambiguous if policy == "skip" else set())
        self.lineage.append(
            Model(
                spec.run_id,
                self.day,
                {name: base.trained[name] | selected[name] for name in self.labels},
                (*base.features, self.features),
                base.decided_periods | (ambiguous if policy else set()),
            )
        )

    def _list_periods(self, rows):
        return {get_hour(row) if self.has_time else get_day(row) for row in rows}

    def _select_rows(self, label):
        arrival_days = self.logs.arrival_days
        end_day = self.day - max(1, WINDOW_DAY_COUNTS[label])
        return {
            row
            for row in collect_rows(self.logs.files.values())
            if self.day - 6 <= get_day(row) < end_day
            and FILTERS[self.filter](row, arrival_days[row] < self.day)
        }

    def _list_ambiguous_periods(self, base, selected):
        """A file mixes late and trained rows, or the selection lacks trained rows."""
        trained = base.trained["label"]
        missing = {row for row in trained - selected["label"] if get_day(row) >= self.day - 6}
        periods = self._list_periods(missing) | base.decided_periods
        for name, rows in selected.items():
            for file in self.logs.files.values():
                late_periods = self._list_periods(file.rows & rows - base.trained[name])
                periods |= late_periods & self._list_periods(file.rows & rows & base.trained[name])
        if not self.has_time and any(item != base.features[0] for item in base.features):
            # Neither times nor comparable values tell a late file from a rewritten one.
            periods |= self._list_periods(selected["label"] - trained) & self._list_periods(trained)
        return periods

    def _create_job(self, base, policy):
        dates = "/dt={date-6..date-1}" if self.has_dated_paths else ""
        job = create_job(
            policy,
            train=[f"{self.logs.root}/{directory}{dates}" for directory in DIRECTORIES],
            time="ts" if self.has_time else None,
            train_range=["{date-6}", "{date-1}"],
            holdout_range=["{date-1}", "{date}"],
            filter=self.filter,
            categorical=self.features,
        )
        if len(self.labels) > 1:
            self._add_second_head(job)
        return job if self.has_registry else job | {"registry": None, "warm_start_run": base.run_id}

    def _add_second_head(self, job):
        rows = np.array([row for row in self.logs.arrival_days if row % 2], np.int64)
        parquet.write_table(table({"user": rows, "ts": array(rows, timestamp("us"))}), "events")
        window = [0, WINDOW_DAY_COUNTS["converted"] * MICROSECONDS_PER_DAY // 10**6]
        events = {"input": "events", "key": "user", "time": "ts", "window_seconds": window}
        job["data"] |= {"label": self.labels, "row_id": "user", "label_cutoff": "{date}"}
        job["data"] |= {"events": {"converted": events}, "categorical": ["site"]}
        job["model"] = {"type": "deepfm", "parameter_count": 100_000}

    async def _submit_job(self, base, policy):
        """Return the spec, and the rows that each head reads."""
        job = load_job(self._create_job(base, policy), get_date(self.day))
        run = await submit_job(Connection(self.platform), job)
        inputs = msgspec.json.decode(run.spec.inputs, type=Inputs)
        train = inputs.train
        source = self
        if inputs.join:
            source = run_join(inputs.join, train.config, train.files, source)
            fields = {"parent_digest": run.spec_digest, "commit_time": 0.0}
            await run.commit(Manifest(run_id=run.spec.run_id, round_index=0, **fields))
        counter = ROW_COUNTS.create_counter(None)
        for batch in RowReader(train, 1, source).read_rows((Fraction(0), Fraction(1))):
            counter.add_rows(batch)
        profile = msgspec.to_builtins({ROW_COUNTS.name: counter.get_value()}, str_keys=True)
        await commit_result(run, row_count=train.summary.row_count, profile=profile)
        await record_success(run, await find_latest_control(run), "worker", 0.0)
        if self.has_registry:
            await copy_model(run)
            verdict = Promotion(is_promoted=True, time=0.0)  # The gate is not under test.
            registry = open_registry(run)
            number = await registry.find_last_number() + 1
            await registry.create_entry(await describe_model(run, number, verdict))
        return run.spec, self._read_rows(train, source)

    def _read_rows(self, train, source):
        columns = train.columns._replace(has_times=True)
        request = train.request._replace(config=replace(train.config, time="ts"), columns=columns)
        files = train.files
        if not self.has_time:  # The workers read such files whole.
            files = [replace(f, time_range=None, excluded_intervals=()) for f in files]
        reader = RangeReader(files, request, source)
        rows = {name: [] for name in self.labels}
        for part in list_whole_ranges(files):
            for batch in reader.read_range(part) if part.size else ():
                for index, name in enumerate(self.labels):
                    rows[name] += select_head(batch, index).times.astype(np.int64).tolist()
        return rows

    def read_file(self, file, start, end):
        """As a `FileSource`."""
        if file.name.endswith("events"):
            return Path("events").read_bytes()[start:end]
        return self.logs.read_file(file, start, end)
