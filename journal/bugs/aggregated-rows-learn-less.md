# Aggregated rows gave a much worse model

**Found by:** a model that tested the served model independently.

**Symptom:** Rows that were grouped with a count as `data.weight` reached 52% of the gain of the single rows.

**Cause:** Each row gets one AdaGrad step, however many impressions it stands for.

**Fix:** If most of the weight belongs to features with exactly one row for each label, tuning sets up to 32
epochs. On five generated logs of a million impressions, the defaults had 43% to 80% of the gain, 8 epochs 73%
to 91%, and 32 epochs 82% to 100% (measured, one run each). A lower unit weight alone reached 70% at best on
the first of them. The cost is the time of those epochs. A warm start gets them too, which raised its gain on new
values from 0.040 to 0.088, and by 1% to 5% on known ones. `dcn` gets up to 8, for 1.2 to 3.5 times the gain.

**Status:** open above 64 MiB, where `training.epoch_count` must be set. On 4.2 million aggregated rows, 1, 8 and 32
epochs reached 87%, 94% and 98% of the gain, which does not justify that cost by default. A lower unit weight reached
92% there, and was worse than a constant on a smaller input (measured).

**Test:**
`tests/service/preparation/test_repeated_features.py::test_counts_as_weights_give_most_of_the_gain_of_single_rows`.

For the open case, `test_counts_in_a_large_input_give_most_of_the_gain_of_single_rows` in
`tests/models/test_default_quality.py` is expected to fail.
