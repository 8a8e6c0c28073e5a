# Making the fortnight job three times cheaper

## The problem

At commit 4f0fb5a4, the fortnight job took **1,031 s and $2.15** on streams from another generator: 5 billion impressions with 15
features and a click rate of 3.5%, in 29,538 files of 391 GB. That is one measured run on 36 machines, with 48 workers of 1,769 MB
and 111 rounds. The hardware's limit is 104 s and $0.14, which is the time in which 48 links read the logs once.

| Phase | 50%, s | 90%, s | Last, s | In a task | Sending | Receiving or waiting | Starting, other | The last worker's extra task time, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The client's inspection | | | 45 | | | | | |
| Join: keys | 87 | 113 | 133 | 77% | 4% | 18% | 1% | 42 |
| Join: replies | 35 | 37 | 51 | 78% | 6% | 16% | 0% | 32 |
| Join: relays and answers | 0 | 1 | 9 | 2% | 24% | 73% | 0% | 2 |
| Two pulls, with the join's commit | 24 | 26 | 33 | 1% | 6% | 90% | 3% | |
| 111 contributions | 208 | 272 | 461 | 52% | 14% | 26% | 8% | 167 |
| 111 merges and responses | 98 | 132 | 252 | 24% | 39% | 35% | 2% | 85 |
| 7 checkpoints | 15 | 21 | 39 | 11% | 69% | 19% | 1% | |
| Evaluation | 1 | 1 | 1 | 69% | 9% | 21% | 1% | |
| All phases of the workers | 467 | 603 | 980 | | | | | |

The long tail was 38% of the workers' time, and its cause was slower machines. The bill was $1.38 of functions, $0.69 of requests and
$0.08 of storage. The workers were busy, so each had to get less to do: the job trained on every negative row, and one fleet ran both
the join, which is limited by links, and the rounds, whose requests grow with the square of the shards.

## The questions for several machines

One machine holds a tenth of the job, and gives all workers one speed. So only a run at full size can answer these:

1. What do sampling, two fleets, the new join and the new kernel give together, against commit 4f0fb5a4 on the same machines and streams?
2. Does the model pass the quality bar at 5 billion rows? No single machine has trained on more than a fifth of that.
3. Which phase is now the largest, and how long is its tail?

The logs set the smallest cluster that can answer them: 344 GB must be in the page caches of machines with 32 GB, beside the workers.
That takes 22 machines of 8 cores. Eight more hold the run's buckets in memory, and one runs the client.

## A tenth of both jobs on one machine

`python -m benchmarks.tenth_jobs` trains with default settings on the emulator. These are all runs, in their order (measured on 32 cores
with AVX2 kernels, on new logs of seed 90417 in memory). **Three alternations were planned, but the time allowed for the benchmark ended
230 s into the second new run.** So ee4991c6 has one run of each job, and none without sampling.

| Job | Commit | Command, s | Bill, $ | Functions, $ | Requests, $ | Rate | Shards × rounds | Memory, MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Fortnight, 500M rows and 100M parameters | 4f0fb5a4 | 251.0 | 0.1207 | 0.0819 | 0.0337 | 1 | 12 × 55 | 1,769 |
| | ee4991c6 | 270.7 | 0.0405 | 0.0282 | 0.0106 | 0.23 | 2 × 23 | 2,368 |
| | 4f0fb5a4, while the host was busy | 297.1 | 0.1339 | 0.0958 | 0.0331 | 1 | 12 × 55 | 1,769 |
| Calder, 168M rows of Parquet and 50M parameters | 4f0fb5a4 | 90.2 | 0.0127 | 0.0091 | 0.0025 | 1 | 4 × 12 | 1,769 |
| | ee4991c6 | 96.4 | 0.0119 | 0.0080 | 0.0027 | 0.44 | 4 × 14 | 1,536 |
| | 4f0fb5a4 | 85.7 | 0.0117 | 0.0082 | 0.0024 | 1 | 4 × 12 | 1,769 |

| Head | Log loss, 4f0fb5a4 | Log loss, ee4991c6 | Calibration, 4f0fb5a4 | Calibration, ee4991c6 |
| --- | --- | --- | --- | --- |
| Fortnight, clicks | 0.090506 | 0.090476 | 1.028 | 1.021 |
| Fortnight, conversions | 0.320860 | 0.320361 | 0.999 | 1.006 |
| Calder | 0.133272 | 0.133272 | 0.998 | 0.999 |

Every fortnight run had the generator's counts of rows, duplicates, clicks and conversions.

- **The fortnight job's bill is 0.30 to 0.34 of the earlier one, within the aim of 0.45. Its time is 0.91 to 1.08, and misses the aim of 0.6.**
  The default deadline is 300 s, and the new job meets it with 2 shards instead of 12. A shorter deadline was not measured.
- **The Calder job's bill is 0.94 to 1.02 of the earlier one, and misses the aim of 0.75.** Its rounds are no shorter with 44% of the negatives.
  They were not profiled. Sampling saves neither the download of its 39 columns nor the hashing of its 26 dictionaries of strings.
