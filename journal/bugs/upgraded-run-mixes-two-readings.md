# A resumed run of 785eb06d mixed two readings of its rows

**Found by:** a model that tested the corrected readers on runs of release 785eb06d.

**Symptom:** With `length(query)` on a CSV with trailing spaces, the resumed run had the digest of neither release. With
such a filter, it failed because its input seemed to have changed.

**Cause:** Kernel version 6 is resumable, but the corrected readers do not depend on the spec.

**Fix:** `has_changed_reader` decides from the formats, partitions and expression types in the spec whether a correction
may apply. `resume` and the workers refuse such an unfinished run, and a warm start accepts its last version. A repair of
a finished run is still tried, since it verifies digests. Keeping the wrong readers for old specs was rejected, because
old exports need the corrections too. The cost is that a run whose values happen to be unaffected is refused as well.

A model later found that the rule missed a member below a JSON key with dots. It now covers JSON lines with a name of two or more dots.

**Since kernel version 8:** No run of an earlier version resumes, so the rule and its needless refusal are deleted.

**Test:** `tests/released/test_stream_store.py::test_unfinished_run_is_refused_with_a_warm_start_that_works`
