# Default `dcn` diverges on hundreds of fields

**Found by:** a model that measured the memory of random jobs. Release 785eb06d has the bug too.

**Symptom:** The run fails as diverged, also if the labels have a signal. With uniform fields of 100 values (measured once each):

| Fields | Rows | Log loss, where a constant has 0.32 to 0.34 |
| --- | --- | --- |
| 100 | 5,000 | The run succeeds |
| 200 | 5,000 | 0.77 |
| 300 | 5,000 | 2.25 |
| 300 | 50,000 | 0.47 |

**Cause:** Probably the embeddings of all fields correct the same error at once. On 300 fields and 2,000 rows,
`training.embedding_learning_rate = 0.01` succeeds, whereas a dense rate of 0.001 or 0.0001 does not.

**Status:** open. A default rate that falls with the field count was not tried. The error names that key.

**Test:** `test_default_dcn_on_300_fields_does_not_diverge` in `tests/models/test_default_quality.py` is expected to fail.
