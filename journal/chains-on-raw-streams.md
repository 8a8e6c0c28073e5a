# Chains on raw streams

## Problem

A row's click label is complete after an hour, and its conversion label after a week. Its record, or a duplicate, may arrive
days late. Each head must still train on it once.

## Design

The chain's record already had the trained times of each file version. It now has them for each head, by the head's index,
with the cutoffs that the run's join has committed. Times that all heads have trained on are skipped, and the reader flags
the others for each head. Storing the trained ids instead would take at least 60 GB for 5 billion rows.

The join covers the whole range, including trained times, so it finds a late duplicate. Three cases needed more:

| Case | Without a rule | Rule |
| --- | --- | --- |
| The late record has a lower time, or comes first in the listing | It wins, and is trained again | A trained record wins |
| The earlier record was listed, but only in the holdout day | The first version let it win too, which changed 1 of 7,039 clicks | Only records before the end of the trained times win |
| A late file arrives together with a compaction | It counted as a rewritten file, and 4 of 19,842 rows were trained twice | A file without a row at trained times is new |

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
change that the features explain, such as a new campaign. The right version pools the changes of the level relative to the
model, as `nightly/levels.py` does for the first label. It takes those from the gate's holdout, which has no closed
conversions, so it first needs the base's predictions on each night's closed rows.
