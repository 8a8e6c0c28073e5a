# A worker that cannot reach a bucket stays billed after the run

**Found by:** a model that ran random histories (seeds 5000665, 5001182 and 5002447).

**Symptom:** The run had succeeded, and worker 0 ran on until the end of its lifetime.

**Cause:** That worker deletes the intermediate objects, for which it lists every bucket. A listing has no
timeout below the HTTP client's 15 minutes, because it may have many pages, and a worker without a task has no
idle timeout.

**Fix:** A worker gives the deletion 30 s. The run's active marker is deleted last, so the watchdog finishes
the rest within a minute.

**Test:** `test_a_worker_exits_although_its_final_sweep_cannot_reach_a_bucket`
