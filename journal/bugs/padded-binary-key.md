# A padded binary key differed from its text

**Found by:** a model that tested release 785eb06d.

**Symptom:** Only ids that filled their fixed width matched.

**Cause:** Spaces were trimmed only from strings, and NULs never.

**Fix:** Both are trimmed from strings and from bytes that are text. 16 bytes must be ASCII for that, so a UUID keeps its last
bytes.

**Test:** `tests/preparation/join/test_row_keys.py::test_padding_is_ignored_in_text_and_in_bytes`
