"""One rule accepts complete streams, and refuses them once an interval has lost its events."""

from decimal import Decimal
from typing import NamedTuple

import numpy as np
import pytest
from msgspec.structs import replace

from scatterfit.config.data import DataConfig, EventsConfig
from scatterfit.core.input_files import InputFile
from scatterfit.core.rows import RowBatch
from scatterfit.data.features.key_kernels import hash_integer_keys
from scatterfit.errors import InvalidInputError
from scatterfit.preparation.join.exchange import JoinTasks
from scatterfit.preparation.join.lost_events import list_empty_hours
from scatterfit.preparation.join.reading import KeyOrigin
from scatterfit.preparation.join.spec import KeyInput, LabelJoin
from simulation.streams import START_TIME

DAY = 86_400
LOST_COUNT = 100


class Streams(NamedTuple):
    """Times are seconds after `START_TIME`, and a row's id is its index."""

    row_times: np.ndarray
    is_selected: np.ndarray
    event_ids: np.ndarray
    event_times: np.ndarray
    window: float
    end_time: float


def draw_cycle(random, times):
    """Return a factor of at most 1 with a daily and a weekly cycle."""
    depth = random.choice([0, 0.5, 0.9])
    daily = 1 - depth * (1 + np.sin(2 * np.pi * (times / DAY + random.random()))) / 2
    return daily * np.where((times // DAY + random.integers(7)) % 7 < 2, random.uniform(0.4, 1), 1)


def generate_streams(seed):
    random = np.random.default_rng(seed)
    day_count = random.choice([1, 3, 8, 15, 30])
    end_time = day_count * DAY
    times = random.uniform(0, end_time, 60_000)
    times = times[random.random(len(times)) < draw_cycle(random, times)]
    rates = np.ones(len(times))
    for _ in range(random.integers(4)):  # Campaigns, each with its own rate.
        length = end_time * random.uniform(0.02, 0.3)
        added = random.uniform(0, end_time - length) + random.uniform(0, length, 6000)
        times = np.append(times, added)
        rates = np.append(rates, np.full(len(added), random.uniform(0.5, 2)))
    late_times = -random.exponential(DAY, random.choice([0, 100]))
    times, rates = np.append(times, late_times), np.append(rates, np.ones(len(late_times)))
    rates *= random.choice([600, 2000, 6000]) / rates.sum()
    ids = np.flatnonzero(random.random(len(times)) < rates)
    window = random.choice([3600, max(3600, end_time // 2)])
    delays = random.choice([random.exponential(1, len(ids)), random.lognormal(-1, 1.5, len(ids))])
    event_times = times[ids] + delays * window * random.choice([0.01, 0.2])
    if window > DAY and random.random() < 0.5:  # Such events occur in the daytime.
        event_times += (event_times % DAY < DAY / 4) * random.uniform(0.25, 0.75, len(ids)) * DAY
    repeated = np.flatnonzero(random.random(len(ids)) < 0.05)
    ids = np.append(ids, ids[repeated])
    event_times = np.append(event_times, event_times[repeated] + 5)
    order = np.flatnonzero(event_times < end_time)
    order = order[event_times[order].argsort()]
    return Streams(
        times, np.ones(len(times), bool), ids[order], event_times[order], window, end_time
    )


def join_streams(streams, shard_count=1, row_ids=None, **join_fields):
    """Run the join's tasks on arrays. The id -1 is missing."""
    events = EventsConfig(input=(), key="id", time="time", window_seconds=(-300, streams.window))
    config = DataConfig(train=(), time="time", row_id="id", label="y", events={"y": events})
    cutoff = np.datetime64(START_TIME + 10**6 * int(streams.end_time), "us")
    config = replace(config, label_cutoff=str(cutoff), filter="is_selected")
    file = InputFile("file", 1, time_kind="instant")
    stream = KeyInput(files=(file,), config=config, requires_times=True)
    join = replace(LabelJoin(stream, {"y": stream}), **join_fields)
    trained_intervals = ((-(2**62), join.trained_end_time),) * join.trained_file_count
    train_file = replace(file, excluded_intervals=trained_intervals)
    tasks = JoinTasks(join, config, [train_file], shard_count)

    def create_batch(stream_index, ids, seconds, excluded_count=0):
        return RowBatch(
            labels=np.zeros(len(ids), np.float32),
            hashes=np.zeros((len(ids), 0), np.uint32),
            times=np.floor(START_TIME + 1e6 * seconds),
            row_keys=hash_integer_keys(ids, True) * (ids != -1)[:, None].astype(np.uint64),
            positions=np.arange(len(ids)),
            excluded_row_count=excluded_count,
            observations=(KeyOrigin(stream_index, 0, file),),
        )

    ids = np.flatnonzero(streams.is_selected)
    keys = ids if row_ids is None else row_ids[ids]
    batches = [
        create_batch(0, keys, streams.row_times[ids], len(streams.row_times) - len(ids)),
        create_batch(1, streams.event_ids, streams.event_times),
    ]
    shards = range(shard_count)
    parts, retained = zip(*(tasks.split_rows(i, batches * (i == 0)) for i in shards), strict=True)
    replies = zip(*map(tasks.reply_to_sources, shards, zip(*parts, strict=True)), strict=True)
    answers = map(tasks.combine_replies, shards, retained, replies)
    return tasks.count_results([answer.summary for answer in answers])


def lose_events(streams, start, end, kind):
    ids, times = streams.event_ids.copy(), streams.event_times.copy()
    is_lost = (start <= times) & (times < end)
    if kind == "removed":
        ids, times = ids[~is_lost], times[~is_lost]
    elif kind == "unit":
        times[is_lost] = (times[is_lost] + START_TIME / 1e6) / 1000 - START_TIME / 1e6
    else:
        ids[is_lost] = -1 if kind == "null" else ids[is_lost] + 10**9
    return streams._replace(event_ids=ids, event_times=times)


def list_errors(seed):
    """Return the wrong decisions for one complete stream and for three losses."""
    streams = generate_streams(seed)
    try:
        join_streams(streams, 1 + seed % 2)
    except InvalidInputError as error:
        return [f"{seed}: {error}"]
    random = np.random.default_rng(seed)
    times = np.append(streams.event_times, streams.end_time)
    errors = []
    max_index = len(times) - 1 - LOST_COUNT
    for index in (0, random.integers(max_index), max_index):
        kind = random.choice(["removed", "unit", "null", "changed"])
        start, end = times[[index, index + LOST_COUNT]]
        try:
            join_streams(lose_events(streams, start, max(end, start + 600), kind))
            errors.append(f"{seed}: {kind} from {start / 3600:.2f} to {end / 3600:.2f} hours")
        except InvalidInputError as error:
            assert "is missing the events" in str(error)
    return errors


def generate_steady_streams(event_rate=0.2, mean_delay=40):
    """Return three days of 2,000 rows an hour."""
    random = np.random.default_rng(0)
    times = random.uniform(0, 3 * DAY, 144_000)
    ids = np.flatnonzero(random.random(len(times)) < event_rate)
    event_times = times[ids] + random.exponential(mean_delay, len(ids))
    return Streams(times, np.ones(len(times), bool), ids, event_times, 50 * mean_delay, 3 * DAY)


def test_a_small_campaign_with_a_peak_is_refused_only_for_a_lost_hour():
    streams = generate_steady_streams()
    step = np.where(streams.row_times // 3600 == 20, 2, 50)
    streams = streams._replace(is_selected=np.arange(len(step)) % step == 0)
    join_streams(streams)
    with pytest.raises(InvalidInputError, match="from 2026-03-02T06:00:00Z to 2026-03-02T07:00"):
        join_streams(lose_events(streams, 30 * 3600, 31 * 3600, "removed"))


def test_a_gap_after_the_last_selected_row_is_refused():
    streams = generate_steady_streams(mean_delay=DAY / 2)._replace(window=2 * DAY)
    streams = streams._replace(is_selected=streams.row_times < DAY)
    join_streams(streams)
    with pytest.raises(InvalidInputError, match="from 2026-03-02T06:00:00Z to 2026-03-02T09:00"):
        join_streams(lose_events(streams, 30 * 3600, 33 * 3600, "removed"))


def test_a_stream_that_ends_days_before_its_cutoff_is_refused_for_the_rows_of_its_first_day():
    random = np.random.default_rng(0)
    times = random.uniform(0, 2 * DAY, 11_000)
    ids = np.flatnonzero(random.random(len(times)) < 0.1)
    event_times = times[ids] + random.exponential(80_000, len(ids))
    streams = Streams(times, times < DAY, ids, event_times, 7 * DAY, 10 * DAY)
    join_streams(select_events(streams, event_times < streams.end_time))
    with pytest.raises(InvalidInputError, match=r"is missing the events .* data\.label_cutoff"):
        join_streams(select_events(streams, event_times < 2 * DAY))


def test_late_events_do_not_hide_a_gap():
    streams = generate_steady_streams()
    is_kept = (streams.event_times // 3600 != 30) | (streams.event_ids % 25 == 0)
    ids, times = streams.event_ids[is_kept], streams.event_times[is_kept]
    with pytest.raises(InvalidInputError, match="from 2026-03-02T06:0"):
        join_streams(streams._replace(event_ids=ids, event_times=times))


def select_events(streams, is_kept):
    ids, times = streams.event_ids[is_kept], streams.event_times[is_kept]
    return streams._replace(event_ids=ids, event_times=times)


def select_rows(streams, step):
    return streams._replace(is_selected=np.arange(len(streams.row_times)) % step == 0)


def test_late_events_do_not_hide_a_gap_under_a_filter():
    streams = select_rows(generate_steady_streams(), 20)
    is_kept = (streams.event_times // 3600 != 30) | (streams.event_ids % 21 == 0)
    with pytest.raises(InvalidInputError, match="from 2026-03-02T06:"):
        join_streams(select_events(streams, is_kept))


@pytest.mark.parametrize("step", [2, 5, 20])
@pytest.mark.parametrize("divisor", [13, 27, 101])
def test_a_campaign_whose_rate_falls_is_accepted(step, divisor):
    streams = select_rows(generate_steady_streams(), step)
    is_affected = streams.is_selected[streams.event_ids] & (streams.event_times > 2 * DAY)
    join_streams(select_events(streams, ~is_affected | (streams.event_ids % divisor == 0)))


@pytest.mark.parametrize("kind", ["removed", "null", "changed"])
def test_a_lost_day_is_refused_under_a_filter(kind):
    streams = select_rows(generate_steady_streams(), 5)
    with pytest.raises(InvalidInputError, match=r"is missing the events from 2026-03-0[23]"):
        join_streams(lose_events(streams, 2 * DAY, 3 * DAY, kind))


def test_other_days_show_the_closed_hours_of_the_only_selected_day():
    streams = generate_steady_streams()
    streams = select_events(streams, streams.event_times % DAY >= DAY / 4)
    join_streams(streams._replace(is_selected=streams.row_times // DAY == 1))


def test_a_campaign_that_continues_alone_is_accepted():
    streams = select_rows(generate_steady_streams(), 25)
    is_kept = streams.is_selected[streams.event_ids] | (streams.event_times // 7200 != 15)
    join_streams(select_events(streams, is_kept))


@pytest.mark.parametrize("start_time", [0, DAY])
@pytest.mark.parametrize("late_step", [10**9, 500, 50, 33])
def test_the_only_selected_day_is_compared_with_the_other_days(start_time, late_step):
    streams = generate_steady_streams(mean_delay=120)
    streams = streams._replace(is_selected=streams.row_times // DAY == 1)
    streams = select_events(streams, streams.event_times >= start_time)
    join_streams(streams)
    is_kept = (streams.event_times // DAY != 1) | (streams.event_ids % late_step == 1)
    with pytest.raises(InvalidInputError, match=r"is missing the events from 2026-03-0[12]"):
        join_streams(select_events(streams, is_kept))


@pytest.mark.parametrize("day", [0, 1])
def test_the_only_selected_day_may_be_at_an_end_of_the_stream(day):
    streams = generate_steady_streams()
    streams = select_events(streams, streams.event_times < 2 * DAY)._replace(end_time=2 * DAY)
    streams = streams._replace(is_selected=streams.row_times // DAY == day)
    join_streams(streams)
    for remainder in range(8):
        is_kept = (streams.event_times // DAY != day) | (streams.event_ids % 40 == remainder)
        with pytest.raises(InvalidInputError, match="is missing the events"):
            join_streams(select_events(streams, is_kept))


UNKNOWN_TRAFFIC = pytest.mark.xfail(
    strict=True, raises=InvalidInputError, reason="the other days' rows are unknown"
)


@pytest.mark.parametrize("labels", [("y",), pytest.param((), marks=UNKNOWN_TRAFFIC)])
def test_the_only_selected_day_may_have_little_traffic(labels):
    streams = generate_steady_streams(mean_delay=120)
    is_sampled = np.arange(len(streams.row_times)) % 33 == 1
    is_second_day = streams.row_times // DAY == 1
    streams = streams._replace(is_selected=is_second_day & is_sampled)
    streams = select_events(streams, (is_sampled | ~is_second_day)[streams.event_ids])
    join_streams(streams, low_traffic_labels=labels)
    lost = lose_events(streams, 30 * 3600, 42 * 3600, "removed")
    with pytest.raises(InvalidInputError, match=r"is missing the events from 2026-03-02T0[56]"):
        join_streams(lost, low_traffic_labels=labels)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="too few matches remain")
def test_lost_interval_with_almost_all_events_is_refused():
    random = np.random.default_rng(0)
    times = np.append(random.uniform(0, DAY, 1000), 3600 * random.uniform(10, 16, 20_000))
    ids = np.flatnonzero(random.random(len(times)) < 0.02)
    event_times = times[ids] + random.exponential(40, len(ids))
    streams = Streams(times, np.ones(len(times), bool), ids, event_times, 2000, DAY)
    join_streams(streams)
    with pytest.raises(InvalidInputError, match="is missing the events"):
        join_streams(lose_events(streams, 10 * 3600, 16 * 3600, "removed"))


@pytest.mark.parametrize("hours", [(30, 30.5), (0, 48)])
def test_a_chain_needs_only_the_events_of_its_new_rows(hours):
    chain = {"trained_file_count": 1, "trained_end_time": START_TIME + 2 * DAY * 10**6}
    streams = lose_events(generate_steady_streams(), *np.multiply(hours, 3600), "removed")
    join_streams(streams, **chain)
    with pytest.raises(InvalidInputError, match="from 2026-03-03T12:00"):
        join_streams(lose_events(streams, 60 * 3600, 61 * 3600, "removed"), **chain)


@pytest.mark.parametrize("seed", range(6))
def test_events_with_the_time_of_a_daily_import_are_accepted(seed):
    streams = generate_steady_streams(mean_delay=1200)
    streams = streams._replace(row_times=4 * streams.row_times, window=3 * DAY, end_time=12 * DAY)
    random = np.random.default_rng(seed)
    days = (4 * streams.event_times // DAY + 1).astype(int)
    times = days * DAY + random.uniform(0, 1200, 20)[days]
    times += random.uniform(0, 300 * (seed % 2), len(days))
    join_streams(select_events(streams._replace(event_times=times), times < streams.end_time))


@pytest.mark.parametrize("batch_hour_count", [4, 6, 8])
@pytest.mark.parametrize("first_hour", [6, 8, 11])
def test_one_day_of_events_with_the_times_of_a_few_imports_is_accepted(
    first_hour, batch_hour_count
):
    random = np.random.default_rng(0)
    daytime = 3600 * random.uniform(first_hour, first_hour + 10, 60_000)
    times = np.append(daytime, random.uniform(0, DAY, 1500))
    ids = np.flatnonzero(random.random(len(times)) < 0.1)
    period = 3600 * batch_hour_count
    event_times = np.ceil((times[ids] + random.exponential(60, len(ids))) / period) * period
    streams = Streams(times, np.ones(len(times), bool), ids, event_times, period + 400, DAY)
    join_streams(select_events(streams, event_times < DAY))


@pytest.mark.parametrize("unit", [3600, DAY])
def test_rows_with_truncated_times_may_end_early(unit):
    streams = generate_steady_streams()._replace(window=unit + 3600)
    is_served = (streams.row_times < DAY + 0.6 * unit) | (streams.row_times >= DAY + unit)
    streams = streams._replace(row_times=streams.row_times // unit * unit)
    join_streams(
        select_events(streams, is_served[streams.event_ids])._replace(is_selected=is_served)
    )
    with pytest.raises(InvalidInputError, match="is missing the events from 2026-03-02 to"):
        join_streams(lose_events(streams, DAY, DAY + unit, "removed"))


@pytest.mark.xfail(strict=True, raises=InvalidInputError, reason="the day's rows have no hours")
def test_dated_rows_may_end_early_on_a_day_with_half_the_rate():
    streams = generate_steady_streams()._replace(window=DAY + 3600)
    days = streams.row_times // DAY
    is_served = (days != 1) | (streams.row_times < 1.6 * DAY)
    has_event = is_served & ((days != 1) | (np.arange(len(days)) % 2 == 0))
    streams = select_events(streams, has_event[streams.event_ids])
    join_streams(streams._replace(row_times=days * DAY, is_selected=is_served))


def test_an_empty_part_beside_other_files_declares_nothing():
    names = ["00/part-0", "00/part-1", "01/part-0", "02/empty", "02/part-1"]
    files = [InputFile(f"clicks/dt=2026-03-01/hour={name}.csv", 1) for name in names]
    first_hour = START_TIME // (3600 * 10**6)
    assert list_empty_hours(files, {1, 4}) == [first_hour + 1, first_hour + 2]


@pytest.mark.parametrize("directory", ["2026/03/01/", "2026-03-01/", "20260301", "dt=2026-03-01/"])
def test_only_a_file_named_empty_declares_an_hour_that_is_a_bare_number(directory):
    names = ["00/part-0", "01/part-0", "02/empty"]
    files = [InputFile(f"clicks/{directory}{name}.csv", 1) for name in names]
    assert list_empty_hours(files, {0}) == [START_TIME // (3600 * 10**6) + 2]


@pytest.mark.parametrize("step", [1, 4])
def test_row_ids_in_the_shortest_notation_of_a_double_are_refused(step):
    streams = select_rows(generate_steady_streams(), step)
    ids = np.random.default_rng(1).integers(10**16, 10**17, len(streams.row_times))
    streams = streams._replace(event_ids=ids[streams.event_ids])
    join_streams(streams._replace(is_selected=ids % 2 == 0), row_ids=ids)
    rounded_ids = np.array([int(Decimal(repr(float(key)))) for key in ids.tolist()])
    with pytest.raises(InvalidInputError, match="row_id 'id' has lost digits"):
        join_streams(streams, row_ids=rounded_ids)


@pytest.mark.parametrize("step", [1, 4])
@pytest.mark.parametrize("convert_ids", [np.abs, lambda ids: ids & 2**63 - 1])
def test_ids_that_have_lost_their_sign_in_one_stream_are_refused(convert_ids, step):
    streams = select_rows(generate_steady_streams(), step)
    ids = np.random.default_rng(1).integers(-(2**63), 2**63, len(streams.row_times))

    def join_ids(row_ids, event_ids):
        join_streams(streams._replace(event_ids=event_ids[streams.event_ids]), row_ids=row_ids)

    join_ids(ids, ids)
    join_ids(convert_ids(ids), convert_ids(ids))
    with pytest.raises(InvalidInputError, match="key 'id' has lost its sign"):
        join_ids(ids, convert_ids(ids))
    with pytest.raises(InvalidInputError, match="row_id 'id' has lost its sign"):
        join_ids(convert_ids(ids), ids)
    # The rows of a second source have negative ids, and are unselected or have no events.
    join_streams(
        streams._replace(event_ids=ids[streams.event_ids], is_selected=ids > 0), row_ids=ids
    )
    streams = select_events(streams, ids[streams.event_ids] > 0)
    join_ids(ids, ids)


@pytest.mark.parametrize(
    ("modulus", "share"), [(16, 1), (20, 1), (100, 1), (1, 0.1), (1, 0.25), (1, 0.45)]
)
def test_rows_that_were_sampled_by_their_exact_ids_are_accepted(modulus, share):
    streams = generate_steady_streams()
    ids = np.random.default_rng(1).integers(-(2**63), 2**63, len(streams.row_times))
    is_kept = (ids % modulus == 0) & (ids.view(np.uint64) <= share * 2.0**64)
    times = streams.row_times[is_kept]
    sampled = streams._replace(row_times=times, is_selected=times >= 0)
    counts = join_streams(sampled._replace(event_ids=ids[streams.event_ids]), row_ids=ids[is_kept])
    assert counts.labels["y"].unmatched_event_count == (~is_kept[streams.event_ids]).sum()


@pytest.mark.parametrize("notation", ["{!r}", "{:.17g}", "{:.15g}", "{:.0f}"])
@pytest.mark.parametrize("bit_count", [55, 63])
def test_ids_in_any_notation_of_a_double_are_refused(notation, bit_count):
    streams = generate_steady_streams()
    ids = np.random.default_rng(1).integers(2**53, 2**bit_count - 10**5, len(streams.row_times))
    texts = map(notation.format, ids[streams.event_ids].astype(float).tolist())
    rounded_ids = np.array([int(Decimal(text)) for text in texts])
    with pytest.raises(InvalidInputError, match=r"key 'id' (has lost digits|matches almost)"):
        join_streams(streams._replace(event_ids=rounded_ids), row_ids=ids)


def test_snowflake_ids_are_refused_only_if_they_are_rounded():
    streams = generate_steady_streams()
    random = np.random.default_rng(1)
    servers = random.integers(6, size=len(streams.row_times))
    sequences = random.integers(4, size=len(servers)) * (servers > 0)
    ids = (2**38 + np.arange(len(servers))) << 22 | servers << 12 | sequences
    streams = streams._replace(event_ids=ids[streams.event_ids])
    join_streams(streams._replace(is_selected=servers == 0), row_ids=ids)
    with pytest.raises(InvalidInputError, match="row_id 'id' has lost digits"):
        join_streams(streams._replace(is_selected=servers < 3), row_ids=ids >> 8 << 8)


@pytest.mark.parametrize("kind", ["bot", "repetitions", "hours", "days"])
def test_irregular_complete_streams_are_accepted(kind):
    streams = generate_steady_streams(0.003 if kind in ("bot", "repetitions") else 0.2)
    if kind == "bot":
        times = np.append(streams.row_times, np.linspace(DAY, DAY + 7200, 200_000))
        streams = streams._replace(row_times=times, is_selected=times >= 0)
    elif kind == "repetitions":
        times = np.add.outer(streams.event_times, 70 * np.arange(20)).ravel()
        streams = streams._replace(event_ids=streams.event_ids.repeat(20), event_times=times)
    else:
        unit = 3600 if kind == "hours" else DAY
        times = streams.event_times // unit * unit
        streams = streams._replace(row_times=streams.row_times // unit * unit, event_times=times)
    assert join_streams(streams).labels["y"].event_count == len(streams.event_ids)


@pytest.mark.xfail(strict=True, raises=InvalidInputError, reason="no earlier hour shows the rate")
def test_a_burst_of_rows_without_events_may_begin_the_stream():
    streams = generate_streams(46)
    times = np.append(streams.row_times, np.linspace(0, 3600, 200_000))
    join_streams(streams._replace(row_times=times, is_selected=np.ones(len(times), bool)))


@pytest.mark.parametrize("hour_count", [1, 8])
def test_long_delays_do_not_hide_an_earlier_time_zone(hour_count):
    streams = generate_steady_streams(mean_delay=DAY)._replace(window=2 * DAY)
    with pytest.raises(InvalidInputError, match="time zones"):
        join_streams(streams._replace(event_times=streams.event_times - 3600 * hour_count))


@pytest.mark.parametrize("hour_count", [1, 2, 8])
def test_wrong_clocks_among_slow_conversions_are_told_from_a_time_zone(hour_count):
    streams = generate_steady_streams(mean_delay=250_000)
    streams = streams._replace(window=7 * DAY, end_time=12 * DAY)
    offsets = np.random.default_rng(1).uniform(0, 2 * DAY, len(streams.event_ids))
    early_times = streams.row_times[streams.event_ids] - offsets
    times = np.where(streams.event_ids % 70 == 0, early_times, streams.event_times)
    join_streams(streams._replace(event_times=times))
    with pytest.raises(InvalidInputError, match="time zones"):
        join_streams(streams._replace(event_times=times - 3600 * hour_count))


@pytest.mark.parametrize("mean_delay", [40, DAY])
def test_a_few_wrong_clocks_are_no_time_zone(mean_delay):
    streams = generate_steady_streams(mean_delay=mean_delay)._replace(window=2 * DAY)
    times = streams.event_times - 7200 * (streams.event_ids % 40 == 0)
    assert join_streams(streams._replace(event_times=times)).labels["y"].unmatched_event_count


@pytest.mark.parametrize("first_seed", range(0, 500, 100))
def test_only_streams_that_have_lost_an_interval_are_refused(first_seed):
    assert [e for seed in range(first_seed, first_seed + 100) for e in list_errors(seed)] == []
