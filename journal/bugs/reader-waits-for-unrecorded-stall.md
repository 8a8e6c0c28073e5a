# iterate_versions waited forever for a run that status called stalled

**Found by:** a model that tested commit 785eb06d.

**Symptom:** After the function emulator of a run on MinIO was killed, the iterator still polled after 75 s, with a stall
timeout of 15 s.

**Cause:** It read the status only after a control record had ended the run, and no watchdog was left to write one.

**Fix:** While it waits, it reads the status every 10 s. It ends at a stall that the status derives, and after 300 s of
`is_overdue`. Ending at the first `is_overdue` was rejected, because a watchdog restarts such a run once, however late.

**Test:** `test_reader_ends_at_a_stall_that_nobody_records` in `tests/simulation/test_stall_records.py`.
