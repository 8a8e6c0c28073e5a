# A zero-filled part of a text file lost rows

**Found by:** a model that tested input formats independently.

**Symptom:** A CSV file whose end was NUL bytes trained on 975 of 3,000 rows with exit status 0.

**Cause:** A categorical value may have any bytes, so the zeros were a part of the last value.

**Fix:** Text that ends with 16 NUL bytes, or has 4,096 in a row, is refused whatever may be skipped, because
the lost rows cannot be counted. Only one byte in 4,096 is examined.

**Earlier status:** open for a shorter run. `1,2,x` followed by 512 NUL bytes and a line feed is both a value that was padded to a
fixed width, which is valid, and a row followed by a lost sector.

**Status:** fixed. Any [run that can hide a row](../quoting.md#nul-bytes) refuses the file.

**Test:** `tests/data/formats/text/test_damaged_text.py`.
