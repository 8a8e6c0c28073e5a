# What the correctness fixes cost

The fixes in [bugs/](bugs) were kept whatever they cost. This is their combined cost against commit 64e03f7,
and that of [the later ones](#against-785eb06d) against 785eb06d.

## Method

One `fm` job of 4 million parameters on 2 shards trained on 16 million newly generated rows, in files of 400,000
rows, through the command line and the emulator. The commits 64e03f7 and 4495bf1 ran alternately, three times each
after a warm-up, on an idle 32-core AMD EPYC. Times are measured. Bills cover functions and requests, and are
computed at list prices.

| Logs | Commit | Command, s | Workers, s | Bill, $0.001 | Log loss |
| --- | --- | --- | --- | --- | --- |
| Text | 64e03f7 | 44.7, 44.4, 44.4 | 33.1, 33.2, 32.8 | 2.18, 2.20, 2.17 | 0.134277 |
| Text | 4495bf1 | 57.0, 55.2, 64.2 | 42.8, 42.2, 48.0 | 2.79, 2.75, 2.97 | 0.134285 |
| Gzip | 64e03f7 | 30.3, 30.3, 30.9 | 21.9, 21.8, 22.9 | 2.39, 2.37, 2.42 | 0.134275 |
| Gzip | 4495bf1 | 35.6, 35.0, 38.4 | 24.4, 24.0, 27.1 | 2.73, 2.68, 2.92 | 0.134287 |
| Parquet | 64e03f7 | 31.2, 27.4, 34.6 | 21.7, 18.8, 23.4 | 2.37, 2.15, 2.47 | 0.134285 |
| Parquet | 4495bf1 | 42.2, 41.9, 48.1 | 20.9, 21.2, 23.4 | 2.49, 2.51, 2.64 | 0.134276 |

The median of the total bill rose by 15%, and that of the total time by 27%. The quality is unchanged. The host
was busy during the third run of both commits.
These runs predate the [usage snapshots](bugs/lowered-cost-limit-omits-requests.md), which add up to 7% to a bill.

## Quality on real data

`scatterfit reference` trained `fm` with default settings on four of the [public data sets](../docs/quality.md), once
each. 64e03f7 and 497a508 gave equal row counts, and these holdout log losses in all five decimals (measured).

| Data | 1 shard | 8 shards |
| --- | --- | --- |
| Criteo | 0.46741 | 0.46784 |
| iPinYou | 0.00559 | 0.00556 |
| Frappe | 0.14082 | 0.14673 |
| MovieLens-1M | 0.51507 | 0.51819 |

## Likely causes

The changes were not timed one by one.

- Workers count the present values of every column, and copy each downloaded body once more.
- Every process stores usage snapshots. At e7ea463, which has none, the bill was 11% higher.
- The client reads each local file once more for its digest, and [samples more units](input-sampling.md). That
  affects Parquet most: its command spends 21 s outside the run, instead of 9 s.

The full-size job was not run again.

## Against 785eb06d

The commits 785eb06d and 3a5233e9 ran alternately, three times each, on newly generated data. The virtual machine had 32 cores (AMD EPYC, Zen 3) and ran
nothing else. The five inputs of the commands ran at once on 4 or 5 cores each, and the job beside them on 8. Times are measured. **The host was busy during the third run of
3a5233e9:** the machine's CPUs waited 133 s for it, against at most 0.3 s in the other runs. Later fixes are not included.

The job above, again on 16 million rows:

| Logs | Commit | Command, s | Workers, s | Bill, $0.001 | Log loss |
| --- | --- | --- | --- | --- | --- |
| Text | 785eb06d | 53.9, 50.0, 46.0 | 33.7, 37.3, 34.1 | 1.90, 2.00, 1.91 | 0.135558 |
| Text | 3a5233e9 | 48.7, 46.8, 77.1 | 35.7, 34.7, 56.9 | 1.95, 1.93, 2.65 | 0.135558 |
| Gzip | 785eb06d | 26.2, 24.8, 23.1 | 17.2, 18.6, 17.2 | 2.08, 2.18, 2.09 | 0.135563 |
| Gzip | 3a5233e9 | 26.0, 23.9, 36.0 | 17.0, 17.7, 25.5 | 2.07, 2.14, 2.69 | 0.135563 |
| Parquet | 785eb06d | 28.2, 24.1, 23.0 | 19.1, 19.2, 18.0 | 1.90, 1.89, 1.80 | 0.135555 |
| Parquet | 3a5233e9 | 26.7, 26.3, 32.2 | 17.9, 21.1, 24.6 | 1.81, 1.98, 2.19 | 0.135555 |

The medians of the total time and of the total bill rose by 3% each, which is within the range of the runs of 785eb06d.

`python -m benchmarks.commands DIRECTORY INPUT`, in seconds:

| Input | Command | CLI, 785eb06d | CLI, 3a5233e9 | API, 785eb06d | API, 3a5233e9 |
| --- | --- | --- | --- | --- | --- |
| `small` | `plan` | 1.3, 1.7, 1.5 | 1.6, 1.4, 2.3 | 0.5, 0.6, 0.6 | 0.7, 0.6, 0.9 |
| `small` | `reference` | 2.4, 2.2, 2.1 | 2.5, 2.0, 3.2 | 1.0, 0.9, 0.8 | 0.8, 0.8, 1.3 |
| `small` | `train` | 5.5, 5.8, 5.4 | 5.6, 5.5, 7.8 | 4.5, 5.1, 4.5 | 4.6, 4.7, 6.1 |
| `small` | `train` with a registry | 16.4, 13.1, 12.5 | 13.6, 13.1, 15.2 | 13.7, 13.8, 13.5 | 15.3, 15.7, 17.5 |
| `wide` | `plan` | 3.8, 4.6, 4.1 | 4.9, 3.7, 6.9 | 3.2, 3.1, 2.9 | 2.9, 2.8, 4.8 |
| `wide` | `reference` | 4.9, 5.1, 4.8 | 5.2, 4.9, 8.1 | 3.8, 4.2, 3.8 | 3.8, 3.6, 6.2 |
| `wide` | `train` | 8.9, 9.5, 9.0 | 9.1, 10.4, 13.3 | 8.4, 7.8, 7.7 | 8.0, 9.5, 11.5 |
| `wide` | `train` with a registry | 16.6, 17.0, 16.2 | 17.2, 17.2, 22.1 | 15.8, 16.8, 15.5 | 16.8, 16.3, 21.5 |
| `main` | `plan` | 4.7, 5.2, 5.1 | 5.8, 5.0, 7.0 | 3.9, 3.8, 3.6 | 3.9, 3.7, 6.0 |
| `fortnight` | `plan` | 15.3, 16.5, 14.9 | 16.5, 15.2, 26.2 | 13.1, 14.3, 13.2 | 13.6, 14.9, 23.4 |
| `many_files` | `plan` | 22.8, 19.7, 17.7 | 19.9, 17.3, 28.1 | 16.1, 17.2, 16.2 | 16.3, 17.1, 26.6 |
| `small`, `wide` | `status`, `list`, `logs`, `verify`, `report`, `export`, `prune` | 1.3 to 1.9 | 1.3 to 2.1; third run up to 2.4 | 0.8 to 1.5 | 0.8 to 1.5; third run up to 1.7 |

Apart from the third run, one rise is clear: a repeated `train` with a registry through the API takes about 2 s longer on `small`. Its cause was not looked for.
In each run, `train` gave the digest and the row count of `reference`. On `small`, both commits have one digest. On `wide`, the log loss fell from 0.451262 to 0.449767.

The fortnight job on 1 billion rows and 24 workers of 1,769 MB took 273 to 280 s at commit 22f6b05c instead of 254 to 262 s, and its median bill rose by 6%. The digest is the same.
Most of that probably comes from a larger memory reserve for merges, which makes these workers [read their rows twice](where-the-time-goes.md#all-runs). The join takes 2 s longer, and
its commit 1 s. The full-size job was not run again.

## 09748849 against 785eb06d

This repeats the previous section with the later fixes, except for the fortnight job on 1 billion rows. The commits ran alternately, three times each,
with compiled kernels and no warm-up run. The virtual machine had 32 cores (AMD EPYC, Zen 3) and ran nothing else. Its CPUs waited at most 0.5 s for the host in each run.
The five inputs of the commands ran at once on 4 or 5 cores each, and the job beside them on 8. Both commits read the same files, which 785eb06d generated:
the job's with a new seed, and those of the commands with their fixed seeds. Every run is listed, in order. A ratio is the median of 09748849 divided by that of 785eb06d.

The job above on 16 million rows. Times and log losses are measured, and bills are computed from measured usage at list prices:

| Logs | Commit | Command, s | Workers, s | Bill, $0.001 | Log loss |
| --- | --- | --- | --- | --- | --- |
| Text | 785eb06d | 45.9, 51.3, 49.9 | 33.8, 38.0, 36.9 | 1.94, 2.03, 2.01 | 0.134930 |
| Text | 09748849 | 48.2, 47.1, 53.4 | 36.2, 35.4, 39.8 | 1.94, 1.95, 2.13 | 0.134930 |
| Gzip | 785eb06d | 28.4, 24.7, 26.6 | 18.8, 18.3, 19.9 | 2.19, 2.16, 2.30 | 0.134936 |
| Gzip | 09748849 | 30.7, 27.1, 29.3 | 20.3, 20.2, 21.5 | 2.32, 2.32, 2.41 | 0.134936 |
| Parquet | 785eb06d | 28.6, 23.9, 24.9 | 19.4, 18.6, 19.6 | 1.90, 1.85, 1.92 | 0.134944 |
| Parquet | 09748849 | 31.1, 25.9, 28.0 | 21.2, 20.0, 21.7 | 2.00, 1.92, 2.04 | 0.134944 |

The median of the total command time rose by 8%, and that of the total bill by 4%. The ranges of both totals overlap between the commits.
The ratios of the command time are 0.97 for text, 1.10 for gzip and 1.12 for Parquet.

`python -m benchmarks.commands DIRECTORY INPUT`, with `--commands` naming all but `plan_again` and `predict`, in seconds (measured):

| Input | Command | CLI, 785eb06d | CLI, 09748849 | Ratio | API, 785eb06d | API, 09748849 | Ratio |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `small` | `plan` | 1.46, 1.73, 1.49 | 1.67, 1.62, 1.92 | 1.12 | 0.54, 0.61, 0.71 | 0.60, 0.69, 0.76 | 1.13 |
| `small` | `reference` | 2.14, 2.47, 2.39 | 2.15, 2.15, 2.48 | 0.90 | 0.75, 0.82, 0.84 | 0.81, 0.84, 0.78 | 0.99 |
| `small` | `train` | 5.53, 5.55, 6.19 | 6.45, 6.38, 6.47 | 1.16 | 4.64, 4.60, 4.61 | 4.83, 5.09, 5.24 | 1.10 |
| `small` | `train` with a registry | 13.02, 13.22, 13.09 | 13.44, 13.15, 13.89 | 1.03 | 13.82, 13.63, 14.03 | 15.97, 15.98, 15.90 | 1.16 |
| `small` | `status` | 1.54, 1.45, 1.51 | 1.84, 1.57, 1.57 | 1.04 | 1.01, 0.95, 0.93 | 1.07, 1.07, 1.01 | 1.13 |
| `small` | `list` | 1.65, 1.74, 1.65 | 1.94, 2.04, 1.77 | 1.18 | 1.21, 1.24, 1.19 | 1.26, 1.28, 1.30 | 1.06 |
| `small` | `logs` | 1.34, 1.42, 1.33 | 1.56, 1.46, 1.72 | 1.16 | 0.91, 1.01, 0.99 | 1.01, 1.01, 0.98 | 1.02 |
| `small` | `verify` | 1.83, 1.85, 1.97 | 2.05, 2.04, 1.97 | 1.10 | 1.43, 1.41, 1.37 | 1.50, 1.42, 1.50 | 1.06 |
| `small` | `report` | 1.92, 1.79, 1.90 | 1.91, 1.90, 2.00 | 1.01 | 1.34, 1.30, 1.33 | 1.42, 1.34, 1.39 | 1.05 |
| `small` | `export` | 1.73, 1.72, 1.64 | 1.80, 1.79, 1.84 | 1.05 | 0.81, 0.86, 0.86 | 0.84, 0.88, 0.85 | 0.99 |
| `small` | `prune` | 1.58, 1.63, 1.59 | 1.61, 1.59, 1.82 | 1.01 | 1.16, 1.12, 1.16 | 1.25, 1.18, 1.18 | 1.02 |
| `wide` | `plan` | 3.79, 4.90, 4.36 | 5.24, 5.47, 6.10 | 1.25 | 2.73, 3.16, 2.83 | 3.99, 3.85, 4.33 | 1.41 |
| `wide` | `reference` | 4.71, 5.19, 4.94 | 6.07, 6.09, 7.12 | 1.23 | 3.57, 4.27, 4.28 | 4.93, 4.87, 5.86 | 1.15 |
| `wide` | `train` | 9.52, 9.60, 9.70 | 11.56, 10.83, 11.64 | 1.20 | 8.91, 7.96, 8.78 | 10.65, 9.26, 9.52 | 1.08 |
| `wide` | `train` with a registry | 16.26, 16.90, 16.93 | 19.05, 18.80, 19.19 | 1.13 | 16.24, 16.17, 16.45 | 18.25, 19.67, 18.82 | 1.16 |
| `wide` | `status` | 1.49, 1.46, 1.38 | 1.52, 1.52, 1.53 | 1.04 | 0.91, 0.93, 0.95 | 0.97, 0.94, 0.97 | 1.04 |
| `wide` | `list` | 1.79, 1.76, 1.81 | 2.03, 1.97, 1.67 | 1.10 | 1.20, 1.32, 1.28 | 1.37, 1.24, 1.38 | 1.07 |
| `wide` | `logs` | 1.37, 1.27, 1.54 | 1.61, 1.51, 1.33 | 1.10 | 0.96, 0.89, 0.89 | 1.05, 0.99, 0.90 | 1.11 |
| `wide` | `verify` | 1.77, 1.77, 1.86 | 1.96, 1.95, 1.88 | 1.10 | 1.39, 1.43, 1.46 | 1.47, 1.55, 1.42 | 1.03 |
| `wide` | `report` | 1.79, 1.72, 1.86 | 1.99, 1.90, 1.88 | 1.06 | 1.42, 1.27, 1.31 | 1.41, 1.38, 1.33 | 1.05 |
| `wide` | `export` | 1.62, 1.54, 1.76 | 2.08, 2.05, 1.67 | 1.27 | 0.93, 0.93, 0.96 | 1.12, 1.03, 0.89 | 1.11 |
| `wide` | `prune` | 1.54, 1.49, 1.59 | 1.85, 1.70, 1.53 | 1.10 | 1.14, 1.15, 1.20 | 1.28, 1.22, 1.17 | 1.06 |
| `main` | `plan` | 4.85, 5.32, 5.11 | 5.68, 5.27, 5.44 | 1.06 | 3.52, 3.92, 3.89 | 3.96, 3.69, 4.52 | 1.02 |
| `fortnight` | `plan` | 14.76, 16.48, 17.27 | 16.68, 15.15, 18.33 | 1.01 | 14.30, 15.28, 13.87 | 14.93, 13.65, 14.77 | 1.03 |
| `many_files` | `plan` | 17.50, 19.61, 19.46 | 19.61, 18.03, 21.27 | 1.01 | 17.67, 17.49, 17.07 | 18.66, 18.25, 19.74 | 1.07 |

These medians rose by over 15%. The commits in between were not timed one by one.

- On `wide`, `plan` and `reference` through both interfaces, `train` through the CLI, and `train` with a registry through the API take 0.7 to 2.6 s longer.
  The likely cause of about 1 s is 17ba77fc, which [runs tuning trials on smaller samples](bugs/noise-fields-give-worse-than-constant.md). In one stack-sampling profile
  of each commit on 2 cores of a shared machine, `plan` took 3.4 s instead of 2.2 s, of which 0.8 s were in tuning (measured).
- On `small`, `train` with a registry through the API takes 2.2 s longer, as it did at 3a5233e9, and `train` through the CLI 0.9 s. The causes were not looked for.
- Through the CLI, `list` and `logs` on `small` take 0.3 s and 0.2 s longer, and `export` on `wide` 0.4 s. On the other input they rose by 5% to 10%, so a part of that may be noise.

In a separate, untimed run of each commit on `small` and `wide`, `train` gave the digest and the row count of `reference`. On `small`, both commits have one digest.
On `wide`, the log loss fell from 0.451262 to 0.442584 (measured).

## d787ec71 against 785eb06d

This repeats a part of the previous section with the later fixes. The commits ran alternately, three times each, with compiled kernels and no warm-up run.
The virtual machine had 32 cores (AMD EPYC, Zen 3) and ran nothing else. Its CPUs waited at most 0.5 s for the host in each run.
The inputs `small` and `wide` ran at once on 4 cores each, and the job beside them on 8. Both commits read the same data, which 785eb06d generated:
the job's with a new seed, and that of the commands with their fixed seeds. Every run is listed, in order. A ratio is the median of d787ec71 divided by that of 785eb06d.

The job above on 16 million rows. Times and log losses are measured, and bills are computed from measured usage at list prices:

| Logs | Figure | 785eb06d | d787ec71 | Ratio |
| --- | --- | --- | --- | --- |
| Text | Command, s | 58.6, 45.8, 47.6 | 47.2, 52.1, 50.3 | 1.06 |
| Gzip | Command, s | 26.0, 26.2, 28.5 | 27.5, 29.7, 29.9 | 1.13 |
| Parquet | Command, s | 26.6, 25.7, 28.8 | 29.0, 30.6, 30.5 | 1.15 |
| Total | Command, s | 111.2, 97.7, 104.9 | 103.7, 112.4, 110.7 | 1.06 |
| Text | Workers, s | 36.7, 33.6, 35.3 | 35.8, 38.9, 37.3 | 1.06 |
| Gzip | Workers, s | 17.1, 17.2, 19.2 | 18.3, 19.9, 19.6 | 1.14 |
| Parquet | Workers, s | 18.3, 17.6, 19.7 | 19.4, 21.0, 21.2 | 1.15 |
| Total | Workers, s | 72.1, 68.4, 74.2 | 73.5, 79.8, 78.1 | 1.08 |
| Text | Bill, $0.001 | 1.998, 1.877, 1.934 | 1.961, 2.077, 2.000 | 1.03 |
| Gzip | Bill, $0.001 | 2.073, 2.080, 2.224 | 2.152, 2.277, 2.274 | 1.09 |
| Parquet | Bill, $0.001 | 1.837, 1.795, 1.911 | 1.899, 1.975, 1.980 | 1.08 |
| Total | Bill, $0.001 | 5.908, 5.752, 6.069 | 6.013, 6.330, 6.254 | 1.06 |

The ranges of all three totals overlap between the commits. In every run of both commits, the log loss was 0.134409 for text, 0.134411 for gzip and 0.134422 for Parquet.

`python -m benchmarks.commands DIRECTORY INPUT --commands plan reference train_registry train`, in seconds (measured):

| Input | Command | CLI, 785eb06d | CLI, d787ec71 | Ratio | API, 785eb06d | API, d787ec71 | Ratio |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `small` | `plan` | 1.63, 1.56, 1.61 | 1.57, 1.87, 1.95 | 1.16 | 0.63, 0.67, 0.60 | 0.63, 0.72, 0.70 | 1.11 |
| `small` | `reference` | 2.19, 2.26, 2.47 | 2.03, 2.49, 2.43 | 1.08 | 0.92, 0.83, 0.74 | 0.81, 0.91, 0.91 | 1.10 |
| `small` | `train` | 5.48, 5.57, 5.36 | 6.14, 6.13, 6.34 | 1.12 | 4.71, 4.57, 4.79 | 4.57, 4.92, 5.01 | 1.04 |
| `small` | `train` with a registry | 17.59, 12.43, 12.89 | 13.39, 13.77, 13.44 | 1.04 | 13.90, 13.22, 13.65 | 15.89, 15.92, 16.29 | 1.17 |
| `wide` | `plan` | 4.19, 4.65, 4.11 | 4.96, 6.10, 5.73 | 1.37 | 3.03, 3.13, 3.14 | 4.53, 4.94, 4.51 | 1.45 |
| `wide` | `reference` | 7.59, 5.06, 5.17 | 6.80, 6.62, 6.63 | 1.28 | 4.58, 3.78, 3.91 | 5.16, 5.37, 5.24 | 1.34 |
| `wide` | `train` | 9.03, 9.23, 9.13 | 10.78, 11.35, 11.86 | 1.24 | 8.07, 8.92, 9.41 | 9.48, 10.39, 10.34 | 1.16 |
| `wide` | `train` with a registry | 17.96, 16.79, 16.58 | 19.10, 18.66, 18.88 | 1.12 | 15.86, 16.14, 16.35 | 17.66, 18.02, 18.74 | 1.12 |

On `wide`, every median rose by 1.3 to 2.2 s. On `small`, `train` with a registry through the API takes 2.3 s longer, about as much as at 09748849, and the other medians rose by at most 0.7 s.
09748849 was not run again, so these runs do not isolate the cost of the fixes after it. No profile was taken, and the digests and log losses of `small` and `wide` were not compared.
