# A large holdout exhausted a worker's memory

**Found by:** a model that tested the workers independently.

**Symptom:** With 400,000 training rows and 20 million holdout rows, every evaluation was killed at 1,769 MB.

**Cause:** The fraction of fingerprints that is kept followed from the training rows alone.

**Fix:** A sample halves its own fraction whenever it exceeds a fixed count, and two samples are compared at
the lower fraction. So no estimate of a row count affects the bound.

**Test:** `tests/data/holdout/test_holdout_overlap.py`.
