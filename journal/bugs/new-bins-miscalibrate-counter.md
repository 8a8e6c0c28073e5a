# New bins for a counter miscalibrated every night

**Found by:** a model that reviewed the fixes independently.

**Symptom:** With a counter as a numeric feature, the gate refused healthy nights for their calibration.

**Cause:** The [fix for constant bins](warm-start-bins-become-constant.md) divided the counter's last bin every night.
All later rows then got the weight of the night's last 200 rows.

**Fix:** A field records the range to which it has moved. If it moves again in the next night, it gets no bins until a
range recurs. The first move looks like a price step, and is still divided. If the holdout lies beyond it, the intercept
is fitted as for a timestamp. Without such a holdout, that one night keeps the noise that a first model has too. A price
that steps in two consecutive nights is a constant for one night.

A first version recorded only the last range, so a field that alternated between two new ranges stayed constant. It
records those of up to 64 consecutive nights.

Two chains of 12 nights with 3,000 rows each and the next day as the holdout, without their first nights (measured):

| Rule | Refused | Calibration |
| --- | --- | --- |
| Never divide | 0 of 22 | 0.87 to 1.16 |
| Divide every night | 5 of 22 | 0.70 to 1.28 |
| **Divide when the range recurs** | 0 of 22 | 0.87 to 1.16 |

**Test:** `test_counter_gets_further_bins_only_once_its_range_recurs` in
`tests/data/sampling/test_bin_choice.py`.

That left a price that moves in consecutive nights. Its rows can equal those of a counter in shuffled logs
whose click rate follows the time of day. The price needs bins if tomorrow's values stay in the range, and the counter
needs none, because they leave it. Three further rules were undone (measured on such chains with `holdout_fraction`,
with the calibration on independent rows):

| Rule for a further move | Moving price | Counter |
| --- | --- | --- |
| **Wait until the range recurs** | 1.154 times the best loss, 0 of 8 refused | Calibration 0.98 to 1.03. With 3,000 rows, 1 of 16 refused |
| Divide, and give later values an untrained bin | Not run | With 3,000 rows, 8 of 16 refused |
| The same, if the bins predict the labels and do not follow the rows' order | 1.009, but 7 of 8 refused, since the untrained bin has a calibration of 3.3 | 0.76 to 1.01 |
| That test without the untrained bin | 1.011, but 4 of 8 refused | 0.76 to 1.28 |

**Status:** Fixed for a price that [jumps](../input-profile.md#bins-of-a-chain), also between two earlier ranges
(`test_chain_adds_bins_for_each_range_that_it_jumps_to`). One that continues the previous night's range without a gap has
exactly the values of a counter, and gets its bins one night later.
`test_price_that_moves_to_an_adjoining_range_gets_bins_at_once` is expected to fail.
