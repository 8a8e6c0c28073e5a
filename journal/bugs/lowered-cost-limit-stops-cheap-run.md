# A lowered cost limit stops a cheap run

**Found by:** a model that tested the core under faults independently.

**Symptom:** `resume --max-cost-usd 0.05` stalled a run that had spent $0.003 under a limit of $1.

**Cause:** The open usage entries add 6% of the limit under which they were written.

**Fix:** A `resume` that lowers the limit first reduces each open entry to its recorded usage
plus half the step between two [snapshots](lowered-cost-limit-omits-requests.md).
A first version extrapolated up to the last control record, and
stopped a run that was cancelled 100 s after a kill at 0.4 times the limit. Dropping the whole margin
would lose up to 12% of the old limit for killed workers.

**Test:** `test_a_lowered_cost_limit_holds` in `tests/simulation/test_metering.py`.
