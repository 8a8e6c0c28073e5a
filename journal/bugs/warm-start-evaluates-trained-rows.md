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

**Status:** open if the split changes and the rows were also rewritten [without a trace](rewritten-files-repeat-rows-of-chain.md), or the ancestor was deleted
without being promoted. A filter that changes only in a date is assumed to keep the preceding rows, which holds for
dates in time order. Limiting all files to the chain's smallest fraction would cover rewritten rows. It was rejected,
because a base with a month at 0.002 would leave every later night a twenty-fifth of the holdout that 0.05 asks for.

**Test:** `tests/service/submission/test_chain_holdout.py`, whose last test is expected to fail.
