# A feature could read the label through its parent

**Found by:** a model that tested tables independently.

**Symptom:** A feature of all entries of the map that holds the label gave an AUC of 1.0 on random labels.

**Cause:** Columns were compared with the label by equality.

**Fix:** Each use of a column is extended by the literal keys that follow it, and is refused if it contains
the label. So `event['slot']` stays valid. The check applies to jobs and not to stored exports.

**Test:** `test_feature_must_not_read_the_whole_parent_of_the_label` in
`tests/data/expressions/test_expression_types.py`.
