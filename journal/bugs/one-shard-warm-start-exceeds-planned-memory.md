# A warm start with fewer shards held its new slice twice

**Found by:** a model that tested release 785eb06d.

**Symptom:** With 100 million parameters, a base of four shards and one new shard, every worker of 1,856 MB was killed
in the first merge.

**Cause:** `ReslicedBase` held the converted parts of all slices of the base beside their concatenation.

**Fix:** Each part is converted in small blocks and appended to one growing buffer.

**Test:** `tests/models/test_reslicing.py`.
