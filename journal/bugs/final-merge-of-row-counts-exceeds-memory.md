# The final merge of row counts could take more memory than planned

**Found by:** a model that measured the cost of counting rows in every job

**Symptom:** If every shard has rows of every hour, as with unsorted logs, the merge of a run with a registry, a base or a range took up to several hundred MB that the planner
omits. A plan for 300 workers had 640 MB, with 136 MB to spare. No killed worker was observed.

| Shards | Hours in each | Additional memory before | After |
| --- | --- | --- | --- |
| 300 | 768 | 372 MB | 66 MB |
| 300 | 4,096 | 784 MB | 113 MB |
| 1,000 | 768 | 1,246 MB | 179 MB |

These figures were measured on the merge alone, once each, with generated counts and full samples of 32 days.

**Cause:** `combine_shards` decoded the counts and samples of all shards into Python objects before it merged them.

**Fix:** `decode_shards` merges them in groups of 16, with the same result. The encoded payloads remain, at up to about 260 KB a shard, and the planner still omits them.

**Test:** `tests/models/evaluation/test_shard_decoding.py`.
