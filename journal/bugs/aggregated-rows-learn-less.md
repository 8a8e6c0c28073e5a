# Aggregated rows give a much worse model

**Found by:** a model that tested the served model independently.

**Symptom:** Rows that were grouped with a count as `data.weight` reached 52% of the gain of the single rows.

**Cause:** Each row gets one AdaGrad step, however many impressions it stands for.

**Status:** Fixed by [`data.weight_kind = "count"`](../weight-kinds.md). Before that key, a default of up to 32 epochs was built and undone. On five generated logs of counts, it
raised 43% to 80% of the gain to 82% to 100%. But a weight of 300 can be 300 impressions, which need the epochs, or one
sampled impression, which they overfit. 1,999 rows also took 384 rounds and 109 s.

The table compares the log loss on new rows with that of 64e03f7. The seeded jobs vary the fields, the skew, the signal and the
size, and have counts or sums of unequal weights (measured with `train_reference`).

| Choice of the epochs | Jobs | Better by over 0.001 | Worse by over 0.001 | Worst | Mean |
| --- | --- | --- | --- | --- | --- |
| 32, or fewer by the dispersion and a trial on unseen combinations | 185 | 53 | 15 | +0.038 | -0.0029 |
| Trials on one half of each weight, split by the dispersion, and scored on the other | 185 | 47 | 13 | +0.024 | -0.0028 |
| The same with 4 times the dispersion | 600 | 109 | 12 | +0.020 | -0.0023 |
| The same, with a gain of two standard errors in both halves | 600 | 62 | 6 | +0.006 | -0.0017 |

Above 64 MiB, a sample seldom has both rows of a combination, so even less is known. On 4.2 million aggregated rows, 1, 8
and 32 epochs reached 87%, 94% and 98% of the gain. A lower unit weight reached 92% there, and was worse than a constant on
a smaller input (measured).

**Test:** Those in `tests/service/submission/test_repeated_features.py` and `test_aggregated_rows.py`, and
`test_counts_in_a_large_input_give_most_of_the_gain_of_single_rows` in `tests/models/test_default_quality.py`.
