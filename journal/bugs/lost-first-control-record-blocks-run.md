# A run without its only control record could not be opened

**Found by:** a model that checked recorded client histories independently.

**Symptom:** Every command failed after 30 s with "control/ was written, but the store does not return it". A
half-deleted run delayed `list` as long.

**Cause:** A missing first record was always taken for a submission in progress.

**Fix:** After 4.5 s, a client looks for a version or a worker's claim. With either, the record is lost, and
counts as a stall, like a corrupt one.

**Test:** `tests/simulation/test_lost_records.py::test_run_without_any_control_record_is_stalled_and_resumes`
