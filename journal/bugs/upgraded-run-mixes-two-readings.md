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

**Still open:** That needless refusal. The spec has none of the values that would decide it.

**Test:** `tests/released/test_changed_readers.py`, in which `test_run_resumes_if_the_changed_reader_gives_the_same_values` is expected to fail.
