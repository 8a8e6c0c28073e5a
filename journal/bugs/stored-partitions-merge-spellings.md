# The partitions `NA` and null of Polars became one category

**Found by:** a model that tested the clients.

**Symptom:** After training on `write_parquet(partition_by="region")`, both had the prediction 0.21 instead of 0.42 and 0.03. So did `01234` and `1234`.

**Cause:** Polars also stores the column in each file. Only a table's stored column counted as a partition, so each file was a separate writer with one spelling.

**Fix:** A stored string column of Parquet is a partition too if its sampled rows have exactly the value of its directory. Files whose directory has
another value remain separate writers, whose `7` and `7.0` are one category.

A chain of an earlier release continues, and keeps its merged category until it trains from scratch.

**Test:** `tests/data/features/test_stored_partitions.py`.
