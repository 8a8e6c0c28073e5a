"""Rows that a chain still trains twice or never, or evaluates on. See journal/chain-record.md."""

import asyncio
from pathlib import Path

import pandas as pd
import pytest
from pyarrow import parquet

from scatterfit.config.times import MICROSECONDS_PER_DAY
from scatterfit.errors import InvalidJobError
from tests.nightly.idle_nights import IdlePlatform, commit_rows, draw_times, run_night, write_rows
from tests.nightly.test_chain import submit_night
from tests.nightly.test_stream_chains import BOTH_LABELS, ROWS, train_night
from tests.platforms.test_toy_platform import ToyPlatform
from tests.streams import DAY, START

RANGE = {"time": "ts", "train_range": ["{date-9}", "{date}"]}
DAYS = [draw_times(day, 400) for day in range(2)]


def expect_failure(reason):
    return pytest.mark.xfail(
        strict=True, raises=(AssertionError, pytest.fail.Exception), reason=reason
    )


@expect_failure("only a run with a registry, a base or a range counts its rows")
def test_converted_copy_of_the_first_run_of_a_manual_chain_is_no_holdout():
    platform = IdlePlatform()
    write_rows("first", DAYS[0])
    write_rows("second", DAYS[1])
    parquet.write_table(parquet.read_table("first"), "holdout", compression="zstd")
    base = submit_night(platform, 1, {"registry": None}, train="first")
    asyncio.run(commit_rows(base))
    tables = {"warm_start_run": base.spec.run_id}
    with pytest.raises(InvalidJobError, match=r"has trained on rows of data\.holdout"):
        submit_night(platform, 2, tables, train="second", holdout="holdout")


@expect_failure("the record has counts of whole files and hours, and only a sample of the rows")
def test_copy_of_a_few_rows_is_not_trained():
    platform = IdlePlatform()
    write_rows("logs/part", DAYS[0] | DAYS[1])
    first = run_night(platform, 1, **RANGE)
    write_rows("logs/copy", sorted(DAYS[0])[::80])
    assert not run_night(platform, 2, **RANGE).trained & first.trained


@expect_failure("the file is the same as after an update of the deleted row")
def test_late_row_with_the_time_of_a_deleted_row_is_trained():
    platform = IdlePlatform()
    write_rows("logs/part", DAYS[0] | DAYS[1])
    run_night(platform, 1, **RANGE)
    rows = pd.read_parquet("logs/part")
    rows.loc[0, "user"] = 1
    rows.to_parquet("logs/part")
    night = run_night(platform, 2, **RANGE)
    assert min(DAYS[0]) in night.trained | night.evaluated


@pytest.mark.xfail(strict=True, raises=InvalidJobError, reason="a rewrite has the same counts")
def test_expiry_of_an_old_file_with_a_wrong_clock_needs_no_key():
    platform = IdlePlatform()
    time = max(DAYS[0])
    write_rows("logs/old", {time - 20 * MICROSECONDS_PER_DAY, time + 1})
    write_rows("logs/part", DAYS[0])
    run_night(platform, 1, **RANGE)
    Path("logs/old").unlink()
    write_rows("logs/new", DAYS[1] | {time - 1})
    night = run_night(platform, 2, **RANGE)
    assert night.trained | night.evaluated == DAYS[1] | {time - 1}


@pytest.fixture
def stream_rows():
    Path("rows").mkdir()
    ROWS[ROWS.clicked].to_parquet("clicked")
    rows = ROWS.drop(columns=BOTH_LABELS)
    rows.to_parquet("rows/first")
    return rows


@expect_failure("the join reads only the ranges of one night, and the record has no ids")
def test_duplicate_whose_original_has_left_the_range_is_dropped(stream_rows):
    platform = ToyPlatform()
    first_ids = train_night(platform, 9, ["clicked"])[1]["clicked"]
    retries = stream_rows[stream_rows.ts < START + DAY].head(100)
    retries.assign(ts=retries.ts + 9 * DAY).to_parquet("rows/retries")
    ids = train_night(platform, 11, ["clicked"], first_day="{date-5}")[1]["clicked"]
    assert set(first_ids).isdisjoint(ids)


@expect_failure("a head trains on a row once, with the events that have arrived by then")
def test_event_that_arrives_after_its_row_was_trained_is_trained(stream_rows):
    platform = ToyPlatform()
    clicks = ROWS[ROWS.clicked]
    clicks.drop(clicks.index[clicks.ts > START + 7 * DAY][:5]).to_parquet("clicked")
    first = train_night(platform, 9, ["clicked"])[0]
    clicks.to_parquet("clicked")
    second = train_night(platform, 10, ["clicked"])[0]
    positive_count = sum(night.labels["clicked"].positive_count for night in (first, second))
    assert positive_count == (clicks.ts < START + 9 * DAY).sum()
