# A task of one row failed a module with batch normalization

**Found by:** a model that tested serving independently.

**Symptom:** The run failed with "Expected more than 1 value per channel".

**Cause:** Leftover rows join the last minibatch, but a task with one row has no other.

**Fix:** For that one step, batch normalization uses its running statistics.

**Test:** `tests/models/families/pytorch/test_served_model.py::test_task_of_one_row_trains_a_module_with_batch_normalization`.
