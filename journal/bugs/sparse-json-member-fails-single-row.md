# A record without a nested key was refused alone

**Found by:** a model that tested clients and serving independently.

**Symptom:** `predict` scored a dict without `device.model` in a batch, but not as a single row.

**Cause:** The struct of that batch lacked the field, which counted as a missing column.

**Fix:** After training on JSON, the job's members are taken from each dict. A feature that no sampled
training row lacked is still required, so that a renamed key is refused.

**Test:** `test_parsed_record_is_scored_like_its_json_text` in `tests/data/expressions/test_expression_sources.py`.
