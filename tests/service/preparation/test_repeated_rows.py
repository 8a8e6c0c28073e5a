"""A night starts from scratch only if its chain has trained on the rows that it selects."""

import pytest

import scatterfit
from scatterfit.config.emulator import EmulatorConfig
from scatterfit.emulator.launcher import open_local_emulator
from tests.jobs import INSTANT_EMULATOR


@pytest.fixture
def train_night(tmp_path):
    def train_night(day, **data):
        for index in range(1, day + 1):
            date = f"2026-01-0{index}"
            rows = (f"{date},{row % 2},{row % 10},{index}-{row}\n" for row in range(1000))
            (tmp_path / f"{date}.csv").write_text("day,label,ad,user\n" + "".join(rows))
        data["train"] = str(tmp_path / data.get("train", "*.csv"))
        data |= {"categorical": ["ad", "user"], "holdout_fraction": 0.3}
        job = {"name": "clicks", "date": date, "data": data, "registry": {}}
        return scatterfit.train(job | {"training": {"round_count": 2}}, platform=platform)

    with open_local_emulator(tmp_path / "store", EmulatorConfig(**INSTANT_EMULATOR)) as platform:
        yield train_night


@pytest.mark.parametrize(
    "data",
    [{"filter": "day = '{date}'"}, {"filter": "is_new", "derived": {"is_new": "day = '{date}'"}}],
)
def test_filter_that_selects_a_new_day_continues_the_chain(train_night, data):
    base = train_night(4, **data)
    assert train_night(5, **data).warm_start_run == base.run_id


def test_filter_that_selects_a_window_starts_from_scratch(train_night, caplog):
    assert train_night(4, filter="day >= '{date-1}'").promotion.is_promoted
    assert train_night(5, filter="day >= '{date-1}'").warm_start_run is None
    assert "already trained on 50%" in caplog.text


def test_range_that_earlier_nights_have_trained_on_starts_from_scratch(train_night):
    first, second = (train_night(day, train="{date}.csv") for day in (3, 4))
    assert second.warm_start_run == first.run_id and second.promotion.is_promoted
    assert train_night(5, train="{date-4..date}.csv").warm_start_run is None


def test_window_filter_after_a_chain_of_days_starts_from_scratch(train_night):
    for day in (3, 4):
        train_night(day, filter="day = '{date}'")
    assert train_night(5, filter="day >= '{date-4}'").warm_start_run is None


def test_rows_that_several_nights_have_trained_on_count_once(train_night):
    data = {"filter": "day = '{date}' OR (day = '2026-01-01' AND ad < 2)"}
    results = [train_night(day, **data) for day in (3, 4, 5)]
    assert [night.warm_start_run for night in results[1:]] == [n.run_id for n in results[:2]]


@pytest.mark.parametrize("has_other_rows", [False, True])
def test_files_in_a_moved_directory_are_known_by_their_bytes(tmp_path, train_night, has_other_rows):
    base = train_night(4, train="{date-2..date}.csv")
    (tmp_path / "moved").mkdir()
    for day in (3, 4, 5):
        text = (tmp_path / f"2026-01-0{min(day, 4)}.csv").read_text()
        text = text.replace("2026", "2027") if has_other_rows or day == 5 else text
        (tmp_path / f"moved/2026-01-0{day}.csv").write_text(text)
    result = train_night(5, train="moved/{date-2..date}.csv")
    assert result.warm_start_run == (base.run_id if has_other_rows else None)
