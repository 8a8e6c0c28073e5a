# The runs behind the results page

docs/results.md states each current figure once. This file keeps individual runs and earlier figures. The sections
up to [Tables of release 0.1.0](#tables-of-release-010) describe that release, and the last one describes the code
that followed it. Figures are measured on the emulator unless they are marked, and dollars are computed at list prices.

## The main job

The six 300-worker runs come from two sets of 132 machines. These three are the later ones. They
predate the packed first round and the encoding kernels of release 0.1.0, and have the same bits.
Store processes used about 12% of a core on average.

| Run | Time | Bill | Log loss | Retained improvement |
| --- | --- | --- | --- | --- |
| 300 workers of 3,008 MB, three runs | 53.3, 52.6, 51.6 s | $0.97, $0.96, $0.94 | 0.131044 | 99.2% |

The other settings, the runs under faults and the scaling table were measured on another set of 132
machines, at commits 084626d and ed21c62. Compare them with the first row below, because the machines
differ more than the code. With 50 workers and 67 GB on the same 18 machines, alternately, ed21c62
took 70.5, 68.1 and 66.2 s, and the code of release 0.1.0 took 53.8, 55.1 and 52.8 s, for $0.16 to
$0.17 instead of $0.19 to $0.21.

| Run | Time | Bill | Log loss | Retained improvement |
| --- | --- | --- | --- | --- |
| 300 workers of 3,008 MB, three runs | 49.0, 44.8, 47.1 s | $0.92, $0.85, $0.85 | 0.131044 | 99.2% |
| The same with `round_count = 8` | 36.7 s | $0.67 | 0.131181 | 98.4% |
| The same with 12 rounds and 8 buckets, on 8 machines | 81.8 s | $1.44 | 0.131044 | 99.2% |
| 24 shards on 24 workers of 1,769 MB | 264 s | $0.24 | 0.130992 | 99.5% |

| Faults | Time | Slowest round | Bill |
| --- | --- | --- | --- |
| 5% of invocations killed: 15, 16 and 20 deaths | 57.8, 53.1, 60.2 s | 7.8, 6.4, 5.8 s | $1.06, $0.99, $1.10: 1.16 to 1.29 times the median |
| One worker paused for 60 s | 48.7 s | 5.1 s | $0.92, with $0.004 more in requests |
| A 40 s lifetime (1,060 invocations), a store machine losing power, and worker machines partitioned for 6 s, paused for 6 s and killed | 76.3 s | 9.8 s | $1.88 |

## One machine

Rows 2 and 3 alternated with the runs that they are compared with. At 96 shards, the textbook exchange
kept the store emulator 52 to 71% busy, against 25 to 33% for scatterfit.

| `python benchmarks/main_job.py` | scatterfit | Compared with |
| --- | --- | --- |
| `--shard-count 8 --row-count 4200000 --parameter-count 5000000` (1 GB) | 9.0, 9.2, 9.3 s; $0.0063 to $0.0064, on an idle machine | |
| `--shard-count 16 --row-count 16000000` | 16.3, 16.4, 17.0 s; $0.023 | Commit a390f21: 66.3, 62.3, 59.9 s; $0.062 to $0.066 |
| `--shard-count 96 --round-count 8 --row-count 15000000`, per round | 1.87, 1.85, 1.89 s; $0.004 of requests | Textbook: 24.7, 19.7, 16.3 s; $0.065 |
| `--shard-count 300 --row-count 8000000 --parameter-count 2000000`, per round | $0.0157, $0.0153, $0.0151, $0.0164 of requests | Textbook: $0.605, one run with 0.6M parameters and 32 buckets |

## Other learners

### Log loss by number of rows

Each cell is a separate run on the first rows of the logs. Vowpal Wabbit's runs on 5M rows use
`-l 0.1` without FTRL, and `--rank` without L2.

| Learner | 5M | 20M | 80M | 320M | 1,650M |
| --- | --- | --- | --- | --- | --- |
| scatterfit, sequential | 0.13562 | 0.13386 | 0.13262 | 0.13168 | 0.13091 |
| scatterfit, 8 shards | | 0.13389 | 0.13266 | | |
| scatterfit, sequential, linear | | 0.13825 | | 0.13739 | |
| Vowpal Wabbit, `--rank` | 0.13699 | 0.13544 | diverged | | |
| Vowpal Wabbit, `-q` | | 0.13576 | | | |
| Vowpal Wabbit, linear | 0.13963 | 0.13826 | | | |
| Spark MLlib, linear | | 0.13829 | | | |

The three linear learners agree to 0.00005. Sixteen times the rows gain a linear model only 0.0009,
so at full size it should stay near 0.137, behind the factorization machine on 5 million rows.
The crosses and `--rank` on 20 million rows match the factorization machine on about 5 million.
`--rank` diverged before row 80 million in all three settings that were tried, so its row in the first
table assumes that a stable setting exists. The loss of the crosses at full size is not known.

The generator's true model has low-rank interactions, which favors a factorization machine. On other
logs the differences in log loss can be smaller.

### CPU time

| Learner | CPU µs per row | In one thread | Sample | Settings |
| --- | --- | --- | --- | --- |
| scatterfit, sequential | 0.76 | 0.6 | 320M | Defaults |
| scatterfit, 8 shards | 0.94 | | 80M less 20M | Defaults |
| Vowpal Wabbit, linear | 6.5 | 3.4 | 20M | `-b 24 --ftrl --ftrl_alpha 0.05 --ftrl_beta 1` |
| Vowpal Wabbit, `--rank` | 6.4 | 3.3 | 20M | `-b 22 -l 0.3 --power_t 0.25 --l2 3e-4 --rank 4 -q ff` |
| Vowpal Wabbit, `-q` | 46 | 36 | 20M | `-b 26 --ftrl --ftrl_alpha 0.015 --ftrl_beta 3 -q ua -q up -q ap` |
| Spark MLlib | 84 | | 20M | 2²⁰ features, L2 of 1.5e-6, 60 iterations |

### Speed per core

`python -m benchmarks.peers.speed` trains each learner on the same rows. The tables give the range of
three measured runs on two AMD EPYC virtual machines, first in CPU µs per row. The learners alternate
on 5M rows, and run side by side on 20M. The Zen 5 machine's hypervisor takes free memory back.

| Learner | Includes |
| --- | --- |
| Sequential | A factorization machine of 50M parameters from raw text: creating the table, parsing, training, and every merge and commit |
| Shard | One of 300 shards of that model from raw text: creating the table, parsing, training, and encoding a contribution per 460,000 rows. No merge, and not the first round, whose packing adds about 0.1 |
| Vowpal Wabbit | Reading rows that are already hashed, and training. `--rank` is its fastest mode with interactions. No conversion and no saved model |

| Machine | Rows | Sequential | Shard | Vowpal Wabbit, linear | `--rank` |
| --- | --- | --- | --- | --- | --- |
| Zen 5 | 5M | 0.99 to 1.22 | 0.81 to 0.92 | 4.4 to 6.1 | 5.8 to 6.4 |
| Zen 5 | 20M | 0.84 to 1.16 | 0.76 to 0.83 | 4.1 to 6.0 | 5.4 to 5.7 |
| Zen 3, idle host | 5M | 0.85 to 0.92 | 0.78 to 0.94 | | 4.9 to 5.5 |
| Zen 3, busy host | 5M | 1.23 to 1.31 | 1.12 to 1.15 | 5.9 to 6.7 | 7.1 to 7.5 |
| Zen 3, busy host | 20M | 1.06 to 1.09 | 1.08 to 1.16 | 5.8 to 6.5 | 6.0 to 6.9 |

| Machine | Rows | Sequential against `--rank` | Shard against `--rank` | Both against linear |
| --- | --- | --- | --- | --- |
| Zen 5 | 5M | 4.8× to 6.4× | 6.3× to 7.9× | 3.6× to 7.1× |
| Zen 5 | 20M | 4.7× to 6.8× | 6.5× to 7.2× | 3.5× to 7.6× |
| Zen 3, idle host | 5M | 5.5× to 6.0× | 5.9× to 6.4× | |
| Zen 3, busy host | 5M | 5.7× to 6.0× | 6.2× to 6.5× | 4.5× to 5.8× |
| Zen 3, busy host | 20M | 5.5× to 6.6× | 5.4× to 6.4× | 5.2× to 6.1× |

The goal is 5 times the rate with interactions and twice the linear rate. A shard meets both in every
run. The sequential learner misses the first in three of six runs on Zen 5, where page faults on its
float32 copies of the model take 0.2 to 0.6 µs per row. Counting the peer's conversion would add about
0.4 to each ratio.

## Quality

Scored against the true probabilities (`expected_percent`), `rare-clicks` retains 100.0, 100.1, 98.7
and 98.3 at 8, 32, 128 and 300 shards. The 300 shards of 800,000 `criteo-like` rows have a calibration
of 0.990. The sorted random workloads are 45 cases.

Other runs of `dcn`:

| Case | Result |
| --- | --- |
| 60,532 real Criteo rows, 4 shards | Log loss 0.4715, with the reference digest both without faults and under `chaos` |
| 50M parameters, 4M rows, 4 shards, 12 rounds, a lifetime of 30 s | 29 invocations of at most 1,832 MB, 81 s |
| Training, 39 fields, batches of 256 | 11 to 16 µs per row on one core |
| Importing PyTorch | 2 s per cold worker |

## Throughput

Million rows per CPU second, as the median and range of alternating runs. By itself, the parser has
medians of 1,530 to 2,330 MB/s on Zen 5, depending on the machine's load.

| File | Zen 3 (AVX2), idle | pyarrow | Zen 5 (AVX-512), busy | pyarrow |
| --- | --- | --- | --- | --- |
| criteo | 4.82 (4.18 to 5.05) | 0.91 | 5.94 (4.34 to 8.23) | 0.73 |
| csv | 4.87 (4.39 to 5.01) | 0.90 | 5.24 (4.83 to 6.77) | 0.72 |
| quoted.csv | 1.45 (1.32 to 1.48) | 0.84 | 1.11 (1.05 to 1.15) | 0.54 |
| csv.gz | 0.99 (0.93 to 1.07) | 0.48 | 0.73 (0.58 to 0.80) | 0.34 |
| restartable.csv.gz | 0.72 (0.67 to 0.78) | 0.47 | 0.53 (0.50 to 0.59) | 0.31 |
| csv.zst | 1.09 (0.86 to 1.17) | 0.61 | 0.69 (0.61 to 0.77) | 0.37 |
| parquet | 1.02 (0.76 to 1.03) | 1.18 | 0.66 (0.58 to 0.67) | 1.14 |
| staged.parquet | 0.73 (0.52 to 0.78) | 1.84 | 0.50 (0.47 to 0.59) | 1.47 |
| integer-ids.parquet | 1.21 (0.91 to 1.32) | 2.29 | 0.91 (0.86 to 1.10) | 2.60 |

Serving, in microseconds per row:

| Input | Median | Range |
| --- | --- | --- |
| Criteo file | 1.13 | 1.08 to 1.16 |
| Arrow | 1.83 | 1.80 to 1.86 |
| pandas | 1.85 | 1.83 to 1.97 |
| polars | 1.91 | 1.91 to 2.02 |
| One Arrow row | 1,934.41 | 1,761.19 to 2,078.48 |

The generator:

| Call | Cores | Million rows per second |
| --- | --- | --- |
| `generate_text`, 32,000 rows per call | 1 | 4.0 to 4.1 |
| `generate_logs`, 8.8 million rows, half of the CPU time in the operating system | 4 | 2.7 to 3.2 |
| The same with `compress=True` | 4 | 2.1 to 2.3 |

## Cold start

Seconds until the first trained batch: the median of 8 workers in each of three jobs, and the range
over all workers. Without huge pages, one job at 3,008 MB took 0.81 s. The second table is for
machines of 4 cores and includes the platform's delay.

| `workers.memory_mb` | vCPUs | Medians | Range | First contribution |
| --- | --- | --- | --- | --- |
| 3,008 | 1.7 | 0.81, 0.87, 0.81 | 0.74 to 0.89 | 1.16, 1.22, 1.21 |
| 1,769 | 1.0 | 0.82, 0.82, 0.77 | 0.69 to 0.89 | 1.23, 1.26, 1.25 |
| 1,024 | 0.58 | 1.76, 1.77, 1.86 | 1.47 to 1.94 | 2.55, 2.55, 2.68 |

| Workers | Per machine | Medians | Range |
| --- | --- | --- | --- |
| 26 | 2 | 1.54, 1.20, 1.24 | 0.90 to 1.87 |
| 50 | 4, which compete for its cores | 1.57, 1.80, 1.57 | 0.90 to 4.15 |

## Peak memory

MB, one run each, with several shards and then with one.

| Shards | Workers | Rows | Rounds | `fm` | `linear` |
| --- | --- | --- | --- | --- | --- |
| 8 | 8 | 4M | 12 | 640 | 846 |
| 8 | 8 | 40M | 12 | 740 | 971 |
| 8 | 8 | 400M | 12 | 753 | 1,010 |
| 8, in float32 | 8 | 40M | 12 | 1,089 | 1,247 |
| 2 | 2 | 40M | 6 | 882 | 1,140 |
| 2 | 1 | 40M | 6 | 1,105 | 1,162 |
| 8 | 1 | 40M | 6 | 1,108 | 1,221 |
| 300 | 1 | 40M | 6 | 1,290 | 1,301 |

| Rows | Rounds | Case | `fm` | `linear` |
| --- | --- | --- | --- | --- |
| 4M | 1 | The default round count | 1,109 | 1,291 |
| 40M | 8 | The default round count | 1,159 | 1,331 |
| 2M | 2 | | 948 | 1,205 |
| 20M | 2 | | 1,234 | 1,368 |
| 20M | 2 | `--warm-start` | 1,239 | 1,348 |
| 40M | 4 | `--lifetime-seconds 100`: two handovers | 1,264 | 1,377 |
| 40M | 2 | | | 1,449 |
| 80M | 2 | | 1,327 | |

One worker's computation with a full prefetch buffer and no store client, from `python benchmarks/codec_memory.py`:

| Shards | Rows per shard and round | `fm` | `linear` |
| --- | --- | --- | --- |
| 300 | 460,000 | 816 | 1,014 |
| 300 | 4.6M | 848 | 1,014 |
| 8 | 17M | 791 | 1,005 |

## The planner

The prediction, the three runs, and the error against their median. On another machine, the second
job took 27.8, 19.4 and 19.9 s. On the runs of the main job, the error was −15% to −28% of the time
and −9% to −20% of the bill.

| Job | Seconds | Cents | Peak MB |
| --- | --- | --- | --- |
| fm, 60M rows, 30M parameters, settings chosen (8 shards, 8 × 1,769 MB) | 27.9 / 28.5, 28.8, 28.2 (−2%) | 1.21 / 1.23, 1.24, 1.23 (−1%) | 581 / 558 to 571 |
| linear, 21M rows in CSV, 16M parameters, 28 shards, 7 × 1,024 MB | 22.1 / 39.3, 28.6, 24.7 (−23%) | 1.20 / 1.44, 1.25, 1.19 (−4%) | 498 / 509 to 514 |
| dcn, 5M rows in gzip, 12M parameters, 9 shards, 9 × 2,304 MB | 25.6 / 24.9, 26.1, 25.5 (+1%) | 1.35 / 1.35, 1.39, 1.37 (−1%) | 732 / 665 to 673 |
| fm, 14M rows in Parquet, 25M parameters, 14 shards, 14 × 1,536 MB | 10.7 / 11.5, 12.2, 12.1 (−12%) | 0.83 / 0.90, 0.93, 0.92 (−10%) | 658 / 665 to 688 |
| fm, 26M rows in CSV with zstd, 15M parameters, 60 shards, 15 × 3,008 MB | 20.6 / 19.7, 19.5, 19.5 (+5%) | 3.27 / 3.16, 3.12, 3.15 (+4%) | 657 / 520 to 532 |

## The cost limit

The lowest and highest bills of three simulated runs each, as a multiple of the limit.

| Fleet | No fault | 30% killed | All killed | Outages | No writes | Cancelled and resumed |
| --- | --- | --- | --- | --- | --- | --- |
| 1 worker | 1.01 to 1.01 | 1.01 to 1.01 | 1.02 to 1.06 | 1.00 to 1.05 | 1.00 to 1.05 | 1.01 to 1.02 |
| 4 workers | 0.98 to 0.99 | 0.93 to 0.99 | 0.94 to 0.98 | 0.95 to 1.04 | 0.97 to 1.06 | 0.98 to 0.99 |
| 12 shards per worker | 0.98 to 0.99 | 0.92 to 0.99 | 0.97 to 1.03 | 0.98 to 1.04 | 1.00 to 1.04 | 0.98 to 0.98 |
| long tasks | 0.97 to 0.98 | 0.93 to 0.98 | 0.91 to 1.00 | 1.00 to 1.07 | 1.02 to 1.06 | 0.98 to 0.98 |
| short lifetime | 0.98 to 0.99 | 0.95 to 1.00 | 0.93 to 0.98 | 1.00 to 1.05 | 1.03 to 1.08 | 0.97 to 1.01 |
| 12 workers, quota of 2 | 0.91 to 0.94 | 0.88 to 0.94 | 0.85 to 0.86 | 0.91 to 1.50 | 1.09 to 1.20 | 0.96 to 1.08 |
| long staging | 0.97 to 0.99 | 0.92 to 1.00 | 0.92 to 1.01 | 0.98 to 1.00 | 0.99 to 1.04 | 0.97 to 0.99 |
| 64 workers, one run | 0.97 | 0.96 | 0.93 | 1.05 | 1.01 | 0.97 |

## Tables of release 0.1.0

These were on the results page. They predate the one reader, the pilot round, the fitted intercept and the overlapped commit.

### Fault sweeps

`python -m benchmarks.chaos_sweep ARGUMENTS` runs the [sweeps on real
processes](../docs/design/fault-testing.md#real-processes). Each was measured once on a busy machine.

| Arguments | Faults | Passed |
| --- | --- | --- |
| `seeds --first-seed 600 --parallel-job-count 5` | Random jobs and faults, which take up to 503 s each | 20 of 20 |
| `kills --shard-count 4 --worker-count 4` | A kill before and after each of a round's 9 outputs | 18 of 18 |
| `kills --shard-count 49 --worker-count 7` | The same for the 155 outputs of a two-level round | 310 of 310 |

`python -m benchmarks.simulate_faults --first-seed 1000000` simulates 10,000 histories, in about 5 minutes on
30 cores. None gives a wrong model, but 5 break the promise of progress. One reports a stall late, 3 stall under
faults that they should outlast and need `resume`, and one ends as stalled.

### Scaling

Each worker reads 1.34 GB, and the model has 50M parameters. The measurements come from the machines
of the main job, with one run per row and the median of three at 300 workers.

| Workers | Logs | Measured | Simulated |
| --- | --- | --- | --- |
| 8 | 11 GB | 38.4 s, $0.023 | |
| 32 | 43 GB | 30.8 s, $0.074 | 25.4 s, $0.065 |
| 100 | 134 GB | 39.3 s, $0.25 | 30.1 s, $0.20 |
| 300 | 401 GB | 47.1 s, $0.85 | 32.3 s, $0.67 |
| 1,000 of 1,769 MB, with 4 GB each | 4 TB | | 83 s, $3.65 |

The [simulator](../docs/design/fault-testing.md#the-timing-model) assumes equal rounds, identical CPUs and
unlimited store bandwidth, so it falls short by more as the fleet grows. With the gap at 300 workers,
the 4 TB job is projected to take 120 s and cost $4.70.

```sh
python -m benchmarks.simulate_job --buckets 32 --input-buckets 100 --create-replica-seconds 1.2
python -m benchmarks.simulate_job --shards 1000 --input-gb 4000 --memory-mb 1769 --buckets 32 \
    --input-buckets 4 --quota 1100 --contribution-mb 14 --partial-sum-mb 4 --slice-mb 0.5 \
    --parse-seconds 1.2 --train-seconds 1.8 --encode-seconds 0.25 --byte-scale 1024
```

### Quality

These figures are measured with default settings, including quantization, in one deterministic run
each. The benchmarks need `pip install -e '.[quality]'`.

#### By workload and shard count

`python -m benchmarks.quality.retained` gives each shard 100,000 rows, which makes 24 rounds, and
evaluates on 2M rows. The sequential learner uses the best of eight pairs of learning rates, and its
defaults reach 97% to 100% of that. A cell shows the retained percentage and, in parentheses, the
calibration: the mean prediction divided by the true click rate.

| Workload | Fields | Click rate | 8 shards | 32 | 128 | 300 |
| --- | --- | --- | --- | --- | --- | --- |
| `criteo-like` | 39 | 3.4% | 99.1 (1.010) | 99.6 (1.016) | 99.1 (1.006) | 98.9 (0.998) |
| `five-fields` | 5 | 25% | 99.0 (0.995) | 98.6 (0.996) | 98.7 (1.001) | 98.9 (1.000) |
| `rare-clicks` | 30 | 0.1% | 100.0 (1.025) | 96.4 (1.005) | 95.8 (0.981) | 95.9 (1.003) |
| `full-drift` | 14 | 8% | 102.0 (0.958) | 100.0 (0.996) | 99.1 (0.989) | 98.9 (0.990) |
| `by-campaign` | 32 | 1.5% | 99.2 (1.023) | 100.1 (1.030) | 98.8 (1.010) | 97.8 (1.024) |
| `forty-fields` | 40 | 12% | 99.8 (0.994) | 100.0 (0.988) | 99.3 (0.997) | 99.0 (1.006) |
| `low-skew` | 12 | 4% | 100.4 (0.986) | 99.3 (1.001) | 99.5 (1.003) | 98.7 (0.997) |

With `--rows-per-shard 800000`, 300 shards retain 99.3% on `criteo-like` in 16 rounds. At a click
rate of 0.1%, each figure has a standard error of about 2 points.

#### Random workloads

`python -m benchmarks.quality.retained SEED... --shard-counts N` draws a workload from the
generator's whole range for each seed. Half of them drift, and a third are sorted by campaign and
were read in file order. None of them influenced the defaults.

| Seeds | Click rate | Shards | Mean retained | Minimum | At least 95% | At least 98% |
| --- | --- | --- | --- | --- | --- | --- |
| 5000 to 5039 | Random | 8 | 100.5 | 93.0 | 39 of 40 | 34 |
| 5040 to 5059 | Random | 32 | 99.2 | 93.8 | 19 of 20 | 16 |
| 5060 to 5069 | Random | 128 | 99.1 | 97.0 | 10 of 10 | 8 |
| 5070 to 5079 | Random | 300 | 98.3 | 93.1 | 8 of 10 | 7 |
| 5100 to 5115 | `--click-rate 0.001` | 8 | 101.7 | 92.3 | 14 of 16 | 13 |
| 5100 to 5115 | `--click-rate 0.001` | 32 | 100.6 | 95.8 | 16 of 16 | 13 |

Four of the six cases below 95% are sorted by campaign, and the other two have only 800 clicks.
On stationary, unsorted workloads, the calibration is 0.984 to 1.022 with at least 10,000 clicks,
and 0.92 to 1.07 with fewer. On sorted ones in file order it is 0.78 to 1.18, and the sequential
learner's is 0.74 to 1.21. [The merge rule](../docs/design/merge-rule.md#where-it-is-weak) explains these cases.

`python -m benchmarks.quality.stability` draws 200 jobs with 2 to 300 shards, 1 to 48 rounds and
20,000 to 3M rows. None diverged, and the worst holdout loss was 1.005 times that of the base rate.

#### Against Vowpal Wabbit

`python -m benchmarks.quality.vowpal_wabbit` gives the log loss on 400,000 holdout rows after one
pass over 3.2M. Vowpal Wabbit gets the best of 22 settings, which include FTRL and interactions
between the true groups of fields.

| Workload | Base rate | Vowpal Wabbit, linear | With interactions | scatterfit, 1 shard | With tuned rates |
| --- | --- | --- | --- | --- | --- |
| `criteo-like` | 0.14899 | 0.14075 | 0.13840 (`--rank`) | 0.13687 | 0.13687 |
| `five-fields` | 0.56245 | 0.52517 | 0.51926 (`--rank`) | 0.50880 | 0.50845 |
| `rare-clicks` | 0.00801 | 0.00798 | 0.00792 (`-q`) | 0.00784 | 0.00783 |
| `full-drift` | 0.30816 | 0.29100 | 0.27886 (`--rank`) | 0.27944 | 0.27854 |
| `by-campaign` | 0.07978 | 0.07623 | 0.07612 (`-q`) | 0.07396 | 0.07396 |
| `forty-fields` | 0.36749 | 0.34141 | 0.33368 (`--rank`) | 0.32930 | 0.32927 |
| `low-skew` | 0.16819 | 0.16060 | 0.15971 (`--rank`) | 0.15840 | 0.15840 |

On 60,532 real Criteo rows with 15,133 more held out, scatterfit scores 0.4690 with one shard and
0.4696 with eight. Vowpal Wabbit scores 0.4738 with its defaults and 0.4702 with `-l 0.3`. These
rows influenced the default round count of small inputs.

### Retail logs

`python -m benchmarks.retail_quality` trains on the raw files of the retail workload with the default settings. It
compares the same rows flattened beforehand, with the better of the first 1 or 3 elements of each list, and Vowpal
Wabbit with the same features and crosses, 32 quantile bins and the best of 10 settings. These are measured log
losses on 500,000 holdout rows, after 2M rows of seed 11:

| Order | Shards | Raw files | Flattened | Vowpal Wabbit |
| --- | --- | --- | --- | --- |
| Time, the default | 1 | 0.15497 | 0.15529 | 0.15578 |
| | 8 | 0.15523 | 0.15586 | |
| | 32 | 0.15550 | 0.15603 | |
| `shuffle = true` | 1 | 0.15433 | 0.15462 | 0.15424 |
| | 8 | 0.15435 | 0.15471 | |
| | 32 | 0.15435 | 0.15469 | |

After 10M rows of seed 12 in time order, the raw files give 0.14522 on one shard and 0.14571 on eight. The flattened
ones give 0.14559 and 0.14612, and Vowpal Wabbit 0.14592.

On the 2M shuffled rows, Vowpal Wabbit's tuned FTRL is 0.0001 better. Relative to the true probabilities, the calibration is
1.00 with shuffling and 1.06 to 1.13 in time order, because training ends on a weekend and the holdout is a Monday.

#### Downsampled logs

These calibrations are measured on full logs, relative to the true probabilities. Training kept a tenth of the
negative rows, with the weight 10. Each range covers seeds 11 to 13 with 8M rows before downsampling.

| Workload | 1 shard | 8 shards | 64 shards |
| --- | --- | --- | --- |
| Default (`python -m benchmarks.quality.downsampling`) | 1.00 to 1.01 | 1.00 to 1.01 | 0.99 to 1.01 |
| Retail, shuffled in memory, 8M parameters | 0.99 to 1.02 | 1.01 to 1.02 | 1.01 to 1.02 |
| The same in time order | 0.92 to 1.19 | 1.01 to 1.07 | Not run |

One run from shuffled files (`benchmarks.retail_quality --negative-rate 0.1 --row-count 10000000`) gave 1.04 on one
shard and 1.03 on eight.

### Deep model

These jobs have 10M generated rows, 8M parameters and 32 shards on 4 workers of 3,008 MB. Each was
measured once on an overloaded machine, so the times are pessimistic. The base rate scores 0.148961.

```sh
python benchmarks/deep_model.py --row-count 10000000 --parameter-count 8000000 --worker-count 4 \
    --dense-rates 0.002 --embedding-rates 0.03 0.05
```

| Model | Log loss | Rounds | Time | Bill | Peak memory |
| --- | --- | --- | --- | --- | --- |
| `dcn`, sequential | 0.137072 | | | | |
| `dcn` | 0.137489, which retains 96.5% | 48 | 154 s | $0.089 | 635 MB |
| `fm` | 0.137538 | 24 | 33 s | $0.030 | 674 MB |

With 24 rounds, 16M rows and 50M parameters, `dcn` retains 93.8%, and a worker with 50M parameters
peaks at 1,832 MB. More than 32 shards are not measured here. On the real Criteo rows, 4 shards score
0.4715. Training takes 11 to 16 µs per row of 39 fields, and importing PyTorch takes 2 s.

### Encoding

`python benchmarks/codec_round.py [--variant float32]` measures what one worker of the 300-shard job
moves in a round of 460,000 rows.

| Payload | `quantized`, MB | `float32`, MB | CPU time, `quantized` |
| --- | --- | --- | --- |
| Contribution up | 6.0 | 40.5 | 48 ms to restore the table and encode |
| Sections down | 6.1 | 41.3 | 21 ms to sum |
| Partial sums up and down | 3.9 | 22.2 | |
| Slice up | 1.2 | 2.2 | 6 ms to merge |
| Deltas down | 11.3 | At least 202 | 23 ms to apply |
| Total | 28.4 | At least 308 | |

`python benchmarks/codec_quality.py DIRECTORY default --shard-count N` measures the retained
improvement on 60M rows with 8M parameters in 12 rounds.

| Encoding | 8 shards | 64 | 300 |
| --- | --- | --- | --- |
| `quantized` | 99.87% | 99.62% | 97.82% |
| `float32` | 99.96% | 99.73% | 97.98% |

### Reading features and awkward inputs

`python benchmarks/feature_throughput.py` measures reading and hashing retail Parquet files, in CPU nanoseconds per
hashed value. These are medians of five on a busy machine; the [journal](nested-columns.md) has the ranges.

| Job | One file of 2 million rows | 24 files of 8,333 rows |
| --- | --- | --- |
| 10 flat columns | 19 | 48 |
| With two lists, weights and a cross | 29 | 60 |
| Also with a filter and a derived column | 42 | 94 |

The last job costs 2.2 and 2.0 times as much per value as the first, which misses the aim of 1.5. A later measurement
gave 2.7 on a file of 1 million rows (13.5 and 35.9 ns), and 2.0 on the small files (48.8 and 99.8 ns).

`python benchmarks/input_jobs.py` measures awkward inputs, once each. The total includes starting the
emulator, inspecting the files and uploading them.

| Job | Total | After submission | Invocations | GETs |
| --- | --- | --- | --- | --- |
| 10,000 plain files of 100 rows, 4 workers | 39.2 s | 11.5 s | 4 | 10,989 |
| The same files as gzip | 45.2 s | 13.3 s | 4 | 11,103 |
| One gzip member of 600 MB, 2 workers with a lifetime of 5 s | 73.7 s | 69.5 s | 41 | 4,292 |

### The textbook exchange

The textbook exchange, `benchmarks/textbook_exchange.py`, writes one dense float32 object for each
pair of workers and polls with LIST. It gets concurrent requests, hedging and 8 buckets, and it does
not train. Even on an unlimited machine, its round would take 5.1 s to move 400 MB down each worker's
link. At 300 shards, its 90,300 PUTs and 180,000 GETs cost $0.52 a round before any poll or hedge.

### Emulator fidelity

`python benchmarks/emulator_fidelity.py` compares the [store emulator](../docs/guides/emulator.md)
with its settings. It was measured once, with 4 server processes on a shared machine. The times
include the client.

| Latency, ms | p5 | p25 | p50 | p75 | p90 | p95 | p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| GET, setting | 15.1 | 18.1 | 27.0 | 40.8 | 57.9 | 72.5 | 103 |
| GET, 7,254 requests | 16.5 | 20.1 | 28.6 | 42.3 | 59.2 | 73.4 | 105.5 |
| PUT, setting | 24.0 | 28.3 | 41.4 | 57.1 | 77.3 | 91.8 | 125 |
| PUT, 2,499 requests | 26.7 | 32.1 | 44.7 | 60.6 | 81.9 | 95.6 | 132.6 |

| Quantity | Expected | Measured |
| --- | --- | --- |
| GETs admitted in 3 s at a limit of 550 a second | 2,203 | 2,191 |
| PUTs admitted in 3 s at a limit of 350 a second | 1,402 | 1,398 |
| One download of 64 MB at a time | 78 MB/s | 75.4 MB/s |
| 32 concurrent downloads of 200 kB from two buckets | 78 MB/s | 77.2 MB/s |
| 8 downloads and 8 uploads of 8 MB at once | 78 MB/s each way | 77.3 MB/s each way |
| A download of 100 kB beside 8 large ones, without latency | 11.5 ms | 16.0 ms |
| Billed GETs, PUTs and throttled requests | 2,191, 1,398 and 17,561 | The same |

The server starts in 0.2 to 0.3 s. In one CPU second it serves 4,900 GETs of 1 kB, 320 PUTs of 1 kB
or 1.35 GB of downloads. A projected 40,000 GETs a second therefore need 8 processes, which is the
default on 32 cores.

## After the one reader

These runs are from commits d6bb4ec and 3d7a12f, before tuning existed and before the planner's memory margin rose to 50%.
They had two to five reserved cores of a machine with a load average of 15 to 65.

### Against release 0.1.0

Three alternating runs on an idle 32-core machine. The first three rows have the bill of functions and requests, for 16M
rows on 2 shards with 4M parameters. The planner's choice of memory for text was changed afterwards.

| Job | Commit f01f175 | After |
| --- | --- | --- |
| Gzip | $0.00472 to $0.00478 | $0.00292 to $0.00318 |
| Parquet | $0.00521 to $0.00534 | $0.00242 to $0.00254 |
| Text | $0.00224 to $0.00233 | $0.00294 to $0.00295 |
| A default job on 400,000 rows | 13.3 to 14.1 s | 9.3 to 11.5 s |

### The planner's ten validation jobs

Predicted / measured, one run each. No constant was changed for them. The peak memory is always overpredicted.

| Job | Fleet | Seconds | Dollars | Peak MB |
| --- | --- | --- | --- | --- |
| `v1` | 7 shards, 7 × 832 MB | 22.32/20.93 (+7%) | 0.005658/0.005541 (+2%) | 562/553.5 (+2%) |
| `v2` | 2 shards, 2 × 2048 MB | 31.54/29.37 (+7%) | 0.004698/0.004558 (+3%) | 923/887.4 (+4%) |
| `v3` | 3 shards, 3 × 2048 MB | 16.22/15.3 (+6%) | 0.003396/0.003315 (+2%) | 935/738.6 (+27%) |
| `v4` | 10 shards, 5 × 1280 MB | 13.23/11.77 (+12%) | 0.003958/0.003787 (+5%) | 740/524.2 (+41%) |
| `v5` | 4 shards, 4 × 1280 MB | 13.69/13.87 (-1%) | 0.003088/0.003117 (-1%) | 658/557.4 (+18%) |
| `v6` | 20 shards, 4 × 2048 MB | 14.45/17.06 (-15%) | 0.006845/0.007308 (-6%) | 836/519.8 (+61%) |
| `v7` | 2 shards, 2 × 2304 MB | 12.17/11.91 (+2%) | 0.002133/0.002126 (+0%) | 773/619.9 (+25%) |
| `v8` | 3 shards, 3 × 1536 MB | 11.56/11.59 (-0%) | 0.002553/0.002536 (+1%) | 641/527 (+22%) |
| `v9` | 2 shards, 2 × 2560 MB | 13.03/16.18 (-19%) | 0.002258/0.002567 (-12%) | 1267/960.8 (+32%) |
| `v10` | 1 shard, 1 × 1769 MB | 8.94/9.559 (-6%) | 0.000726/0.000819 (-11%) | 1170/670.2 (+75%) |

The planner chooses the fleets of `v2` and `v10`, so they ran again with its changed rule, at commit 5449cad. `v2` got one
worker of 2,048 MB, with errors of −7% in time, −9% in the bill and +11% in memory. `v10` got 1,728 MB, with −10%, −13% and +75%.

### One worker

| Logs | CPU µs per row | Billed µs per row | Link use | Peak MB |
| --- | --- | --- | --- | --- |
| Text | 1.014, 1.044, 1.003 | 3.22 | 95% | 474 to 497 |
| Gzip | 1.339, 1.319, 1.260 | 1.49 to 1.56 | 79% to 83% | 673 to 680 |
| Parquet | 0.951, 0.959, 0.974 | 1.30 to 1.34 | 73% to 75% | 672 to 686 |
| Text, gzip and Parquet in files of 7,000 rows | 1.256; 1.851; 2.365 | 3.22; 1.92; 2.45 | 95%; 64%; 52% | 506; 619; 616 |
| Gzip JSON lines in files of 7,000 rows | 4.096 | 4.23 | 52% | 643 |
| Retail Parquet: 10 flat columns; all features, with 17.2 values per row | 0.416; 1.135 | 0.57; 1.21 | 101%; 48% | 670; 835 |

Text just misses the aim of 1.0 µs. Small files cost 1.2, 1.4 and 2.5 times as much per row as large ones, against an aim
of 1.3, and the retail features 1.6 times as much per value, against 1.5.

The first trained batch took 1.7 s, against 0.8 s in the table of release 0.1.0, of which 0.4 s are
[removed optimizations](removed-optimizations.md). The rest was not separated from the machine's load. With 3,008 MB, an
`fm` worker of 8 peaks at 685 MB on 4M rows and at 1,005 MB on 40M, against 640 and 740, probably because its
[buffers are larger](worker-row-cost.md#memory).

### Quality

On the retail logs, files that were flattened beforehand score 0.15532 in time order and 0.15471 to 0.15477 when shuffled,
which is 0.0002 to 0.0004 worse than the raw files. With tuning, at commit 5449cad, the raw files have the same six losses.
On one shard, the sorted logs retain 99.5% to 100.2%. `dcn` scores 0.134938, `fm` 0.134802, and a sequential `dcn` 0.134450.

### Quality with amplification per feature

The sharded figures of docs/quality.md and docs/results.md were measured again at commit e9b0be7, one run each. The
flights, the 300-shard column, the plot, the deep model and Vowpal Wabbit were not repeated. These figures got worse:

| Figure | One amplification | Per feature |
| --- | --- | --- |
| MovieLens-1M, retained interaction gain on 8 and 32 shards | 337%, 328% | 325%, 317% |
| goodbooks-10k, the same | 123%, 124% | 118%, 114% |
| Sweep: the worst loss above a constant; jobs that tuning cost 1% of their gain | 1.3%; 3 | 1.4%; 4 |

No other retained improvement fell by more than 0.1 points, and no untuned share of the crosses by more than 1.
The sorted logs rose by 0.1 to 1.3 points, but their earlier figures had no tuning, so the two changes are not separated.
