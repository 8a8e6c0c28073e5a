# The intercept

## The problem

Training in time order ends at the level of the last hours. The bias is constant, but frequent features
move together and act as an intercept. On two weeks with a weekly cycle, the model overpredicted a later
week by 51%, and with labels that arrive a day late it predicted a third of the true rate. Shuffling
removes both errors, and loses about half of the gain under drift.

All figures are measured on generated logs (`benchmarks/order/daily_logs.py`). A calibration is the mean
prediction over the true rate of rows that come after the holdout.

## Options

The rule was chosen on seeds 101 to 109, with 8 shards and 2 or 3.4 million rows, from stored logits.

| Logs | No fit | All training rows | The holdout alone | Chosen | Chosen, no holdout |
| --- | --- | --- | --- | --- | --- |
| Weekly cycle, ends on Sunday | 1.51 | 1.00 | 0.88 | 1.00 | 1.00 |
| The same with a Sunday holdout | 1.57 | 1.00 | 1.31 | 1.00 | 1.00 |
| One week | 1.79 | 1.01 | 0.87 | 1.01 | 1.01 |
| Late labels | 0.33 | 0.93 | 1.01 | 0.99 | 0.99 |
| Both | 0.61 | 0.95 | 0.88 | 0.96 | 0.96 |
| Retail, 3 seeds | 1.02 to 1.13 | 1.00 to 1.01 | 0.95 to 0.97 | 1.00 to 1.01 | 1.00 to 1.01 |
| Full drift, 9 seeds | 0.93 to 1.07 | 0.63 to 1.31 | 0.98 to 1.02 | 0.97 to 1.02 | **0.91 to 1.07** |
| Falling trend | 1.04 | 1.21 | 1.02 | 1.03 | **1.06** |
| A step 7 days before the end | 1.04 | 1.16 | 1.02 | 1.02 | **1.06** |
| A step 3 days before the end | 1.05 | 0.81 | 1.00 | 0.99 | **0.81** |
| Weekly cycle and a trend | 1.47 | 0.85 | 0.88 | **0.85** | **0.85** |

No fixed choice works, so the rule asks whether the level at the end is *new*. It divides the rows into 112
cells and compares observed with predicted positives in sliding windows of 8 cells. A level that the first
half of the logs had too belongs to a cycle, and the fit on all rows stands. A new level is followed if the
holdout has it too, or without a holdout, if it came gradually. A last cell that lacks 30% of its positives
means incomplete labels. That test comes first, because the holdout of such logs is often incomplete too.

The bold cells are misses. Without later rows, a recent step looks like a weekend, and the drift generator
changes fastest in its last rows. A trend that is smaller than the cycle is not seen. A real, sudden fall of
30% in the last days counts as incomplete labels until it fills a quarter of the logs.

## Wrong guesses

- **Never use the holdout.** That would keep its metrics independent, but only the holdout brings full
  drift within 5%. It moves one parameter, by at most 1.5 times what the last training rows show, and not at
  all unless those differ significantly. `basis` says when it did.
- **Detect drift from the fit on old rows.** The calibration slope of the first quarter over that of the
  last was 0.82 to 0.95 under full drift and 0.92 to 1.04 without, because the model has trained on these rows.
- **Bound the choice by the unfitted intercept.** Under drift, the best offset was up to 0.08 beyond it.
- **Require a significant holdout.** A small one then vetoed a clear trend. It is now weighted by its size.
- **Shift the metrics from bin centers.** Segments were off by 5 parts in a million. One more byte per bin
  holds the mean position, which brings them within one.

The sample's labels were not tried as evidence: at a click rate of 0.3%, a window of it has 85 positives. So
each sampled row carries the exact sums since the previous one, for 1.5 ns per unweighted training row.

## Weights

The sampled rows have been trained on, so each has moved its own logit toward its label, in proportion to its
weight. Those moves cancel only if both classes have the same weights. Calibration on new rows of default `fm`
jobs, one run each, when the negative weights are scaled by a power of the sampling rate for the fit:

| Logs | Kept negatives | No fit | Power 0 | Power 0.5 | Power 1 (chosen) |
| --- | --- | --- | --- | --- | --- |
| `generate`, 1 million rows | 10% | 0.975 | 1.077 | 1.035 | 0.970 |
| | 2% | 0.962 | 1.198 | 1.113 | 0.993 |
| Criteo sample, 55,000 rows | 10% | 1.004 | 1.141 | 1.063 | 0.996 |
| | 2% | 1.101 | 1.251 | 1.102 | 1.010 |
| 20,000 users, 500,000 rows | 10% | 1.001 | 1.067 | 1.037 | 0.989 |
| | 2% | 0.992 | 1.120 | 1.069 | 0.999 |

Three epochs on a tenth of the Criteo sample's negatives overfit so much that 1.50 falls only to 1.24.

The correction assumes that the logits have the right spread. On counts with a Zipf distribution, where the
model underfits, it turned 1.01 into 0.97. So the offset is limited to what is no worse than 0 if the
correction is too large by 0.04.

## Cost

The fit adds no request and no round. Each evaluation task returns 17 bytes per sampled row, 6.8 MB in all.
The commit fits in 0.19 s, and decodes 300 holdout histograms once (0.5 s) instead of twice (1.1 s). It also
computes the digest, which shard 0's evaluation task did before.

## Warm starts

A warm start continues from the last version without the offset, and fits its own. Adding the offset to the
constant bias was rejected without a measurement: logs that end at an evening peak give an offset of the same
sign every night, so the bias and the weights of old features would grow apart without bound.

A chain that trains on one day each night has that day's level: 0.88 to 1.29 on a later week. Carrying the
levels of earlier nights along the chain was not tried.

## The gate

A model with the right weekly mean has a calibration of 0.75 on a Saturday, so the bound of 1.25 refused
healthy nights. The bound now applies beyond the incumbent's calibration on the same rows, or for a first
model, beyond the range of its training windows. That range is not used with an incumbent, because a day of
lost labels would widen it. The log loss ratio is waived if it holds once both models have their best
intercept. The price is that a loss of less than a fifth of the training clicks passes.
`benchmarks/order/nights.py` runs fourteen nights.
