# A starved worker with short tasks keeps its index

**Found by:** a model that tested faults independently

**Symptom:** The only worker was stopped for 98 of every 100 ms for 45 s, and started no successor.

**Cause:** Each tick between two tasks reset the count of starved seconds, and a tick with a pending request
does not count. Invoking the successor also needs CPU time, for which it competed with training.

**Status:** open. A tick between tasks only lowers the count, and a worker that invokes its successor starts
no further task. That fixes the simulated case. The real process still started no successor within 45 s,
probably because its event loop is starved too, so that requests are pending at most ticks.

**Test:** `test_a_starved_worker_with_short_tasks_replaces_itself` and an expected failure in
`tests/simulation/test_observers.py`.
