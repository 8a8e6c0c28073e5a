# Exact facts instead of samples

## Problem

The client's sample decided which JSON keys were known, whether `NULL` occurred, and whether `2.10` was `2.1`. Each miss
had been fixed by more sampling: further parts of files, the footers of 10,000 files, and a full pass for a filter.
Inspecting 4,190 Parquet files had grown from 4 s to 40 s, and every one of those bugs still had an open case.

## How counts travel

| Option | Verdict |
| --- | --- |
| A counting stage before training | A second pass over the input |
| The statistics in each contribution's header | Fixed at 448 bytes. It would fail a run earlier |
| **With the set-aside rows** | No pass and no request. A contradiction fails the run only after its training |

A profile must not depend on how rows are divided into batches, since any attempt may write it. A bounded set therefore
keeps its shortest members, and too many JSON keys become one marker. Recording the entries of a Parquet dictionary
when they are hashed would be cheaper, but a task that continues a cached cursor would then report less than a fresh one.

## Spellings

| Option | Verdict |
| --- | --- |
| Fail on any notation that the sample lacked | One stray `NULL` or `007` among a billion rows would fail an ordinary job. That merge is no worse than a hash collision |
| Keep fractions as spelled unless a writer pads them | The price `2.10` from another writer would no longer equal `2.1` in `predict` |
| Restart with revised rules | Two files with `2.1` and `2.10` have two readings, so there is nothing to revise to |
| **Report fractions, and fail on two that merge** | Versions are the one common case in which a new spelling is a new, frequent value |

The sample only selects the columns that are watched, so a job without such a column pays nothing. Other notations still
follow the sample, unless `data.spellings` declares them.

## Frames that lose values

pandas reads `NULL` as missing, and a struct loses explicit nulls. Refusing every such frame after one rare word would
refuse most free text. So `predict` evaluates the affected rows under each reading that training had, and refuses only
if a feature differs. `lower(x)` passes, and `left(x, 3)` does not.

## Bins of a chain

Indices were consecutive, so only an outermost bin could be divided. Each bin now has a stored index, and both ends of a
divided inner bin keep the old one.

A price that moves and a counter can have [equal values](bugs/new-bins-miscalibrate-counter.md). Refusing both would
break healthy chains, and exact value ranges from the workers would not tell them apart, so none are reported. But a
counter continues its previous range, and whatever leaves a gap gets bins at once. Once two ranges have touched, a missed
night does not count as a gap.

## Memory

A task compares its resident size with the function's memory before it decodes a large footer or page, and while a large
zstd window fills. Checking the declared window instead would refuse small files that were written with `--long=31`.
Page headers are read only if the footer's sizes do not fit.

A first version only stalled the run. That regressed unattended jobs whose unusual file the client had measured, so a run
whose memory the planner chose now replaces its own fleet. The excess of very large jobs over their
[predicted memory](bugs/full-size-workers-exceed-planned-memory.md) has another, unknown cause, and remains.

## A filter without sampled rows

Workers could count its rows, but without one kept row there are no bins, types or click rate to start with, and a
misspelled filter would cost a whole job. So the search is bounded by `data.max_search_mb`. A wide Parquet table has only
96 draws, which miss most single days of a year. Before refusing it, the client therefore draws up to 1,024 heads without
the feature columns, and reads the files around the hits.
