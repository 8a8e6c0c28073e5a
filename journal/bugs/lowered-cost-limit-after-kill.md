# After a kill, a lowered cost limit stopped a run early or was exceeded

**Found by:** a model that tested the fixes of the cost limit independently.

**Symptom:** A run that was cancelled 100 s after a kill stalled at 0.4 times its lowered limit. One whose workers
were killed before their first usage entry reached 1.6 times.

**Cause:** A dead worker's usage was extrapolated up to the last control record, and one without an entry had none.

**Fix:** The [extrapolation](lowered-cost-limit-stops-cheap-run.md) ends at the launch's last sign of life, and a worker
without an entry gets one. The two runs ended at 0.85 and 1.13 times the limit (measured once each).

On loaded cores the first run still stalled at 0.40 and 0.64 times the limit. A worker's rate was its whole usage divided
by the time since its claim, which leaves out a slow start. With the recorded function time as the divisor, two such runs
ended at 1.03 and 1.06.

[Snapshots](lowered-cost-limit-omits-requests.md) have since replaced the extrapolation.

**Test:** `tests/service/runs/test_usage_margins.py`, and
`test_a_lowered_cost_limit_holds` in `tests/simulation/test_metering.py`.
