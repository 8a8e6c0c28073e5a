"""Chains whose first nights have stored their records as release 785eb06d did."""

import asyncio
from functools import partial

import pytest
from msgspec.structs import replace
from pyarrow import csv, parquet

from scatterfit.errors import InvalidJobError
from scatterfit.nightly import chain, chain_storage
from scatterfit.nightly.chain_matching import ChainMatcher
from scatterfit.service.connection import Connection
from tests.nightly import idle_nights
from tests.nightly.idle_nights import IdlePlatform, draw_times, write_rows
from tests.nightly.test_late_rows import LATE_ROWS, RANGE, get_path, get_rows, recompress_file
from tests.service.damage import list_locations

DAYS = [draw_times(day, 200) for day in range(5)]
WITHOUT_LATE_ROWS = f"user NOT IN {tuple(LATE_ROWS)}"


@pytest.fixture
def platform():
    return IdlePlatform()


@pytest.fixture(params=[{"time": "ts"}, {}], ids=["column", "paths"])
def run_night(request, platform):
    for day, times in enumerate(DAYS):
        write_rows(get_path(day, "part"), times)
    return partial(idle_nights.run_night, platform, **RANGE, **request.param)


def run_released_night(run_night, day, **data):
    """The record gets no filter and no `time_digest`, so a changed filter discards its counts."""
    create_reading, get_counts = chain.Reading, chain.get_comparable_counts
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(chain, "Reading", lambda name, _, *rest: create_reading(name, None, *rest))
        patch.setattr(
            chain, "get_comparable_counts", lambda *a: replace(get_counts(*a), time_digest="")
        )
        patch.setattr(ChainMatcher, "replace_filters", lambda *_: None)
        patch.setattr(chain_storage, "upgrade_record", lambda record, _: record, raising=False)
        return run_night(day, **data)


def delete_run(platform, night):
    locations = [item for item in list_locations(platform, "") if f"/{night.run_id}/" in item.key]
    asyncio.run(Connection(platform).client.delete(locations))


@pytest.mark.parametrize(
    "deleted_night_count",
    [
        0,
        1,
        pytest.param(
            2, marks=pytest.mark.xfail(strict=True, reason="only the deleted spec had the filter")
        ),
    ],
)
def test_file_that_a_released_filter_has_dropped_is_trained(
    run_night, platform, deleted_night_count
):
    nights = [run_released_night(run_night, 1, filter=WITHOUT_LATE_ROWS)]
    write_rows(get_path(0, "late"), LATE_ROWS)
    nights += [run_released_night(run_night, day, filter=WITHOUT_LATE_ROWS) for day in (2, 3)]
    for night in nights[:deleted_night_count]:
        delete_run(platform, night)
    assert get_rows(run_night(4)) == DAYS[3] | LATE_ROWS
    assert get_rows(run_night(5)) == DAYS[4]


def test_wider_filter_of_a_file_that_the_release_saw_rewritten_needs_a_decision(run_night):
    run_released_night(run_night, 1, filter="user % 5 > 0")
    recompress_file(get_path(0, "part"))
    run_released_night(run_night, 2, filter="user % 5 > 0")
    assert get_rows(run_night(3, filter="user % 5 > 0")) == {t for t in DAYS[2] if t % 5}
    condition = "user % 5 > 0 OR ts < '2025-01-02'"
    with pytest.raises(InvalidJobError, match=r"data\.filter also selects.* registry\.late_rows"):
        run_night(4, filter=condition)
    rows = get_rows(run_night(4, filter=condition, late_rows="train"))
    assert {t for t in DAYS[0] if not t % 5} <= rows - DAYS[3] <= DAYS[0]


def test_compaction_after_released_nights_with_a_date_filter_needs_no_key(run_night):
    run_night = partial(run_night, filter="ts < '{date}'")
    for day in (1, 2, 3):
        run_released_night(run_night, day)
    recompress_file(get_path(0, "part"))
    assert get_rows(run_night(4)) == DAYS[3]


def test_text_without_bounds_needs_no_counts_of_times_that_it_lacks(platform, monkeypatch):
    monkeypatch.setattr("scatterfit.data.times.declared.MAX_SCANNED_SIZE", 0)
    run_night = partial(idle_nights.run_night, platform, time="ts", **RANGE)
    write_rows(get_path(0, "part"), DAYS[0])
    first_night = run_released_night(run_night, 1, filter="user > 0")
    path = get_path(1, "part.csv")
    write_rows("rows", DAYS[1])
    path.parent.mkdir()
    csv.write_csv(parquet.read_table("rows"), path)
    run_released_night(run_night, 2)
    delete_run(platform, first_night)
    path.write_bytes(path.read_bytes().replace(b"\n", b"\r\n"))
    write_rows(get_path(2, "part"), DAYS[2])
    assert get_rows(run_night(3)) == DAYS[2]
