# Indirect null tests are refused

**Found by:** a model that fixed related bugs.

**Symptom:** JSON lines lack a key for 1,000 rows, and the filter handles that with `nullif`, `try_cast` or a negated `OR`.
The job is refused.

**Cause:** The check for lost keys does not recognize these null tests.

**Earlier status:** open. A fix was drafted, but not verified.

**Status:** fixed. No form of expression [exempts a key](../json-keys.md) any more. `data.optional_columns` does.

**Test:** `tests/data/formats/jsonl/test_key_presence.py`.
