# Separated labels and a time feature

**Problem.** Logs with one directory for each label, each in time order, lost most of their gain if a
feature was the time of day. The labels are read side by side by position. Where the click rate varies
over the day, the same fraction of each label's rows has another time, so a value of the feature gets the
rows of one label first and those of the other later. Release 0.1.0 has the same fault (0.3238 below).

**Measured** holdout log loss with 4 shards, on 14 generated days of 100,000 rows with a numeric `minute`
whose effect is a sine of ±0.7 logits. A constant has 0.313, the same rows in one file 0.2831, and the job
without `minute` 0.2919. "By range" forces the order of an input above 256 MiB.

| Layout | Side by side | Shuffled within each day |
| --- | --- | --- |
| Resident, text | Diverged | 0.2830 |
| By range, text | 0.2985 | 0.2837 |
| By range, Parquet | 0.2955 | 0.2875 |
| By range, gzip | 0.2998 | 0.2985 |
| By range, Parquet, a click rate that does not depend on `minute` | 0.2924 | 0.3093 |
| By range, Parquet, 500,000 rows a day | 0.2884 | Diverged |
| By range, gzip, 500,000 rows a day | 0.2883 | Diverged |

**Decision.** A resident input is shuffled within its periods. A larger one stays side by side.

**What failed.** The first three rows suggested shuffling blocks as well. But a block has one label and a few
minutes, so with row groups and compressed files it separates the labels further. Giving each label equally
many blocks helped text (0.2832) and harmed Parquet (0.2972). A refusal would also reject logs whose click rate
is flat, which train well. Aligning the labels by the feature's value would need a pass over the input.
