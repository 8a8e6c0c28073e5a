"""Streams that do not fit together are refused with the cause, and ordinary ones are not."""

import gzip
from contextlib import nullcontext
from functools import reduce
from pathlib import Path

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from scatterfit.errors import InvalidInputError
from simulation.streams import START_TIME, StreamSettings, create_data_table
from tests.preparation.join.joining import join_streams, write_streams

HOUR = 3600 * 10**6
IDS = np.arange(72 * 100)
TIMES = START_TIME + IDS * HOUR // 100
HOURS = IDS // 100


def join_events(
    is_kept=True, ids=IDS, times=TIMES + 10**6, name="clicked", table=(), row_ids=IDS, **keys
):
    """Every second row has an event."""
    rows = pa.table({"id": row_ids, "time": TIMES, "serial": IDS, "site": IDS % 7})
    events = pa.table({"id": ids, "time": times}).filter((IDS % 2 == 0) & is_kept)
    write_streams(StreamSettings(0, len(IDS)), {"rows": rows, name: events})
    events = {name: create_data_table("", [name])["events"][name] | dict(table)}
    return join_streams([name], events=events, **keys)[2].counts.labels[name]


def join_dated_rows(event_times, window_end):
    rows = pa.table({"id": IDS, "time": TIMES - TIMES % (24 * HOUR), "site": IDS % 7})
    events = pa.table({"id": IDS, "time": event_times}).filter(IDS % 2 == 0)
    write_streams(StreamSettings(0, len(IDS)), {"rows": rows, "clicked": events})
    table = create_data_table("", ["clicked"])["events"]["clicked"]
    events = {"clicked": table | {"window_seconds": [-300, window_end]}}
    return join_streams(["clicked"], events=events)[2].counts.labels["clicked"]


def test_dates_of_rows_are_refused_only_if_the_window_misses_their_events():
    with pytest.raises(InvalidInputError, match="'time' has only one hour of each day"):
        join_dated_rows(TIMES + 10**6, 3600)
    assert join_dated_rows(TIMES + 10**6, 90_000).unmatched_event_count == 0
    assert join_dated_rows(TIMES - TIMES % (24 * HOUR), 3600).unmatched_event_count == 0


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ({"ids": IDS + 10**6}, "clicked.key 'id' matches almost nothing.* only 0 of 7,200"),
        ({"ids": IDS + 7196}, "matches almost nothing.* only 2 of 7,200"),
        ({"ids": IDS + 7196, "filter": "serial % 50 != 1"}, "matches almost nothing.* only 2 of"),
        ({"ids": np.where(HOURS == 30, None, IDS)}, "missing the events from 2026-03-02T05:59"),
        (
            {
                "row_ids": np.where(HOURS == 30, None, IDS),
                "name": "converted",
                "times": TIMES + IDS % 22 * HOUR,
            },
            "data.row_id 'id' is missing in the rows from 2026-03-02T06",
        ),
        ({"times": TIMES + 2 * HOUR}, "2.0 hours after its row.* time zones"),
        ({"times": TIMES + (IDS % 14 - 5) * HOUR, "name": "converted"}, "time zones"),
        ({"times": TIMES // 1000}, "different units"),
        ({"is_kept": HOURS != 30}, "from 2026-03-02T05:59:00Z to 2026-03-02T07:00:00Z: 0 match"),
        (
            {"is_kept": (HOURS // 24 != 1) | (IDS % 100 == 0)},
            "from 2026-03-02T00:01:00Z to 2026-03-03: 23 match",
        ),
        ({"is_kept": HOURS >= 48}, "missing the events from 2026-03-01 to 2026-03-03"),
        (
            {"is_kept": HOURS < 70, "label_cutoff": "2026-03-05"},
            "from 2026-03-03T2[12].* to 2026-03-04",
        ),
        ({"label_cutoff": "2026-03-01T00:30:00Z"}, "no label is complete"),
        ({"table": {"filter": "id < 0"}}, "no event .* that data.events.clicked.filter keeps"),
        ({"table": {"key": "click_id"}}, "data.events.clicked: .*'click_id'"),
        ({"table": {"time": "id"}}, "data.events.clicked: .*expected a date or a timestamp"),
        ({"time": "serial"}, "data.events needs dates or timestamps"),
    ],
)
def test_an_error_names_the_cause(arguments, message):
    with pytest.raises(InvalidInputError, match=message):
        join_events(**arguments)


def test_events_in_the_future_that_move_the_default_cutoff_are_refused_with_its_key():
    times = TIMES + 10**6 + (IDS % 200 == 0) * 400 * 24 * HOUR
    with pytest.raises(InvalidInputError, match=r"set data\.label_cutoff to that time .* 2027-04"):
        join_events(HOURS < 70, times=times)
    assert join_events(HOURS < 70, times=times, label_cutoff="2026-03-03T22:00Z").event_count


@pytest.mark.parametrize(
    ("arguments", "unmatched_count"),
    [
        ({"is_kept": HOURS % 24 > 5}, 0),
        ({"is_kept": HOURS < 70}, 0),
        ({"is_kept": IDS % 300 == 0}, 0),
        ({"is_kept": HOURS != 30, "filter": "serial // 100 != 30"}, 0),
        ({"filter": "serial % 1000 = 0"}, 3592),
        ({"train_range": ["2026-03-02", "2026-03-02T00:06:00Z"]}, 3595),
        ({"times": TIMES + 9 * HOUR, "name": "converted"}, 0),
        ({"table": {"key": "own", "derived": {"own": "id - 9"}}, "ids": IDS + 9}, 0),
    ],
)
def test_ordinary_streams_are_joined(arguments, unmatched_count):
    assert join_events(**arguments).unmatched_event_count == unmatched_count


@pytest.mark.parametrize("data", [b"", b"id,time\n", gzip.compress(b"", mtime=0)])
def test_only_an_empty_file_declares_an_hour_without_events(data):
    path = Path("clicked/dt=2026-03-02/hour=06/part-0.csv")
    path.parent.mkdir(parents=True)
    path.write_bytes(data)
    assert join_events(HOURS != 30).event_count == 3550
    path.write_text("id,time\n3000,1970-01-21\n")
    with pytest.raises(InvalidInputError, match="is missing the events"):
        join_events(HOURS != 30)


@pytest.mark.parametrize(
    ("row_types", "event_types", "message"),
    [
        ("u8", "i8", "mix signed and unsigned"),
        ("i8", "u8", "mix signed and unsigned"),
        ("i8", "f8 i8", "key 'id' has lost digits"),
        ("f8 i8", "i8", "row_id 'id' has lost digits"),
        ("i8", "i8", None),
        ("u8", "u8", None),
    ],
)
def test_keys_that_partly_differ_are_refused(row_types, event_types, message):
    """A tenth of the events of unchanged keys have the placeholder -1."""
    limit = 2**56 if "f8" in row_types + event_types else 2**64
    ids = np.random.default_rng(0).integers(limit, size=len(IDS), dtype=np.uint64)
    row_ids, event_ids = (reduce(np.astype, t.split(), ids) for t in (row_types, event_types))
    event_ids = np.where((IDS % 20 == 0) & (message is None), "-1", event_ids.astype(str))
    with pytest.raises(InvalidInputError, match=message) if message else nullcontext():
        assert join_events(ids=event_ids, row_ids=row_ids).unmatched_event_count == 360


def test_a_json_file_of_events_may_lack_an_optional_key():
    Path("clicked").mkdir()
    Path("clicked/organic.jsonl").write_text('{"time": "2026-03-02T06:00:00"}\n')
    with pytest.raises(InvalidInputError, match=r"list it in data\.optional_columns"):
        join_events()
    assert join_events(optional_columns=["id"]).unmatched_event_count == 1


def test_a_file_of_events_needs_the_input_of_its_time_although_rows_may_lack_it():
    rows = pa.table({"id": IDS, "time": TIMES, "serial": IDS, "site": IDS % 7})
    write_streams(StreamSettings(0, len(IDS)), {"rows": rows})
    events = pa.table({"id": IDS, "other": pa.array(TIMES + 10**6, pa.timestamp("us"))})
    Path("clicked").mkdir()
    pq.write_table(events[::2], "clicked/0.parquet")
    pq.write_table(events[1::4].drop_columns("other"), "clicked/1.parquet")
    table = create_data_table("", ["clicked"])["events"]["clicked"] | {"derived": {"time": "other"}}
    with pytest.raises(InvalidInputError, match=r"1\.parquet.*'other'"):
        join_streams(["clicked"], optional_columns=["other"], events={"clicked": table})


def write_renamed_events(name, stored_names, suffix):
    """Return the table of events whose files have the column `name` under `stored_names`."""
    rows = pa.table({"id": IDS, "time": TIMES, "serial": IDS, "site": IDS % 7})
    write_streams(StreamSettings(0, len(IDS)), {"rows": rows})
    events = pa.table({"id": IDS, "time": pa.array(TIMES + 10**6, pa.timestamp("us"))})[::2]
    Path("clicked").mkdir()
    for index, stored_name in enumerate(stored_names):
        part = events[index :: len(stored_names)].rename_columns({name: stored_name})
        frame, path = part.to_pandas(), f"clicked/{index:02}.{suffix}"
        if suffix == "jsonl":
            frame.to_json(path, orient="records", lines=True, date_format="iso")
        else:
            getattr(frame, f"to_{suffix}")(path, index=False)
    return create_data_table("", ["clicked"])["events"]["clicked"]


@pytest.mark.parametrize("suffix", ["parquet", "csv", "jsonl"])
@pytest.mark.parametrize(("name", "new_name"), [("id", "old"), ("time", "old"), ("time", "time")])
def test_a_renamed_column_of_events_is_read_with_coalesce(name, new_name, suffix):
    table = write_renamed_events(name, ["other", new_name], suffix)
    keys = {"events": {"clicked": table | {"derived": {name: f"coalesce(other, {new_name})"}}}}
    with pytest.raises(InvalidInputError, match=r"list it in data\.optional_columns"):
        join_streams(["clicked"], **keys)
    joined = join_streams(["clicked"], optional_columns=["other", new_name], **keys)
    counts = joined[2].counts.labels["clicked"]
    assert (counts.event_count, counts.unmatched_event_count) == (len(IDS) // 2, 0)


@pytest.mark.parametrize("suffix", ["parquet", "csv", "jsonl"])
@pytest.mark.parametrize("name", ["id", "time"])
def test_a_file_of_events_needs_one_name_of_a_renamed_column(name, suffix):
    table = write_renamed_events(name, ["other", "old"] * 10 + ["third"], suffix)
    events = {"clicked": table | {"derived": {name: "coalesce(other, old)"}}}
    with pytest.raises(InvalidInputError, match=rf"20\.{suffix}.*'other', 'old'"):
        join_streams(["clicked"], optional_columns=["other", "old"], events=events)


def test_a_file_of_events_needs_one_name_although_the_filter_drops_its_first_events():
    table = write_renamed_events("id", ["other", "old", "third"], "parquet")
    events = pd.read_parquet("clicked/02.parquet")
    dropped = events.sample(60_000, replace=True, random_state=0).assign(time=pd.Timestamp(0))
    pd.concat([dropped, events]).to_parquet("clicked/02.parquet", index=False, row_group_size=1000)
    table |= {"derived": {"id": "coalesce(other, old)"}, "filter": "year(time) > 2000"}
    with pytest.raises(InvalidInputError, match=r"02\.parquet has none of .*'other', 'old'"):
        join_streams(["clicked"], optional_columns=["other", "old"], events={"clicked": table})


@pytest.mark.xfail(strict=True, raises=InvalidInputError, reason="null keys look like a third name")
def test_a_file_of_a_renamed_key_may_have_only_events_without_one():
    table = write_renamed_events("id", ["other", "old"], "parquet")
    events = pd.read_parquet("clicked/01.parquet")[:1]
    events.assign(old=pd.array([None], "Int64")).to_parquet("clicked/02.parquet", index=False)
    table |= {"derived": {"id": "coalesce(other, old)"}}
    join_streams(["clicked"], optional_columns=["other", "old"], events={"clicked": table})


def test_an_input_of_the_filter_of_events_is_not_optional():
    table = write_renamed_events("id", ["other", "old"], "parquet")
    table |= {"derived": {"id": "coalesce(other, old)"}, "filter": "other >= 0"}
    with pytest.raises(InvalidInputError, match=r"01\.parquet.*'other'"):
        join_streams(["clicked"], optional_columns=["other", "old"], events={"clicked": table})


@pytest.mark.parametrize(
    "choice", ["CASE WHEN version = 1 THEN {} ELSE {} END", "if(version = 1, {}, {})"]
)
def test_the_time_of_json_events_may_choose_between_two_keys(choice):
    rows = pa.table({"id": IDS, "time": TIMES, "serial": IDS, "site": IDS % 7})
    write_streams(StreamSettings(0, len(IDS)), {"rows": rows})
    old = [f'{{"id": {i}, "version": 1, "seconds": {TIMES[i] // 10**6}}}' for i in IDS[:2000:2]]
    new = [f'{{"id": {i}, "version": 2, "millis": {TIMES[i] // 1000}}}' for i in IDS[2000::2]]
    Path("clicked").mkdir()
    Path("clicked/part.jsonl").write_text("\n".join(old + new))
    time = choice.format("epoch_ms(1000 * seconds)", "epoch_ms(millis)")
    table = create_data_table("", ["clicked"])["events"]["clicked"] | {"derived": {"time": time}}
    counts = join_streams(["clicked"], events={"clicked": table})[2].counts.labels["clicked"]
    assert (counts.event_count, counts.unmatched_event_count) == (len(IDS) // 2, 0)
