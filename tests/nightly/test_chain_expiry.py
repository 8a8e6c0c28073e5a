"""With `registry.keep_count`, a chain's record stops growing, and no row is trained twice."""

import re
from functools import partial
from shutil import copyfile

import pytest

import scatterfit
from scatterfit.errors import InvalidJobError
from scatterfit.protocol.records import encode_record
from tests.nightly import idle_nights
from tests.nightly.idle_nights import IdlePlatform, draw_times, get_date, write_rows
from tests.nightly.test_chain import DAY, delete_objects, list_days, read_record

JOBS = [
    {"train": DAY},
    {"train": DAY, "time": "ts"},
    {"time": "ts", "train_range": ["{date-2}", "{date}"]},
]


@pytest.fixture
def platform():
    return IdlePlatform()


@pytest.fixture
def run_night(platform, monkeypatch):
    monkeypatch.setattr("scatterfit.nightly.chain_expiry.EXACT_DAY_COUNT", 1)
    for day in range(12):
        write_rows(f"logs/dt={get_date(day)}/part", draw_times(day, 300))
    return partial(idle_nights.run_night, platform, keep_count=2)


@pytest.mark.parametrize("data", JOBS)
def test_record_stops_growing_and_expired_rows_still_count(run_night, platform, data):
    nights = [run_night(day, **data) for day in range(1, 12)]
    records = [encode_record(read_record(platform, night)) for night in nights[5:]]
    # The number of a hash's digits is random.
    sizes = [len(re.sub(rb"[0-9]{10,16}", b"0" * 16, record)) for record in records]
    assert max(sizes) - min(sizes) < 60  # The counts of one hour.
    assert run_night(12, train=f"logs/dt={get_date(1)}", time=None).base_run_id is None
    scatterfit.rollback("job", platform=platform)
    whole_range = {"time": data.get("time"), "train_range": ["{date-12}", "{date}"]}
    with pytest.raises(InvalidJobError, match=r"registry\.late_rows"):
        run_night(12, **whole_range)
    assert list_days(run_night(12, **whole_range, late_rows="skip")) == [11]


def test_late_rows_and_a_missed_day_are_trained_but_an_expired_file_is_not(run_night, platform):
    run_night = partial(run_night, time="ts")
    for day in (1, 2, 4, 5, 6, 7):
        run_night(day, train=DAY)
    write_rows(f"logs/dt={get_date(7)}/part", draw_times(7, 300) | draw_times(1, 10, seed=1))
    assert list_days(run_night(8, train=DAY)) == [1, 7]
    assert list_days(run_night(9, train=[DAY, f"logs/dt={get_date(2)}"])) == [2, 8]
    assert run_night(10, train=DAY, holdout=f"logs/dt={get_date(0)}").base_run_id is None
    scatterfit.rollback("job", platform=platform)
    copyfile(f"logs/dt={get_date(0)}/part", f"logs/dt={get_date(9)}/copy")
    assert run_night(10, train=DAY).base_run_id is None


def test_fixed_holdout_among_the_logs_is_not_taken_for_an_expired_file(run_night):
    write_rows(f"logs/dt={get_date(1)}/late", draw_times(0, seed=1))
    data = {"train": DAY, "time": "ts", "holdout": f"logs/dt={get_date(0)}"}
    nights = [run_night(day, **data) for day in range(2, 8)]
    assert all(night.base_run_id for night in nights[1:])


def test_settings_are_stored_only_with_the_model(run_night, platform):
    nights = [run_night(day, train=DAY) for day in (1, 2)]
    delete_objects(platform, lambda key: key.startswith(f"models/{nights[0].run_id}/"))
    first, second = scatterfit.list_models("job", platform=platform)
    assert first.settings is None
    assert second.settings["registry"]["keep_count"] == 2
