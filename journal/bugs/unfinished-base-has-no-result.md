# A warm start from an unfinished run reads that run's result

**Found by:** a model that tested release 785eb06d, with a client that had a higher kernel version

**Symptom:** The warm start that `resume` names failed with "result.json is missing" for a job with a registry and dated
logs, or with two labels.

**Cause:** The chain's record, the inherited spellings and the level forecast all read the result of the base.

**Fix:** With `warm_start_version`, none of them does. The base's own rows count as uncertain, so they are trained again
and never held out.

**Test:** `test_warm_start_from_an_unfinished_run_trains_on_its_rows` in `tests/nightly/test_chain.py`.
