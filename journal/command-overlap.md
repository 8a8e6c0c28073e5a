# Overlapping the steps of a command

This continues [the user's wait](user-wait.md). All times are measured on 3 cores of a machine with a load
average of 20 to 45. The emulator shares those cores, and has S3's latencies. A time varies by about 20%
between runs, so a gain of a few tenths of a second is taken from the step's own span in one run.

## 4,200 files

On real machines, the main job spent 2.9 to 7.9 s before its spec was stored. The input here is 4,200 URLs
over 100 buckets, and 100 of the holdout. These are the seconds from the start of the command to the end
of inspection, in three alternating runs:

| Format | Before | After |
| --- | --- | --- |
| Text | 3.25, 3.00, 2.84 | 3.00, 3.07, 3.07 |
| Gzip | 3.69, 4.00, 4.03 | 3.33, 3.29, 3.20 |
| Parquet | 5.53, 5.39, 6.30 | 3.61, 4.40, 4.72 |

"After" includes the creation of the Lambda client, which used to follow the spec. Storing the spec takes
another 0.3 s in both columns. The target of 3 s is met by none of the formats on this machine.

| Change | Gain by itself |
| --- | --- |
| The Parquet decoder skips pages between two samples | About 0.7 s |
| Without segments, the holdout's samples are the first rows of their units | Gzip: 0.15 s and 0.8 CPU s. Parquet: 0.5 s, together with the decoder |
| Numba and the parser load in a thread, during the listing or the emulator's start | Nothing here, and 0.4 s if the command starts the emulator |
| A leading character set in the pattern that counts the rows of a file's head | At most 0.1 CPU s |
| The command limits OpenBLAS to one thread | 0.2 CPU s, and no time |
| The two writes that probe a bucket are concurrent | Within the noise |

The wrong guess was that the client mostly waits for the store. Its CPU time equals its wall time, and
nearly all of it holds the GIL: 1.1 s of imports and kernels, 1.3 ms for each of about 700 requests, and
the samples. So overlap gains little, and more threads lose:

| Variant | Seconds for the training samples |
| --- | --- |
| Parquet, 1, 2 or 6 decoding threads | 1.8 and 1.9; 2.1 and 1.9; 4.3 and 4.9 |
| Text, 8, 32 or 129 requests at a time | 1.7; 0.6 to 0.7; 0.5 to 0.7 |

Parquet's 128 samples are 5,000 short conversions of one column each. Half as many samples of twice the
length would save about 0.6 s (projected). That was rejected: if files end with their clicks at a rate
of 1%, 128 evenly spread samples contain some, and 64 may not. Converting the samples of a row group in
one batch would save about as much, but needs a cursor that reads several ranges at once.

The notes about the holdout concern only unseen and missing values, so rows from one time of day give no
false note about the hour. Segments need all values, and keep the full sample.

## 240,000 files

These are gzip JSON lines in 24 hourly directories of one bucket. Seconds until the spec is stored:

| Variant | Seconds |
| --- | --- |
| Before | 36.0 (one run) |
| Subdirectories are listed concurrently, in the old emulator | 73.6 (one run) |
| The emulator keeps the sorted keys of an idle bucket, and the listing is sequential | 28.3, 31.1, 27.3 |
| Both | 23.0, 23.5, 26.5 |
| Local files, until the plan is made | 19.2, 16.5, 16.4 |

Each concurrent listing scanned the whole bucket, and the emulator's threads contended for the GIL. Its
one process still needs 10 CPU s for the pages, which bounds the gain here. A directory is divided only if
it has more than one page of keys and at most 400 subdirectories, because each of those takes a request.
A flat directory stays sequential.

The spec repeated each key after its URL. Without that, it has 40 MB instead of 61, and decoding it takes
a worker 132 MB and 0.29 s instead of 185 MB and 0.42 s.

## A small job

A default job on 400,000 rows with an export, in three alternating runs with a warm kernel cache:

| | f01f175 | Now | Ratio of the medians |
| --- | --- | --- | --- |
| The command | 16.2, 15.6, 17.4 | 10.1, 10.2, 9.7 | 0.62 |
| `scatterfit.train`, with its imports | 15.5, 14.2, 15.5 | 9.6, 9.9, 9.9 | 0.64 |
| Normalized entropy on three other logs, each with a holdout of 600,000 rows | 0.9552, 0.9534, 0.9598 | 0.9552, 0.9533, 0.9600 | |

The target of half is missed.

| Change | Gain by itself, one run each |
| --- | --- |
| The planner prices the wait, so the worker has 1,769 MB instead of 640, and a lone shard keeps its own outputs | About 7 s together. Without them the command took 18 s |
| The worker downloads its first rows while it loads its kernels | 0.7 s. The first row follows the kernels by 0.2 s instead of 1.0 |
| The client loads the last version while the workers evaluate it | About 0.4 s. The command ends 0.4 to 0.5 s after the client sees the result |
| The client waits for the compiling child process after the upload, not before | 0.4 s |

About 3 s pass before the invocation, of which 0.8 s are the upload. The cold start takes 1.3 s. The
worker then moves 220 MB in 2.8 s: the logs, its contribution, the slice, that slice's delta and the
evaluation. Reusing the delta from memory would save 0.4 s.

Not built:

- Uploading during inspection would save about 0.5 s, but would store the files of a job that is then
  refused.
- One PUT for a file of up to 128 MB would save about 0.4 s here. On S3, one connection is slower than
  several parts, and a failure would repeat the whole file.
- Probing the buckets while the spec is written would leave a spec on a store that fails the probe, and
  a schedule could start it.

## Where a registry's seconds go

This is one traced `train` of 60,000 rows with an empty registry, which took 13.6 s instead of about 6.3 s. None of the remedies is built.

| Step | Seconds | Remedy |
| --- | --- | --- |
| The submission looks for missing entries | 0.5 | Send the listings of `find_last_number` concurrently |
| Worker 0 requests the gate, whose function starts cold | 1.6 | For a small model, an attached client claims the first attempt and runs the gate itself |
| The gate calls `find_last_number` four times | 1.2 | As in the first row |
| It copies the model | 1.9 | Look for the chain record, 0.4 s, beside the slices |
| Its other requests: control records, the verdict, the entry, the outcome and the sweep | 2.0 | Pass on the control record that is known, for 0.4 s |
| The client reads the outcome, and sweeps again | 0.6 | As in the second row |

With all remedies a registry would add about 2.8 s (projected), still above the target of 2 s. A client that is killed after its claim
would delay the promotion until the watchdog's retry.

`plan` on 100,000 files in one directory spends two thirds of its time in the listing. Its 100 pages are sequential, and over plain HTTP
two listings must agree.
