# A paused scoring worker added its part to the next output

**Found by:** a model that tested the core under faults.

**Symptom:** A worker was paused at the write of a part, while its run was cancelled and another run filled the emptied URL.
The output then had every row twice.

**Cause:** The worker's exit on the cancellation ended the task before its check of the owner and its deletion.

**Fix:** An exiting worker gives each write and its check 3 s, within its lifetime. The deletion is repeated meanwhile: with a
single one, the first attempt arrived just after it, and the script still failed.
That left the part if its worker was killed in between, if a request arrived after the deletion, and on AWS, where the role may not
delete under `--scores`. `verify` reports such a part.

**Second fix:** A part at a URL is a multipart upload. The worker reads `_RUN` after it has created the upload, and before it sends the
bytes. `score` and `resume` abort the incomplete uploads of parts after they have written `_RUN`. So either the worker sees the new
owner, or its upload is aborted, or it completes before the abort, and the new run refuses the foreign file. An abort is always safe,
because a worker of the owner repeats its upload.

| Option, rejected by reasoning | Reason |
| --- | --- |
| Names without the run's id, which the next owner occupies | The earlier run may have more parts |
| An empty placeholder, replaced with `If-Match` | A late placeholder stays, and pyarrow refuses an empty file. The emulator lacks that condition |
| A hidden object in the prefix, and then CopyObject | The role would need the right to delete there, and the emulator cannot copy |

`_SUCCESS` remains a create-only write, since a multipart upload of obstore would replace that of the next owner. A late one cannot
enter a complete output. Before that, its writer deletes it, or else the next run fails and names it.

**Cost:** Two more PUTs and two more GETs or HEADs for each part of up to 48 MB, and two listings of the bucket's uploads (from the code).
That projects to about 4% of a scoring run's bill. The role needs `s3:AbortMultipartUpload`. A client that may not list or abort uploads
proceeds with a note, and has only the first fix, as has a store without `RevocableWriter`. A cancelled run can leave incomplete uploads.

A model measured 13% to 20% more on one small run.

**Third fix:** After a restart, MinIO omits the earlier uploads from the listing of a bucket, and lists them only by their whole key, which
has the id of the earlier run. So a completion that was delayed across a cancellation, that restart and the next run still arrived.
Now a worker writes an empty marker with the part's name to the store, after it has created the upload and before it reads `_RUN`. The next owner
lists the markers of its URL, and then the uploads of each such key. Each attempt has its own marker, so a duplicate that succeeds deletes no marker of a paused worker.
That costs one more PUT and one DELETE for each part, and two more listings for each run (from the code). A killed worker leaves an empty marker until
its run succeeds, the next `score` or `resume` at its URL, or a `prune --all` over a day later, when no worker can be alive.
`test_upload_from_before_a_restart_of_minio_adds_no_part` restarts a real MinIO during the pause.

**Still open:** The markers are in the first bucket of the earlier run's store, so a run of another store does not find them after such a restart.
The two runs share only the URL's prefix, which the user has emptied. MinIO then offers no request that reveals the upload without its key, and a run must
write nowhere else in that bucket. `verify` reports the part. That case of `test_upload_that_the_listing_omits_adds_no_part` is expected to fail.

**Test:** `tests/service/serving/test_late_score_parts.py` pauses a writer after each check of the owner, on the emulator and on MinIO, and
lets it delete nothing. It replaces an expected failure that repeated a plain create, which no worker sends there any more.
`test_exiting_worker_removes_its_late_part_from_the_next_output` and `test_verify_reports_a_part_of_another_run_at_the_url` in
`tests/service/serving/test_score_ownership.py` cover the first fix.
`test_prune_all_deletes_only_expired_upload_markers` in `tests/service/maintenance/test_every_object.py` covers the markers' deletion.
