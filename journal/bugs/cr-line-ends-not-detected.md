# CR line ends were missed beside line feeds in values

**Found by:** a model that tested input formats independently.

**Symptom:** A file with a line feed in a quoted column name, or with both quoted line feeds and a value such
as `55"`, was refused.

**Cause:** Detection stopped at the first line feed, and took every quote for the start or end of a value.

**Fix:** It continues after a line feed inside quotes, and a quote after a letter or digit opens no value.

**Test:** `test_cr_line_ends_are_detected_beside_quotes` in `tests/data/formats/text/test_damaged_text.py`.
