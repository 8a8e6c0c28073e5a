# A real fall of the click rate counts as late labels

**Found by:** a model that tested the served model independently.

**Symptom:** After a lasting fall of 60% on the last day, which the holdout has too, the calibration is 2.53.

**Cause:** The test for incomplete labels precedes the one that reads the holdout.

**At a154f47:** open. Two inputs have the same distribution and need different answers. In one, the rate falls to
40% on day 14. In the other, the rate is constant, but 60% of the conversions come from a partner's report
that is two days late, so day 14 and the holdout both have 40%. Letting the holdout decide would give the
second a calibration of 0.4 that no metric shows. As it is, the holdout's calibration of 2.5 is reported.
An attempt let a holdout decide if its level is within 20% of the last cell's. The first input went from 2.46 to 1.19,
and the second from 1.00 to 0.48 (measured on generated logits).

**Status:** fixed by [`data.label_delay_seconds`](../label-maturity.md), without which the step is refused.

**Test:** `tests/models/evaluation/test_plateau.py`.
