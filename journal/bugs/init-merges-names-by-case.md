# `init` merged names that differ in letter case

**Found by:** a model that tested plain use after release 785eb06d.

**Symptom:** With the columns `clicked` and `Clicked`, `--label clicked` printed the other one as the label.

**Cause:** The columns were keyed by their folded names.

**Fix:** They are keyed by their exact names, and training's `ColumnFinder` finds the label.

**Test:** `test_columns_that_differ_in_letter_case_are_distinct` in `tests/service/test_init.py`.

**Cost:** None.
