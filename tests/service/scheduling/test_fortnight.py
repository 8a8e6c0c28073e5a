"""Two weeks on real processes, from a registry of 64e03f7, with an incident on most nights."""

import asyncio
import datetime
import subprocess
from contextlib import contextmanager

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace
from pyarrow import csv, parquet

import scatterfit
from scatterfit.config.faults import FaultRule
from scatterfit.emulator.faults.log import read_injections
from scatterfit.emulator.launcher import open_local_emulator
from scatterfit.service.connection import Connection
from scatterfit.service.scheduling.history import describe_dates
from tests.jobs import COMMAND
from tests.released.sample_store import EMULATOR, create_job
from tests.service.damage import damage_objects, list_locations
from tests.service.scheduling.test_nights import wait_until
from tests.service.test_copied_store import (
    extract_released_store,
    open_copy,
    read_digest,
    read_runs,
)

ROW_COUNT = 20_000
SITE_EFFECTS = np.random.default_rng(0).normal(0, 0.5, 300)
END_TIME = datetime.datetime(2024, 3, 16, tzinfo=datetime.UTC).timestamp()


def create_columns(seed):
    random = np.random.default_rng(seed)
    ads, users = random.integers(0, 4, (2, ROW_COUNT))
    sites = random.integers(0, len(SITE_EFFECTS), ROW_COUNT)
    odds = np.exp(SITE_EFFECTS[sites]) * (0.05 + 0.2 * ads) / (0.95 - 0.2 * ads)
    return {
        "label": (random.random(ROW_COUNT) < odds / (1 + odds)).astype(int),
        "ad": [f"a{ad}" for ad in ads],
        "user": [f"u{user}" for user in users],
        "site": [f"{site:04}" for site in sites],
        "slot": random.integers(0, 5, ROW_COUNT),
    }


class Chain:
    """Trains nights, and knows the run that must be served and each date's true outcome."""

    def __init__(self, directory):
        self.directory = directory
        source = extract_released_store(directory)
        with open_copy(source, directory, "scatterfit"):
            self.served_run_id, self.served_digest = read_runs(source)["promoted"]
        self.outcomes = {datetime.date(2024, 3, 1): "promoted"}

    @contextmanager
    def open_night(self, day, expected_outcome, *rules):
        self.day = day
        config = replace(EMULATOR, rules=rules)
        with open_local_emulator(self.directory / "emulator", config) as self.platform:
            yield
            self.outcomes[datetime.date(2024, 3, day)] = expected_outcome
            self.check_store()
            assert {rule.fault for rule in rules} <= self.list_faults()

    def list_faults(self):
        return {entry.fault for entry in read_injections(self.directory / "emulator/store", None)}

    def train(self, changed_columns=(), suffix="csv", **tables):
        job = create_job(self.directory, self.day, **tables)
        path = self.directory / f"{self.day}.{suffix}"
        write_table = parquet.write_table if suffix == "parquet" else csv.write_csv
        write_table(pa.table(create_columns(self.day) | dict(changed_columns)), path)
        csv.write_csv(pa.table(create_columns(100 + self.day)), job["data"]["holdout"])
        job["data"] |= {"train": path, "categorical": ["ad", "user", "site", "slot"]}
        return scatterfit.train(job, platform=self.platform)

    def expect_served(self, result):
        self.served_run_id = result.run_id
        self.served_digest = result.model_digest

    def train_healthy(self, *arguments, **keywords):
        result = self.train(*arguments, **keywords)
        assert (result.warm_start_run, result.promotion.failures) == (self.served_run_id, ())
        self.expect_served(result)
        return result

    def check_store(self):
        output_directory = self.directory / f"model-{self.day}"
        scatterfit.export_promoted("clicks", output_directory, platform=self.platform)
        assert read_digest(output_directory) == self.served_digest
        assert scatterfit.verify(self.served_run_id, platform=self.platform).problems == []
        job = scatterfit.load_job(create_job(self.directory, self.day, schedule={"time": "02:00"}))
        dates = describe_dates(Connection(self.platform), job, list(self.outcomes), END_TIME)
        assert {status.date: status.outcome for status in asyncio.run(dates)} == self.outcomes

    def kill_promotion_after_its_entry(self, run_id):
        options = ["--platform", self.directory / "emulator/platform.toml"]
        with subprocess.Popen(
            [*COMMAND, "registry", "promote", "clicks", run_id, *options]
        ) as process:
            wait_until(lambda: "internal_error" in self.list_faults())
            process.kill()


@pytest.mark.slow
def test_fortnight_serves_each_healthy_night_and_no_other(tmp_path):
    chain = Chain(tmp_path)
    with chain.open_night(2, "promoted"):
        chain.train_healthy()
    with chain.open_night(3, "promoted"):
        chain.train_healthy({"site": ["7", *create_columns(3)["site"][1:]]})
    with chain.open_night(4, "promoted"):
        chain.train_healthy({"slot": create_columns(4)["slot"].astype(float)}, "parquet")
    with chain.open_night(5, "refused"):
        chain.train({"user": ["null"] * ROW_COUNT})
    slice_key = "^runs/.*/versions/0002/"
    rule = FaultRule(fault="corrupt_object", method="GET", key=slice_key, after="result.json$")
    with chain.open_night(6, "promoted", rule):
        assert list_locations(chain.platform, f"runs/{chain.train_healthy().run_id}/replays/")
    rule = FaultRule(fault="not_found", key="registry/", after="result.json$", seconds=1, count=2)
    with chain.open_night(7, "promoted", rule):
        chain.train_healthy()
    rule = FaultRule(fault="delayed_visibility", key="registry/", seconds=1, count=2)
    with chain.open_night(8, "promoted", rule):
        chain.train_healthy()
    rule = FaultRule(fault="internal_error", key="promotion/manual.json", count=0)
    with chain.open_night(9, "promoted", rule):
        restored = chain.train_healthy(
            registry={"require_approval": True, "max_log_loss_ratio": 1.05}
        )
        chain.kill_promotion_after_its_entry(restored.run_id)
    with chain.open_night(10, "rolled_back"):
        chain.train_healthy()
        scatterfit.rollback("clicks", platform=chain.platform)
        chain.expect_served(restored)
    with chain.open_night(11, "refused"):
        chain.train({"label": create_columns(0)["label"]})
        chain.train(registry=None)
    with chain.open_night(12, "missing"):
        pass
    with chain.open_night(13, "promoted"):
        damage_objects(chain.platform, f"models/{restored.run_id}/versions/", "delete")
        chain.train_healthy()
        assert scatterfit.verify(restored.run_id, platform=chain.platform).problems == []
    with chain.open_night(14, "promoted"):
        chain.train_healthy()
        assert len(scatterfit.list_models("clicks", platform=chain.platform)) == 12
