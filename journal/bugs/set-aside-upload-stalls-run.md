# A slow upload of set-aside rows stalls a run

**Found by:** a model that tested the core independently.

**Symptom:** With a link of 200 kB/s and a stall timeout of 15 s, a run without faults stalled, or its attached client
replaced the fleet with "all workers died".

**Cause:** The upload was not marked as work. Once the smaller contribution was stored, the worker wrote no heartbeat,
and its transfer was no progress.

**Fix:** It is marked like the upload of an output. The other large transfers that a task waits for were already marked:
rows, inputs of merges, the parent state, the replica, the base of a warm start and the download of set-aside rows.

**Test:** `test_a_slow_transfer_of_set_aside_rows_replaces_no_worker` in `tests/simulation/test_slow_transfers.py`
