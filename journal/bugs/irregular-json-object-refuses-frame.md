# One irregular object made `predict` refuse a frame

**Found by:** a model that tested clients and serving independently.

**Symptom:** A frame with `[]` or a string in place of one object was refused, although its file was scored.

**Cause:** All members of all rows were converted to one type.

**Fix:** After training on JSON, only the job's members are converted. Training on such a frame still needs
one type for each column.

**Test:** `test_parsed_record_is_scored_like_its_json_text` in `tests/data/expressions/test_expression_sources.py`.
