# An ASCII locale crashed the output of a command

**Found by:** a model that tried other notations of sample files and other locales.

**Symptom:** `evaluate` ended in `UnicodeEncodeError` at the segment `café.fr` if standard output was ASCII.

**Cause:** Standard output refuses a character that its encoding lacks.

**Fix:** Such text is written with the escapes of JSON, like control characters.

**Test:** `test_characters_that_the_locale_lacks_are_escaped` in `tests/cli/test_escaping.py`.

**Cost:** None.
