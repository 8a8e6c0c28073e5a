# One record of what a chain has trained on

## Problem

The choice of a warm start, its holdout and the gate each inferred the trained rows from the specs of ancestors. A
deleted ancestor was invisible, the gate saw only the incumbent's own run, and each ancestor cost a request. Replaced
files were judged by dates in paths and by a Delta Lake log, and counted as new otherwise. But an overwritten
`latest.csv` has one new day for one user and the last seven for another, so no further rule could converge.

## Design

For each file, the record has its digest or ETag, the trained times, and the *readings*: the label, the filter, a digest
of the holdout key and the held-out fraction. A listed file has trained rows if it has those bytes, or if it overlaps in
time with a trained file that its path selects but that is gone. Without times, that overlap is uncertain. The job then
proceeds if both answers lead to the same action, and is refused otherwise.

A warm start stores its base's record, updated by its own listing. Its own rows follow from its spec. So a job from
scratch stores nothing, and the chain of an earlier release is the same fold over several specs.

| Option | Result |
| --- | --- |
| The record in the registry entry | A `warm_start_run` has no entry, and each promotion reads all entries |
| The record in the spec | Every worker would download up to 6 MB that it does not need |
| **A record of its own, copied with the model** | Two more PUTs for each warm start, and two for each copy |
| Only cumulative intervals | A late file in a trained day is dropped, and `train/` and `holdout/` of one day look alike |
| Intervals by file, without recording replacements | A compacted day's old files stay gone for ever, so each later file of that day counts as their copy |
| **Intervals by file, which replacements take over** | A late row is ambiguous only if it is first listed together with a rewrite of its time. The counts below reveal it |
| A symbolic comparison of filters | `day >= '{date}'` overlaps with every later night, although the rows do not. So one sample still evaluates the chain's filters. It chooses between a warm start, a start from scratch and a refusal, and which files may hold out rows |
| Every date range in a path starts from scratch | It would discard a chain whose operator catches up with `{date-2..date-1}`. So only a base that was itself a window is declined. A new weekly job of disjoint ranges needs `data.train_range` |

The rejected options were reasoned through and not built.

A larger `data.holdout_fraction` applies to a new file only if its times are new, because it may be a converted copy.
That limit was rejected earlier, since it lasted for ever. `data.time` or a dated path now lifts it. If the hash has
changed too, a copy under another path remains undetected: limiting all files to 0 would refuse every job that
fine-tunes on a new undated file.

## Late rows and copies

An [audit](stage-and-mirror-audit.md) lost late rows in 3 of 62 nights, and its smallest case trained 10,000 of 10,333 rows. With a
registry, the tasks now count the rows of each hour and file, with one additive checksum of their times and one of their
times, labels and features. The reader counts, so held-out rows are included and no order matters.

| Option | Result |
| --- | --- |
| Row counts from Parquet footers | Text has none, and with late records a range cuts every row group |
| The client counts every night | It would download the time column of each new day |
| **The tasks count, and the client counts again only rewritten files** | A night without a rewrite or a late file reads nothing more |
| A fingerprint of every row | Separates mixed files exactly, but takes 8 bytes a row, or 40 GB for 5 billion rows (computed) |
| Start from scratch on a mixed file | Trains each row once, but the gate may refuse that model every night until the range has passed the file |

Only the chosen option was built. For each hour, the rewritten files must have the trained rows that the unchanged ones lack:

| The rewritten files have | Meaning |
| --- | --- |
| That count and time checksum | A compaction or an update. If the times are dates, the checksum of the values must agree too |
| A subset of files with exactly that sum | The others are late, and are trained |
| Anything else, or the record has no counts of that time | Two readings, so `registry.late_rows` decides |

The first version took fewer rows for a deletion, so that erasure requests needed no key, and it skipped times without counts.
Both guesses lost late rows silently. So did equal counts in a partition whose only time is its date.

| Option for a deletion | Result |
| --- | --- |
| **`registry.late_rows` decides** | A table with erasures needs the key. With `"skip"`, the record adopts the new counts |
| An invertible Bloom table for each hour | Would decode a few deletions exactly, at about 30 bytes for each. A table for 100 an hour adds 12 MB to a record of 4,096 hours (computed), and larger erasures still need the key. Not built |
| The client counts all trained files that lack counts | Downloads the time column of the whole range once, and cannot count files that are already gone. Not built |

No record can tell an update from the deletion of a row plus a late row with the same timestamp, since both give the same file.

A new file is a copy if it has all three values of a trained file, or the new files have those of a trained hour. The client
reads only files without a new time, unless the whole input is new. A copy of a part of both a file and an hour stays unknown.

The first version let a fraction hold out rows of an hour that it trained again, which the property test found. That test no longer
exempts late rows, and passed 50 seeds of 12 nights with ranges. Counting CSV without its features corrupted the heap,
because the parser had a token for a field without a buffer.

## Counts instead of guesses about files

Models that tested 785eb06d showed that rules about paths and filters overruled the counts: which pattern had selected a removed file,
whether a path had a template, and whether two filters had the same text. Now the files only choose what is read.

| Question | Decided by |
| --- | --- |
| Has an added or restored file the rows of a removed one? | The counts of each hour, or of each day without `data.time` |
| Has an earlier filter kept the rows that the job selects? | Both filters, evaluated on all those rows |
| Is a new file a copy? | The counts of whole hours and of sets of whole files |

Comparing only the counts under a changed filter was rejected, since every narrower filter would be refused on unchanged files.
Applying the earlier filters in the workers would separate mixed hours too, but needs a filter for each file and time in the spec.

The price is a read in the submitting process. After a change of the filter, and every night if it has `{date}`, that process
decodes the time and the filters' columns of the trained files in the job's selection, and downloads text whole. That was not
measured on a large input. A job with a fixed filter and without rewrites reads nothing more.

`tests/nightly/test_rewritten_chains.py` follows each row through 7 random nights. Of its seeds 100 to 1,099, 12 failed before
the rows were sampled and the postponed files were counted, and then none of the seeds 0 to 999 (measured, 2.6 s of CPU a seed).

`tests/released/test_random_chains.py` continues 8 chains of each of the five releases, whose first three nights that release's commands
have trained. All 1,000 histories of the seeds 8 to 207 passed (measured). The oracle allows two further refusals there: a replaced
file that the release had not counted, and without `data.time` a late file beside a rewrite, since the feature version changes the checksums.

## Sampled rows

Counts cannot tell a late file from rows that moved and changed in number, nor a lagging source from a copy with further rows. So
the tasks also keep each day's 256 lowest terms of the value checksum. Below the lower of two such samples' limits, both have
every row, so the shared rows are exact there. The record has the last 32 days, in about 140 KB (computed).

| Option | Result |
| --- | --- |
| A sample for each hour | 24 times the size for the same evidence on a day, and paths without hours need the day anyway. Not built |
| A sample of times only | Survives a change of features, but times in seconds are all taken in a busy hour. So it is only the second sample, see below |
| Each file of a moved day judged alone | One in 12 files of 1% of a day has no sampled row (computed), and would be trained again. Replaced before it was committed |
| **A sample of values for each day, with each hash at most twice** | The duplicates show whether equal rows occur by chance. If over 2% do, or if the job has weights, equal rows prove nothing |

A copy needs 8 shared rows, and half of the smaller side. That evidence only makes `registry.late_rows` decide. Sampling costs the
tasks 6 ns a row in batches of 65,536 rows, and 14 to 16 ns in batches of 4,096 (measured, three runs each on a loaded machine).

With `data.time`, a second sample has the hashes of the times alone. It counts only if under 2% of them are equal. Two sources can have the same
times, so it [never marks a copy](bugs/shared-times-drop-second-source.md). It shows that files beside a deletion are new, on a day without a sample of values. It
adds up to 140 KB to the record (computed), and costs the tasks 70 to 77 ns a row in batches of 65,536 rows, and 37 to 39 ns in batches of 4,096
(measured, three runs each on another loaded machine). The first sample has the same sort.

## Figures

Counting takes 45 to 48 ns for a row of 39 fields (measured, three runs on a loaded machine).

Requests of a whole submission, with one local file a night on an in-memory store of one bucket (measured with
`python -m benchmarks.chain_requests`). The record removes one request per ancestor, and the registry's search for
missing entries the other. On S3, each listing of the registry or the runs also takes one more page per 1,000 keys.

| Night | a154f47 | With the record |
| --- | --- | --- |
| 10 | 49 | 36 |
| 100 | 229 | 36 |
| 287 | 603 | 36 |

With 4,190 generated file names a night (measured once, on a busy machine):

| Night | Record | CPU to decode, match, extend and encode it |
| --- | --- | --- |
| 2 | 1.0 MB | 0.2 s |
| 11 | 5.9 MB | 1.1 s |
| 287 | 5.9 MB | 1.8 s |

The size stops growing because files beyond the newest 20,000 are merged by day. They then match by their times, and no
longer by their bytes. Deriving the record of 287 such nights from their specs took 46 s of CPU, which the first
submission and its gate each spend once.
