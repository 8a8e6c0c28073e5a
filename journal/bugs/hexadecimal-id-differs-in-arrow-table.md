# Hexadecimal identifiers differed in an Arrow table

**Found by:** a model that tested serving independently.

**Symptom:** All predictions differed between a file with `0x1a` and the table that Arrow reads from it.

**Cause:** Arrow reads the text as the integer 26, which has another token.

**Fix:** Numbers are refused in a frame if the column's training text had a `0x` value. Hashing `0x1a` as 26 was
rejected, because it would change the hashes of every such chain.

**Test:** `tests/data/features/test_frame_spellings.py::test_frame_that_has_lost_a_spelling_is_refused`.
