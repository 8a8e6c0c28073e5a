# A holdout of copies passed if training rows shared their features

**Found by:** a model that tested the reader without having written it. Commit 4f0fb5a4 has the bug too.

**Symptom:** 40,000 holdout rows were all copies of training rows. The run succeeded if 87% of the distinct rows were unique, and failed at 93%.

**Cause:** A group of equal rows keeps only its highest label, so the copy of a negative row with a positive twin counted as a conflict of labels.

**Fix:** Only a label that no row of the group can have is a conflict. A large sampled job compares only one of 16 training rows, so a copy's match
can be its twin. There, the sample of all positive rows decides instead. That first ignored conflicts altogether, and so refused a new day of the same users if over half of
those who clicked did so again. A positive match without any positive training row now counts as one.

**Still open:** Without sampling, a holdout of which half are copies passes at 87% unique rows, because the chance matches of its new rows are conflicts.
Even a complete copy passes if a combination of features has four or more rows on average, since few of its rows then match a rare one.

**Test:** `tests/data/holdout/test_copies_among_equal_rows.py`
