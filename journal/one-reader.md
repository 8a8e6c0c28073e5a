# One reader, without staging

## The problem

Compressed input was parsed in a round of its own and stored again as parts. At 300 workers on Parquet,
a worker staged for 35 s and waited 51 s for that round's manifest, of 222 s and $3.37 (measured). Seven
modules opened files, inspection read the first rows of each unit, and it read every Parquet footer (29 s).

Figures are measured on a loaded 32-core machine, once each, unless marked. Dollars are computed at list prices.

## What a position is

| Option | Result |
| --- | --- |
| Row counts in the spec, from every footer | Exact, but 4,200 footers took 29 s, and 240,000 files exceed a bucket's rate limit for 44 s (computed). Gzip has no footer |
| Whole files for each task | 300 shards and 12 rounds need 3,600 tasks of very different sizes from 4,190 files |
| A compressed offset | What a decompressor emits for a prefix is its own choice, and differs between its CPU variants. Two workers could lose a row between them |
| Stored offsets, which each format maps monotonically to rows (chosen) | The plan needs only the listing. A wrong estimate of a file's ratio or row size unbalances tasks and never loses a row |

The price is that the client opens only some files, so a missing column can fail a run after it has started.

## Jumps are not aligned with units

The plan was to move the boundaries of the last rounds to file boundaries. A shard enters a unit in the middle
once for each span, which is four times in 12 rounds, and skips half a unit on average (all computed):

| Fleet | Files per shard | Skipped | Aligned |
| --- | --- | --- | --- |
| 24 shards | 175 | 1% | Saves that 1% |
| 300 shards | 14 | 14% of the inflating, 29% of the Parquet download | Tasks of 1 or 2 files, and each round waits for the larger |

Large fleets do that work while they wait at barriers, and small ones hardly have it. So there is no alignment.
A seek index for gzip is not built either. A file must be decodable in one lifetime, which `plan` checks.

## Mixing

Shuffling took a request for each 256 KiB, or four times the bill, and staging separated the labels.
Retained improvement on 6M rows of sparse crosses, at 1 and 8 shards (`python -m benchmarks.order.compare crosses
--rows 6000000 --ranges`, which turns off the resident path that an input of this size takes by default):

| Layout | File order, text | Staged, text | Text | Parquet, groups of 100,000 | Gzip |
| --- | --- | --- | --- | --- | --- |
| One file, by label | Diverges | 100.1, 100.1 | 100.3, 100.0 | 100.4, 100.3 | 100.4, 100.2 |
| Daily files, by label | Diverges | 100.6, 100.1 | 100.2, 100.3 | 100.5, 100.8 | 100.0, 100.3 |
| Label directories | Diverges | 100.1, 100.3 | 100.0, 100.2 | 100.3, 100.5 | 100.0, 100.4 |
| One file, by campaign | 98.2, 94.9 | 100.6, 100.3 | 100.3, 99.6 | 100.2, 99.9 | 100.3, 97.0 |
| Eight files, by campaign | 98.2, 94.9 | 99.8, 99.7 | 100.3, 99.9 | 100.8, 99.6 | 99.8, 98.2 |
| Daily files, by campaign | 100.3, 99.1 | 100.2, 99.8 | 100.0, 99.7 | 100.3, 100.1 | 100.3, 100.3 |

Few gzip files are the weak case: each block costs half a file, so there are only eight for each shard, and a
small campaign stays in one shard. That is why grouped input is resident up to 256 MiB instead of 64.

- **Only permuting units** cannot work for labels: a window would have no clicks or only clicks.
- **Two filtered passes over each file** need the count of each label first, and fail if the sort spans files.
- **The client's scan** (chosen) finds ranges with one label. The range in which the label changes counts as mixed,
  so there are at least 256 for each file.
- **Sorted by the label and by campaign** needed blocks of 128 rows, which is $10 of requests at full size
  (projected). Above 256 MiB it is now refused.

Removed: the survey, the test of the last file's name, and the comparison with the holdout, which was the only way
in which a holdout changed the order.

## Samples

The heads of daily files all lie in the first minutes of the day: the bins of `minute_of_day` ended at minute 10.
Heads of more files do not help, and for Parquet a head costs a dictionary for each column, about a quarter of the
row group. So inspection decodes a few whole units, and takes its samples from all over them.

## No second download of malformed rows

A range with a malformed row used to be downloaded again. TLS, or two agreeing reads without it, already exclude
damage in transit. With streams the retry would also be wrong: a gzip checksum fails only after the damaged rows
have been trained on. It is removed.

## At 300 workers

The first full-size run, before any tuning, on 100 worker and 32 store machines. No invocation crashed.

| Logs | Staged | One reader |
| --- | --- | --- |
| Parquet | 222 s, $3.37 | 79 s, $1.14 |
| Gzip | 124 s, $2.11 | 70 s, $1.13 |
| Text | 69 s, $1.04 | 76 s, $1.23 |

Half of the workers began round 1 four or eight seconds late. The round figures suggested the link arbiter's timeout
of 4 s, which was a wrong guess. Logging slow requests showed 300 listings of the cost meter, all in the bucket of
the claims. The first launch of a run now skips that listing. On 25 machines, the last first row came after 5.2 and
4.9 s instead of 10.3 and 10.3.
