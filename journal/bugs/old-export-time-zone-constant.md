# A constant of an old export changed its time zone

**Found by:** a model that tested upgrades and restores independently.

**Symptom:** 18 of 48 predictions of an export with feature version 2 changed.

**Cause:** The types of an expression's columns select the rules of version 2, and a constant has none.

**Fix:** In version 2, a constant has a placeholder type, which a warm start inherits like any other.

**Test:** `test_constant_of_feature_version_2_keeps_its_time_zone_rule` in
`tests/data/expressions/test_expression_sources.py`.
