# A placement that starts late is underpredicted on several shards

**Found by:** a test of `fm` on eight generated days. Commit 4f0fb5a4 has it too.

**Symptom:** A placement starts on the last day, with a logit that is 4 above the others'. On 3 shards it gets 0.36 to 0.68 of its rate.
With 2M rows a day, the intercept then overpredicts all other rows 1.3 to 1.75 times.

**Cause:** The owner of `fm` and `linear` limits a weight's step in one round to a trust region of `0.6 / √fields` to `4 / √fields`, and the last day
has only the last two or three rounds. The radius cannot simply follow the evidence. A new placement often comes with a new site and a new campaign, and
each of those weights would take the whole step.

**Workaround:** With 100,000 rows a day, the calibration is 0.65 on 3 shards and 24 rounds, 0.92 with `round_count = 48`, 0.96 on one shard
and 1.17 with `deepfm` (measured once each).

**Status:** open. No fix was tried.

**Test:** `tests/models/evaluation/test_segment_calibration.py::test_placement_that_starts_in_the_last_rounds_is_calibrated_on_shards`, an expected failure.
