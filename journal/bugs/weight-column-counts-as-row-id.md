# The weight column was taken for an undeclared row id

**Found by:** a model that tested plain use after release 785eb06d.

**Symptom:** Soft labels, two rows with the weights p and 1 - p, were refused with the advice to set `data.row_id` to
the weight.

**Cause:** A weight that is a function of the features and the label repeats only with both, like the id of a copied
row.

**Fix:** The columns that `data.weight` reads are no candidates.

**Test:** `test_weight_of_soft_labels_is_no_row_id` in `tests/data/inspection/test_row_ids.py`.

**Cost:** None.
