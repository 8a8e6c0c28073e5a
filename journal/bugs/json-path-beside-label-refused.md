# A JSON path beside the label was refused as a leak

**Found by:** a model that tested the recent fixes to tables and expressions independently.

**Symptom:** With the label `event.clicked`, a feature could not read `$.items[0].id`, `/a/b` or `utm:source`.

**Cause:** A path that was not a sequence of plain words counted as reading the whole object.

**Fix:** The keys before the first index or wildcard decide.

**Test:** `test_leading_keys_of_a_json_path_decide_whether_it_reads_the_label` in
`tests/data/expressions/test_expression_types.py`.
