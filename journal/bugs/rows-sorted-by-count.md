# Rows sorted by their count gave a third of the click rate

**Found by:** a model that tested aggregated rows independently.

**Symptom:** Aggregated rows in descending order of their count had a log loss of 0.3258, against 0.2988 for a
constant. 64e03f7 had 0.3224.

**Cause:** The weight was no known sort key, so file order counted as time, and the intercept followed the last rows.

**Fix:** Aggregated rows with monotonic weights are shuffled. Other monotonic weights can be a decay, and keep their
order. In 20 seeded jobs of both directions, the loss is within 0.0007 of that of shuffled rows, instead of 0.083
(measured). [`data.weight_kind = "count"`](../weight-kinds.md) now selects this, at any size.

**Test:** `test_rows_sorted_by_count_give_the_loss_of_shuffled_rows` in
`tests/service/submission/test_aggregated_rows.py`.
