"""Along a chain on raw streams, each head trains on a row once."""

import asyncio
from pathlib import Path

import msgspec
import numpy as np
import pandas as pd
import pytest
from msgspec.structs import replace

import scatterfit
from scatterfit.data.labels.flags import select_head
from scatterfit.data.reader import RangeReader, list_whole_ranges
from scatterfit.data.sources.local import LocalStorage
from scatterfit.errors import InvalidJobError
from scatterfit.preparation.join.local import run_join
from scatterfit.protocol.inputs import Inputs
from scatterfit.protocol.run import read_run
from scatterfit.service.connection import Connection
from scatterfit.service.scheduling.submission import submit_scheduled_job
from scatterfit.storage.interface import Location
from tests.platforms.test_toy_platform import ToyPlatform
from tests.streams import DAY, START, create_data, generate_rows, split_streams

ROWS = generate_rows(24_000, day_count=12)
ROWS["ts"] += pd.to_timedelta(ROWS.id, "us")  # The fraction of a row's second is its id.
BOTH_LABELS = ["clicked", "converted"]


def list_records():
    """Any record may be late, and a duplicate may have a later time than its original."""
    random = np.random.default_rng(0)
    records = split_streams(ROWS)[0].reset_index(drop=True)
    is_retry = records.duplicated() & (random.random(len(records)) < 0.5)
    records["ts"] += pd.to_timedelta(is_retry * 1, "s")
    late_day_counts = random.choice(3, len(records), p=[0.8, 0.1, 0.1])
    return records.assign(arrival_day=(records.ts - START).dt.days + late_day_counts)


RECORDS = list_records()


def write_streams(day):
    """Later files come first in the listing."""
    Path("rows").mkdir(exist_ok=True)
    for arrival_day, records in RECORDS[RECORDS.arrival_day < day].groupby("arrival_day"):
        records.to_parquet(f"rows/part-{99 - arrival_day}")
    for name, events in split_streams(ROWS)[1].items():
        events[events.ts < START + day * DAY].to_parquet(name)


def create_job(day, labels, registry=(), first_day="{date-15}", **keys):
    keys |= {"train_range": [first_day, "{date-1}"], "holdout_range": ["{date-1}", "{date}"]}
    keys["conditional_labels"] = {"converted": "clicked"} if len(labels) > 1 else {}
    return {
        "date": (START + day * DAY).date(),
        "data": create_data("rows", {name: name for name in labels}, labels, **keys),
        "model": {"type": "deepfm", "parameter_count": 100_000},
        "registry": dict(registry),
    }


def train_night(platform, day, labels, registry=(), **keys):
    """Return the result, and the ids that each head has trained on."""
    result = scatterfit.train(create_job(day, labels, registry, **keys), platform=platform)
    assert result.promotion.is_promoted, result.promotion.failures
    run = asyncio.run(read_run(Connection(platform).client, platform.buckets, result.run_id))
    inputs = msgspec.json.decode(run.spec.inputs, type=Inputs)
    inputs = inputs.replace_files(lambda file: replace(file, bucket="", key=""))
    train = inputs.train
    source = run_join(inputs.join, train.config, train.files, LocalStorage())
    reader = RangeReader(train.files, train.request, source)
    ids = {name: [] for name in labels}
    for part in list_whole_ranges(train.files):
        for batch in reader.read_range(part):
            for index, name in enumerate(labels):
                ids[name] += (select_head(batch, index).times % 1e6).tolist()
    return result, ids


@pytest.mark.parametrize(
    ("labels", "cutoff"), [(BOTH_LABELS, "{date}"), (BOTH_LABELS, None), (["converted"], None)]
)
def test_each_head_trains_on_a_row_once(labels, cutoff):
    platform = ToyPlatform()
    nights = []
    for day in (9, 10, 12):
        write_streams(day)
        nights.append(train_night(platform, day, labels, label_cutoff=cutoff))
    assert nights[-1][0].promotion.is_compared == ("clicked" in labels)
    rows = ROWS[ROWS.id.isin(RECORDS.id[RECORDS.arrival_day < 12])]
    expected = {"clicked": rows[rows.ts < START + 11 * DAY]}
    expected["converted"] = rows[(rows.ts <= START + 5 * DAY) & (rows.clicked | (len(labels) == 1))]
    for name in labels:
        ids = sorted(value for _, night_ids in nights for value in night_ids[name])
        assert ids == list(expected[name].id[: len(ids)])
        is_exact = cutoff or name == "clicked"
        assert len(ids) >= (1 if is_exact else 0.98) * len(expected[name])


@pytest.mark.parametrize(("last_day", "id_step"), [(8.2, 1), (8.9, 8)])
def test_late_original_supersedes_a_listed_retry_that_is_not_trained(last_day, id_step):
    platform = ToyPlatform()
    Path("rows").mkdir()
    ROWS[ROWS.clicked].to_parquet("clicked")
    rows = ROWS.drop(columns=BOTH_LABELS)
    is_late = rows.ts.between(START + 8.1 * DAY, START + last_day * DAY) & (rows.id % id_step == 0)
    rows.assign(ts=rows.ts + pd.to_timedelta(is_late * 1, "s")).to_parquet("rows/first")
    train_night(platform, 9, ["clicked"])
    rows[is_late].to_parquet("rows/late")
    result = train_night(platform, 10, ["clicked"])[0]
    expected_count = ROWS.clicked[(ROWS.ts - START).dt.days == 8].sum()
    assert result.labels["clicked"].positive_count == expected_count


@pytest.mark.parametrize(("name", "offset_seconds"), [("a", 0), ("z", -1)])
def test_late_duplicates_in_a_compacted_file_with_a_trained_row_are_dropped(name, offset_seconds):
    platform = ToyPlatform()
    Path("rows").mkdir()
    ROWS[ROWS.clicked].to_parquet("clicked")
    rows = ROWS.drop(columns=BOTH_LABELS)
    is_separate = rows.id.isin([100, 12_000])
    rows[~is_separate].to_parquet("rows/main")
    rows[is_separate].to_parquet(f"rows/{name}")
    first_ids = train_night(platform, 9, ["clicked"])[1]["clicked"]
    replayed = rows[rows.ts.between(START + 2.1 * DAY, START + 2.2 * DAY)]
    replayed = replayed.assign(ts=replayed.ts + pd.Timedelta(offset_seconds, "s"))
    pd.concat([rows[is_separate], replayed]).to_parquet(f"rows/{name}")
    ids = train_night(platform, 10, ["clicked"])[1]["clicked"]
    assert sorted(first_ids + ids) == list(rows.id[rows.ts < START + 9 * DAY])


UNKNOWN_ORDER = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a rewritten file has no arrival time"
)


@pytest.mark.parametrize(
    ("earlier_day", "later_day", "is_rewritten"),
    [
        (10, 9, False),
        (9, 9, False),
        (9, 10, False),
        (10, 10, False),
        (10, 10, True),
        pytest.param(10, 9, True, marks=UNKNOWN_ORDER),
    ],
)
def test_second_head_trains_once_if_its_cutoff_separates_duplicates(
    earlier_day, later_day, is_rewritten
):
    """The conversion window is 7 days, so night 10 closes only the earlier record of each pair."""
    platform = ToyPlatform()
    Path("rows").mkdir()
    rows = ROWS.copy()
    indices = rows.index[rows.clicked & rows.ts.between(START + 3 * DAY, START + 4 * DAY)][::10]
    rows.loc[indices, "ts"] = START + 3 * DAY + pd.to_timedelta(rows.id[indices], "us")
    for name in BOTH_LABELS:
        rows[rows[name]].to_parquet(name)
    rows = rows.drop(columns=BOTH_LABELS)
    later = rows.loc[indices]
    rows.drop(indices).to_parquet("rows/main")
    nights = []
    for day in (9, 10, 11):
        if day == earlier_day:
            later.assign(ts=later.ts - pd.Timedelta(1, "s")).to_parquet("rows/earlier")
        if day == later_day:
            later.to_parquet("rows/later")
        if day == 11 and is_rewritten:
            later.to_parquet("rows/later", compression="zstd")
        nights.append(train_night(platform, day, BOTH_LABELS, label_cutoff="{date}")[1])
    expected_ids = {
        "clicked": ROWS.id[ROWS.ts < START + 10 * DAY],
        "converted": ROWS.id[ROWS.clicked & (ROWS.ts <= START + 4 * DAY)],
    }
    for name, ids in expected_ids.items():
        assert sorted(value for night in nights for value in night[name]) == list(ids)


def compact_rows(max_arrival_day):
    for path in Path("rows").iterdir():
        path.unlink()
    RECORDS[RECORDS.arrival_day <= max_arrival_day].sort_values("ad").to_parquet("rows/compacted")


@pytest.mark.parametrize("has_late_rows", [False, True])
def test_compaction_repeats_no_row_and_loses_none_silently(has_late_rows):
    platform = ToyPlatform()
    nights = []
    for day in (9, 10):
        write_streams(day)
        nights.append(train_night(platform, day, BOTH_LABELS)[1])
    write_streams(11)
    compact_rows(10 if has_late_rows else 9)
    if has_late_rows:
        with pytest.raises(InvalidJobError, match=r"registry\.late_rows"):
            train_night(platform, 11, BOTH_LABELS)
    else:
        RECORDS[RECORDS.arrival_day == 10].to_parquet("rows/new")
    nights.append(
        train_night(platform, 11, BOTH_LABELS, [("late_rows", "skip")] * has_late_rows)[1]
    )
    for name in BOTH_LABELS:
        ids = [value for night_ids in nights for value in night_ids[name]]
        assert len(set(ids)) == len(ids)
        assert len(nights[2][name]) > 0.7 * len(nights[1][name])


def test_late_rows_in_a_compaction_after_a_changed_filter_need_a_decision():
    platform = ToyPlatform()
    write_streams(9)
    train_night(platform, 9, ["clicked"])
    write_streams(10)
    compact_rows(9)
    with pytest.raises(InvalidJobError, match=r"rows differ \(\+.* registry\.late_rows"):
        train_night(platform, 10, ["clicked"], filter="ad IS NOT NULL")


def test_conversions_of_seven_days_are_calibrated_from_scratch_and_along_a_chain():
    impressions, events = split_streams(generate_rows(440_000, day_count=11))
    later_rows = generate_rows(200_000, seed=1).query("clicked")
    platform = ToyPlatform()
    Path("rows").mkdir()
    for day, rows in impressions.groupby(impressions.ts.dt.day):
        rows.to_parquet(f"rows/{day}")
    for day in (9, 10, 11):
        for name, frame in events.items():
            frame[frame.ts < START + day * DAY].to_parquet(name)
        result = scatterfit.train(create_job(day, BOTH_LABELS), "model", platform=platform)
        assert (result.warm_start_run is None) == (day == 9)
        predictions = scatterfit.load_model("model").predict(later_rows, label="converted")
        assert predictions.mean() == pytest.approx(later_rows.converted.mean(), rel=0.05)


def test_schedule_joins_streams_in_the_store():
    platform = ToyPlatform()
    write_streams(9)
    job = create_job(9, ["clicked"]) | {"schedule": {"time": "02:00"}}
    date = job.pop("date")
    job["data"]["train"] = "s3://toy/logs/rows"
    job["data"]["events"]["clicked"]["input"] = "s3://toy/logs/{date}"
    paths = [*Path("rows").iterdir(), Path("clicked").rename(str(date))]
    scatterfit.schedule(job, first_date=date, platform=platform)

    async def run_schedule():
        connection = Connection(platform)
        for path in paths:
            await connection.client.put(Location("toy", f"logs/{path}"), path.read_bytes())
        run_id = await submit_scheduled_job(connection, "job", date)
        await asyncio.gather(*platform.tasks)
        return run_id

    result = scatterfit.get_status(asyncio.run(run_schedule()), platform=platform)
    assert result.state == "succeeded"
    assert result.metrics.auc > 0.65
