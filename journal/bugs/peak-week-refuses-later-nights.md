# After a peak of traffic, the gate refuses all later nights

**Status:** open. Lower `registry.min_row_ratio` until four nights are promoted.

**Found by:** a model that ran a job with dated paths unattended. Release 785eb06d has the bug too.

**Symptom:** After four promoted days with 2.5 times the traffic, every later day is refused as partial.

**Cause:** The baseline is the median of the last 7 promoted models, and a refused night never enters it.

**Considered, not built:** The row counts equal those of a source that was added for four days and has then failed, which must be refused.
A baseline of 21 models, or one that expires, would promote that night, against the documented bound. Restarting the baseline at a manual
promotion would let one partial day that an operator has accepted admit all later ones.

**Test:** `test_usual_day_after_a_peak_of_traffic_passes` in `tests/nightly/test_input_shapes.py`, which is expected to fail.
