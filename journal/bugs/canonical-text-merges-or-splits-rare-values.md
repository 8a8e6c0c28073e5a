# Canonical text merges or splits a few values

**Found by:** a model that reviewed the code and the journal independently.

**Symptom:** `12345.67890123` and `12345.67890124` are one category, unless a training file has both. The
float32 `0.89680123` differs from its text as a double. A binary UUID of 16 printable bytes differs from its
text.

**Cause:** A long fraction is rounded to 7 digits to undo the widening of a float32, but a float32 can need 9.
Bytes that are printable UTF-8 are read as a string.

**Status:** open. No fix was tried, since each would change the hashes of stored models. Of 1,500 random float32
values, none differed in the CSV file that pandas wrote, and 986 did after a cast to float64. Pass such
categories as strings with a prefix.

**Test:** `tests/data/features/test_value_identity.py`, expected to fail.
