# The date of a model that was promoted again could not be repeated

**Found by:** a model that tested the operator's commands. Release 785eb06d did not have the bug.

**Symptom:** After nights A, B and C, a rollback to A and `registry promote` of C, the gate refused every new run of C's date:
it "continues from model 2, which was rolled back".

**Cause:** Such a run starts from C's base, B. The gate looked for B in the lineage, which has only A and C.

**Fix:** The base of a model in the lineage counts too, because that model has its weights.

**Test:** `test_date_of_a_model_that_was_promoted_again_after_a_rollback_is_repeated` in `tests/nightly/test_chain.py`.
