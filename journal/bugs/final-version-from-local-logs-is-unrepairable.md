# A final version from local logs could not be repaired

**Found by:** a model that tested the nightly chain independently.

**Symptom:** `resume` said that an unchanged local file "was deleted during the run".

**Cause:** The copies of local files are deleted when a run succeeds, and nothing uploaded them again.

**Fix:** Before it starts workers, `resume` uploads each file whose copy is missing or damaged, if the local
file still has the digest in the spec. That costs one HEAD request per file. A data frame has no file to
upload again, so [its copy is kept](repair-lacks-frames-and-rewritten-logs.md).

**Test:** `tests/service/maintenance/test_repair.py::test_final_version_is_repaired_only_while_the_input_exists`
