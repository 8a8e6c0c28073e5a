"""The registry's own models, and its defaults for repeated and incomplete input."""

import asyncio
import datetime
import shutil
import time

import numpy as np
import pyarrow as pa
import pytest
import tomli_w
from pyarrow import csv, parquet

import scatterfit
from scatterfit.cli.display import format_result
from scatterfit.config.emulator import EmulatorConfig
from scatterfit.config.nightly import get_utc_date
from scatterfit.emulator.launcher import open_local_emulator
from scatterfit.errors import CorruptObjectError, InvalidJobError
from scatterfit.service.connection import Connection
from scatterfit.service.submission.preparation import prepare_spec
from scatterfit.service.submission.start import start_run
from scatterfit.storage.interface import Location
from tests.jobs import INSTANT_EMULATOR, run_command, run_json_command
from tests.released.archive import EXPECTED, open_released_store
from tests.service.idle_runs import RecordingLauncher

ROW_COUNT = 6000
FIRST_DATE = get_utc_date(time.time()) - datetime.timedelta(8)


def get_date(day):
    return FIRST_DATE + datetime.timedelta(day)


def create_rows(seed, row_count=ROW_COUNT):
    random = np.random.default_rng(seed)
    ad, user = random.integers(0, 4, (2, row_count))
    labels = random.random(row_count) < 1 / (1 + np.exp(3 - ad))
    return pa.table({"label": labels.astype(int), "ad": ad, "user": [f"u{u}" for u in user]})


def create_job(directory, day, train="{date}.csv", **registry):
    return {
        "name": "clicks",
        "date": get_date(day),
        "data": {
            "train": directory / train,
            "holdout": directory / "holdout.csv",
            "categorical": ["ad", "user"],
        },
        "model": {"parameter_count": 40_000},
        "training": {"shard_count": 2, "round_count": 3},
        "workers": {"count": 1},
        "registry": {"max_log_loss_ratio": 1.05, **registry},
    }


async def list_locations(platform, prefix):
    connection = Connection(platform)
    return [
        Location(bucket, info.key)
        for bucket in connection.buckets
        for info in await connection.client.list_objects(Location(bucket, prefix))
    ]


def delete_runs(platform):
    locations = asyncio.run(list_locations(platform, "runs/"))
    asyncio.run(Connection(platform).client.delete(locations))


def export_digest(directory, platform, number=None):
    scatterfit.export_promoted("clicks", directory / "model", number=number, platform=platform)
    digest = scatterfit.load_model(directory / "model").description.model_digest
    shutil.rmtree(directory / "model")
    return digest


@pytest.fixture
def platform(tmp_path):
    csv.write_csv(create_rows(100), tmp_path / "holdout.csv")
    for day in range(4):
        csv.write_csv(create_rows(day), tmp_path / f"{get_date(day)}.csv")
    config = EmulatorConfig(**INSTANT_EMULATOR)
    with open_local_emulator(tmp_path / ".scatterfit", config) as platform:
        yield platform


def test_deleted_runs_leave_serving_the_gate_and_warm_starts_intact(tmp_path, platform):
    first = scatterfit.train(create_job(tmp_path, 0), platform=platform)
    expected = scatterfit.train_reference(create_job(tmp_path, 1), platform=platform)
    delete_runs(platform)
    assert export_digest(tmp_path, platform) == first.model_digest
    second = scatterfit.train(create_job(tmp_path, 1), platform=platform)
    assert (second.warm_start_run, second.model_digest) == (first.run_id, expected.model_digest)
    assert (second.promotion.model_number, second.promotion.is_compared) == (2, True)
    job = create_job(tmp_path, 1) | {"warm_start_run": first.run_id, "registry": None}
    assert scatterfit.train_reference(job, platform=platform).model_digest == second.model_digest

    assert [result.run_id for result in scatterfit.prune_all(platform=platform)] == [second.run_id]
    assert [run.run_id for run in scatterfit.list_runs(platform=platform)] == [second.run_id]
    assert export_digest(tmp_path, platform, 1) == first.model_digest
    job = create_job(tmp_path, 0) | {"date": None, "schedule": {"time": "02:00"}}
    dates = scatterfit.schedule(job, first_date=FIRST_DATE, platform=platform).dates
    assert [day.state for day in dates[-3:]] == ["missed", "succeeded", "unavailable"]


def test_run_repairs_a_damaged_copy_while_it_exists(tmp_path, platform):
    first = scatterfit.train(create_job(tmp_path, 0), platform=platform)
    expected = scatterfit.train_reference(create_job(tmp_path, 1), platform=platform)
    location = asyncio.run(list_locations(platform, f"models/{first.run_id}/versions/"))[0]
    asyncio.run(Connection(platform).client.put(location, b"damaged"))
    assert not scatterfit.verify(first.run_id, platform=platform).is_valid
    assert export_digest(tmp_path, platform) == first.model_digest
    assert scatterfit.verify(first.run_id, platform=platform).is_valid
    asyncio.run(Connection(platform).client.put(location, b"damaged"))
    second = scatterfit.train(create_job(tmp_path, 1), platform=platform)
    assert (second.model_digest, second.promotion.is_compared) == (expected.model_digest, True)
    delete_runs(platform)
    assert scatterfit.verify(first.run_id, platform=platform).is_valid
    asyncio.run(Connection(platform).client.put(location, b"damaged"))
    (problem,) = scatterfit.verify(first.run_id, platform=platform).problems
    assert "`verify` has restored it" in problem
    for copy in asyncio.run(list_locations(platform, f"models/{first.run_id}/versions/")):
        if copy.key == location.key:
            asyncio.run(Connection(platform).client.put(copy, b"damaged"))
    assert not scatterfit.verify(first.run_id, platform=platform).is_valid
    with pytest.raises(CorruptObjectError, match="damaged"):
        export_digest(tmp_path, platform, 1)


def test_gate_copies_the_models_of_a_released_registry(tmp_path):
    date = datetime.date.fromisoformat(EXPECTED["next_night"]["date"])
    with open_released_store(tmp_path / "store") as platform:
        night = scatterfit.train(
            scatterfit.load_job(EXPECTED["nightly_job"], date), platform=platform
        )
        assert night.promotion.model_number == 3
        delete_runs(platform)
        for entry in scatterfit.list_models("clicks", platform=platform):
            assert export_digest(tmp_path, platform, entry.number) == entry.model_digest


@pytest.mark.parametrize("train", ["{date-1..date}.csv", "2*.csv"])
def test_run_that_repeats_the_files_of_its_base_starts_from_scratch(tmp_path, platform, train):
    first = scatterfit.train(create_job(tmp_path, 1, "{date-1..date}.csv"), platform=platform)
    job = create_job(tmp_path, 2, train)
    cold = scatterfit.train_reference(job | {"registry": None})
    assert scatterfit.train_reference(job, platform=platform).model_digest == cold.model_digest
    explicit = scatterfit.train_reference(job | {"warm_start_run": first.run_id}, platform=platform)
    assert explicit.model_digest != cold.model_digest
    single_day = scatterfit.train(create_job(tmp_path, 2), platform=platform)
    assert (single_day.warm_start_run, single_day.promotion.model_number) == (first.run_id, 2)


def test_object_that_was_rewritten_with_the_same_size_needs_a_time(tmp_path, platform):
    def upload_rows(seed):
        csv.write_csv(create_rows(seed), tmp_path / "latest.csv")
        asyncio.run(connection.client.put(location, (tmp_path / "latest.csv").read_bytes()))

    def train_night(day, time="day"):
        job = create_job(tmp_path, day)
        job["data"] |= {"time": time, "derived": {"day": "'{date}'::DATE"}}
        job["data"]["train"] = f"s3://{location.bucket}/{location.key}"
        return scatterfit.train(job, platform=platform)

    connection = Connection(platform)
    location = Location(connection.buckets[0], "logs/latest.csv")
    upload_rows(0)
    train_night(0)
    repeated = train_night(1)
    assert repeated.warm_start_run is None
    upload_rows(1)
    with pytest.raises(scatterfit.InvalidJobError, match=r"set data\.time"):
        train_night(2, time=None)
    assert train_night(2).warm_start_run == repeated.run_id


def test_incomplete_nights_are_not_promoted(tmp_path, platform):
    def train_night(name, rows, **registry):
        write_rows = parquet.write_table if name.endswith(".parquet") else csv.write_csv
        write_rows(rows, tmp_path / name)
        return scatterfit.train(create_job(tmp_path, 1, name, **registry), platform=platform)

    scatterfit.train(create_job(tmp_path, 0), platform=platform)
    (failure,) = train_night("partial.csv", create_rows(1, ROW_COUNT // 8)).promotion.failures
    assert "750 training rows where the last promoted models have 6,000" in failure
    rows = create_rows(1).set_column(2, "user", pa.nulls(ROW_COUNT))
    for name in ("null.csv", "null.parquet"):
        (failure,) = train_night(name, rows).promotion.failures
        assert "'user' is missing in 100.0% of the training rows" in failure
    assert train_night("null.csv", rows, min_presence_ratio=0).promotion.model_number == 2
    copied_run_ids = {
        key.split("/")[1] for _, key in asyncio.run(list_locations(platform, "models/"))
    }
    assert copied_run_ids == {e.run_id for e in scatterfit.list_models("clicks", platform=platform)}


def test_commands_promote_a_refused_run_and_roll_it_back(tmp_path, platform):
    first = scatterfit.train(create_job(tmp_path, 0), platform=platform)
    expected = scatterfit.train_reference(create_job(tmp_path, 2), platform=platform)
    job = create_job(tmp_path, 1, max_normalized_entropy=0.1)
    job["training"]["round_count"] = 4
    refused = scatterfit.train(job, platform=platform)
    assert not refused.promotion.is_promoted
    scatterfit.prune_all(platform=platform)
    entry = run_json_command(tmp_path, "registry", "promote", "clicks", refused.run_id)
    assert (entry["number"], entry["settings"]) == (2, refused.settings)
    assert scatterfit.get_status(refused.run_id, platform=platform).promotion.model_number == 2
    assert export_digest(tmp_path, platform) == refused.model_digest
    with pytest.raises(InvalidJobError, match="belongs to job clicks, not to other"):
        scatterfit.promote("other", refused.run_id, platform=platform)
    row = run_command(tmp_path, "list").stdout.splitlines()[2]
    assert f"{refused.metrics.auc:.5f}" in row
    assert row.endswith("fm round_count=4")

    delete_runs(platform)
    assert "serving model 3" in run_command(tmp_path, "registry", "rollback", "clicks").stdout
    assert export_digest(tmp_path, platform) == first.model_digest
    process = run_command(tmp_path, "registry", "rollback", "clicks", "--number", 9, exit_status=2)
    assert "has no model 9" in process.stderr
    rows = run_command(tmp_path, "registry", "list", "clicks").stdout.splitlines()
    assert "by hand" in rows[2]
    assert all(text in rows[3] for text in ("rollback to 1", f"{first.metrics.log_loss:.5f}"))
    night = scatterfit.train(create_job(tmp_path, 2), platform=platform)
    assert (night.model_digest, night.promotion.model_number) == (expected.model_digest, 4)


def test_released_registry_rolls_back_and_its_runs_can_be_promoted(tmp_path):
    with open_released_store(tmp_path / "store") as platform:
        first, second = scatterfit.list_models("clicks", platform=platform)
        assert scatterfit.rollback("clicks", platform=platform).number == 3
        assert scatterfit.promote("clicks", second.run_id, platform=platform).number == 4
        delete_runs(platform)
        assert export_digest(tmp_path, platform) == second.model_digest
        assert scatterfit.rollback("clicks", platform=platform).restored_number == 1
        assert export_digest(tmp_path, platform) == first.model_digest


@pytest.mark.parametrize("bucket_index", [0, 1])
@pytest.mark.parametrize("is_emptied", [False, True])
def test_chain_continues_after_the_loss_of_a_bucket(tmp_path, platform, bucket_index, is_emptied):
    def list_bucket():
        locations = asyncio.run(list_locations(platform, ""))
        return {item for item in locations if item.bucket == platform.store.buckets[bucket_index]}

    scatterfit.train(create_job(tmp_path, 0), platform=platform)
    restored_locations = set() if is_emptied else list_bucket()
    second = scatterfit.train(create_job(tmp_path, 1), platform=platform)
    expected_entries = scatterfit.list_models("clicks", platform=platform)
    expected = scatterfit.train_reference(create_job(tmp_path, 2), platform=platform)
    asyncio.run(Connection(platform).client.delete(list_bucket() - restored_locations))
    assert scatterfit.list_models("clicks", platform=platform) == expected_entries
    assert export_digest(tmp_path, platform) == second.model_digest
    third = scatterfit.train(create_job(tmp_path, 2), platform=platform)
    assert (third.warm_start_run, third.model_digest) == (second.run_id, expected.model_digest)
    assert (third.promotion.model_number, third.promotion.is_compared) == (3, True)


def test_promoted_model_is_exported_to_a_url(tmp_path, platform):
    scatterfit.train(create_job(tmp_path, 0), platform=platform)
    url = f"s3://{platform.store.buckets[0]}/served"
    scatterfit.export_promoted("clicks", url, platform=platform)
    keys = [key for _, key in asyncio.run(list_locations(platform, "served/"))]
    assert keys == ["served/model.json", "served/model.safetensors"]


@pytest.mark.parametrize(
    ("day", "train", "warm_start", "is_promoted"),
    [
        (2, "{date}.csv", True, False),
        (2, "{date-1..date}.csv", True, True),
        (2, "{date}.csv", False, True),
        (1, "{date}.csv", True, True),
    ],
)
def test_overlapping_warm_start_drops_no_rows_of_the_chain(
    tmp_path, platform, day, train, warm_start, is_promoted
):
    async def store_job():
        connection = Connection(platform)
        spec = await prepare_spec(connection, scatterfit.load_job(job))
        await start_run(RecordingLauncher(is_failing=True), connection.client, spec)
        return spec.run_id

    scatterfit.train(create_job(tmp_path, 0), platform=platform)
    job = create_job(tmp_path, day, train, warm_start=warm_start)
    run_id = asyncio.run(store_job())
    sibling = scatterfit.train(create_job(tmp_path, 1), platform=platform)
    promotion = scatterfit.resume(run_id, platform=platform).promotion
    assert promotion.is_promoted == is_promoted
    if not is_promoted:
        assert "model 2 was promoted after this run chose its base" in promotion.failures[0]
        repeated = scatterfit.train(job, platform=platform)
        assert (repeated.warm_start_run, repeated.promotion.model_number) == (sibling.run_id, 3)


def test_trial_leaves_the_registry_and_its_date_unchanged(tmp_path, platform):
    first = scatterfit.train(create_job(tmp_path, 0), platform=platform)
    job = create_job(tmp_path, 1)
    job["data"] |= {key: str(job["data"][key]) for key in ("train", "holdout")}
    (tmp_path / "job.toml").write_text(tomli_w.dumps(job | {"emulator": INSTANT_EMULATOR}))
    options = ("--no-promote", "--check", "--output", "trial")
    trial = run_json_command(tmp_path, "train", "job.toml", *options)
    assert (trial["warm_start_run"], trial["promotion"]["is_compared"]) == (first.run_id, True)
    assert not (tmp_path / "trial").exists()
    summary = format_result(scatterfit.get_status(trial["run_id"], platform=platform))
    assert "is a trial" in summary and "awaits" not in summary
    scatterfit.export(trial["run_id"], tmp_path / "trial", platform=platform)
    assert (
        scatterfit.load_model(tmp_path / "trial").description.model_digest == trial["model_digest"]
    )
    assert len(scatterfit.list_models("clicks", platform=platform)) == 1
    assert asyncio.run(list_locations(platform, f"models/{trial['run_id']}/")) == []
    assert scatterfit.verify(trial["run_id"], platform=platform).problems == []
    job |= {"date": None, "schedule": {"time": "02:00"}}
    dates = scatterfit.schedule(job, first_date=FIRST_DATE, platform=platform).dates
    assert dates[-2].outcome == "missing"
    assert scatterfit.promote("clicks", trial["run_id"], platform=platform).number == 2


def test_promotion_deletes_the_models_and_runs_beyond_keep_count(tmp_path, platform):
    jobs = (create_job(tmp_path, day, keep_count=2) for day in range(4))
    nights = [scatterfit.train(job, platform=platform) for job in jobs]
    assert (nights[3].warm_start_run, nights[3].promotion.model_number) == (nights[2].run_id, 4)
    runs = scatterfit.list_runs(platform=platform)
    assert [run.run_id for run in runs] == [night.run_id for night in nights[2:]]
    with pytest.raises(InvalidJobError, match=r"registry\.keep_count"):
        export_digest(tmp_path, platform, 2)
    assert scatterfit.rollback("clicks", platform=platform).number == 5
    assert export_digest(tmp_path, platform) == nights[2].model_digest
