# One day of a sale made the gate refuse a week of healthy nights

**Found by:** a model that ran the nightly guide's job unattended. Release 785eb06d has the bug too.

**Symptom:** After one day with 3 times the rows and twice the click rate, 8 nights in a row were refused for their calibration. The
next one was promoted with a calibration of 1.23.

**Cause:** The refused day stays in every catch-up, where it dominates the level of all rows. The usual level did not count as new, since
the first half of the rows had it too, or it was followed only in part, since the fall was abrupt.

**Fix:** If the median day, the last day and a separate holdout are all over 20% below the level of all rows, the offset follows the median of
the three. That needs `data.time`. The third night after the sale is now promoted with a calibration of 1.09 (measured once). The two before it
are still refused, because their logs equal those of a night that lost half of its clicks.

A rise is not followed in the same way: a day that lost its clicks would then pass the gate.

The first version visited every day up to a sentinel time in the year 9999, which stalled the run. A model that tested it found that, and logs of over 112 days are now exempt.

**Cost:** If weekends have almost twice the click rate of weekdays, a job that ends on a weekday now predicts the weekdays' level instead
of the week's. That night has no forecast, because the gate would judge it by the level of all rows.

**Test:** `test_usual_level_follows_a_sale_that_dominates_the_rows` and `test_weekend_is_no_sale` in `tests/models/evaluation/test_plateau.py`.
