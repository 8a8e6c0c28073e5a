# `deepfm` on shards diverged after its first epoch

**Found by:** a model that tested the fixes of the [merge's stability](../merge-stability.md).

**Symptom:** On 150,000 rows with a weekly cycle, 16 shards and 5 epochs, the loss grew from the second epoch on, from 0.4 to 14.

**Cause:** The dense layers train in the first epoch only. Presumably the table then follows each round's click rate alone, through
a network whose gain the collinearities omit, and its momentum overshoots. The instability is marginal: most similar jobs were stable.

**Fix:** Later epochs have no momentum. A run of kernel version 6 keeps it. Normalized entropy without tuning (measured once each):

| Logs, shards, epochs | Before | No momentum (chosen) | Four times both collinearities |
| --- | --- | --- | --- |
| Weak signal, 16, 5 | 5.4465 | 1.0027 | 1.0050 |
| Weak signal, 12, 5 | 1.0049 | 1.0015 | 1.0044 |
| Weak signal, 24, 5 | 1.0057 | 1.0034 | 1.0063 |
| Weak signal, 16, 8, twice the learning rates | 1.0528 | 1.0465 | 1.0398 |
| Strong signal, 16, 2 | 0.8383 | 0.8370 | 0.8374 |
| Strong signal, 64, 3 | 0.8390 | 0.8382 | 0.8384 |
| An interaction, 16, 2 | 0.8076 | 0.8056 | |

Real logs were not measured.

**Test:** `test_later_epochs_of_deepfm_are_stable_under_a_weekly_cycle` in `tests/models/test_merge_stability.py`.
