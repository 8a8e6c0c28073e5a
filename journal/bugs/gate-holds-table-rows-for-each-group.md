# The gate held the table rows of each of its 16 groups

**Found by:** a model that tested release 785eb06d.

**Symptom:** With a list feature and a table of 0.4 GB, each invocation of the gate was killed at 3,008 MB, and the
night got no verdict.

**Cause:** The gate gathered the table rows of all groups of its sample at once, and each group used most of the table.

**Fix:** It gathers the union once, and derives the working set of one group at a time from that. If those two exceed
`MAX_TABLE_ROW_BYTES` for either model, the sample is halved for both until they fit. A smaller sample has a larger
standard error, which the comparison takes into account.

**Test:** `tests/service/runs/test_comparison.py`.
