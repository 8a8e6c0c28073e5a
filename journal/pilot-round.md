# The pilot round

## Problem

At 300 workers a round costs about 3.5 s and $0.065, whatever its rows. The main job took 12 rounds and retained 99.2% of the sequential improvement, and with 8 it retained 98.4%. The first rounds are spent on growing the factors from near 0, which a linearized step does slowly: after two merges of 300 shards, the model is no better than one learner after a million rows.

All figures are measured with the product's arithmetic in one process, one deterministic run each, on generated rows.

## Where the sequential start runs

| Option | Verdict |
| --- | --- |
| On the client, before the fleet | Not built. The client would download 76 to 240 MB and upload a version, and a scheduled night has no client |
| A run of one worker, followed by a warm start | Not built. Two cold starts in a row, a second run to resume and prune, and every worker downloads a whole version instead of a delta |
| Every worker repeats the same start | Not built. It saves the barriers of one round, but version 0 would depend on the input, and 300 workers would read the same keys |
| Round 1 trains sequentially in every shard, and the owners average | Built and rejected, see below |
| **Round 1 has rows only in shard 0** | It is an ordinary round, so the protocol is unchanged. The worker of shard 0 is the first to start, and the others start and prefetch meanwhile |

## Stationary rows

96M Criteo-like rows on 20 shards, so that a shard has about the main job's rows. The score uses the true probabilities, against a sequential pass with default rates. Round counts include the pilot round.

| Rounds | Design | Retained |
| --- | --- | --- |
| 12 | No pilot | 99.7 |
| 6 | No pilot | 98.2 |
| 6 | Every shard trains 400,000 rows sequentially; merged by the usual rule; by the mean | 97.8; 97.8 |
| 6 | The same with the accumulators of one learner; and initial factors 3.6 times as large | 98.2; 97.0 |
| 6 | Pilot of 500,000 rows; with twice the factor learning rate | 99.0; 98.0 |
| 6 | **Pilot of 1M rows** | 99.4 |
| 5 | Pilot of 1M rows; with the `float32` encoding | 98.8; 98.9 |

Averaging was my first guess, because it leaves no shard idle. It is worse than no start, probably because learners with the same initial factors still rotate them differently.

Each change by itself, at 5 rounds:

| Change | Points |
| --- | --- |
| **The factors' trust region doubled** | +0.35 (+0.1 at 6 rounds) |
| A last step of 0.8 instead of 0.5 | +0.1 |
| Equal rounds; rounds that grow faster | −0.1; −0.1 |
| The owners' factor learning rate times 1.5; the linear one times 1.4 | −0.1; −0.2 |

## Drift decides the schedule

Stationary rows hid a loss. With 6 growing rounds, the last two hold half of the input, and the last gets half a step. The drift column is `full-drift` on 8 shards of 2M rows, relative to 12 rounds without a pilot. All rows have the doubled trust region.

| Sizes after the pilot | Last step, momentum | Stationary | Drift |
| --- | --- | --- | --- |
| Growing (`strided`) | 0.5, 0 | 99.5 | 96.4 |
| Growing | 0.8, 0 | | 97.7 |
| 3, 5, 6, 4, 2 | 0.8, 0 | | 101.2 |
| **3, 5, 6, 4, 2** | **0.8, 0.4** | 99.3 | 102.7 |
| 25, 32, 27, 16, 5 | 0.8, 0.4 | 98.9 | 103.9 |

With 5 merges, `tapered` has the sizes 10, 12, 12, 10, 6, the nearest simple formula to the row in bold.

## Smaller jobs keep their rounds

The cells are relative to the same job without a pilot, in 12 rounds on 8 shards and in 24 on 32. The schedule is `strided`.

| Workload | 8 × 2M rows, 6 rounds | 8 rounds | 32 × 100,000 rows, **24 rounds, pilot of 10%** | Pilot of 25% | 16 rounds |
| --- | --- | --- | --- | --- | --- |
| `criteo-like` | 100.7 | 101.6 | 101.3 | 100.9 | 100.9 |
| `five-fields` | 99.5 | 100.3 | 100.6 | 100.6 | 100.5 |
| `rare-clicks` | 97.1 | 100.6 | 99.4 | 99.2 | 100.8 |
| `full-drift` | 95.1 | 97.8 | 100.8 | 100.5 | 98.5 |
| `by-campaign` | 99.5 | 100.1 | 100.9 | 99.8 | 99.5 |
| `forty-fields` | 100.1 | 100.3 | 100.3 | 100.1 | 100.1 |
| `low-skew` | 98.3 | 99.3 | 100.7 | 100.9 | 100.5 |

So fewer rounds are the default only from 4M rows a shard and 3M clicks, the size of the first study. These workloads have now decided defaults. On the retail logs of `benchmarks.order.calibration` at 32 shards, the pilot takes 96.8% to 97.2%.

## The main job

I expected the 20-shard study to carry over, and it did not. On the main job's 1.68 billion rows and 300 shards (seed 20270107), 6 tapered rounds give a holdout log loss of 0.131227, which retains 98.1%. The progressive loss hardly falls from round 3 to round 4 (0.13449, 0.13438), so the doubled trust region may overshoot there.

I then made 9 rounds the default. In an earlier study with a sequential start and 300 shards on 240M rows, 8 merges lost about 0.4 times as much as 5, which **projects** 99.2% for 9 rounds and 99.0% for 8.

That projection was wrong. Measured on 300 workers, 9 tapered rounds give log losses of 0.131111 (Parquet), 0.131109 (gzip) and 0.131101 (text), which retain 98.8%. They took 57.2 s and $0.87, 44.0 s and $0.73, and 82.8 s and $1.41, in one run each. The text run had 319 invocations, for a cause that is not known. The default is 12 strided rounds after all, the pilot round included, and `round_count = 9` selects the cheaper job.

## Ten strided rounds

`tapered` was removed afterwards, since no default job used it. Ten `strided` rounds had never been run at full size. These are measured in one process on the main job's generated rows, where 99% requires 0.131075:

| Shards | Training seed | Log loss | Retained | With a last step of 1 instead of 0.5 |
| --- | --- | --- | --- | --- |
| 300 | 0 | 0.131053 | 99.13% | 99.19% |
| 300, in the narrower grid | 1 | 0.131055 | 99.12% | 99.18% |
| 24 | 0 | 0.130980 | 99.56% | 99.62% |

Momentum in the last round gained nothing. The last step stays, because a full one was not tested on other workloads.

Two rounds fewer save a projected 5 s and $0.11 at 300 workers, and $0.006 with 24 lean ones. They cost 0.3 points here. On 8 shards of 4M rows, ten rounds have 99.4% of the improvement of twelve for `full-drift` and `rare-clicks`, 99.8% for `by-campaign` and 100.0% for `drift`. So ten rounds are the default only from a billion rows, near the measured size. The margin is thin: in the runs of twelve rounds, the three formats differed by 0.1 points. `benchmarks/calder_baseline.py` computes the sequential passes for other logs.
