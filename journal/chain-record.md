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
| **Intervals by file, which replacements take over** | A late row is lost only if it is first listed together with a rewrite of its time. Only row ids could tell those apart |
| A symbolic comparison of filters | `day >= '{date}'` overlaps with every later night, although the rows do not. So one sample still evaluates the chain's filters. It chooses between a warm start, a start from scratch and a refusal, and which files may hold out rows |
| Every date range in a path starts from scratch | It would discard a chain whose operator catches up with `{date-2..date-1}`. So only a base that was itself a window is declined. A new weekly job of disjoint ranges needs `data.train_range` |

The rejected options were reasoned through and not built.

A larger `data.holdout_fraction` applies to a new file only if its times are new, because it may be a converted copy.
That limit was rejected earlier, since it lasted for ever. `data.time` or a dated path now lifts it. If the hash has
changed too, a copy under another path remains undetected: limiting all files to 0 would refuse every job that
fine-tunes on a new undated file.

## Figures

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
