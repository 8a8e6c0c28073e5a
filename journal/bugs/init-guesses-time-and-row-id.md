# `init` joined on a date, and took a counter for the row id

**Found by:** a model that tested `init` without having written it.

**Symptom:** With an epoch or text time beside a `dt=` partition, the printed job had `time = "dt"` and trained on 325 of 7,691 clicks.
With two servers that each number their rows in a column `id`, it had `row_id = "id"` and dropped half of 10 million rows as duplicates.

**Cause:** Both were guesses of a meaning. The time was the first of a ranking that included dates, and the id was accepted if a sample had no collision.

**Fix:** A date is no candidate, and the key stays open, with a comment, unless exactly one column is. Only a name such as `impression_id` is trusted beyond the sample,
and only if its values are no counter: a `row_id` that restarted in each of 30 files lost 11.6M of 12M rows. Comparing the first rows of files would miss a daily restart among thousands of files.

A job that declares such a date is now refused by the join, if its window is under a day and misses most matches.

**Test:** `tests/service/test_init.py` and `tests/preparation/join/test_join_refusals.py`
