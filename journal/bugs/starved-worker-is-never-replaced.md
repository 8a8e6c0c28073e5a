# A starved worker with short tasks keeps its index

**Found by:** a model that tested faults independently

**Symptom:** The only worker was stopped for 98 of every 100 ms for 45 s, and started no successor.

**Cause:** Each tick between two tasks reset the count of starved seconds, and a tick with a pending request
does not count. Invoking the successor also needs CPU time, for which it competed with training.

**Fix:** A tick between tasks only lowers the count, and a worker that invokes its successor starts no further
task. In the real process, requests were pending at almost every tick, because its event loop is starved too. A
tick that ends over 50 ms late therefore counts whatever is pending. Measured at 2.5% of a core: the worker
decides after 16 s, and its successor starts after 40 to 44 s.

That missed a worker whose timers are on time while every GET takes 2 s (simulated). A tick now also counts if
another thread is runnable, which a thread that waits for a response is not. Two earlier attempts
failed: counting the ticks in which a batch is being trained missed the parsing, and ignoring the polls of
background tasks reached 9.4 of the 10 s before the run ended.

**Test:** `test_a_starved_worker_with_short_tasks_replaces_itself`,
`test_a_worker_that_keeps_waking_up_late_replaces_itself` and
`test_a_starved_worker_whose_requests_are_slow_replaces_itself` in
`tests/simulation/test_observers.py`.
