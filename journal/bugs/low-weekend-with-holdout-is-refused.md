# A week that ends in a low weekend was refused despite a holdout

**Found by:** a model that tested the fix of [missing last labels](missing-last-labels-pass-with-holdout.md).

**Symptom:** An undated week whose weekend had 17% of the rows and 40% of the click rate failed after training, although the
holdout had the weekday rate. Release 785eb06d accepted it.

**Cause:** A holdout excused a final plateau only if it had half of the earlier rate. That limit was a guess.

**Fix:** The limit is a fifth. Normalized entropy on the next weekday, by the weekend's share of the rate, without any limit
(measured once each, `fm` on 240,000 rows):

| Signal, shards | 1 | 0.5 | 0.4 | 0.2 | 0.1 | 0 |
| --- | --- | --- | --- | --- | --- | --- |
| Strong, 1 | 0.801 | 0.809 | 0.813 | 0.825 | 0.841 | 0.876 |
| Strong, 8 | 0.801 | 0.809 | 0.812 | 0.811 | 0.813 | 0.812 |
| Weak, 1 | 0.976 | 0.977 | 0.977 | 0.978 | 0.979 | 0.983 |

The cost is that last rows which have lost up to 80% of their labels pass with a holdout. They kept 88% of the gain at least.

**Test:** `test_low_last_rows_are_accepted_if_the_holdout_has_the_earlier_rate` in `tests/models/evaluation/test_plateau.py`.
