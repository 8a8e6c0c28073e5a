# A late file beside more than 10 rewritten files is dropped

**Found by:** a model that tested release 785eb06d

**Symptom:** After a repartition into 16 files, `late_rows = "skip"` lost a separate late file of 2,000 rows.

**Cause:** The search for the files that sum to the trained rows varied only 10 files.

**Fix:** It meets in the middle, which covers all subsets of 32 files in an hour. Of more files, it covers consecutive
files, a few arbitrary ones (6 of 50, 4 of 200, 2 of 4,000), and their complements. Anything else counts as mixed. The
first version summed its table in Python for each hour, and made a night of 60 files take 30 s (measured).

**Test:** `test_late_files_beside_many_rewritten_files_are_trained_exactly` in `tests/nightly/test_late_rows.py`, and
`tests/nightly/test_chain_subsets.py`.
