# `init` listed integer identifiers as numeric

**Found by:** a model that tested plain use after release 785eb06d.

**Symptom:** Identifiers stored as DECIMAL(38,0), or written by pandas as `12.0`, were binned. The AUC was 0.600 instead
of 0.848.

**Cause:** Every decimal and every text with a point counted as a fraction.

**Fix:** A decimal of scale 0 is an integer.

**Still open:** A float stays numeric, unless its name ends in the word `id`. Taking whole text values beside a missing one for integers was
undone: it made a quantity such as `dwell_ms` categorical, with an AUC of 0.518 instead of 0.810. The values cannot tell the two apart.

**Test:** `test_roles_of_integers_do_not_depend_on_their_stored_type` in `tests/service/test_init.py`, whose text case is expected to fail.
