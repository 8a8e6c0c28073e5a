# NumPy values in a `dict` job became strings

**Found by:** a model that tested plain use after release 785eb06d.

**Symptom:** `np.False_` reached a builder as `"False"`, which is true, so another architecture trained. A learning rate
from `np.logspace` was refused as a string.

**Cause:** Every type that msgspec does not know was converted with `str`, which is meant for paths.

**Fix:** NumPy numbers and Booleans become Python's, and arrays become lists. A float32 keeps its shortest decimal, so a
serving value has the same text as before. `item()` on every scalar was rejected, because it turns a `datetime64` in
nanoseconds into an integer.

**Test:** `test_numpy_value_equals_its_builtin_value` in `tests/config/test_job.py`.

**Cost:** None.
