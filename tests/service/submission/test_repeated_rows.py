"""A night starts from scratch only if its chain has trained on the rows that it selects."""

from contextlib import nullcontext
from pathlib import Path

import deltalake
import pandas as pd
import pytest

import scatterfit
from scatterfit.config.emulator import EmulatorConfig
from scatterfit.emulator.launcher import open_local_emulator
from scatterfit.errors import InvalidJobError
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
        text = text.replace("-", "_") if has_other_rows or day == 5 else text
        (tmp_path / f"moved/2026-01-0{day}.csv").write_text(text)
    result = train_night(5, train="moved")
    assert result.warm_start_run == (base.run_id if has_other_rows else None)


def generate_day(day):
    rows = [(f"2026-01-0{day}", row % 2, row % 10, f"{day}-{row}") for row in range(1000)]
    return pd.DataFrame(rows, columns=["day", "label", "ad", "user"])


def test_range_of_rewritten_days_starts_from_scratch(train_night):
    for night in (4, 5):
        for day in range(night - 2, night + 1):
            generate_day(day)[night:].to_parquet(f"2026-01-0{day}.parquet")
        result = train_night(night, train=Path("{date-2..date}.parquet").absolute())
        assert result.promotion.is_promoted and result.warm_start_run is None


@pytest.mark.parametrize("is_table", [False, True])
@pytest.mark.parametrize("first_day", ["{date}", "{date-2}"])
def test_filter_on_a_compacted_table_or_an_appended_log(train_night, is_table, first_day):
    path = Path("logs").absolute()
    for day in range(1, 6):
        if is_table:
            deltalake.write_deltalake(path, generate_day(day), mode="append")
            deltalake.DeltaTable(path).optimize.compact()
        else:
            generate_day(day).to_csv(path, mode="a", header=day == 1, index=False)
        if day >= 4:
            time = "day" if is_table else None
            result = train_night(day, train=path, time=time, filter=f"day >= '{first_day}'")
    assert bool(result.warm_start_run) == (first_day == "{date}")


def test_window_on_unchanged_local_files_starts_from_scratch(train_night):
    path = Path("logs.parquet").absolute()
    pd.concat(map(generate_day, range(1, 6))).to_parquet(path)
    for day in (4, 5):
        result = train_night(day, train=path, filter="day BETWEEN '{date-2}' AND '{date}'")
        assert result.promotion.is_promoted and result.warm_start_run is None


def test_new_files_may_lack_a_column_of_the_earlier_filter(train_night):
    pattern = Path("*.parquet").absolute()
    generate_day(4).assign(is_bot=False).to_parquet("4.parquet")
    base = train_night(4, train=pattern, filter="day = '{date}' AND NOT is_bot")
    generate_day(5).to_parquet("5.parquet")
    assert train_night(5, train=pattern, filter="day = '{date}'").warm_start_run == base.run_id


def test_weight_that_selects_a_new_day_continues_the_chain(train_night):
    data = {"weight": "is new", "derived": {"is new": "CASE WHEN day = '{date}' THEN 1 ELSE 0 END"}}
    base = train_night(2, **data)
    assert train_night(3, **data).warm_start_run == base.run_id


def expect_refusal(is_expected):
    return pytest.raises(InvalidJobError, match=r"set data\.time") if is_expected else nullcontext()


@pytest.mark.parametrize("times", [(None, None), (None, "day"), ("day", "day")])
def test_window_in_one_overwritten_file_needs_a_time_and_starts_from_scratch(train_night, times):
    for day, time in zip((4, 5), times, strict=True):
        pd.concat(map(generate_day, (day - 1, day))).to_parquet("latest")
        with expect_refusal(day == 5 and time is None):
            assert not train_night(day, train=Path("latest").absolute(), time=time).warm_start_run


def test_table_that_was_compacted_after_a_deletion_of_new_rows_starts_from_scratch(train_night):
    path = Path("logs").absolute()
    deltalake.write_deltalake(path, generate_day(3))
    assert train_night(4, train=path, time="day").promotion.is_promoted
    for day in (4, 5):
        deltalake.write_deltalake(path, generate_day(day), mode="append")
    deltalake.DeltaTable(path).delete("day = '2026-01-04'")
    deltalake.DeltaTable(path).optimize.compact()
    with expect_refusal(True):
        train_night(6, train=path, shuffle=False)
    assert train_night(6, train=path, time="day").warm_start_run is None


@pytest.mark.parametrize("time", [None, "time"])
@pytest.mark.parametrize("layout", ["appended", "retention", "emptied"])
def test_new_rows_in_changed_files_continue_the_chain(train_night, layout, time):
    path = Path("logs").absolute()
    for day in (4, 5):
        rows = generate_day(day).eval("time = day")
        condition = None if day == 4 else "day = '{date}'"
        if layout == "appended":
            rows.assign(user=0).to_csv(path, mode="a", header=day == 4, index=False)
        elif layout == "retention":
            rows = pd.concat(map(generate_day, range(1 if day == 4 else 5, day + 1)))
            deltalake.write_deltalake(
                path, rows.eval("time = day").reset_index(drop=True), mode="append"
            )
            deltalake.DeltaTable(path).optimize.compact()
            deltalake.DeltaTable(path).delete(f"day < '2026-01-0{day - 3}'")
        else:
            path.mkdir(exist_ok=True)
            rows[3:].to_csv(path / "2026-01-04.csv", index=False)
            rows[:3].to_csv(path / "2026-01-05.csv", index=False)
            condition = None
        with expect_refusal(day == 5 and time is None and layout != "appended"):
            result = train_night(day, train=path, time=time, filter=condition)
            assert bool(result.warm_start_run) == (day == 5)
