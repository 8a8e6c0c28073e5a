# A frozen function emulator delayed the report of a stall

**Found by:** a model that tested the core under faults.

**Symptom:** The function emulator and its workers were paused during `train`, with a stall timeout of 20 s. The stall was recorded
after 35 s, but the command exited after 142 s (measured).

**Cause:** After a recorded stall, the client asked the platform for its failures and for the exits of the workers without a deadline.
With only that fixed, the exit still took 141 s: the interpreter joined the executor thread that made six attempts to send the restart's event.

**Fix:** Both end 22 s after the stall timeout, as in a store outage, or else 3 s after the stall. A request in flight is abandoned.
Events are sent by daemon threads. The command now exits after 45 s (measured).

**Cost:** The bill that a stalled `train` prints can lack the last seconds of a worker that exits later.

**Limit:** `status` and `cancel` still wait for the timeouts of a frozen emulator, which took `status` 106 s. A short timeout was not
tried, because a loaded emulator would then lose its bill.

**Test:** `test_platform_that_stops_answering_does_not_delay_a_stall` and `test_unanswered_event_does_not_delay_the_exit_of_its_process`
in `tests/service/runs/test_worker_exits.py`
