# A chain trained again on the rows of rewritten files

**Found by:** a model that tested the operator's tools independently.

**Symptom:** After a rename, an erasure, a compaction or a restore to another bucket, a window of seven days was a warm
start on 86% trained rows. The log loss was 0.5% worse, and the gate refused the night.

**Cause:** Only a file's name and size identified its rows. The choice of the base, the chain's holdout and the gate each
had a rule of their own.

**Fix:** All three use `nightly/trained_files.py`. A file matches by its bytes, as the replacement of a day's files, or
as a copy in a table's log. Such a file may have newer rows too, which a filter such as `day >= '{date-1}'` of the base
would keep. So no more rows count than the base had, less those that the job's filter drops. For a sampled input those
count 1.5 times, so that noise does not restart a chain of single days, and a window of two rewritten days can be missed.
The cost is one pass over the local files that may be shared, and with filters up to two more samples.

**Status:** open for other rewrites. An overwritten `latest.csv` may have one new day or the last two, and the specs
cannot tell these apart. Samples of two large inputs share almost no row, so stored hashes of rows were not tried.
A `MERGE` and the commits of Iceberg may insert rows, so there only dates in the paths count.

**Test:** `tests/nightly/test_trained_files.py`, and `tests/service/submission/test_repeated_rows.py`, whose last test is
expected to fail.
