# Separated labels, time features and selective filters

## The problem

Logs with one directory for each label, each in time order, lost most of their gain if a feature was the time
of day. The labels were read side by side by position. Where the click rate varies over the day, the same
fraction of each label's rows has another time, so a value of the feature got one label first and the other
later. Release 0.1.0 has the same fault.

## Shuffling, which works only in memory

Measured holdout log loss with 4 shards, on 14 generated days of 100,000 rows with a numeric `minute` whose effect
is a sine of ±0.7 logits. A constant has 0.313, and the same rows in one file 0.2831.

| Layout | Side by side | Shuffled within each day |
| --- | --- | --- |
| Resident, text | Diverged | 0.2830 |
| By range, text; Parquet; gzip | 0.2985; 0.2955; 0.2998 | 0.2837; 0.2875; 0.2985 |
| By range, Parquet, a flat click rate | 0.2924 | 0.3093 |
| By range, Parquet or gzip, 500,000 rows a day | 0.2884 | Diverged |

So a resident input is shuffled within its periods. A block of a larger one has one label and a few minutes, and
separates the labels further. Equally many blocks for each label helped text (0.2832) and harmed Parquet (0.2972).

## Alignment

These were rejected by calculation, without a measurement:

- **Many cursors for each label.** Keeping each of 32 bins within 6% of its click rate takes 256, and each one
  skips half a gzip file.
- **Shards at different phases.** The pilot round and a job of one shard are sequential.
- **Quantiles from the sample.** At a click rate of 3%, four of 128 samples have clicks, for 14 days.
- **Merging by value in the worker.** A task cannot know which clicks the adjacent task takes.

The client instead reads all rows, in parts, and interpolates the offset at which each value starts. It matches the
starts of the two labels in order, and gives each range of clicks the duration of the other label's rows between
the same starts. Both labels are still read in order, so training has no further request or skipped byte. The
largest period is sampled and scanned first, so hourly directories and flat click rates need no full scan.

Measured with `python -m benchmarks.order.time_features`, once each: 14 days of 200,000 rows on 8 shards. The rows
in one file have 0.4166 or 0.4167.

| Layout | Before: text, gzip, Parquet | Aligned |
| --- | --- | --- |
| `clicked=/day_N/` | 0.4931, 0.4890, 0.4986 | 0.4166, 0.4164, 0.4166 |
| A directory for each label, without dates | 0.4548, 0.4584, 0.4631 | 0.4169, 0.4166, 0.4165 |
| Daily files, sorted by the label | 0.4768, 0.5264, 0.4896 | 0.4166, 0.4168, 0.4167 |
| One file for each label | Not run | 0.4167, 0.4167, 0.4166 |

One shard had lost at most 0.0012 here, because a window holds two of these days. With 1M rows a day as gzip,
1 and 32 shards have 0.2503 and 0.2507, and the mixed rows 0.2504 and 0.2513.

Wrong guesses:

- **A value starts whenever it changes, unless it returns at once.** With rows that arrive up to 20 minutes late,
  two values alternate for longer, and such logs were refused. A value now starts after a long absence.
- **The samples show whether the time changes within a period.** With large row groups, all samples of a day have
  the same hour, and alignment was silently skipped. The largest period now gets samples of its own.

The offsets of a compressed file follow one ratio for the whole input, and text beyond it is all at the last offset.
An aligned input therefore assumes 1.25 times the ratio, which the planner takes for that much more decoding.

Refused: labels whose values come in different orders, and lagging labels above the scan's limit of 16 GiB.

## A filter that keeps a few days

Rounds divide the stored bytes, so most had no rows. Dividing by the sampled kept rows would give one task most of
the input to decode. The gaps between the samples with kept rows are a second stream instead, so all tasks decode
equally much, and a wrong guess costs only the recency of some rows. Measured on 4 shards and 400,000 rows a day:

| Kept of 14 days | Only those rows | Before | Now |
| --- | --- | --- | --- |
| The last | 0.4412 | 0.4474 | 0.4418 |
| Two adjacent ones | 0.4345 | 0.4355 | 0.4347 |
| Two Sundays | 0.4397 | 0.4398 | 0.4397 |

This applies only to an input that would otherwise be read in file order.
