# Lookup tables

The design is in [docs/design/lookups.md](../docs/design/lookups.md). This file has the options and the measurements behind it.

## The problem

Logs rarely have the attributes of their items and users. Joining those beforehand needs a second system, makes the input several
times larger, and leaks labels unless each row gets the version of its own time. The wide job has 14 billion rows, a catalogue of
49 million items (7.9 GB decoded) and 900 million versions of users (97 GB), on workers of 3,008 MB.

## One search for both methods

The exchange decides no row's version. It gives each block of the logs a subset of each table, in which the reader runs the search
that it runs in a whole table. So the bits are equal by construction, and a superset is harmless. A subset also has a row for each
key that the table lacks, so a key that nobody has requested is an error and never a silent miss.

| Option | Why it was rejected |
| --- | --- |
| One request and one answer for each row | A bot's rows all reach one owner, and a frequent item is sent once for each of its rows. A prototype uploaded three times what it delivered |
| Answers by the position of a row | They depend on the filter, the sampling and the order, and need a second path in the reader |
| Attaching the columns only after the sampling | The filter, the weight and the label may read them. Only the requests are limited to the kept rows |
| Replies through relays | They are most of the bytes, and a relay would hold them twice. A request for each pair costs less up to about 1,400 shards |
| A copy of a broadcast table that the client builds | The workers read the frozen files instead, with the guarantees of the logs and no second format |
| Retaining the answers, as the label join does | They are a fifth of the wide job's logs. They are deleted with the rounds, and a repair computes them again |

## The encoding of messages

Measured on one core, for messages of 4,000 rows. A user's row has 163 bytes in memory, and an item's has 180 with its vector.

| Encoding | User: bytes | Encode, ns | Decode, ns | Item: bytes |
| --- | --- | --- | --- | --- |
| Arrow IPC with zstd | 43.8 | 427 | 195 | 86.4 |
| The same with dictionaries | 33.7 | 279 | 95 | 77.4 |
| Parquet, uncompressed | 49.2 | 319 | 415 | 85.1 |
| **Parquet with zstd** | **28.2** | 523 | 240 | **76.9** |

A byte of a reply crosses a link four times, at about 13 ns each, so the smallest encoding is also the fastest. Vectors travel as byte
strings, because Parquet spends two levels on each element of a list. That cut the CPU time of an answer from 12.6 to 7.4 s.

## One shard of the wide job

Measured on a busy machine, for one of 600 shards with 4 billion kept rows in all. The shard has 6.7 million rows with the wide
job's keys, and requests 4.1 million items and 3.5 million users. The owner got requests of that number for random keys of its share.
The source's time excludes the scan of the logs. The planner's constants are fitted to these figures.

| Task | CPU time | With two threads | Peak memory | Upload |
| --- | --- | --- | --- | --- |
| Source | 8 to 12 s | 9 s | 1,473 MB | 122 MB, of which 37 MB are the tables |
| Owner | 16 to 19 s | 11 s | 1,430 MB | 422 MB |
| Answer | 7 s | 4 s | 2,009 MB | 518 MB in 16 blocks |

The stage uploads 2.05 times what it delivers. An item's 64 bytes of floats are incompressible and cross the store twice, so they are
most of the floor: a shard's 2.1 GB of uploads and downloads take about 28 s. An owner spends two thirds of a user's time on cache misses,
one for each column. Rows of a fixed width would need only one.

## The wide job on one machine

Measured once each, with four emulated workers of 3,008 MB on four cores of a busy machine, and both tables exchanged. The job's counts
equal the generator's. At 1/500, the match counts equal those of DuckDB's `ASOF JOIN`, and the digest equals that of broadcast tables.
At 1/250, it equals that of `reference`.

| Size | Kept rows | Peak memory (planned) | Time | The lookups |
| --- | --- | --- | --- | --- |
| 1/500, 4 shards | All 27.9 million | 1,171 MB (1,422) | 130 s | The bill is $0.0331, against $0.0290 with broadcast tables |
| 1/250, 16 shards | 12.0 of 56 million | 974 MB (1,393) | 195 s | The stage takes 16 s (planned: 20), and uploads 1.43 times what it delivers |

Those catalogues are small, so their rows repeat within a block. At full size most kept rows have an item of their own. The planner
projects this for Lambda, from files with the full size's keys:

| `negative_sampling_rate` | Shards | Workers of 3,008 MB | The stage | Its share of the bill | In the store |
| --- | --- | --- | --- | --- | --- |
| 0.2 | 453 | 151 | 225 s, $1.56 | 28% | 0.6 TB |
| 0.5 | 1,098 | 183 | 412 s, $3.93 | 42% | 1.4 TB |

## Failures

- The simulation found that `prune` deleted the answers of a running job, because they are under `rounds/`.
- With epoch milliseconds in the rows and seconds in the table, every row got the latest version, and the holdout's AUC was 1.0. Such
  rows are now refused.
- Substitutes for a large table came from the heads of its files. A column that correlates with the table's order then got bins for
  0.4% of its range, and an AUC of 0.50 instead of 0.75. No sample helps `offer / item.price`, whose AUC fell from
  0.72 to 0.50. Inspection now scans a table for the keys of its samples, which restores both. The wide job's 21 GB would take the client
  minutes, so such a table keeps substitutes from evenly spaced ranges, and an expression that needs real pairs is refused.
- The size of a table came from its first rows, and the memory of a task omitted the copies of a large message. With one shard and
  1.2 GB of vectors, a worker needed up to 6,211 MB. It now gets several shards, and needs 2,222 MB.
