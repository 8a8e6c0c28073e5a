# The calibration of single campaigns

## The cause

The largest campaigns were up to 10% off. The guess was that their files are mixed badly, but rows in random order on one
shard have the same error. It has two parts. Root mean square errors of the five largest campaigns, on 32 shards and 8 seeds (measured):

| Rows | Sampling noise of the labels | The learner's own | With the second half damped by 1 |
| --- | --- | --- | --- |
| 400,000 | 4.3% | 3.8% | 2.0% |
| 3,200,000 | 1.0% | 2.3% | 1.0% |

No learner avoids the first. The second is the noise of the last steps: a frequent feature's weights remember only its last rows.

## Options

A refit of frequent weights after training would need a second evaluation round, and was not built. Longer averaging costs
quality under drift. `benchmarks/quality/segment_noise.py` gives the gain relative to one shard (measured, 3 seeds for the generator):

| Logs | 1 shard, decay over half | 32 shards | Second half damped by 0.5 | By 1 |
| --- | --- | --- | --- | --- |
| Crosses | 100.1% | 99.7% | 100.3% | 99.8% |
| Crosses with full drift | 89.0% | 101.1% | 96.6% | 91.9% |
| Frappe | 102.9% | 96.4% | 97.2% | 97.1% |
| MovieLens | 100.2% | 97.7% | 98.9% | 99.4% |

A steady click rate does not rule out drift, but a shuffled order does, and logs that are grouped by campaign are shuffled.
So only those runs average their second half, with a damping of 0.75. Holdout log loss with `shuffle = true` (measured, one run each):

| Data | 1 shard | 8 shards |
| --- | --- | --- |
| Criteo | 0.4681 to 0.4681 | 0.4689 to 0.4678 |
| iPinYou | 0.00560 to 0.00564 | 0.00560 to 0.00561 |
| Frappe | 0.1369 to 0.1262 | 0.1482 to 0.1461 |
| MovieLens | 0.5151 to 0.5148 | 0.5278 to 0.5248 |

Untuned on 8 shards, the shuffled workloads of `benchmarks/order/daily_logs.py` without drift lose up to 0.00016.

## Time order

A campaign's last rows differ from its earlier ones either by label noise or by a real change, and a difference of one or two
standard deviations gives the same logs in both cases. A rule that averages it away lags by as much when it is real. So a rule
can only trade one error for the other. The last candidate decides for each hash bucket, and averages only while the round's error is
within a number of standard deviations.

`benchmarks/quality/segment_drift.py` gives the error of the five largest campaigns against their true rates after the logs, and in
brackets the holdout gain relative to the default's (measured, 32 shards, root mean square of 4 seeds):

| Rows | Drift | The campaign's counted rate | Default | Averaged within 1 | Within 2 | Always |
| --- | --- | --- | --- | --- | --- | --- |
| 400,000 | None | 2.3% | 4.8% | 4.0% (99.9%) | 3.4% (99.7%) | 3.0% (99.7%) |
| | 0.3 | 24% | 9.0% | 8.9% (99.8%) | 9.4% (98.9%) | 11.3% (97.2%) |
| | Full | 41% | 12.3% | 12.8% (98.0%) | 13.6% (94.4%) | 16.2% (81.5%) |
| 3,200,000 | None | 1.5% | 2.7% | 2.4% (100.1%) | 2.2% (100.0%) | 1.3% (100.2%) |
| | 0.3 | 11% | 3.6% | 3.6% (99.9%) | 3.8% (99.3%) | 5.8% (97.2%) |
| | Full | 26% | 5.4% | 5.2% (98.3%) | 5.5% (95.3%) | 8.8% (81.9%) |

An error of 10% remains under every rule with 20,000 clicks and drift. Without drift, the best rule saves under 2 points, and each
saved point costs 2% to 13% of the gain under full drift. So the default stays, and `data.shuffle = true` declares that logs do not drift.
A test for drift over all features could make that choice by itself, for those 2 points. It was not built.

The expected failure is `tests/models/evaluation/test_segment_calibration.py::test_every_campaign_is_calibrated_in_time_order`.
