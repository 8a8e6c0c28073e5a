# A Polars column of objects is hashed by addresses

**Found by:** a model that tested the clients independently.

**Symptom:** A column of `uuid.UUID` values gave an AUC of 0.5 and wrong predictions, without an error.

**Cause:** Polars exports the dtype Object to Arrow as 8-byte pointers.

**Fix:** Such a column is converted from its Python values, like a column of pandas.

**Test:** `tests/data/formats/frames/test_frame_libraries.py`
