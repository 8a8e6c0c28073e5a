# `init` listed integer identifiers as numeric

**Found by:** a model that tested plain use after release 785eb06d.

**Symptom:** Identifiers stored as DECIMAL(38,0), or written by pandas as `12.0`, were binned. The AUC was 0.600 instead
of 0.848.

**Cause:** Every decimal and every text with a point counted as a fraction.

**Fix:** A decimal of scale 0 is an integer. So is a text column whose sampled values are whole and include a missing
one, which is when pandas writes integers as floats. A Parquet column that declares a float stays numeric, unless its
name ends in the word `id`.

**Test:** `test_roles_of_integers_do_not_depend_on_their_stored_type` in `tests/service/test_init.py`.

**Cost:** A whole quantity with missing values and an unknown name is now proposed as categorical, like any integer.
