# Sampling a large input

## Problem

The sample had 192 MiB of whole units, which are two files or row groups above 64 MiB, however many there were. The
compression ratio of one MiB stood for all files. Bins, the click rate, the row count, the order, the size of a window
and the gate's presence check all followed from these two estimates, and `reference` shared them. The rule now is that
an estimate may cost time, but neither the result nor the memory bound.

## Offsets in compressed files

| Option | Result |
| --- | --- |
| A margin on the ratio | Moves the error: the last ranges are empty, and a larger error still has a tail |
| Each file's ratio from its trailer | A request per file. Gzip stores the size modulo 4 GiB and per member, and zstd may omit it |
| **The decompressor's progress** | Needs no estimate and no request |

The decompressor gets chunks at fixed multiples of the stored offset, whatever the downloads were, and offsets are
interpolated between its outputs. All workers of a run must therefore have the same decompression libraries, which one
image guarantees. Whether other versions of them end an output at the same byte was not tested.

## The sample

| Option | Result |
| --- | --- |
| More whole units | 24 hourly files of 1 GB exceed a scheduled function's 900 s after three passes (computed) |
| Only the heads of many units | Daily files all start at midnight |
| Heads and whole units, weighted by their share | Right for totals. For bins, the few whole units would have almost no weight |
| **Both, weighted for totals and pooled for bins** | Either half may be one-sided, so the pool gets 64 quantiles instead of 32 |
| Counting all rows | Exact. Chosen up to 1 GiB, where it costs about as much as the sample's passes |

Wrong guesses on the way:

- Heads near midnight added many small values, so that logarithmic bins passed as fine for the minute of the day.
  The limits of that test are now divided by the number of pooled parts too.
- One growth factor for the rows per byte behind all heads overestimated mixed zstd files by 25%. Only whole units
  with a similar head now give the factor.
- Parquet heads that were decoded one at a time, like text, took 86 s, and 139 s where equal ranges straddled row groups.

The cost, measured once each on a loaded machine, for 39 fields, with copies of one generated file and 25 ms per request:

| Input | Before | Now |
| --- | --- | --- |
| 4,190 gzip files of 91 MiB | 2.4 s, 202 MiB | 2.9 to 4.6 s, 299 MiB |
| 1,700 text files of 228 MiB | 1.6 s, 33 MiB | 3.1 s, 40 MiB |
| 4,000 Parquet files with row groups of 9 MiB | 3.2 s, 376 MiB | 3.7 s, 450 MiB |
| 4,000 Parquet files with one row group of 77 MiB | 2.3 s, 234 MiB | 19 s, 705 MiB, 1.2 GB of memory instead of 0.6 |

Copies of one file all have the same head. The gzip case thus estimated a click rate of 2.4% instead of 3.4%.

A pass reads at most 12 GiB of whole units, which is 165 s on a function's link (computed). Cheap reads come first, so
a restart for a list or a type rarely repeats them.

## Where an estimate remains

- **The step decay** of one shard ends at the estimated row count. A decay by stored position would need a position for
  each row, and would miss the end of the rows under a filter. The decay is worth −0.3 to +0.7 points, so steps simply
  grow again after the expected end, and the worst case is no decay.
- **The click rate** is compared with the exact counts after the first epoch. Correcting it during the run would change
  the bias under trained weights, so a factor above 8 fails the run.
- **The row count** above 1 GiB still chooses the default parameter, shard and round counts, and is not compared.
