# Some stall reports are late or misleading

**Found by:** a model that tested the system independently.

**Symptom:** With the only worker machine down, the reason suggests the quota. With a store machine other than
the first down, no stall was recorded, and the client exited after 167 s against 150. Under load, one stall came
1 s late. Hanging claim writes were once reported after 92 s against 75, and failing ones as "no worker has
started".

**Cause:** The emulator answered an invocation for which it had no machine as if the quota were full. After an
outage, a client waited up to 30 s for its workers, and 30 s for a thread that fetched the bill from a hanging store.
A listing had no timeout below 15 minutes, so `status` hung too.

**Fix:** The emulator reports that no worker machine is connected. After an outage, a client waits for its workers
until 22 s after the stall timeout, and never for that thread. A listing that lasts 10 s fails if a HEAD to its bucket
gets no response either. A timeout names its key, and a blocked worker does not advise a longer lifetime. A worker
that reaches the cost limit during its startup first finds the open round.

The table has the seconds from the fault to the exit of `train`, measured once or twice on four loopback machines with
the default timeout. The bound is 150.

| Fault | Before | After |
| --- | --- | --- |
| Both store machines are killed | 121 | Not repeated |
| Both store machines are paused | 162 | 124 |
| The second store machine is killed | 174 | 146 |
| The second store machine is paused | Not recorded, and `status` hung for over 150 s | 147 and 150, and `status` names the bucket within 60 s |
| The only worker machine is killed | Not measured | 143 |

[Another fix](second-bucket-outage-records-no-stall.md) records the stall while a bucket is down. Hanging and
failing claim writes stalled after 63 s or less, with a store error as the reason (simulated). The stall that came 1 s
late under load did not reproduce with five such clusters on three cores, apart from the delays above.

**Test:** `tests/simulation/test_diagnostics.py`, `tests/simulation/test_slow_listings.py`,
`tests/emulator/machines/test_missing_hosts.py` and `test_overdue_store_outage_waits_for_neither_workers_nor_the_bill`.
