# Optimizations that cost more code than they gain

Several optimizations of a worker's start used private interfaces or state of the whole process. Each one can break with a library's next version, and has to be understood by anyone who changes the code near it. The rule: such an optimization stays only if it gains at least 1% of the main job's time or bill. With 300 workers of 3,008 MB, 1% is 0.5 s, and a second costs $0.0147 at list prices.

## Each one by itself

Measured CPU seconds of a process that imports the handler and loads the cached kernels of `fm`, in seven runs each, with the four variants side by side on a loaded machine:

| Variant | Median (range) | Peak memory |
| --- | --- | --- |
| With every optimization | 0.80 (0.71 to 1.07) | 123 MB |
| Numba's own cache format | 1.01 (0.88 to 1.08) | 154 MB |
| The same, and garbage collection during the imports | 1.17 (1.00 to 1.25) | 154 MB |
| Numba's own cache format, and its own `load_overload` | 1.51 (1.35 to 2.03) | 177 MB |

The shares of the main job are projected from these and from the journal entries that are named.

| Optimization | What it needs | Gain | Decision |
| --- | --- | --- | --- |
| A cache format without bitcode, unused environments and a compiled runtime | The layout of Numba's pickles, `_nrt_python`, a replaced method of each library | 0.21 s here and 0.15 s in `cold-start.md`: $0.002 to $0.003, or 0.4%. Also 31 MB | Removed |
| Page faults of the table during the imports | A global reservation with a lock and four threads, inside every `map_pages` | Only for replacements and warm starts. None on backed memory. Otherwise 0.8 s less for the table and up to 0.6 s more for the kernels (`cold-start.md`) | Removed |
| No garbage collection during the imports, then `gc.freeze` | The collector's global switch, set from two threads | 0.16 s: $0.002, or 0.3% | Removed |
| Loading a kernel without Numba's compiler registries | Two lines that call `_load_overload`, in the subclass that correct invalidation needs anyway | 0.5 s and 23 MB: 1%, and twice the time at 1,024 MB | Stays, narrowly |
| One `malloc` arena that keeps freed memory | Three calls of `mallopt` | System time fell from 60.5 to 19.3 s in a job of 8 workers and 34 s (`worker-memory.md`) | Stays |
| The cache of Parquet footers | A global dictionary, which a repeated read empties | Nothing on text. On Parquet see below | Stays |
| The packed table of round 1 | Nothing private or global | 1.2 s to the first row (`cold-start.md`) | Stays |

I expected the footer cache to go, since a footer is small. But every chunk would fetch it with two requests of its own. Reading a file of 154 MB with 40 row groups and 40 columns from memory took 42 reads and 2.36, 2.89 and 2.95 CPU seconds with the cache. Without it, that took 120 reads, 6% more bytes, and 2.42, 3.05 and 3.24 s.

## Whole jobs

`python -m benchmarks.cold_start --shard-count 2 --job-count 2`, three times alternately, at 3,008 MB. Tests ran on the same cores during the first two pairs. Measured median seconds:

| Variant | First row | Contribution | Job |
| --- | --- | --- | --- |
| With every optimization | 1.06, 0.84, 0.72 | 1.68, 1.30, 1.19 | 12.6, 13.4, 12.1 |
| Without the cache format and the early page faults | 0.77, 0.93, 0.91 | 1.36, 1.53, 1.37 | 12.0, 13.1, 12.8 |

The last pair shows the 0.2 s of the single process. Garbage collection was still paused in all of these jobs. These jobs have no replacement and no warm start, so they do not measure the early page faults.

After all three removals, in three alternating jobs of the same kind:

| Variant | First row | Contribution | Job |
| --- | --- | --- | --- |
| Before | 1.00, 1.05, 0.95 | 1.59, 1.54, 1.55 | 12.4, 12.5, 12.1 |
| After | 1.38, 1.37, 0.94 | 1.99, 2.00, 1.49 | 12.5, 12.6, 12.7 |

Together they cost about 0.4 s a cold start: a projected 0.7% of the main job's time, and $0.005. Workers of 1,024 MB were not measured, and lose a projected 0.6 s.

## The main-job benchmark

`python benchmarks/main_job.py` with its defaults (40M new rows, 16 shards), alternately on an otherwise idle machine with 32 cores. Seconds are measured on the emulator, and dollars are computed at list prices. Commit 392ba0d also adds record backups, upload checksums, the usage meter and order detection, so the difference is not that of the removals alone.

| Commit | Warm-up run | Seconds | Dollars |
| --- | --- | --- | --- |
| d092141 | 20.7 s, $0.0267 | 17.7, 17.7, 17.8, 17.6, 17.5 | 0.0241, 0.0243, 0.0243, 0.0241, 0.0242 |
| 392ba0d | 18.7 s, $0.0253 | 18.8, 18.3, 18.8, 18.5, 18.5 | 0.0254, 0.0251, 0.0255, 0.0253, 0.0252 |

The median is 0.8 s (4.5%) slower and $0.0011 (4.6%) more expensive, and the ranges do not overlap. These steps grew most, in median seconds per worker over all rounds:

| Step | d092141 | 392ba0d | Suspected cause, not isolated |
| --- | --- | --- | --- |
| read manifest | 1.20 | 1.39 | The commit waits for the manifest's backup |
| write manifest | 0.04 | 0.08 | The same. One worker writes, so this is 0.05 s a round for that worker |
| compute contribution | 2.22 | 2.37 | Unknown |
| read for slice | 2.26 | 2.40 | Unknown |
| load kernels | 0.40 | 0.49 | The removals |
| write slice | 4.24 | 4.32 | Upload checksums |

### Overlapping the committer's reads with its two writes

The worker of shard 0 wrote the manifest, then its backup, and only then read the claims and control
records, which the other workers read while they wait. It now reads them during the two writes.
Simulated with 16 shards, 12 rounds and 9.6 GB, mean of 12 seeds: 22.73 s for release 0.1.0, 23.09 s
with backups, and 22.97 s with the overlap. So it recovers a third of what the backups cost.

The rest is the backup's own PUT. Starting the next round before that PUT returns was rejected for now:
its result is how a late writer learns that it has reused a deleted key, and the worker would by then
hold the wrong commit. Taking the whole commit off the critical path would remove both PUTs.

Measured alternately afterwards, with the feature pipeline too (commit 9b7e19d): 17.9, 18.1, 18.3 and 18.4 s and
a median of $0.0250, against 17.5, 17.4, 17.4 and 17.7 s and $0.0241 for d092141. That is still 4.3% slower.
