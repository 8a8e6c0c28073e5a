"""Each row has its own time, whatever the format, the layout and the size of the input."""

import json
from pathlib import Path

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

import scatterfit
from scatterfit.data.arrow.row_times import convert_times
from scatterfit.errors import InvalidInputError
from tests.service.submission.time_helpers import inspect_job, read_rows, select_files

START = pd.Timestamp("2026-03-01")
ROW_COUNT = 4000
FEATURES = {"numeric": ["serial"], "categorical": ["ad"]}
FORMATS = ["parquet", "csv", "jsonl"]


@pytest.fixture(params=[0, 2**40], ids=["heads", "scanned"])
def max_scanned_size(request, monkeypatch):
    monkeypatch.setattr("scatterfit.data.times.declared.MAX_SCANNED_SIZE", request.param)


def generate_rows():
    """Return four days of rows, whose `instant` has nanoseconds."""
    random = np.random.default_rng(0)
    offsets = np.sort(random.integers(4 * 86_400 * 10**9, size=ROW_COUNT))
    rows = pd.DataFrame({"serial": range(ROW_COUNT), "instant": START + pd.to_timedelta(offsets)})
    return rows.assign(label=random.integers(2, size=ROW_COUNT), ad=rows["serial"] % 7)


def write_file(rows, name, file_format):
    path = Path(f"{name}.{file_format}")
    path.parent.mkdir(parents=True, exist_ok=True)
    if file_format == "parquet":
        rows.to_parquet(path, index=False)
    elif file_format == "csv":
        rows.to_csv(path, index=False)
    else:
        records = rows.astype(object).where(rows.notna(), None).to_dict("records")
        path.write_text("".join(json.dumps(record, default=str) + "\n" for record in records))


def write_days(rows, template, file_format, days=None):
    days = rows["instant"].dt.floor("D") if days is None else days
    for day, part in rows.groupby(days):
        write_file(part, day.strftime(template), file_format)


def read_times(dataset):
    rows = read_rows(dataset, part_count=3)
    return rows.times[rows.numeric_values[:, 0].argsort()]


def count_microseconds(times):
    counts = times.astype("datetime64[ns]").to_numpy().view(np.int64) // 1000
    return np.where(times.isna(), np.nan, counts)


@pytest.mark.parametrize("file_format", FORMATS)
@pytest.mark.parametrize("template", ["logs/time=%F/a", "logs/time=%Y%m%d/a", "logs/%d"])
@pytest.mark.parametrize("unit", ["ns", "D"])
def test_a_row_has_its_stored_time(file_format, template, unit, max_scanned_size):
    rows = generate_rows()
    rows["time"] = rows["instant"].dt.floor(unit).mask(rows["serial"] % 10 == 3)
    rows.loc[100, "time"] = pd.Timestamp("1970-01-01T00:10:00")
    write_days(rows, template, file_format)
    dataset = inspect_job("logs", **FEATURES, time="time").train
    np.testing.assert_array_equal(read_times(dataset), count_microseconds(rows["time"]))


@pytest.mark.parametrize("file_format", FORMATS)
@pytest.mark.parametrize("notation", ["%F", "%Y%m%d"])
def test_only_some_files_repeat_their_directory(file_format, notation, max_scanned_size):
    rows = generate_rows()
    days = rows["instant"].dt.floor("D")
    write_days(rows[::2], f"logs/dt={notation}/a", file_format)
    write_days(
        rows.assign(dt=days.dt.strftime(notation))[1::2], f"logs/dt={notation}/b", file_format
    )
    keys = {"time": "dt", "train_range": ["2026-03-02", "2026-03-04"]}
    expected = count_microseconds(days[days.dt.day.isin([2, 3])])
    assert np.array_equal(read_times(inspect_job("logs", **FEATURES, **keys).train), expected)


@pytest.mark.parametrize("notation", ["%Y%m%dT%H%M%SZ", "%Y/%m/%d %T", " %F %T"])
@pytest.mark.parametrize("start", ["2026-03-01", "2025-12-15"])
def test_a_range_has_its_rows_if_text_changes_its_notation(notation, start, max_scanned_size):
    rows = generate_rows()
    times = pd.Series(pd.date_range(start, periods=ROW_COUNT, freq="10min"))
    rows["time"] = times.dt.strftime(notation).where(rows["serial"] < 2000, times.astype(str))
    write_file(rows, "logs/a", "parquet")
    for first, last in ((0, 500), (1000, 3000), (3500, 3999)):
        keys = {"time": "time", "train_range": [str(times[first]), str(times[last])]}
        dataset = inspect_job("logs", **FEATURES, **keys).train
        assert np.array_equal(read_times(dataset), count_microseconds(times[first:last]))


@pytest.mark.parametrize("text", ["07:30", "3 days", "true", "1772323200"])
def test_text_without_a_date_is_no_instant(text):
    times, is_valid = convert_times(pa.array([text, None, "NULL"]).dictionary_encode(), "instant")
    assert np.isnan(times).all()
    assert is_valid.tolist() == [False, True, True]


def test_a_renamed_json_key_of_the_time_is_refused_unless_it_is_read_or_filtered():
    rows = generate_rows()
    write_file(rows[:2500], "first", "jsonl")
    write_file(rows[2500:].rename(columns={"instant": "ts"}), "second", "jsonl")
    Path("logs").write_text(Path("first.jsonl").read_text() + Path("second.jsonl").read_text())
    keys = FEATURES | {"time": "instant", "label_delay_seconds": 1, "label_cutoff": "2026-03-09"}
    with pytest.raises(InvalidInputError, match=r"the key 'instant'.* consecutive rows lack it"):
        inspect_job("logs", **keys)
    assert inspect_job("logs", **keys, filter="serial < 2500").train.summary.row_count == 2500
    keys |= {"time": "time", "derived": {"time": "coalesce(instant, ts)"}}
    times = read_times(inspect_job("logs", **keys, optional_columns=["ts"]).train)
    assert np.array_equal(times, count_microseconds(rows["instant"]))


@pytest.mark.parametrize(
    "sql", ["CASE WHEN serial < 2500 THEN instant ELSE ts END", "if(serial < 2500, instant, ts)"]
)
def test_a_json_key_of_the_time_may_disappear_only_if_the_rows_keep_their_times(sql):
    rows = generate_rows()
    write_file(rows[:2500], "first", "jsonl")
    write_file(rows[2500:].rename(columns={"instant": "ts"}), "second", "jsonl")
    Path("logs").write_text(Path("first.jsonl").read_text() + Path("second.jsonl").read_text())
    keys = FEATURES | {"time": "time", "label_delay_seconds": 1, "label_cutoff": "2026-03-09"}
    keys |= {"optional_columns": ["ts", "other"]}
    times = read_times(inspect_job("logs", **keys, derived={"time": sql}).train)
    assert np.array_equal(times, count_microseconds(rows["instant"]))
    with pytest.raises(InvalidInputError, match=r"the key 'instant'.* consecutive rows lack it"):
        inspect_job("logs", **keys, derived={"time": "coalesce(instant, other)"})


def test_dated_entries_of_a_list_are_sorted_together():
    rows = generate_rows()
    for region in ("eu", "us"):
        write_days(rows, f"{region}/dt=%F/a", "csv")
    times = [file.time_range for file in select_files(["eu", "us"]).train]
    assert times == sorted(times)


def create_filtered_job(rows):
    """The filter keeps no row at the start of a day."""
    rows["millis"] = count_microseconds(rows["instant"]).astype(np.int64) // 1000
    rows["hour"] = rows["instant"].dt.hour
    rows["padding"] = "x" * 100
    keys = {"time": "time", "derived": {"time": "epoch_ms(millis)"}, "filter": "hour >= 20"}
    return FEATURES | keys


def test_files_whose_first_rows_are_filtered_are_ordered_by_time(max_scanned_size):
    rows = generate_rows()
    keys = create_filtered_job(rows)
    for index, (_, part) in enumerate(rows.groupby(rows["instant"].dt.day)):
        write_file(part, f"logs/{9 - index}", "csv")
    names = [Path(file.name).stem for file in select_files("logs", **keys).train]
    assert names == ["9", "8", "7", "6"]
    with pytest.raises(InvalidInputError, match="keeps no row"):
        select_files("logs", **keys | {"filter": "hour > 24"})


def test_only_a_holdout_without_the_time_column_is_used_whole(max_scanned_size):
    rows = generate_rows()
    keys = create_filtered_job(rows)
    keys |= {"holdout": "holdout", "label_delay_seconds": 86_400, "label_cutoff": "2026-03-05"}
    write_file(rows[:2000], "logs/a", "parquet")
    holdout = rows[2000:]
    kept = holdout[holdout["hour"] >= 20]
    write_file(holdout.drop(columns="millis"), "holdout/a", "csv")
    assert read_rows(inspect_job("logs", **keys).holdout).row_count == len(kept)
    write_file(holdout, "holdout/b", "csv")
    with pytest.raises(InvalidInputError, match=r"a\.csv: no column is named 'millis'"):
        inspect_job("logs", **keys)
    Path("holdout/a.csv").unlink()
    closed_count = (kept["instant"] <= "2026-03-04").sum()
    assert read_rows(inspect_job("logs", **keys).holdout).row_count == closed_count


@pytest.mark.parametrize(
    "keys", [{"train_range": ["2026-03-01", "2026-03-03"]}, {"label_delay_seconds": 60}]
)
def test_milliseconds_as_seconds_are_refused(keys):
    rows = generate_rows()
    keys = create_filtered_job(rows) | keys | {"derived": {"time": "to_timestamp(millis)"}}
    write_file(rows, "logs/a", "parquet")
    with pytest.raises(InvalidInputError, match="the year 581"):
        inspect_job("logs", **keys)


@pytest.mark.parametrize("delay_hour_count", [12, 48])
@pytest.mark.parametrize("holdout_kind", ["range", "joined", "labelled"])
def test_each_head_is_evaluated_on_its_closed_rows(delay_hour_count, holdout_kind):
    rows = generate_rows()
    holdout_keys = (
        {"holdout_range": ["2026-03-04", "2026-03-05"]} if holdout_kind == "range" else {}
    )
    if holdout_kind == "labelled":
        rows["clicked"] = rows["serial"] % 3 == 0
    is_holdout = rows["instant"] >= "2026-03-04"
    write_file(rows[~is_holdout], "logs/a", "parquet")
    write_file(rows[is_holdout], "logs/b" if holdout_keys else "holdout/b", "parquet")
    write_file(rows[rows["serial"] % 3 == 0], "clicks/a", "parquet")
    events = {"input": "clicks", "key": "serial", "time": "instant", "window_seconds": [0, 3600]}
    data = {
        "train": "logs",
        "time": "instant",
        "row_id": "serial",
        "label": ["clicked", "label"],
        "events": {"clicked": events},
        "label_delay_seconds": 3600 * delay_hour_count,
        "label_cutoff": "2026-03-05",
        "categorical": ["ad"],
    }
    data |= holdout_keys or {"holdout": "holdout"}
    model = {"type": "deepfm", "parameter_count": 20_000}
    result = scatterfit.train_reference({"data": data, "model": model, "training": {"tune": False}})
    for name, hour_count in (("clicked", holdout_kind != "labelled"), ("label", delay_hour_count)):
        end = pd.Timestamp("2026-03-05") - pd.Timedelta(hours=int(hour_count))
        closed = rows[is_holdout & (rows["instant"] <= end)]
        labels = closed["serial"] % 3 == 0 if name == "clicked" else closed["label"]
        metrics = result.labels[name].metrics
        assert (metrics.log_loss is None) == closed.empty
        if len(closed):
            entropy = -sum(rate * np.log(rate) for rate in (labels.mean(), 1 - labels.mean()))
            assert metrics.log_loss / metrics.normalized_entropy == pytest.approx(entropy)
