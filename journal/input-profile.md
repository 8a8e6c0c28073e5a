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

### Cost

All figures of this page are measured on four cores of a loaded machine.

| Quantity | Before | Now |
| --- | --- | --- |
| All counters on the main job's rows, of about 1,800 ns of worker CPU per row | 32 to 37 ns | 14 ns, with a vectorized count of missing values |
| Workers' seconds for 4.8 million rows of Parquet, without and with the counters, alternating | 16.4, 16.8, 16.2 | 16.5, 16.4, 16.2 |
| Decoding a row of JSON lines that is almost only nested objects | 923 to 1,089 ns | 1,120 to 1,440 ns |
| Decoding a CSV row of 8 fields, one of them a version | 121 to 151 ns | 130 to 178 ns |

## Spellings

| Option | Verdict |
| --- | --- |
| Fail on any notation that the sample lacked | One stray `NULL` or `007` among a billion rows would fail an ordinary job. That merge is no worse than a hash collision |
| Keep fractions as spelled unless a writer pads them | The price `2.10` from another writer would no longer equal `2.1` in `predict` |
| Restart with revised rules | Two files with `2.1` and `2.10` have two readings, so there is nothing to revise to |
| **Report fractions, and fail on two that merge** | Versions are the one common case in which a new spelling is a new, frequent value |

The sample only selects the columns whose fractions are watched. Prices of two writers were refused too. A value such as `2.05`
now rules out versions, since a column that pads its minor numbers has no version `2.1`. Without one, both readings remain.

Leading zeros and null words have [their own member](merged-spellings.md).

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

| Lowest price of the night | 100 | 140 | 80 | 120 | 160 |
| --- | --- | --- | --- | --- | --- |
| AUC before, in one chain with 20,000 rows a night | 0.717 | 0.714 | 0.498 | 0.503 | 0.721 |
| AUC now | 0.717 | 0.714 | 0.713 | 0.709 | 0.721 |

## Memory

A task compares its resident size with the function's memory before it decodes a large footer or page, and while a large
zstd window fills. Checking the declared window instead would refuse small files that were written with `--long=31`.
Page headers are read only if the footer's sizes do not fit.

A first version only stalled the run. That regressed unattended jobs whose unusual file the client had measured, so a run
whose memory the planner chose now replaces its own fleet. The excess of very large jobs over their
[predicted memory](bugs/full-size-workers-exceed-planned-memory.md) has another, unknown cause, and remains.

The window was first checked after each step of the decompressor. Workers of 384 MB were still killed by a file of
repeated bytes, of which one step gives up to 128 MiB. The check now precedes the step and allows for the largest earlier
one. A frame's first step could still exceed so small a worker, which
[checks within a step](bugs/first-zstd-step-precedes-its-check.md) have ended. With one window of 1.8 GB among 1,001 files, the planned
1,769 MB became 2,560, and the run succeeded with all rows.

## A filter without sampled rows

Workers could count its rows, but without one kept row there are no bins, types or click rate to start with, and a
misspelled filter would cost a whole job. So the search is bounded by `data.max_search_mb`. A wide Parquet table has only
96 draws, which miss most single days of a year. Before refusing it, the client therefore draws up to 1,024 heads without
the feature columns, and reads the files around the hits.
A filter without rows is refused after 50 s for 121 GB of Parquet, and after 23 s for 383 GB of text (local files, once).

## The time of inspection

`plan` on 4,190 Parquet files of 30 MB in the emulator's store, in three alternating runs:

| Version | Seconds |
| --- | --- |
| 64e03f7, which sampled a few whole row groups | 7.2, 3.4, 3.6 |
| a154f47 | 56.9, 34.3, 37.7 |
| **Now, with the same sample as a154f47** | 10.3, 9.9, 10.5 |

400 and 16,000 such files took 15 and 13 s (once each). Without the footers of unsampled files, and with one decoding
thread instead of eight that contended for the GIL, it still took 24 s, because a head made its 60 requests one after
the other. Requesting them together gave 13 s under the same load. The rest is 750 MB of downloads and Python's overhead
for 266 small batches of 40 columns. Two further changes were undone: compacting the dictionaries of small batches gained
about 10%, within the noise, and fewer probed files made the click rate of the tuning sample wrong for label directories.
