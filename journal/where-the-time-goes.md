# Where the time goes

The [fortnight job](fortnight-runs.md) at a fifth of its size took **276 s, which is 6.6 times the limit of 42 s.** The workers mostly compute: their cores are
busy for 72% of the time, and the long tail is 5% of it. All figures are measured unless marked, and dollars are computed at list prices.

## The job and the machine

**This is not the full size.** No cluster was available, so the job ran on one virtual machine with 32 cores (AMD EPYC, Zen 3) and 128 GiB. It ran
nothing else, but shared its host. One billion impressions (70.5 GB) about fill its free disk, and the page cache that the workers leave.

| | Here | Full size |
| --- | --- | --- |
| Impressions | 1 billion | 5 billion |
| Model | `deepfm`, 1 billion parameters, two heads | The same |
| Workers of 1,769 MB; rounds | 24; 29, both set in the job | 36; 96, chosen by the planner |
| Mean rows of a task | 1.44 million | 1.45 million |
| A task's contribution; its response | 16 MB; 27 MB | 15 MB; 31 MB, with 40 workers |

Each worker was pinned to a core of its own, and started cold. The emulators and the client shared the other 8 cores, which were 84% idle. The logs were in the
page cache and the 8 run buckets in a memory file system, so no run read the disk. The **emulated limits** were the defaults: 78 MB/s per worker in each direction,
the latency of S3 Standard (median and p99 of 27 and 103 ms for a GET, 41 and 125 ms for a PUT), 5,500 reads and 3,500 writes per second and bucket, and
a median cold start of 0.25 s. No fault was injected.

```sh
export NUMBA_CPU_NAME=x86-64-v3 NUMBA_CPU_FEATURES=+avx2  # As in the worker image.
python -m scatterfit.warmup
python -m benchmarks.timeline logs generate --row-count 1000000000 --seed 20270131
find logs/files -type f -exec cat {} + > /dev/null
python -m benchmarks.timeline logs run --worker-count 24 --round-count 29 --memory-mb 1769
```

## The table

This is the median of three runs of commit 22f6b05c. A phase starts when the last output of the preceding one is stored, and a worker has finished when its
own outputs are. A row of the rounds sums its 29 phases. The percentages divide the time of all 24 cores up to the 90%.

| Phase | 50%, s | 90%, s | Last, s | Computing | Sending | Receiving outputs | Receiving logs | Disk | Waiting for the store | Polling | Waiting for others | Why the last were last, in seconds of the tail |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Inspection, by the client | | | 13.0 | 18% | | | 23% | 0% | 32% | | | One machine. Its 8 cores were idle without a request for logs for 27% |
| Join: start and keys | 32.8 | 33.3 | 33.9 | 56% | 13% | 1% | 26% | 0% | 0% | 3% | 0% | Other CPU 0.7 |
| Join: owners' replies | 10.0 | 10.5 | 10.8 | 65% | 4% | 29% | 0% | 0% | 1% | 0% | 2% | Downloads 0.3 |
| Join: relays | 0.0 | 0.3 | 0.6 | 14% | 23% | 25% | 0% | 0% | 21% | 0% | 18% | Uploads 0.2 |
| Join: answers | 0.2 | 0.3 | 0.4 | 24% | 28% | 6% | 0% | 0% | 5% | 1% | 38% | Downloads 0.1 |
| The join's commit and the first pull | 2.0 | 2.2 | 3.4 | 16% | 4% | 1% | 2% | 0% | 11% | 64% | 1% | Other CPU 1.1 |
| Rounds: rows and training | 125.8 | 144.5 | 152.7 | 86% | 3% | 4% | 3% | 0% | 1% | 0% | 1% | A slower core 5.5, more work 2.5 |
| Rounds: merge and responses | 44.0 | 54.2 | 57.8 | 49% | 29% | 10% | 1% | 0% | 4% | 1% | 6% | Other CPU 2.9, downloads 0.4 |
| Evaluation | 1.5 | 1.9 | 2.0 | 41% | 11% | 3% | 0% | 0% | 25% | 11% | 10% | Uploads 0.1 |
| The result, until `train` returns | | | 1.8 | | | | | | | | | |
| **All phases of the workers** | **216.3** | **247.2** | **261.5** | **72%** | **10%** | **6%** | **6%** | **0%** | **2%** | **2%** | **2%** | **A slower core 5.5, other CPU 4.8, more work 2.6** |
| **The whole command; the limit** | | | **276.3; 42** | | | | | | | | | |

- *Computing* is the time in which the core was busy, from the kernel's counters every 10 ms, whatever was in flight. It includes a finished worker that
  decodes its next rows. The workers' own CPU clocks agree: 181 s each, against 178 s up to the 90%. Steal time was below 0.5% in every phase.
- An idle core is in the first of these states that applies: a PUT of an output is in flight, with its latency; the body of an output or a log is arriving; a
  GET awaits its first byte. Otherwise the worker is *polling* if it has not finished, which includes the wait for a manifest, and *waiting for others* if it has.
- The tail of a phase goes to the cause in which its last worker exceeds the median one by the most. *More work* is more rows or bytes, as in the pilot round, where only
  one shard has rows. *A slower core* is more CPU time for each. *Other CPU* is decoding and HTTP.
- No worker was last in more than 5 of the 29 training phases, so the slow core changes. In a matrix product, the slowest core had 55% to 73% of the mean speed.
  No invocation failed, and no takeover was among the three largest causes of any row.

The workers' single requests are timed from the call to the last byte, so they include the time on a link that concurrent requests share.

| Request | Count | Mean MB | Median, ms | p99, ms | Worst p99 of three runs, ms |
| --- | --- | --- | --- | --- | --- |
| GET of a log | 20,066 | 6.0 | 354 | 939 | 939 |
| GET of keys | 5,184 | 3.1 | 1,897 | 2,032 | 2,050 |
| GET of a contribution | 18,448 | 0.6 | 148 | 308 | 313 |
| GET of a response | 20,267 | 0.9 | 141 | 416 | 416 |
| Other GET | 7,087 | 0.2 | 35 | 261 | 278 |
| Poll of a missing key | 42,401 | | 30 | 106 | 106 |
| HEAD | 8,452 | | 30 | 98 | 98 |
| PUT of keys | 71 | 225 | 3,020 | 3,128 | 3,176 |
| PUT of a contribution | 695 | 16 | 276 | 370 | 380 |
| PUT of responses | 696 | 27 | 445 | 539 | 539 |
| PUT of a checkpoint | 144 | 72 | 1,152 | 1,309 | 1,324 |
| Other PUT | 2,109 | 0.6 | 52 | 334 | 340 |
| LIST | 17 | | 31 | 78 | 93 |
| DELETE of a batch | 265 | | 59 | 662 | 662 |
| Any attempt that the worker cancelled, such as a hedged one | 4,397 | | 38 | 355 | 355 |

## The limit

The limit is computed from what any design must do, and from rates that `benchmarks/timeline/limit.py` measures on all 24 cores at once before each run,
without code of the product. It uses the best rates of the six runs. The worst ones give 55 s.

| Need | Amount | Rate of one worker | Seconds on 24 |
| --- | --- | --- | --- |
| The layers of 160 × 64 × 32 × 1: one product forward, two backward | 73,920 FLOP per row | 85 GFLOP/s, OpenBLAS in float32 | 36.0 |
| Decompressing each page once | 77.6 GB | 1.0 GB/s, Snappy | 3.3 |
| Updating the table rows of the user and the item | 2 cache misses per row | 39 million per second | 2.2 |
| **The cores** | | | **41.5** |
| **The links,** which can overlap with the cores: each log once | 70.5 GB | 78 MB/s, emulated | **37.6** |

It omits hashing, the join, the optimizers, the second head and all exchange between workers, so no program will reach it. The 126 GB that
this design downloads at best need 67 s on the links (computed).

## All runs

The two commits alternated. All seven runs gave one digest, a click loss of 0.089413, and the generator's counts of rows, duplicates, clicks and conversions.

| Commit, memory | Command, s | Bill, $ | Join, s | Training phases, s | Merge phases, s | Tail, s | Computing | CPU per worker, s | Logs read, GB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 785eb06d, 1,769 MB | 262, 254, 262 | 0.250, 0.245, 0.250 | 44, 43, 43 | 142, 141, 146 | 58, 52, 55 | 13, 13, 13 | 73%, 70%, 72% | 175, 161, 173 | 79 |
| 22f6b05c, 1,769 MB | 276, 280, 273 | 0.266, 0.271, 0.265 | 46, 45, 45 | 153, 157, 152 | 58, 59, 57 | 14, 13, 13 | 72%, 72%, 70% | 181, 186, 175 | 120 |
| 3a5233e9, 2,048 MB, on another such machine | 254 | 0.272 | 46 | 137 | 54 | 16 | 71% | 162 | 79 |

At 1,769 MB, the newer commit reads most training rows twice. Commit 8e4d4c5d reserves more memory for the merge of a `deepfm` slice, which leaves 132 MB instead of 322 MB for the rows
whose keys were listed. The last run has 307 MB for them, and reads them once. With 36 or 40 shards, the slices are smaller and the 322 MB remain (computed by `plan_memory_budget`).

## What to speed up first

The workers are busy, so each needs less to do. A faster tail could save at most 14 s, and better polling 5 s. Twice the limit is 83 s, and the CPU time alone is 181 s.

| Order | Part | Now | What stands in the way |
| --- | --- | --- | --- |
| 1 | Training and encoding the update | 90 s of CPU, or 2.2 µs per row | The matrix products need 36 s at the rate of OpenBLAS. These runs do not divide the other 54 s among [the kernel's parts](deepfm.md#the-kernel), which is the next step. Every CPU must compute the same bits, so the kernel cannot call a BLAS |
| 2 | The CPU around training | 23 s for HTTP, checksums and the event loop; 23 s for decoding; 17 s for merges; 8 s for keys and working sets | Reading the rows once saves about 15 s of it, as the last run shows. The rest is 56 s, which alone exceeds the limit |
| 3 | The exchange of a round | The merge phases take 58 s, with idle cores for half of it | Contributions and responses cross a link four times in sequence, which takes 32 s, and checkpoints add 5 s (computed from the bytes). Training needs the responses, so an overlap needs stale parameters, which changes the model |
| 4 | The join | 46 s, with 18 s of CPU | It precedes all training. It scans the logs, and then uploads and downloads 16 bytes for each impression, which takes 17 s (computed) |

So removing every wait would leave about four times the limit, and training at the limit's speed would leave about five times (both projected). No single part reaches twice the limit.

One machine does not show what the [full-size runs](fortnight-runs.md) met: hosts with much steal time, the network, and barriers of 36 to 64 workers. Their tail is probably longer.
