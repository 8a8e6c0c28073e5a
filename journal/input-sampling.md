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

## Fewer row groups

`plan` took 10.7 s for the main job's 4,190 Parquet files, and 30 s for the fortnight job's layout (`benchmarks/commands.py`, three
cores of a loaded machine that also ran the store). Counting the requests showed two causes.

- The head of a row group needs each column's dictionary and first page, which were 12 of its 30 MB. 42 heads and 7 whole groups
  took 715 MB and 266 batches, and a batch costs about 1 ms for each column whatever its length.
- A row group of about 16 MB counted as cheap, so its samples lay anywhere in it. But its cursor was told to read only heads, and
  reached them in requests of 64 KB: 2,014 of them, and 13 s.

| Change | Measured by itself |
| --- | --- |
| Only a head is read as a head | The fortnight job's sample takes 1.5 requests for each row group instead of 41 |
| 8 draws instead of 32, with a quarter of the probes and deep bytes | 209 MB, 66 batches, 3.0 to 4.1 s instead of 10.4 |
| Half as many samples of twice the length | 38 batches, 2.6 s |

Fewer draws alone were wrong. The tests passed only because the threshold was computed at import, where they could not lower it. With
the threshold lowered, bins of the minute of the day covered 8 hours. So the small sample now counts only if the filter and the ranks
of every field are alike in all its parts. Otherwise the full one follows, as it does for the fortnight job's `hour`.

That was not enough either. With the small sample forced on, four tests of the order failed: three shuffled logs that need no shuffle,
and one missed sorted labels in the last 15%. The comparison now includes the label and the probes, and a small sample that suggests
any reordering is replaced by the full one. The tests of the order run with both.

The small sample loses no quality. These are holdout log losses from `python -m benchmarks.sample_quality`, measured on one seed each:

| Generated input | Small sample | Full sample |
| --- | --- | --- |
| Criteo-like, 6.4M rows | 0.1364327 | 0.1364328 |
| With drift and a click rate of 0.3% | 0.0188547 | 0.0188548 |
| With logarithms as numbers, which get 790 sampled boundaries | 0.1356320 | 0.1356347 |
| Retail without time features, 11.5M rows | 0.1089622 | 0.1089623 |

## Bytes and page faults

A real client spent 8 s on the Calder job's inspection, and a page fault there cost 2 s per GB. Locally, decoding the sample took 0.9 s and
receiving it 1.2 s, mostly in the kernel. The process grew to 980 MB for 250 MB of downloads, because each thread had its own arena.

| Change | Measured by itself, on a loaded machine |
| --- | --- |
| The first and the last row group count as draws, and only the smallest file is probed | 188 MB instead of 240 MB |
| A small sample describes 8 files instead of 32, in one step less | 91 fewer requests, and 0.5 s with a holdout of 75 files |
| `train` and `plan` on the command line use one heap, as workers do | 585 MB instead of 815 MB, and half the page faults |
| pyarrow uses that heap too | 540 MB |
| Table markers are listed beside the input, and all endpoints share a boto session | Not timed separately. A session took 0.1 s |
| 2 or 4 decoding threads, a shorter switch interval, or no barrier before the deep units | No gain beyond the noise, so dropped |
| uvloop in the client | About 5%, within the noise, so dropped |

## Reusing an inspection

| Option | Why not |
| --- | --- |
| An object in the store | `plan` writes nothing there, and local files have no store |
| A file that the user passes from `plan` to `train` | A new option, and the listing must be checked anyway |
| **The user's cache directory** | Chosen |

The key has every listed file with its ETag or local status, the three tables that inspection reads, and the change time of each source
file. The first call also returns the decoded entry, so a hit and a miss cannot differ. The listing is never cached.
