# Copies of one record made a large job look sorted by its label

**Found by:** a model that tested release 4f0fb5a4.

**Symptom:** A job with `data.row_id` and one file per page type was refused if retries had repeated a clicked record
300,000 times a day.

**Cause:** A large input is sampled before the join, so its samples had the copies. They also inflated the estimated
rows and the positive rate.

**Fix:** Inspection keeps one record of each id in each sample of the training rows, and counts the others as excluded.

**Limit:** Copies that are further apart than the length of a sample still count.

**Test:** `test_copies_of_a_record_affect_neither_the_summary_nor_the_order` in `tests/data/test_row_sampling.py`.
