# An earlier release's emulator cannot resume a run that was uploaded to this one

**Found by:** a model that repeated the test of [a new worker on an old run](new-worker-commits-to-old-run.md).

**Symptom:** `resume` stalls with "the file changed during the run".

**Cause:** The emulator had begun to put a digest into every ETag. The spec records the ETags of uploaded local files, and
an earlier emulator computes other ones.

**Fix:** Objects under `runs/` keep the earlier form. Only logs need a digest to prove a restore.

**Test:** `test_object_of_a_run_has_the_etag_form_of_earlier_emulators`
