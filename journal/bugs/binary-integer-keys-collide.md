# Binary integers became one key or a missing key

**Found by:** a model that tested the fixes of the join after release 785eb06d.

**Symptom:** 101 of 30,000 rows with an 8-byte counter as their id were dropped or lost their label.

**Cause:** Printable bytes before NULs or spaces were trimmed, and then read as null markers and notations of integers.

**Fix:** Up to 4 bytes are padded only with NULs. Bytes keep their padding if the rest is a null marker, or a short second notation
of an integer. A decision for the whole column was rejected, since it would depend on the batch. Keeping all padding in up to 4 bytes
was tried first, but short text ids then missed their text.

**Open:** Two binary integers that spell the same text, such as `ABCDEFG` before a NUL and before a space, are one key. Up to 4 bytes
with spaces do not match their text. Both have expected failures beside the test. No hash of single values can fix the
first: both paddings must equal the text `ABCDEFG`, and so each other. Trimming short values would merge more 4-byte integers in the
same way. Only the whole column tells text from integers, and a source must hash its keys before any other has read its own.
A refusal of two values with one key in a batch was considered and not built: it depends on the batch, misses all other pairs, and
refuses `12` beside `12.0`, which are documented as one key. A derived `hex(id)` in both streams keeps all bytes.

**Test:** `tests/preparation/join/test_row_keys.py::test_binary_integers_have_distinct_keys`
