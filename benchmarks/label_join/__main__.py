"""Times a prototype of the label join in one process, and compares its labels with DuckDB's.

Both start from keys in memory, so reading and hashing are not included. The times include the
copies and checksums of the exchange. Run `python -m benchmarks.label_join --help`.
"""

import argparse
import time
from collections import Counter

import duckdb
import numpy as np
import pyarrow as pa

from benchmarks.label_join.exchange import KeyBatch, LabelJoin
from scatterfit.core.grid import create_grid
from scatterfit.data.keyed_exchange import pack_section, unpack_section
from scatterfit.protocol.sections import Payloads

WINDOWS = [(-300, 3600), (-300, 604_800)]
QUERY = """
WITH kept AS MATERIALIZED (
    SELECT id, min(time << 32 | position) AS first FROM impressions GROUP BY id
), matches AS MATERIALIZED (
    SELECT first & 4294967295 AS position, stream FROM kept JOIN events USING (id)
    WHERE time - (first >> 32) BETWEEN -300 AND if(stream = 1, 3600, 604800)
)
SELECT position, bit_or(1 << stream) AS flags, count(*) AS event_count FROM matches GROUP BY 1
UNION ALL
SELECT position, 1, 0 FROM impressions JOIN kept USING (id) WHERE position != first & 4294967295
ORDER BY position
"""


def generate_streams(random, row_count, hot_event_count):
    """Return the ids and times of the rows and of two kinds of events."""
    ids = np.arange(row_count)
    times = 1000 + np.sort(random.integers(14 * 86_400, size=row_count))
    copies, originals = random.integers(row_count, size=(2, row_count // 50))
    ids[copies] = ids[originals]
    times[copies] = times[originals] + random.integers(-1, 2, len(copies))
    streams = [(ids, times)]
    for (lower, upper), rate in zip(WINDOWS, (0.04, 0.005), strict=True):
        rows = random.integers(row_count, size=int(rate * row_count))
        delays = random.integers(2 * lower, 2 * upper, len(rows))
        delays[::5] = random.choice([lower - 1, lower, upper, upper + 1], len(delays[::5]))
        event_ids = np.where(random.random(len(rows)) < 0.05, row_count, ids[rows])
        hot_times = random.integers(28 * 86_400, size=hot_event_count)
        event_ids = np.append(event_ids, np.full(hot_event_count, ids[row_count // 2]))
        streams.append((event_ids, np.append(times[rows] + delays, hot_times)))
    return streams


def send_parts(grid, parts_by_source):
    """Return the parts for each target, after the packing that `KeyedExchangeRound` does."""

    def transfer_parts(parts, input_count):
        section = pack_section(parts, input_count)
        Payloads([section, section])  # The writer and the reader each compute the checksum.
        return unpack_section(section)

    received = [[] for _ in parts_by_source]
    for sources in grid.shard_groups:
        for targets in grid.slice_groups:
            sent = (parts_by_source[index][targets.start : targets.stop] for index in sources)
            rows = [transfer_parts(parts, len(sources)) for parts in sent]
            for target, parts in zip(targets, zip(*rows, strict=True), strict=True):
                group_count = len(grid.shard_groups)
                received[target] += transfer_parts(parts, group_count) if group_count > 1 else parts
    return received


def run_join(sources):
    """Return each source's answer, and the CPU seconds of each step."""
    join = LabelJoin(len(sources), WINDOWS)
    grid = create_grid(len(sources))
    seconds = Counter()
    values = sources
    for step in (join.split_rows, None, join.reply_to_sources, None, join.combine_replies):
        start_time = time.process_time()
        values = [step(*item) for item in enumerate(values)] if step else send_parts(grid, values)
        seconds[(step or send_parts).__name__] += time.process_time() - start_time
    return values, seconds


def run_duckdb(streams):
    (ids, times), *others = streams
    connection = duckdb.connect(config={"threads": 1})
    rows = pa.table({"id": ids, "time": times, "position": np.arange(len(ids))})
    events = [
        pa.table({"id": ids, "time": times, "stream": np.full(len(ids), stream)})
        for stream, (ids, times) in enumerate(others, 1)
    ]
    connection.register("impressions", rows)
    connection.register("events", pa.concat_tables(events))
    start_time = time.process_time()
    return connection.execute(QUERY).fetchnumpy(), time.process_time() - start_time


def compare_joins(seed, row_count, shard_count, hot_event_count):
    random = np.random.default_rng(seed)
    streams = generate_streams(random, row_count, hot_event_count)
    hashes = random.integers(-(2**63), 2**63, (row_count + 1, 2))
    sources = [[] for _ in range(shard_count)]
    for stream, arrays in enumerate(streams):
        parts = (np.array_split(array, shard_count) for array in arrays)
        for source, ids, times in zip(sources, *parts, strict=True):
            source.append(KeyBatch(hashes[ids], times, stream))
    answers, seconds = run_join(sources)
    expected, duckdb_seconds = run_duckdb(streams)
    starts = np.cumsum([0, *(len(source[0].times) for source in sources[:-1])])
    entries = [answer.content + (start << 8) for answer, start in zip(answers, starts, strict=True)]
    assert np.array_equal(np.concatenate(entries), expected["position"] << 8 | expected["flags"])
    unmatched_count = sum(answer.summary.sum() for answer in answers)
    expected_count = sum(len(ids) for ids, _ in streams[1:]) - expected["event_count"].sum()
    seconds |= {"total": seconds.total(), "DuckDB": duckdb_seconds}
    figures = ", ".join(f"{name} {1e9 * value / row_count:.0f}" for name, value in seconds.items())
    return f"ns per row: {figures}; {unmatched_count} unmatched events, expected {expected_count}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--row-count", type=int, default=20_000_000)
    parser.add_argument("--shard-count", type=int, default=4)
    parser.add_argument("--hot-event-count", type=int, default=0)
    parser.add_argument("--seed-count", type=int, default=3)
    options = parser.parse_args()
    compare_joins(0, 2000, 40, 100)  # This compiles the kernels.
    for seed in range(1, options.seed_count + 1):
        print(compare_joins(seed, options.row_count, options.shard_count, options.hot_event_count))


if __name__ == "__main__":
    main()
