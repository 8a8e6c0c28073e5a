# Indirect null tests are refused

**Found by:** a model that fixed related bugs.

**Symptom:** JSON lines lack a key for 1,000 rows, and the filter handles that with `nullif`, `try_cast` or a negated `OR`.
The job is refused.

**Cause:** The check for lost keys does not recognize these null tests.

**Status:** open. A fix was drafted, but not verified.

**Test:** An expected failure in `tests/data/formats/jsonl/test_json_gap_attribution.py`.
