# Negative sampling dropped the clicks of a conditional head

**Found by:** a model that tested release 785eb06d.

**Symptom:** With `negative_sampling_rate = 0.02`, the conversion head retained 56% of its gain.

**Cause:** The rate applied to the negative rows of every head, although all rows of a conditional head have a click.

**Fix:** The spec lists the conditional labels, whose heads ignore the job's rate.

**Test:** `test_negative_sampling_keeps_the_rows_of_a_conditional_head` in `tests/models/families/deepfm/test_head_quality.py`.
