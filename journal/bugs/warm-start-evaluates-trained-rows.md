# A warm start evaluated rows that its chain had trained on

**Found by:** a model that reviewed the code and the journal independently.

**Symptom:** On 20,000 rows of unique users, a warm start that raised `holdout_fraction` from 0.2 to 0.4 reported an
AUC of 0.875 for a model that has 0.5 (measured). An ancestor without a fraction or with another hash, such as that
of 0.1.0, had the same effect, as had a `data.holdout` that named one of its training files.

**Cause:** Only the hashed fields were inherited, and only from the base.

**Fix:** Submission reads the spec of every ancestor. Each file that one of them has trained on gets a
`max_holdout_fraction`, which is 0 if the hash differs. A job is refused if no file remains, or if that file is in
`data.holdout`. If the filters differ, a sample tells in which files they keep the same rows. The cost is one
sequential GET for each ancestor, and after a change of the split one pass over the local files that may be shared.

**Later fix:** That missed rewritten files and deleted ancestors, which the [chain's record](../chain-record.md) covers.

**Test:** `tests/service/submission/test_chain_holdout.py`.
