# Chains on raw streams

## Problem

A row's click label is complete after an hour, and its conversion label after a week. Its record, or a duplicate, may arrive
days late. Each head must still train on it once.

## Design

The chain's record already had the trained times of each file version. It now has them for each head, by the head's index,
with the cutoffs that the run's join has committed. Times that all heads have trained on are skipped, and the reader flags
the others for each head. Storing the trained ids instead would take at least 60 GB for 5 billion rows.

The join covers the whole range, including trained times, so it finds a late duplicate. Four cases needed more:

| Case | Without a rule | Rule |
| --- | --- | --- |
| The late record has a lower time, or comes first in the listing | It wins, and is trained again | A trained record wins |
| The earlier record was listed, but only in the holdout day | The first version let it win too, which changed 1 of 7,039 clicks | Only records before the end of the trained times win |
| A late file arrives together with a compaction | It counted as a rewritten file, and 4 of 19,842 rows were trained twice | A file without a row at trained times is new |
| The cutoff of a second head is between a late record and the trained one | The late one wins a night later, and that head omits the row | The record that was [trained first](bugs/late-earlier-duplicate-loses-row-of-second-head.md) wins |

The counts that detect late rows in rewritten files are taken before the join, in the run that closes a row's first label.

Two copies with different times are both trained if no night's range contains both, as with ranges of one day around midnight.

The days that are trained for clicks and open for conversions are read and dropped every night: 2.86M of 3.34M rows below.
Skipping them needs a declared cutoff and would remove them from `immature_row_count`, so it was not built.

## Calibration

On streams with constant rates and 4,000 conversions a day, the conversion head is within 5% from scratch and in each later
night (`tests/nightly/test_stream_chains.py`).

The generator's streams have weekday effects. `benchmarks/stream_calibration.py` with 10M rows has about 1,100 conversions a
day. This is the mean prediction over the mean true probability on the day that each model serves, measured once each
(seed 0 with 19 days, of which the last night exceeded a timeout, and seed 1 with 21):

| Seed | Predictor | From scratch | Following nights |
| --- | --- | --- | --- |
| 0 | Conversion head | 1.009 | 1.017, 0.992, 1.082 |
| 1 | Conversion head | 0.965 | 0.901, 1.000, 0.947, 1.092, 1.081, 0.985 |
| 0 | The exact rate of the last closed day | | 0.974, 0.964, 1.096 |
| 1 | The exact rate of the last closed day | | 0.942, 1.006, 0.949, 1.115, 0.919, 1.047 |
| 0 | The exact rate of the last closed week | | 0.992, 0.963, 1.045 |
| 1 | The exact rate of the last closed week | | 0.969, 0.991, 0.954, 1.062, 0.982, 1.013 |
| 0 | Click head | 1.043 | 1.004, 0.980, 1.086 |
| 1 | Click head | 1.001 | 0.983, 0.965, 0.996, 1.077, 1.047, 0.944 |

The chain has no bias from open windows: the mean of its nine nights is 1.011. But five of them miss 5%, with a root mean
square error of 6.2%. A night fits its intercept to one day, and that day's own rate has an error of 6.7%. The weekday
feature does not help, since it is constant within a night: without it, seed 0 gives 0.977, 0.964 and 1.072.

A week's rate would have 3.5%. Pooling the raw rates of seven nights was rejected, because it would undo for a week any
change that the features explain, such as a new campaign.

## A history of daily levels

The gate's [changes of the level](chain-level.md) could be extended to conversions, but they need three weeks of nights, and they
miss the larger error. The model from scratch of seed 1 has a calibration of 1.03, 0.97, 0.92, 0.96, 0.95, 1.02 and 1.10 on the
seven weekdays of its own training rows, and the same a week later. A weekday's embedding is trained for one day, and then
the other parameters move for six. Only the final model's predictions on rows of the serving weekday show that.

So each run passes on 512 sampled rows per weekday and label, the *probes*, and each day's level as the mean prediction on them
of a model that fits the day. A later run scores the probes, which gives the offset with which its own model would fit each of
the last 35 days. The probes' sampling noise cancels, except in the difference between two models. A change that the features
explain moves no offset. Gaussian processes with a weekday effect, a random walk and independent days forecast the serving day.

Root mean square errors with 3% noise a day, in the second and the fourth week of closed days
(`benchmarks/order/delayed_level_rules.py`, simulated):

| Levels | Last day | Last week | Forecast |
| --- | --- | --- | --- |
| Constant | 2.9%, 2.9% | 1.1%, 1.2% | 1.4%, 1.1% |
| Weekday effects of 3.5% | 6.0%, 5.9% | 3.7%, 3.6% | 2.6%, 1.7% |
| Weekends of 25% | 13.6%, 14.0% | 11.3%, 11.4% | 4.2%, 1.8% |
| A daily fall of 1% | 8.7%, 8.1% | 11.2%, 10.8% | 11.0%, 8.6% |
| A step of 25% in the second week | 20.2%, 3.0% | 22.2%, 1.2% | 20.8%, 2.3% |
| Independent days of 10% | 14.1%, 14.9% | 10.4%, 11.5% | 11.9%, 11.1% |

No rule sees a change within the open week, and none extrapolates a trend. The first prior allowed weekday effects of only
0.15, and so took a first weekend of 30% partly for noise (1.07 in `tests/nightly/test_level_history.py`, now 1.01).

The first forecast left most of those stale embeddings in place (0.916, 0.968, 0.945, 1.023 and 1.057 for seed 1), because they
vary smoothly with their age, and the random walk explained them. The processes now also run with half or all of the model's own
weekday differences removed. Measured once each, and only seed 1 decided anything:

| Seed | Head | From scratch | Following nights |
| --- | --- | --- | --- |
| 0 | Conversions | 1.005 | 1.049, 0.980, 0.984, 1.005, 0.970, 0.974 |
| 1 | Conversions | 0.975 | 0.926, 0.970, 0.949, 1.035, 1.023, 1.013 |
| 2 | Conversions | 0.983 | 0.980, 0.982, 1.015, 1.006, 0.964, 0.993 |
| 0 to 2 | Clicks | 0.989 to 1.020 | 0.966 to 1.007 |

The error of the conversion head falls from 6.2% to 3.0%. Two of 21 nights still miss 5%. For both, the only closed day of that
weekday had 4% fewer conversions than its true probabilities predict, and one of the newest days 7% fewer.
`tests/models/evaluation/test_offset_forecast.py::test_every_forecast_is_within_5_percent` is an expected failure for such
noise, a trend and a step.

The benchmark also found that the gate refused these chains. It compared the rows of the largest head with the new time of all
heads together, which is two days a night.

## More conversions

With `--row-count 30000000`, a day has about 4,000 conversions, and its own labels have 1.6% of noise. The seeds 12 and 13, which
decided nothing, then have all 14 nights within 5% (measured):

| Conversion head | From scratch | The 12 following nights |
| --- | --- | --- |
| On the complete labels | 1.001, 0.974 | 0.963 to 1.038 |
| On the true probabilities | 1.004, 0.998 | 0.971 to 1.007, with a mean of 0.994 |

So the earlier misses fit sampling noise, and no rule changed.
