"""Of two concurrent runs, the second is promoted exactly if it keeps the training of the first."""

import asyncio
import time
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import pandas as pd
import pytest

import scatterfit
from scatterfit.nightly.manual_entries import roll_back_registry
from scatterfit.nightly.overlapping_runs import list_overlap_failures
from scatterfit.nightly.promotion import promote_run
from scatterfit.nightly.retention import delete_expired_runs
from scatterfit.nightly.verdicts import open_registry
from scatterfit.service.connection import Connection
from scatterfit.service.submission import preparation
from tests.nightly.idle_nights import (
    IdlePlatform,
    commit_rows,
    draw_times,
    finish_run,
    get_date,
    run_night,
    write_rows,
)
from tests.nightly.test_chain import RANGE, submit_night
from tests.nightly.test_promotion import compare_stored_metrics
from tests.nightly.test_stream_chains import BOTH_LABELS, train_night, write_streams
from tests.nightly.test_stream_chains import create_job as create_stream_job
from tests.platforms.test_toy_platform import ToyPlatform

ONLY_COUNTS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="counts prove nothing")


def train_unpromoted(platform, day, labels, **keys):
    job = create_stream_job(day, labels, {"promote": False}, label_cutoff="{date}", **keys)
    return scatterfit.train(job, platform=platform).run_id


def is_refused_after(platform, run_id, promoted_run_id):
    async def list_failures():
        run = await Connection(platform).open_run(run_id)
        await run.get_result()
        return await list_overlap_failures(run, open_registry(run), 2)

    scatterfit.promote("job", promoted_run_id, platform=platform)
    return bool(asyncio.run(list_failures()))


@pytest.mark.parametrize("labels", [["clicked"], BOTH_LABELS])
@pytest.mark.parametrize("has_late_events", [False, True])
def test_stale_run_is_refused_if_it_lacks_events(labels, has_late_events):
    platform = ToyPlatform()
    write_streams(9)
    train_night(platform, 9, labels, label_cutoff="{date}")
    write_streams(10)
    if has_late_events:
        pd.read_parquet("clicked").sample(frac=0.9, random_state=0).to_parquet("clicked")
    stale_run_id = train_unpromoted(platform, 10, labels)
    write_streams(10)
    run_id = train_unpromoted(platform, 10, labels)
    assert is_refused_after(platform, stale_run_id, run_id) == has_late_events


@pytest.mark.parametrize(("first_day", "is_refused"), [("{date-9}", False), ("{date-8}", True)])
def test_next_night_is_refused_if_its_second_head_lacks_a_day(first_day, is_refused):
    """The window is 7 days, so that head of night 10 trains on day 2."""
    platform = ToyPlatform()
    write_streams(11)
    train_night(platform, 9, BOTH_LABELS, label_cutoff="{date}")
    first, second = (
        train_unpromoted(platform, day, BOTH_LABELS, first_day=first_day) for day in (10, 11)
    )
    assert is_refused_after(platform, second, first) == is_refused


@pytest.mark.parametrize("warm_start", [False, True])
def test_run_is_refused_if_a_correction_has_replaced_its_base(warm_start):
    platform = IdlePlatform()
    for day in range(6):
        write_rows(f"logs/{day}", draw_times(day))
    for day in (4, 5):
        run_night(platform, day, **RANGE)
    rows = pd.read_parquet("logs/4")
    rows.assign(label=rows.user % 3 == 1).to_parquet("logs/4")
    corrected = submit_night(platform, 5, {"registry": {"warm_start": warm_start}}, **RANGE)
    following = submit_night(platform, 6, **RANGE)
    asyncio.run(finish_run(corrected))
    with pytest.raises(AssertionError, match="has replaced that base"):
        asyncio.run(finish_run(following))
    assert run_night(platform, 6, **RANGE).base_run_id == corrected.spec.run_id


@pytest.mark.parametrize(
    ("filters", "removed_count", "is_promoted"),
    [
        pytest.param(["ts < '{date}'"] * 2, 0, True, marks=ONLY_COUNTS),
        (["ts < '{date}'"] * 2, 1, False),
        (["user % 7 < 5", "user % 7 > 0"], 0, False),
    ],
)
def test_later_night_is_promoted_if_a_rewrite_has_only_added_rows(
    filters, removed_count, is_promoted
):
    platform = IdlePlatform()
    days = [draw_times(day, 3000) for day in range(6)]
    for day, times in enumerate(days):
        write_rows(f"logs/{day}", times)
    run_night(platform, 4, **RANGE)
    first = submit_night(platform, 5, **RANGE, filter=filters[0])
    asyncio.run(commit_rows(first))
    write_rows("logs/4", {*sorted(days[4])[removed_count:], max(days[4]) + 1})
    second = submit_night(platform, 6, **RANGE, filter=filters[1])
    assert asyncio.run(promote_run(first, compare_stored_metrics, 0.0)).is_promoted
    asyncio.run(commit_rows(second))
    failures = asyncio.run(promote_run(second, compare_stored_metrics, 0.0)).failures
    assert ["rows that this run lacks" in text for text in failures] == [True] * (not is_promoted)


@pytest.mark.parametrize("is_paused", [False, True])
def test_stale_run_is_refused_after_a_correction_of_weights(is_paused, monkeypatch):
    """A paused client has read its clock before the stale run's listing."""
    platform = IdlePlatform()
    keys = RANGE | {"weight": "share"}

    def write_day(day, divisor):
        write_rows(f"logs/{day}", draw_times(day))
        rows = pd.read_parquet(f"logs/{day}")
        rows.assign(share=1 + rows.user % divisor).to_parquet(f"logs/{day}")

    for day in range(5):
        write_day(day, 2)
    run_night(platform, 4, **keys)
    start_time = time.time()
    stale_run = submit_night(platform, 5, **keys)
    asyncio.run(commit_rows(stale_run))
    write_day(4, 5)
    if is_paused:
        monkeypatch.setattr(preparation, "time", SimpleNamespace(time=lambda: start_time))
    asyncio.run(finish_run(submit_night(platform, 5, **keys)))
    (failure,) = asyncio.run(promote_run(stale_run, compare_stored_metrics, 0.0)).failures
    assert "rows that this run lacks" in failure


def test_stale_run_is_refused_after_a_correction_that_no_checksum_has():
    platform = IdlePlatform()
    for day in range(5):
        write_rows(f"logs/{day}", draw_times(day))
    run_night(platform, 4, **RANGE)
    stale_run = submit_night(platform, 5, **RANGE)
    asyncio.run(commit_rows(stale_run))
    pd.read_parquet("logs/4").assign(other=1).to_parquet("logs/4")
    run_night(platform, 5, **RANGE)
    assert not asyncio.run(promote_run(stale_run, compare_stored_metrics, 0.0)).is_promoted


def test_later_of_two_simultaneous_dates_is_promoted(monkeypatch):
    platform = IdlePlatform()
    for day in range(6):
        write_rows(f"logs/{day}", draw_times(day))
    keys = RANGE | {"filter": "ts < '{date}'"}
    run_night(platform, 4, **keys)
    monkeypatch.setattr(preparation, "time", SimpleNamespace(time=partial(float, time.time())))
    for run in [submit_night(platform, day, **keys) for day in (5, 6)]:
        asyncio.run(finish_run(run))


def test_night_is_promoted_after_a_backfill_of_the_previous_date_on_the_same_files():
    platform = IdlePlatform()
    for day in range(6):
        write_rows(f"logs/{day}", draw_times(day))
    keys = RANGE | {"filter": "ts < '{date}'"}
    run_night(platform, 4, **keys)
    run = submit_night(platform, 6, **keys)
    run_night(platform, 5, **keys)
    asyncio.run(finish_run(run))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the gate compares only the rows")
def test_stale_run_is_refused_after_a_correction_of_the_job():
    platform = IdlePlatform()
    for day in range(5):
        write_rows(f"logs/{day}", draw_times(day))
    run_night(platform, 4, **RANGE)
    stale_run = submit_night(platform, 5, **RANGE)
    asyncio.run(commit_rows(stale_run))
    corrected = submit_night(platform, 5, **RANGE, weight="w", derived={"w": "1 + user % 2"})
    asyncio.run(commit_rows(corrected))
    if not asyncio.run(promote_run(corrected, compare_stored_metrics, 0.0)).is_promoted:
        pytest.fail("the corrected run was refused")
    assert not asyncio.run(promote_run(stale_run, compare_stored_metrics, 0.0)).is_promoted


def test_stale_run_is_refused_if_the_date_was_repeated_without_one_of_its_files():
    platform = IdlePlatform()
    for day in range(5):
        write_rows(f"logs/{day}", draw_times(day))
    run_night(platform, 4, **RANGE)
    write_rows("logs/wrong", draw_times(4, 20, seed=1))
    stale_run = submit_night(platform, 5, **RANGE)
    asyncio.run(commit_rows(stale_run))
    Path("logs/wrong").unlink()
    run_night(platform, 5, **RANGE)
    (failure,) = asyncio.run(promote_run(stale_run, compare_stored_metrics, 0.0)).failures
    assert failure == "model 2 has trained 2025-01-06 again, on corrected logs"


def test_later_hour_with_more_rows_of_the_same_day_is_refused():
    platform = IdlePlatform()
    write_rows("logs/dt=2025-01-04/part", draw_times(3, 300))
    run_night(platform, 4, train="logs/dt={date-1}")
    times = sorted(draw_times(4, 700))
    write_rows("logs/dt=2025-01-05/part", times)
    keys = {"train": "logs/dt={date-1}"}
    hour = f"{pd.Timestamp(times[300], unit='us'):%Y-%m-%d %H}:00:00"
    first, second = (
        submit_night(platform, 5, **keys, filter=f"ts >= '{start}' AND ts < '{end}'")
        for start, end in (("2025-01-05 00:00:00", hour), (hour, "2025-01-06 00:00:00"))
    )
    asyncio.run(finish_run(first))
    with pytest.raises(AssertionError, match="rows that this run lacks"):
        asyncio.run(finish_run(second))


def test_run_that_started_during_an_undone_rollback_needs_the_rows_of_all_restored_models():
    platform = IdlePlatform()
    for day in range(7):
        write_rows(f"logs/dt={get_date(day)}/part", draw_times(day))
    for day in (4, 5, 6):
        run_night(platform, day, train="logs/dt={date-1}")
    arguments = Connection(platform).client, platform.buckets, "job"
    asyncio.run(roll_back_registry(*arguments, 1))
    run = submit_night(platform, 7, train="logs/dt={date-2..date-1}")
    asyncio.run(roll_back_registry(*arguments, 3))
    with pytest.raises(AssertionError, match=r"model 2 .* rows that this run lacks"):
        asyncio.run(finish_run(run))


def test_retention_keeps_the_base_of_the_second_of_two_concurrent_nights():
    platform = IdlePlatform()
    for day in range(6):
        write_rows(f"logs/{day}", draw_times(day))
    base = run_night(platform, 4, **RANGE)
    for run in [submit_night(platform, day, **RANGE) for day in (5, 6)]:
        asyncio.run(finish_run(run))
    asyncio.run(delete_expired_runs(Connection(platform).client, platform.buckets, "job", 1))
    assert run_night(platform, 6, **RANGE).base_run_id == base.run_id
