# An invalid serving value was refused only by the trained model

**Found by:** a model that tested the clients.

**Symptom:** A job with `serving_values.price = "abc"` for a numeric feature trained and could be promoted. Its model then refused
every request without `price`, and blamed a partition directory. So did 0.5 for an expression's integer input, and milliseconds for a time in seconds.

**Cause:** Training never reads the values, and their types follow from the inspection.

**Fix:** After the inspection, `check_serving_values` reads one row without these columns with the reader of predictions, so there
is no second rule. It refuses a value only if the same row is accepted with a missing value instead. The check is no part of
decoding, so stored specs and exports still open.

**Limit:** A value that an expression reads together with another column is [not checked](guarded-cast-refuses-serving-value.md).

**Test:** `test_submission_refuses_exactly_the_values_that_the_export_would` in `tests/models/serving/test_serving_values.py`.
