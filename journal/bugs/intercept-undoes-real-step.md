# Without a holdout, the intercept undoes a real step

**Found by:** a model that tested the served model independently.

**Symptom:** After a lasting rise of 40% three days before the end, the calibration is 0.78.

**Cause:** An abrupt change in the last third counts as part of a cycle.

**Status:** a limit. Eleven ordinary days and a sale of three days give the same rows. Following the step would
give that input a calibration of 1.4, where the level of all rows gives 1.09. A holdout of the next day tells
the two apart, and is then followed. An attempt without the allowance for abrupt changes took the step from 0.77 to
1.03, the sale from 1.09 to 1.45, and one ordinary week that ends on Sunday from 1.00 to 1.38 (measured on generated
logits).

**Test:** `tests/models/evaluation/test_intercept.py::test_late_rise_without_a_holdout_counts_as_a_sale`.
`test_offset_follows_a_lasting_late_rise_without_a_holdout` in that file is the expected failure.
