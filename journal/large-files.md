# Large compressed files

## Problem

With the Calder logs in 24 gzip files of 6.7 GB, `plan` projected 523 s and $0.39 to $0.43, against $0.13 for
4,190 files. The `strided` schedule starts four spans for each shard: the first two thirds, and the three last
rounds. Each start decodes a file from its beginning, the slowest shard skips nearly a whole file (86 s on the
link), and then it may still cross into the next one. Dollars are computed at list prices.

## Options

Retained improvement is measured with the reference, once each, on 18M generated rows in 24 files with full
drift, 12 shards and 10 rounds. Times and bills are projected for the full size.

| Option | Retained | Time and bill |
| --- | --- | --- |
| `strided` | 98.7% | 523 s, $0.39 |
| Each shard reads whole files from start to end, without a jump | **64.7%** | 187 s, $0.11 |
| One jump, before the last round | 90.8% | Not projected |
| One jump, before the last two rounds | 93.7% | |
| The same, with only the last two files in those rounds | 95.1% | |
| One jump, before the last three rounds | 87.1% | |
| **`strided`, with each span divided at the ends of files** | The rounds keep their segments | 400 s, $0.21 |
| A seek index | Not built | Building it decodes everything once more (about $0.03 and 90 s), and neither isal nor Python's zlib resumes at a bit offset |

The schedule without a jump was built first, and was the wrong guess. It retained 100.7%, 100.6% and 98.1% with a
drift of 0, 0.1 and 0.5 (24M rows, 8 shards), which looked acceptable. But one large file for each day is a common
layout, and there it trains on all days at once. Dealing the files out in turn, so that the first days come first,
retained 96.7% at a drift of 0.5.

## The alignment

If a span's segment has more files than there are shards, each shard gets whole files. Otherwise every file gets
the same number of shards, and the remaining shards get no rows in that span. Splitting only some files gains
nothing: the round waits for the others, and first for the skip. So a span takes about as long as one file.

A replacement decodes its file from the start, which is up to 86 s here and delays the whole fleet. `plan` refuses
a job whose longest task, with that skip, does not fit twice in a lifetime.

Mixed orders and the `equal` schedule are not aligned. A PyTorch model trains far longer than it decodes, so
unequal blocks would cost it more than the skips.

Not built: reversing the parts of a file in every other round. A shard that finishes early would then skip ahead
while it waits, which would save about 55 s (estimated).
