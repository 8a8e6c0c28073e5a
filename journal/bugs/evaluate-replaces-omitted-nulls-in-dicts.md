# `evaluate` gave a serving value to dicts that omit nulls

**Found by:** a model that tested the fixes after release 785eb06d.

**Symptom:** The calibration was 1.59, against 1.00 for the same records as JSON lines.

**Cause:** Dicts were filled row by row, as for `predict`.

**Fix:** Labelled dicts get the value only if all of them lack the key.

**Test:** `test_labelled_dicts_have_a_serving_value_only_if_all_lack_its_key` in
`tests/service/serving/test_evaluation_input.py`.
