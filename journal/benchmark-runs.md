# The runs behind the results page

docs/results.md gives ranges and medians. This file keeps the individual runs, the commits and the
machines. The commands are on that page. Figures are measured on the emulator unless they are marked,
and dollars are computed at list prices.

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
