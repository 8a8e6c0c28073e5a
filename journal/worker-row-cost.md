# What a row costs a worker

## Problem

After the reader was rewritten, a worker took 1.0 µs per row of text, 1.6 of gzip, 2.2 of gzip in files
of 7,000 rows, and 8.1 of gzip JSON lines. A filter made text ten times slower to parse. Figures are
measured with `benchmarks/worker_cpu.py` (24M rows, two shards, 4M parameters, cold starts included) on
a loaded machine, one run each unless a range is given. Differences below 5% are noise.

A sampling profile of a gzip worker had inflating at 0.6 µs, training at 0.5, parsing at 0.2, two
copies of the text at 0.06, and the event loop and the HTTP client at 0.15. So large files were near
their floor, and the gains were in small files, Arrow and idle time.

## Plain columns bypass Arrow

One kernel splits a block of 64 rows, hashes the plain fields and copies only the tokens that an
expression, a cross, a weight or a segment reads. JSON members reach the same hash loops through their
spans. If a plain value is invalid, the batch is decoded again through Arrow, because the filter may
drop that row. This replaced the separate parser for weights and crosses.

| Parsing, µs per row (`benchmarks/text_parsers.py`, medians of two runs) | Before | After |
| --- | --- | --- |
| Plain columns | 0.17 | 0.12 to 0.14 (unchanged code) |
| A filter | 1.8 | 0.26 to 0.31 |
| A weight and a cross | 0.24 to 0.28 | 0.26 to 0.34 |
| All of these and a derived column | Over 1.8 | 0.52 to 0.64 |

"Before" is from [text-decoding.md](text-decoding.md). The price is that a job with only weights or
crosses now imports pyarrow, and that logs with an invalid plain value in every block are as slow as before.

## Small files and idle time

| Change | Gzip: CPU, billed µs per row | In small files |
| --- | --- | --- |
| None (1,280 MB) | 1.60, 2.82 | 2.23, 4.03 |
| Downloads continue into the next round; 16 MiB requests without one for the head; one copy fewer; a file's last rows are in its last batch | 1.61, 2.73 | 2.10, 3.81 |
| Also: batches below 2.5 MiB are joined, and the prefetch buffer has 300 instead of 128 MB | 1.49, 2.54 | 1.78, 2.75 |

At 1,769 MB, text now takes 0.90 µs per row, text in small files 1.31, and gzip JSON lines 3.47 (8.1
before, with 16M rows and a busier machine). A small file still costs about 3 ms: its GET, its schema and its parser.

The changes of one row were not timed separately. A 96 MB file now takes 6 GETs instead of 9.

We guessed that text lost much at the end of each task. It did not: the billed time per row stayed at
3.8 µs. In a timeline of 33 s, the link was busy for 26 s, and most of the rest was the cold start,
the evaluation, and early rounds that are shorter than their barriers.

## Memory

Larger requests raised the peak of a small model from 405 to 492 MB, about twice their nominal size.
So the prefetch buffer is now a share of what the replica leaves: less where memory is tight, and more
for a worker that decodes gzip during barriers. With 50M parameters, 12 shards and 896 MB, workers
peaked at 765 to 823 MB. At 768 MB they ran out of memory: the replica and the libraries take 556 MB.

## Not adopted

| Idea | Why not |
| --- | --- |
| `IgzipDecompressor`, or 1 MiB per call | 0.43 to 0.48 µs per row, against 0.42 to 0.48 |
| Downloads before the kernels are loaded | The buffer fills during the first barriers anyway. At most 1.5 s of 220 (projected) |
| Counting lines only after an error | Saves 0.03 µs, and would download the start of the file again |
| Cheaper row fingerprints | 0.015 µs, or under 2% |
| 24 MiB requests | Save $0.003 of the main job, and their memory costs as much (projected) |

## After Parquet bypassed Arrow

CPU µs per row on a machine with a load of 25 to 37, old and new alternately. The small text jobs ran
side by side on two cores. Every digest is unchanged. [parquet-pages.md](parquet-pages.md) has the decoder's parts.

| Input | Before | After |
| --- | --- | --- |
| Parquet, 70M rows | 1.22, 1.33, 1.17 | 0.87, 0.84, 0.92 |
| Parquet in files of 7,000 rows, 20M rows | 2.86, 2.79, 3.09 | 2.42, 2.24, 2.44 |
| Text in files of 7,000 rows, 24M rows: no thread per file, and batches of eight files instead of three | 1.52, 1.48, 1.68 | 1.45, 1.40, 1.55 |
| Retail Parquet, 10 flat columns, 32M rows | 0.55 | 0.55, 0.49, 0.50 |
| Also lists, weights, a cross, a filter and a derived column: 17.2 values per row read | 1.37 | 1.32, 1.24, 1.36 |

Per hashed value, the last job costs 1.38, 1.47 and 1.57 times the flat one, and 1.44 times before. In
reading alone the ratio is 3.1, mostly for pyarrow's lists (150 ns per row), the filter's copies (75)
and DuckDB (70). Fingerprints of lists in one kernel saved 17 ns, and were dropped as a second copy of a rule.

On 70M rows side by side, text took 0.70 µs in large files and 1.00 in small ones. That ratio of 1.43
misses the aim of 1.3. Opening a file takes 0.18 ms in a loop and 1.1 ms in a worker, probably because
its thread wakes on cold caches. The GET takes as much again. Reusing the parser and opening files in
bursts saved 4% and 7% in two runs, which is not enough. They were dropped: the job uses 95% of its link, so
its bill does not depend on that CPU time.

## Receiving, and raw streams

`py-spy` on real workers, one run each on a loaded machine, as shares of the samples:

| | Text | Gzip | Parquet | Raw streams with `deepfm` |
| --- | --- | --- | --- | --- |
| The training kernel | 28% | 29% | 33% | 33% |
| Decompressing, parsing and hashing | 17% | 35% | 25% | 7% |
| Allocating response bodies | 10% | 2% | 4% | 2% |

| Change | Measured effect | Verdict |
| --- | --- | --- |
| A new mapping of huge pages for each body, with text parsed in parts of 6 MiB | 49 CPU seconds for 24M rows of text, beside 47 for a154f47. Clearing the pages still took 4% | Not enough |
| **Reusing one mapping** | 54 to 47 CPU seconds for those rows, in one pair of runs side by side | Kept |
| **Parts of 6 MiB** | Decoding text: 343 to 321 ns, and 276 to 275 on another core | Kept, since the batches stay on the heap |
| **Fewer copies for minibatches, heads and hourly labels** | Reading, flagging and profiling a row of raw streams: 320 to 275 ns | Kept |
| Decoding all plain Parquet columns side by side in one kernel, in blocks of 2,048 rows, with the hash and the spelling code in one word | 439 to 443 ns, and 483 to 529 with the codes | Dropped. The transposition became cheap, but the lookups became slower, probably because the dictionaries evicted each other |

The `deepfm` kernel has no large lever that keeps its bits. A task on 1.2M rows of 20 fields with 1B parameters takes 1.07 µs per row.
By sampled addresses, 35% are fused multiply-adds, 10% cache misses of the table, 7% the working set's positions, 5% the lists of
active units and 5% RMSProp.

The bill for 48M rows, two shards and 4M parameters against a154f47, in three pairs of runs, with the logs in the store. It has the
functions and requests at list prices, and includes other changes, such as those of [shorter rounds](shorter-rounds.md). Text and
Parquet ran side by side, and gzip alternately.

| | Bill, relative | Seconds at a154f47 | Seconds |
| --- | --- | --- | --- |
| Text | 0.90, 0.91, 0.89 | 102, 100, 92 | 90, 91, 82 |
| Gzip | 0.87, 0.98, 1.01 | 56, 44, 45 | 49, 44, 46 |
| Parquet | 0.84, 0.85, 0.89 | 56, 52, 51 | 46, 46, 47 |
| All | 0.87, 0.92, 0.93 | | |

That misses the target of 0.75. Requests are 41% of the bill, mostly 176 to 219 PUTs for 12 rounds, and text is within 15% of its
link's limit. A text worker now peaks at 513 to 615 MB instead of 479 to 504, and the planner predicts 547. The cause was not isolated.

## A shuffle of JSON lines

A shuffle of 800,000 rows took 20 to 32 s of CPU time, against under 8 s in file order. The cost is per block and not per row. A modest
input has `MIN_BLOCK_COUNT` = 4,096 blocks, and each opens a cursor with its own parser and thread: 6.3 s for 4,276 cursors, besides the
threads themselves. Parsing took 4.6 instead of 4.1 s. Fewer blocks would change the bits of released jobs, so nothing was changed.

## Gzip, again

A profile had inflating at 27% of the samples, training at 19%, parsing at 13%, the spelling keys at 0.9%, and the joining of small batches
at 1.8%. Blocks of 5 instead of 4 MiB, which should need no joining, took 1.63 and 1.59 µs per row beside 1.64 and 1.60, and 50 MB more. They were dropped.
