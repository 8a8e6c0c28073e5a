# An attached `resume` with other credentials reported a bill of $0

**Found by:** a model that tested the clients independently.

**Symptom:** On MinIO, `resume` followed a live run that another function emulator served, and reported $0. Six seconds
later, `status` showed $0.0054.

**Cause:** The client's own emulator had no invocation, so the client did not wait for the workers' reports. The bill also
dropped the function time of every usage entry, although the ledger covers only its own launches.

**Fix:** For a launch that its platform does not know, the client waits 2 s, as on AWS. A
[snapshot](lowered-cost-limit-omits-requests.md) has its launch epoch, and counts like a report.

**Test:** `tests/service/runs/test_worker_exits.py`, and
`test_bill_in_another_directory_has_the_function_time_of_a_live_worker` in `tests/platforms/test_external_store.py`.
