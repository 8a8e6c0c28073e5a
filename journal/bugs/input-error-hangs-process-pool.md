# An input error hangs a process pool

**Found by:** a model that tested the clients independently.

**Symptom:** One malformed row made `multiprocessing.Pool.map` over `predict` hang.

**Cause:** Two exception classes have other constructor parameters than `args`, so they could not be
unpickled.

**Fix:** The base class is unpickled without a call of the constructor, which covers every subclass.

**Test:** `tests/test_errors.py`
