# A chain trained again on the rows of rewritten files

**Found by:** a model that tested the operator's tools independently.

**Symptom:** After a rename, an erasure, a compaction or a restore to another bucket, a window of seven days was a warm
start on 86% trained rows. The log loss was 0.5% worse, and the gate refused the night.

**Cause:** Only a file's name and size identified its rows. The choice of the base, the chain's holdout and the gate each
had a rule of their own.

**First fix:** A file matched by its bytes, as the replacement of a day's files, or as a copy in a Delta Lake log. That
missed a `MERGE`, Iceberg, and an overwritten `latest.csv`, which may have one new day or the last two. Samples of two
large inputs share almost no row, so stored hashes of rows were not tried.

**Fix:** The [chain's record](../chain-record.md) has the times of trained files, and their replacements inherit them.
Without a time, the warm start is refused and names `data.time`.

**Test:** `tests/nightly/test_chain_matching.py`, `tests/nightly/test_random_chains.py` and
`tests/service/submission/test_repeated_rows.py`.
