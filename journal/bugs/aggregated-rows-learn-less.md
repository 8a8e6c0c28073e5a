# Aggregated rows gave a much worse model

**Found by:** a model that tested the served model independently.

**Symptom:** Rows that were grouped with a count as `data.weight` reached 52% of the gain of the single rows.

**Cause:** Each row gets one AdaGrad step, however many impressions it stands for.

**Fix:** If most of the weight belongs to features with exactly one row for each label, tuning sets up to 32
epochs. On five generated logs of a million impressions, the defaults had 43% to 80% of the gain, 8 epochs 73%
to 91%, and 32 epochs 82% to 100% (measured, one run each). A lower unit weight alone reached 70% at best on
the first of them. The cost is the time of those epochs. An input above 64 MiB, a warm start and `dcn` still
need `training.epoch_count`.

**Test:**
`tests/service/preparation/test_repeated_features.py::test_counts_as_weights_give_most_of_the_gain_of_single_rows`.

For the open case, `test_counts_in_a_large_input_give_most_of_the_gain_of_single_rows` in
`tests/models/test_default_quality.py` is expected to fail.
