# The peers

## Problem

A cost claim needs baselines that someone tried to make win. Figures are measured on a heavily loaded
32-core machine, as CPU time, once each unless stated. docs/results.md has the result.

## One set of features

The peers get scatterfit's hashes, so a difference in log loss is the learner's and not the numeric
buckets'. It is also the cheapest conversion: 0.25 µs per row to parse, and 0.35 µs to write decimal
indices, which Vowpal Wabbit does not hash again. Its process gets huge pages, as NumPy's arrays do.
The three linear learners then agree on 20M rows (0.13825, 0.13826, 0.13829), which checks the harness.

## Vowpal Wabbit

First on 2M rows, with 500,000 validation rows. scatterfit scores 0.13783 there. `uap` means three
namespaces from the true model, and `ff` one namespace crossed with itself.

| Family | Settings and log loss | CPU µs per row |
| --- | --- | --- |
| Linear, default updates | `-l` 0.02: 0.14377; 0.05: 0.14167; 0.15: 0.14120 | 6 |
| Linear, FTRL | α 0.03: 0.14014; 0.06: 0.14000; 0.1 with β 3: 0.14013; 0.06 with 20 bits instead of 24: 0.14002 | 7 to 10 |
| `-q` on `uap`, about 500 crosses | `-l` 0.01: 0.14424; FTRL α 0.015: 0.13910 | 38 to 46 |
| `-q` on 15 fields of low cardinality | FTRL α 0.02: 0.13962; 0.04: 0.13964 | 15 |
| `--lrqfa uap4` | `-l` 0.02: 0.14483 | 92 |
| `--lrq`, three pairs of rank 4 | `-l` 0.05: 0.14601 | 96 |
| `--rank 4` on `uap` | constant 0.005: 0.14085; 0.01: 0.14058; 0.5 t^-0.3: 0.13994 | 10 |
| `--rank 4` on `ff` | constant 0.004: 0.14062; 0.01: 0.14053; 0.3 t^-0.3: 0.14003; 1 t^-0.4: diverged | 9 |

I expected `--lrqfa` to be the closest peer. It loops over pairs of features and is the slowest by far,
so it and `--lrq` got one setting each; their losses are not tuned. The old `--rank` is linear in the
field count. It looked no better than a linear model on 2M rows, and won on 20M. The runs below used
the holdout, so the choice among them favors the peer.

| Setting | 20M rows | 80M rows |
| --- | --- | --- |
| `-q`, all crosses | 0.13576 | |
| `-q`, 15 fields (13 µs per row) | 0.13708 | |
| `--rank 4` on `uap`, 0.5 t^-0.3 | 0.13922 | |
| `--rank 4` on `ff`, 0.3 t^-0.25 | 0.13541 | diverged |
| with rank 7 | 0.13545 | |
| with rate 0.18, or 0.5 | both diverged | |
| with `--initial_t 10000` and rate 0.018, or 0.05 | diverged, 0.13576 | |
| with `--l2 3e-4` | 0.13544 | diverged |
| with `--l2 2e-3` | 0.13588 | diverged |

I guessed that the first large steps diverge. They do not: at rate 0.18 the progressive loss rises
slowly from row 12M, and after row 15M every prediction is 0.

## Spark

| Fit, 2M rows, 2²⁰ features | Log loss | CPU seconds |
| --- | --- | --- |
| L2 1e-4, 10 iterations (the process's first fit) | 0.14577 | 96 |
| L2 1e-4, 30 iterations | 0.14295 | 116 |
| L2 2e-5, 30 iterations | 0.14085 | 115 |
| L2 2e-5, 100 iterations | 0.13983 | 304 |

20M rows with 1.5e-6 and 60 iterations took 1,680 s and matched the other linear learners. Fewer
iterations would save up to half for about 0.001 of log loss. The cached rows nearly filled the heap,
and I did not check for spills. `FMClassifier` with rank 4 and 2¹⁸ features was stopped after 12 CPU
minutes on 2M rows, in its 18th stage: at least 14 µs per row and iteration, or $15 for 30 iterations
at full size (projected). It has no log loss.

## What decides the bill

The first estimate for Vowpal Wabbit with interactions was $0.60. `--rank` makes it $0.19, if a
setting exists that is stable on all rows; I found none. For
scatterfit's kernels, CPU time is $0.03 of the bill: a c7a core has 49 MB/s of baseline bandwidth,
so reading 400 GB costs $0.12 on any size, against $0.15 on functions of 1,769 MB. The planner's
choice can therefore approach one machine, but not halve it.

## The projection

A job takes 60 s to boot, plus the longest of three terms: the CPU time divided by the cores, the
busiest thread, and the download. Each machine is the fastest size that costs at most about a cent
more than the cheapest.

| Assumption | Value |
| --- | --- |
| Price per core-hour | c7a $0.051, r7a $0.076 (unverified), and a third of that for spot |
| Download | 0.39 Gbit/s per core and 750 MB per CPU second, overlapped with training. GETs cost $0.02 |
| Conversion | scatterfit starts from raw text. The others get its hashed features, for 0.5 µs per row |
| Scaling | `reference` and Spark scale perfectly. Spark keeps 770 GB in memory and needs no more iterations at full size |
| Textbook exchange | 12 rounds of 7 s at the link's full rate, with $0.52 of requests each |
| Not counted | Disks, evaluation, a managed service's surcharge, and writing the code that streams from S3 |

```sh
pip install vowpalwabbit pyspark    # Spark needs Java 17 and 14 GB of memory.
python -m benchmarks.peers.sample
python -m benchmarks.peers.one_machine --shard-count 8
python -m benchmarks.peers.vowpal_wabbit --options='-b 24 --ftrl --ftrl_alpha 0.05 --ftrl_beta 1'
python -m benchmarks.peers.vowpal_wabbit --namespaces "$(printf 'f%.0s' {1..39})" \
    --options='-b 22 -l 0.3 --power_t 0.25 --l2 3e-4 --rank 4 -q ff'
python -m benchmarks.peers.spark --fit linear:1.5e-6:60
python -m benchmarks.peers.projection
```

The crosses use `-b 26 --ftrl --ftrl_alpha 0.015 --ftrl_beta 3 -q ua -q up -q ap`, where the
namespaces tell Vowpal Wabbit which fields describe the user, the ad and the page.
