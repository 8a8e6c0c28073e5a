# After a kill, a lowered cost limit stopped a run early or was exceeded

**Found by:** a model that tested the fixes of the cost limit independently.

**Symptom:** A run that was cancelled 100 s after a kill stalled at 0.4 times its lowered limit. One whose workers
were killed before their first usage entry reached 1.6 times.

**Cause:** A dead worker's usage was extrapolated up to the last control record, and one without an entry had none.

**Fix:** `resume` reads each worker's [snapshot](lowered-cost-limit-omits-requests.md). A first fix ended the extrapolation at
the launch's last sign of life. It gave 0.85 and 1.13 times the limit (measured once each), but omitted requests.

**Test:** `tests/service/runs/test_usage_margins.py`, and
`test_a_lowered_cost_limit_holds` in `tests/simulation/test_metering.py`.
