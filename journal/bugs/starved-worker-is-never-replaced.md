# A starved worker with short tasks keeps its index

**Found by:** a model that tested faults independently

**Symptom:** The only worker had 2.5% of a core for 45 s, and started no successor.

**Cause:** Each tick between two tasks reset the count of starved seconds. Invoking the successor also needs
CPU time, for which it competed with training.

**Fix:** Such a tick only lowers the count, and a worker that invokes its successor starts no further task.

**Test:** `test_a_starved_worker_with_short_tasks_replaces_itself` in `tests/simulation/test_observers.py`.
