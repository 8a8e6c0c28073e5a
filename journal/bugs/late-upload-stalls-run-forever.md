# A late duplicate of an upload stalled a run permanently

**Found by:** a model that tested the emulator and several machines independently.

**Symptom:** A delayed PUT wrote the same bytes of an input again, and the run and every `resume` stalled with
"the file changed".

**Cause:** The write gave the object another ETag than the spec had.

**Fix:** The digest of
[restored-emulator-directory-cannot-resume](restored-emulator-directory-cannot-resume.md). Workers and the
gate check it themselves, so no `resume` is needed.

**Test:** `tests/protocol/test_rewritten_inputs.py`
