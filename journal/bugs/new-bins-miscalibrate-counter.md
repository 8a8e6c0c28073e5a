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

**Test:** `test_counter_gets_further_bins_only_once_its_range_recurs` and
`test_moved_field_is_a_clock_only_if_its_holdout_moves_on` in `tests/data/features/test_bin_choice.py`.

For the open case, `test_chain_adds_bins_for_new_ranges_in_consecutive_nights` is expected to fail.
