# A declared time instead of an inferred one

## The problem

The client inferred the age of a table's rows from its commits: it paired rewritten files by their column bounds, and
told backfills from wrong clocks by gaps. Of 600 seeded tables, 444 were [read in time order](bugs/table-order-regressions.md).
The others had the same metadata as a table that needs another order. A date filter on an unpartitioned table also read
all of it.

## The design

`data.time` gives each file an interval, from the cheapest source: partition values, the table's log, Parquet footers,
and last the rows. An interval is a true bound or absent, since ranges and chains drop files by it. The first rows of a
large text file only order it. A file that a range divides carries the excluded intervals, so one reader serves
training, the holdout, the gate and the chain, and any other file never decodes its time column for a range.

| Question | Chosen | Rejected |
| --- | --- | --- |
| How a range drops rows | A mask beside the filter, before hashing | Generated SQL: its result depends on inferred types, and every file would load the engine. A mask after hashing: a missing label outside the range would be malformed |
| Skipped row groups | They have no offsets, so the plan and the sampler need no change | Empty ranges: most rounds would have no rows. The cost is that a divided file keeps the share of its whole size |
| The position of a file | The middle of its interval, or the median of its rows if the interval is unusually long and contains another | The lower or the upper bound, which one late or stray row moves |
| Days that a compaction has merged | Row groups are sorted by their statistics, and resident rows one by one | Sorting only files, which was the first version: delta-rs merges files in any order |
| Bounds of strings | Widened by 26 hours | Trusting them: text is ordered by its local time |
| A rewritten table without a time | Refused | Following copies through the log. It was right for a deletion from one file, which now needs the key too |
| A feature that changes in steps | The key decides. Without it, names such as `hour` and `version` still keep file order | Deleting those names, which would shuffle ordinary logs |

Files that overlap in time are not merged above 256 MiB, and a row group or a text file is not sorted.

## Figures

All are measured on 4 cores of a shared machine, unless they say otherwise.

One day of an unpartitioned Delta Lake table of 365 days (36.5 million rows, 694 MB, 13 files, row groups of 32,768 rows):

| | `reference`, three alternating runs |
| --- | --- |
| a154f47 with `data.filter` | 58.9, 63.2 and 64.4 s |
| `data.train_range` | 2.8, 3.3 and 2.7 s |

The job touches 1.42 times the day's bytes, including the log and the footer. A day of this size is read once by the
inspection and once by training, which makes 2.84 times in total. The client and the workers share no memory, and tuning needs the rows, so
a small day cannot be read less than twice. The inspection's download is bounded, so its share falls for a large day.

`python -m benchmarks.range_bytes` counts the bytes of larger days, with a reader for each shard. Its tables have only 3 to 40 days, because
the log excludes the files of all others. These are multiples of the day's bytes:

| Day, MB | Rows of a row group | Shards | Inspection | Training | Total |
| --- | --- | --- | --- | --- | --- |
| 6 | 32,768 | 1 | 1.37 | 1.37 | 2.74 |
| 120 | 122,880 | 1 | 1.03 | 1.03 | 2.06 |
| 429 | 1,048,576 | 1 | 0.55 | 1.11 | 1.66 |
| 1,283 | 1,048,576 | 3 | 0.49 | 1.51 | 2.00 |

So the target of 2 is missed for small days. Nothing is read by mistake: the excess has three causes, and no remedy was built.

| Cause | Remedy | Why not |
| --- | --- | --- |
| The row groups at both ends have rows of other days | Select pages by the page index | pyarrow writes none by default |
| The sample of a day with few row groups touches all of them | Sample only half of the groups | Tuning and the bins would miss half of the hours |
| Each boundary between the spans of two shards is inside a row group, which both download | Divide spans only between groups | With two or three groups a span, a round would wait for a shard with up to half as many rows again |

Listing and selecting 4,190 plain Parquet files of 40 columns at S3's latency (`python -m benchmarks.time_selection`):

| Version | Seconds |
| --- | --- |
| Without `data.time` | 0.8 to 2.1 |
| A thread for each of 128 concurrent requests | 25 to 29, at a higher load of the machine |
| Batches of 1,024 requests on the event loop, decoded between the batches | 5.8 to 6.0 |

The guess that latency dominates was wrong. The time is CPU under the GIL, for the requests and for pyarrow's decoding.
Fewer seconds need several processes, or statistics that the workers read. A table needs no footer.

Each batch now requests twice the median footer size of the previous one, and repeats the truncated footers together. For the fortnight job that
downloads 122 MB instead of 234 MB, in the same time on loopback. A footer above 64 KiB used to take a sequential request of its own.

## Integer partitions

`batch=0` to `batch=11` must be read in order, and `region=0` to `region=11` side by side. Refusing both would break
ordinary jobs, so a sample triggers the refusal: the residual click rates of neighboring partitions must agree more than
those of distant ones. These are the refusals among 100 simulated inputs of 9 and of 12 partitions:

| Partitions | Correlation above 0.6 | Above 0.7, as chosen |
| --- | --- | --- |
| Equal, unrelated, or unrelated with skewed sizes | 0 and 0 | 0 and 0 |
| Each three neighbors have their own effects | 5 and 11 | 1 and 0 |
| Drift, with a correlation of 0.9 between neighbors | 100 and 100 | 100 and 98 |
| Drift, with 0.98 | 45 and 92 | 29 and 74 |

Seven partitions were never refused, since so few are too often ordered by chance.
