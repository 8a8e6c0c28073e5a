# `init` classified columns unlike training

**Found by:** a model that tested the fixes after release 785eb06d.

**Symptom:** It listed a column of serialized lists, which training refused. It listed prices as categorical if one was
`n/a` or `inf`.

**Cause:** It had its own null markers and number pattern, and no test for lists.

**Fix:** It uses training's null markers and its classifier of lists, and accepts infinity.

**Test:** `test_serialized_lists_are_left_out` and `test_numbers_with_a_null_marker_or_infinity_are_numeric` in
`tests/service/test_init.py`.

**Cost:** `init` loads a kernel, and reads the first 1,000 strings of each Parquet column.
