"""Of two concurrent runs, the second is promoted exactly if it keeps the training of the first."""

import asyncio
import time
from contextlib import nullcontext
from functools import partial
from pathlib import Path
from shutil import copytree
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pandas as pd
import pytest

import scatterfit
from scatterfit.nightly import retention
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
    create_job,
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
from tests.streams import DAY, START

ONLY_COUNTS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="counts prove nothing")


def train_unpromoted(platform, day, labels, **keys):
    job = create_stream_job(day, labels, {"promote": False}, label_cutoff="{date}", **keys)
    return scatterfit.train(job, platform=platform).run_id


def is_refused_after(platform, run_id, promoted_run_id):
    async def check_overlap():
        run = await Connection(platform).open_run(run_id)
        await run.get_result()
        return await list_overlap_failures(run, open_registry(run), 2)

    scatterfit.promote("job", promoted_run_id, platform=platform)
    return bool(asyncio.run(check_overlap()))


def start_chain(day_count=5, **keys):
    """Write `day_count` days of logs, and promote night 4."""
    platform = IdlePlatform()
    for day in range(day_count):
        write_rows(f"logs/{day}", draw_times(day))
    run_night(platform, 4, **RANGE | keys)
    return platform


def commit_night(platform, day, tables=(), **keys):
    """Return a run that has succeeded, and whose gate has not run."""
    run = submit_night(platform, day, tables, **RANGE | keys)
    asyncio.run(commit_rows(run))
    return run


def list_failures(run):
    return asyncio.run(promote_run(run, compare_stored_metrics, 0.0)).failures


def freeze_listing_time(monkeypatch):
    """All further submissions overlap."""
    monkeypatch.setattr(preparation, "time", SimpleNamespace(time=partial(float, time.time())))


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
    platform = start_chain(6)
    run_night(platform, 5, **RANGE)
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
    first = commit_night(platform, 5, filter=filters[0])
    write_rows("logs/4", {*sorted(days[4])[removed_count:], max(days[4]) + 1})
    second = commit_night(platform, 6, filter=filters[1])
    assert not list_failures(first)
    failures = list_failures(second)
    assert ["rows that this run lacks" in text for text in failures] == [True] * (not is_promoted)


@pytest.mark.parametrize("is_paused", [False, True])
@pytest.mark.parametrize("stale_day", [5, 6])
def test_stale_run_is_refused_after_a_correction_of_weights(stale_day, is_paused, monkeypatch):
    """A paused client has read its clock before the stale run's listing."""
    platform = IdlePlatform()

    def write_day(day, divisor):
        write_rows(f"logs/{day}", draw_times(day))
        rows = pd.read_parquet(f"logs/{day}")
        rows.assign(share=1 + rows.user % divisor).to_parquet(f"logs/{day}")

    for day in range(stale_day):
        write_day(day, 2)
    run_night(platform, 4, **RANGE, weight="share")
    start_time = time.time()
    stale_run = commit_night(platform, stale_day, weight="share")
    write_day(4, 5)
    if is_paused:
        monkeypatch.setattr(preparation, "time", SimpleNamespace(time=lambda: start_time))
    assert not list_failures(commit_night(platform, 5, weight="share"))
    (failure,) = list_failures(stale_run)
    assert "rows that this run lacks" in failure


def test_stale_run_is_refused_after_a_correction_that_no_checksum_has():
    platform = start_chain()
    stale_run = commit_night(platform, 5)
    pd.read_parquet("logs/4").assign(other=1).to_parquet("logs/4")
    run_night(platform, 5, **RANGE)
    assert list_failures(stale_run)


def test_later_of_two_simultaneous_dates_is_promoted(monkeypatch):
    keys = {"filter": "ts < '{date}'"}
    platform = start_chain(6, **keys)
    freeze_listing_time(monkeypatch)
    for run in [submit_night(platform, day, **RANGE | keys) for day in (5, 6)]:
        asyncio.run(finish_run(run))


@pytest.mark.parametrize("has_late_events", [False, True])
def test_later_of_two_simultaneous_dates_needs_the_selected_events(has_late_events, monkeypatch):
    """Each date's path omits the first day of the previous date's events."""
    platform = ToyPlatform()
    write_streams(11)
    events = pd.read_parquet("clicked")
    events.sample(frac=0.9, random_state=0).to_parquet("clicked")
    for day in (9, 10, 11):
        Path(f"events/{(START + day * DAY).date()}").mkdir(parents=True)
        events[day : day + 1].to_parquet(f"events/{(START + day * DAY).date()}/part")

    def train_day(day, registry):
        job = create_stream_job(day, ["clicked"], registry, label_cutoff="{date}")
        job["data"]["events"]["clicked"]["input"] = ["clicked", "events/{date}"]
        return scatterfit.train(job, platform=platform).run_id

    train_day(9, {})
    freeze_listing_time(monkeypatch)
    later_run_id = train_day(11, {"promote": False})
    if has_late_events:
        events.to_parquet("clicked")
    run_id = train_day(10, {"promote": False})
    assert is_refused_after(platform, later_run_id, run_id) == has_late_events


def test_night_is_promoted_after_a_backfill_of_the_previous_date_on_the_same_files():
    keys = RANGE | {"filter": "ts < '{date}'"}
    platform = start_chain(6, **keys)
    run = submit_night(platform, 6, **keys)
    run_night(platform, 5, **keys)
    asyncio.run(finish_run(run))


CORRECTIONS = {
    "data.weight": ({}, {"weight": "w", "derived": {"w": "1 + user % 2"}}),
    "data.label": (
        {"registry": {"warm_start": False}},
        {"label": "y", "derived": {"y": "NOT label"}, "train_range": ["{date-1}", "{date}"]},
    ),
    "data.filter": ({}, {"filter": "user % 5 > 0"}),
    "data.categorical": ({}, {"categorical": ["user", "ts"]}),
    "data.train": ({}, {"train": "logs"}),
    "training.seed": ({"training": create_job()["training"] | {"seed": 1}}, {}),
    "warm_start_run": (
        {"registry": {"warm_start": False}},
        {"train_range": ["{date-1}", "{date}"]},
    ),
}


@pytest.mark.parametrize("is_corrected_first", [False, True])
@pytest.mark.parametrize("key", CORRECTIONS)
def test_stale_run_is_refused_after_a_correction_of_the_job(key, is_corrected_first):
    tables, keys = CORRECTIONS[key]
    platform = start_chain()
    write_rows("extra/part", draw_times(4, 20, seed=1))
    paths = {"train": ["logs", "extra"]}
    stale_run = commit_night(platform, 5, **paths)
    corrected = commit_night(platform, 5, tables, **paths | keys)
    if is_corrected_first:
        assert not list_failures(corrected)
        (failure,) = list_failures(stale_run)
        assert key in failure or key == "data.label"  # That head has no row of the stale run.
    else:
        assert not list_failures(stale_run)
        # A narrower job that has not seen the first model lacks rows of that.
        assert bool(list_failures(corrected)) == (key in ("data.filter", "data.train"))


@pytest.mark.parametrize("is_reversed", [False, True])
@pytest.mark.parametrize("path", ["logs", "copy"])
@pytest.mark.parametrize("keys", [{}, {"holdout": "holdout"}])
def test_both_concurrent_runs_of_one_job_are_promoted(keys, path, is_reversed):
    write_rows("holdout", draw_times(6))
    platform = start_chain(**keys)
    copytree("logs", "copy")
    resources = {"workers": {"count": 1, "lifetime_seconds": 600}, "limits": {"max_cost_usd": 1}}
    runs = [
        commit_night(platform, 5, **keys),
        commit_night(platform, 5, resources, train=path, **keys),
    ]
    assert [list_failures(run) for run in runs[:: -1 if is_reversed else 1]] == [(), ()]


def test_stale_run_is_refused_if_the_date_was_repeated_without_one_of_its_files():
    platform = start_chain()
    write_rows("logs/wrong", draw_times(4, 20, seed=1))
    stale_run = commit_night(platform, 5)
    Path("logs/wrong").unlink()
    run_night(platform, 5, **RANGE)
    assert list_failures(stale_run) == ("model 2 has trained 2025-01-06 again, on corrected logs",)


@pytest.mark.parametrize("deletion", [None, "retention", "while inactive"])
@pytest.mark.parametrize("has_all_days", [False, True])
def test_retention_hides_no_ancestor_of_the_incumbent(has_all_days, deletion):
    platform = IdlePlatform()
    for day in range(8):
        write_rows(f"logs/dt={get_date(day)}/part", draw_times(day))
    run_night(platform, 4, train="logs/dt={date-1}")
    run = submit_night(platform, 8, train=f"logs/dt={{date-{3 + has_all_days}..date-1}}")
    for day in (5, 6, 7):
        run_night(platform, day, train="logs/dt={date-1}")
    if deletion:
        with pytest.MonkeyPatch.context() as patches:
            if deletion == "while inactive":
                patches.setattr(retention, "list_active_runs", AsyncMock(return_value=[]))
            asyncio.run(
                delete_expired_runs(run.client, platform.buckets, "job", 1, run.spec.run_id)
            )
    asyncio.run(commit_rows(run))
    is_promoted = has_all_days and deletion != "while inactive"
    assert [text[:7] for text in list_failures(run)] == ["model 2"] * (not is_promoted)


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


@pytest.mark.parametrize("has_all_days", [False, True])
@pytest.mark.parametrize("is_promoted_by_hand", [False, True])
def test_run_that_started_during_an_undone_rollback_needs_the_rows_of_all_restored_models(
    is_promoted_by_hand, has_all_days
):
    platform = IdlePlatform()
    for day in range(7):
        write_rows(f"logs/dt={get_date(day)}/part", draw_times(day))
    nights = [run_night(platform, day, train="logs/dt={date-1}") for day in (4, 5, 6)]
    arguments = Connection(platform).client, platform.buckets, "job"
    asyncio.run(roll_back_registry(*arguments, 1))
    run = submit_night(platform, 7, train=f"logs/dt={{date-{2 + has_all_days}..date-1}}")
    if is_promoted_by_hand:
        scatterfit.promote("job", nights[-1].run_id, platform=platform)
    else:
        asyncio.run(roll_back_registry(*arguments, 3))
    refusal = pytest.raises(AssertionError, match=r"model 2 .* rows that this run lacks")
    with nullcontext() if has_all_days else refusal:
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
