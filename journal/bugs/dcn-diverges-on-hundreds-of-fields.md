# Default `dcn` diverged on hundreds of fields

**Found by:** a model that measured the memory of random jobs. Release 785eb06d has the bug too.

**Symptom:** The run failed as diverged, also if the labels had a signal. With uniform fields of 100 values (measured once each):

| Fields | Rows | Log loss, where a constant has 0.32 to 0.34 |
| --- | --- | --- |
| 100 | 5,000 | The run succeeds |
| 200 | 5,000 | 0.77 |
| 300 | 5,000 | 2.25 |
| 300 | 50,000 | 0.47 |

**Cause:** The network starts as a factorization machine on the sums of all fields' embeddings. Each embedding takes its own step
against the same error, so the logit moves in proportion to the field count times the embedding rate, which was always 0.05.
A dense rate of 0.001 or 0.0001 did not help.

**Fix:** Above 40 fields, the default `training.embedding_learning_rate` is 2 divided by the field count. A list counts as one field.
The spec stores the resolved rate, so stored runs keep theirs, and jobs of up to 40 fields keep 0.05. A warm start keeps a higher rate
of its base. Without that, a model found that a chain of 785eb06d with 152 fields lost 0.012 of normalized entropy in each of its next two nights.

**Options:** The gain is the log loss of a constant minus that of the model on independent rows. Up to 20 fields have a signal, and the
true probabilities gain 0.05 (uniform) or 0.07 (Zipf). Measured once each, on one shard:

| Fields | Rows | Values | 0.5 / √fields | 5 / fields | 2 / fields |
| --- | --- | --- | --- | --- | --- |
| 100 | 10,000 | Uniform | -0.031 | -0.031 | 0.012 |
| 120 | 200,000 | Zipf | | 0.057 (rate 0.05) | 0.060 |
| 300 | 10,000 | Uniform | -0.797 | -0.006 | 0.005 (rate 0.008) |
| 300 | 10,000 | Zipf | -0.168 | 0.005 | 0.025 (rate 0.008) |
| 300 | 150,000 | Zipf | | 0.058 | 0.060 |
| 1,000 | 10,000 | Uniform | | -0.013 | 0.000 |
| 1,000 | 10,000 | Zipf | | 0.006 | 0.011 |

5 / fields is continuous at 100 fields, but is worse in every case. 2 / fields first started there too, and now starts at 40, where it is
continuous. On 60 and 100 Zipf fields, of which 5 or all have a signal, with 10,000 and 60,000 rows and two new seeds, it beat 0.05 in all 16 jobs, by
0.005 to 0.096 of normalized entropy (measured).

**Check:** None of 72 jobs of 10,000 rows failed, on 1 and 32 shards with three seeds: 101, 200 and 1,000 fields (uniform, Zipf, or
uniform with 10% lists of 10 ids), and 1, 10 and 100 fields (uniform, with lists). Above 100 fields, the lowest gain was -0.002, on
1,000 fields. `fm` and `deepfm` finish on 1,000 fields on 1 and 32 shards. [Modules](module-diverges-on-hundreds-of-fields.md) and
[smaller losses](noise-fields-give-worse-than-constant.md) remain open.

**Test:** `test_default_dcn_does_not_diverge` and `test_default_rate_follows_the_field_count` in
`tests/models/families/pytorch/test_many_fields.py`.

**Cost:** New digests for default `dcn` jobs of over 40 fields. More than 200,000 rows were not measured.
