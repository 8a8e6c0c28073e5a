# The label join

[The cost of the label join](join-cost.md) has the later changes of the records, the memory and the frequent keys.

## The problem

Raw impressions and events needed Spark or DuckDB in front of a job. The [prototype](stages.md#the-keyed-exchange) of a join on the
workers simulated at $0.81 for 5 billion rows, against a target of $0.40 and a goal of $0.15, and miscounted the events of a hot key.
It also assumed 12 stored bytes of key and time per row, where ids of 32 hexadecimal digits take 38.

Measured figures are from four cores of a machine with a load of 25 to 80 on 32 cores, so the CPU times are probably too high. No
idle machine was available. Dollars are computed at list prices.

## The bill

| Change | Effect |
| --- | --- |
| 80 stored bits of the hash, and differences of times and positions | 14.1 bytes per record instead of 24, measured |
| Tasks of 256 MiB, or of 384 MiB in a large worker | 320 or 192 shards instead of 900 |
| Keys go directly to their owners, and only replies are relayed | Half the transfers and storage, for 100,000 GETs at 320 shards |
| A worker uploads one task while it reads the next, polls only when its earlier tasks have ended, and has tasks of 64 instead of 32 MiB | 12,040 GETs for 100M rows became about 3,800, measured together, and with 2 instead of 3 workers |

| Fleet | Simulated, one seed | Planner |
| --- | --- | --- |
| 64 × 1,769 MB | 77 s, $0.29 | 65 s, $0.26 |
| 64 × 3,008 MB | 74 s, $0.34 | 66 s, $0.32 |
| 300 × 1,769 MB | 24 s, $0.36 | 19 s, $0.34 |
| 300 × 3,008 MB | | 19 s, $0.48 |

The command is `python -m benchmarks.simulate_keyed_exchange`. The planner's times exclude the launch, and its bills include it.
The link limits the join, so memory beyond 1,769 MB only costs. Downloading the key columns alone takes $0.07.

Each bill has $0.06 for a day of storage, although the records are deleted two rounds later. The meter stays as it is, because every
other figure of the project counts a day for each written byte.

Rejected on paper:

- Short fingerprints, and then a verification of the candidates. That saves about 8 bytes per row or $0.07, but needs two more
  exchanges, and a task that takes over must read the input again.
- Looking up flags by key during training. The id is half of a row's stored bytes, so positions save that download.

## Exact counts

The prototype combined a hot key's events at the source, which loses the count of unmatched events. Now a repeated key is omitted,
and the owner keeps no event. With 20M events of one key and 20M without a key beside 10M rows, the busiest worker had 581 MB, and
the count of 39,928,689 unmatched events was exact.

The default cutoff is a percentile of all events, which no task sees. Forwarding each owner's newest 0.1% of the total would send
over 100 MB to the commit. A sketch of quantiles would make the counted positive rate, and so the model, depend on the shard count.
Counts per hour have neither problem. [Lost events](lost-events.md) need finer counts.

## CPU time

`python -m benchmarks.label_join` alternates with DuckDB on one thread, on 100M impressions in 1,283 files, and compares every flag.

| Version | ns per impression | DuckDB |
| --- | --- | --- |
| The first, under a profiler | 710 | |
| With the two fixes below, under a profiler | 480 | |
| Without a profiler, with a vectorized hash of UUIDs (a gain within the noise) | 400 | 975 |
| Records collected in lists instead of growing buffers, and flat JSON keys counted directly | 322, 336, 358 | 999, 981, 967 |

Parsing a timestamp in text took 12 µs, because the number parser first read its digits as an exponent of a million, and then applied
that in steps of 308. Timestamps of Parquet went through seconds as floats, and through a new dictionary.

`python -m benchmarks.join_workers` on two workers of 1,769 MB, three runs each:

| Impressions | CPU after the launch | Peak memory | Bill | Predicted |
| --- | --- | --- | --- | --- |
| 10M | 18 to 21 s | 472 to 475 MB | $0.0020 to $0.0022 | $0.0016 |
| 100M | 62 to 65 s | 604 to 612 MB | $0.0065 to $0.0067 | $0.0061 |

That is 0.62 µs per impression, against a target of 0.5. Both inputs have about as many files, so a further row costs 0.48 µs. The
planner's time per file was raised from 4 to 9 ms afterwards. The profile is flat, in ns per row: 110 in kernels, 100 in the readers'
Python, 90 in the event loop, 85 in the HTTP client, 85 in copies and page faults, 45 in NumPy and Arrow, and 40 in Snappy. Opening 8
files ahead instead of 32 changed nothing. Untried: hashing keys straight from Parquet pages, which would save three copies or 30 ns.

Later runs took 0.76 to 1.05 µs, and were not repeated on their input. With 40M impressions in 432 files, the command gave 0.63 µs
before [response bodies were reused](worker-row-cost.md#receiving-and-raw-streams), and 0.63, 0.62 and 0.63 µs afterwards. So the figure
holds only for about 80,000 impressions per file or more. The table above implies 11 ms per file and 0.48 µs per row, which gives the
higher range for 25M to 50M impressions over 14 days. That is the likely cause, besides the machine's load. In one process, a source
takes 0.20 to 0.24 µs per impression, of which Snappy has 0.05.

In training, applying the answers added about 100 ns per row, of which 43 were the fancy index that dropped the duplicates.
`select_rows` now uses `take`, which was not timed again.

## On an idle machine

Both commands ran at the same time on separate cores of an otherwise idle AMD EPYC (family 25), three times, on new streams of 14 days.
The two workers had 1,769 MB, and DuckDB had one thread and a limit of 60 GB. Every flag was equal. All cells are measured.

| | 100M impressions | 10M impressions |
| --- | --- | --- |
| Workers after the launch, ns per impression | 623, 457, 475 | 1,858, 1,384, 1,227 |
| One process | 291, 263, 253 | |
| DuckDB | 686, 500, 471 | |
| Peak memory, MB | 590, 586, 588 | 455, 449, 447 |
| The predicted bill, relative to the measured one | 0.85, 0.86, 0.86 | 0.88, 0.96, 0.97 |

So two of three runs meet 0.5 µs, and the target of a third of DuckDB's time is missed: one process takes 0.42 to 0.54 times as long,
and the workers, which also transfer every byte, 0.91 to 1.01 times. The earlier ratio of a third came from a loaded machine and a limit of
9 GB, at which DuckDB probably spilled. Ten times the rows take 3.3 to 3.9 times the CPU. They also take 135 to 141 MB more, probably because the
tasks of the small input have only about 35 MB of records. A task's size is bounded by the worker's memory, and not by that of smaller inputs.

Most of the bill's error is storage, since the benchmark cancels its run before the records are deleted. For the full size,
`python -m benchmarks.plan_targets fortnight --steps` projects $0.25 on 36 workers.

These were tried on 50M impressions of 7 days, one run each on a loaded machine:

| Change | Effect | Verdict |
| --- | --- | --- |
| **Cached kernels load without the globals of their callees,** for which Numba imported its NumPy functions and SciPy | 0.16 to 0.26 s less CPU per process, in three pairs | Kept |
| A body in 4 instead of 32 chunks | About 10 ns less in the event loop | Dropped, since a slow link would report its progress less often |
| Parsing the events while the first rows are downloaded | The scan took 17.5 s as before | Dropped |
| Also opening twice as many bytes ahead | 16.5 s, of which the link needs 13.6 | Dropped, since files of the full size exceed both limits |

## Faults

The first run on real workers had further invocations without any fault. An owner that reads many short sections wrote no heartbeat,
which is the likely cause, so it now counts as busy while sections arrive.

390 simulated histories with random faults, each with a real join of random streams, had no violation.
