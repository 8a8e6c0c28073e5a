# The model of a sale stayed served

**Found by:** a model that ran nightly jobs unattended. Release 785eb06d has the bug too.

**Symptom:** The click rate rose to twice the usual one over three promoted nights, and fell back in one. The gate refused every later night, and
three weeks later the served model still had a calibration of 1.95.

**Cause:** `registry.max_incumbent_calibration_ratio` took the incumbent's level for the only healthy one, and a refusal never replaces the incumbent.

**Fix:** An entry stores the rate that its model predicts for each label. If the incumbent exceeds the bound, but a third of the last 28 models have
the holdout's rate, the gate uses their calibration instead. That also applies to the training rate of a label without closed holdout rows. One matching
model would not do, because a night that lost half of its clicks can have the level of a low weekend. The first usual night is now promoted (measured
once each, with dated paths and with a range).

A model that tested this fix found that weekends are a third of a young registry, so that lost clicks passed. Another found the same for three low days in every
week. The matching models must now be of four days of the week.

**Still open:** A sale in a chain's first four days, and one of an hourly or a weekly job, need `registry promote`. The original case had only two usual nights, so it is
one of them, and passes with four. The test has it as an expected failure.

**Cost:** Lost clicks pass if they return the rate to that of a third of those models, so the promoted model has a recently served level. Entries of
earlier releases have no rate and do not count. A lasting step to a level that is really new still needs `registry promote`.

**Test:** `tests/nightly/test_usual_rates.py::test_step_passes_only_back_to_the_usual_rate`
