# An expression's error called an intact file corrupt

**Found by:** a model that called each allowed function on text that is not ASCII.

**Symptom:** `unhex(word)` on `É` gave "corrupt or truncated Parquet data", and a `UnicodeDecodeError` on JSON lines.

**Cause:** DuckDB's message quotes one byte of the character, so its Python client fails to decode the message.

**Fix:** The query raises that message as an error of DuckDB, which names the expression.

**Cost:** None.

**Test:** `test_error_that_cuts_a_character_names_its_expression` in `tests/data/expressions/test_allowed_functions.py`.
