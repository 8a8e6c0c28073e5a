# A promotion did not restore the mirror of a rolled-back model

**Found by:** a model that tested release 785eb06d.

**Symptom:** Model 3 was rolled back, the second bucket was emptied, and the next night was promoted. After the first
bucket was emptied too, model 3 had no copy left.

**Cause:** The gate had one loop for the lineage and another for undone models, which copied only a model that had no
copy at all.

**Fix:** `restore_recent_models` treats the last 7 entries, the last 7 of the lineage and the last 7 promotions alike.
It restores one model at a time, which bounds the memory after a loss, and adds about 2 s to a gate on S3 (projected,
from about 10 sequential requests per model).

**Test:** `test_every_new_entry_restores_the_redundancy_of_the_last_models` in `tests/nightly/test_lost_buckets.py`.
