# An advancing PyTorch task counted as stalled

**Found by:** a model that tested stalls independently.

**Symptom:** A task that finished a step every 0.5 s stalled the run after 40 s.

**Cause:** A worker recorded progress once per batch of the reader, which can hold hundreds of steps.

**Fix:** Each finished minibatch records progress, in training and in evaluation.

**Test:** `tests/models/families/pytorch/test_served_model.py::test_each_step_within_one_batch_counts_as_an_advance`.
