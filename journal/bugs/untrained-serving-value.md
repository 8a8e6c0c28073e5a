# A serving value that no training row had halved the predictions

**Found by:** a model that tested release 4f0fb5a4.

**Symptom:** `serving_values.position = 0` was accepted for logs with positions from 1 to 10. The holdout has the logged
column, so no metric showed it.

**Cause:** Submission checked only that the value can be read.

**Fix:** Inspection hashes a request without those columns, and refuses the job if a feature that they determine gets a
hash that neither the inspected rows nor the chain's profiles have. A chain that already has the value gets a note
instead, so that it continues. An exact count by the workers was rejected, because it would refuse only after the bill.

**Limit:** A value that is too rare for the sample of a large input is refused too. A column that features read only
together with a column of the request is not checked.

**Test:** `test_value_that_no_training_row_has_is_refused` and the test after it in
`tests/models/serving/test_serving_values.py`.
