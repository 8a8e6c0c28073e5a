# A run on a frame or on a rewritten log cannot be repaired

**Found by:** a model that fixed a related bug.

**Symptom:** After damage to the final version, `resume` says that the frame was deleted, or that a log with the
same bytes has changed.

**Cause:** The copy of a frame is deleted when its run succeeds. A log with an `s3://` URL is identified by its
ETag, which a restore can change.

**Fix:** Each case has its own evidence that the bytes are the original ones.

- The sweep keeps the copy of a frame, and only `prune` deletes it. That costs the storage of one Parquet file.
- For a log, `resume` computes the original ETag from the restored bytes: their MD5, or that of their
  parts' MD5s for up to 32 part sizes with the recorded part count, in one pass. A marker tells the workers and the gate. That
  costs one HEAD per log in each `resume`, and a read of each log that has another ETag.
- The emulator's ETag starts with the XXH3 of the upload, which an extended attribute keeps. That costs a hash per
  write and a system call per listed or read object.
- The repair of a run that has succeeded reads any log of the same size if the replayed manifests are intact, because
  their digests detect another model. A first version [gave a wrong model](repair-on-replaced-log-changes-later-result.md)
  later, so such a worker stores nothing that those digests do not cover.

**Status:** open for an unfinished run, or a lost result or manifest, if the original ETag is opaque, as with SSE-KMS. After one of two
rounds, the log `AB` that was restored and the log `AC` of the same size have the same listing, and reproduce all
that the run has stored, since nobody has read `B`. The first must resume, and the second must stall. A digest at
submission would make the client download every log.

**Test:** `tests/service/maintenance/test_repair_inputs.py`, `tests/service/submission/test_restored_logs.py`.

`tests/service/runs/test_replaced_logs.py` covers repairs. For the open case,
`test_cancelled_run_resumes_on_a_restored_log` is expected to fail with a hard link.
