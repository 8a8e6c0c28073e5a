# Canonical text merges or splits a few values

**Found by:** a model that reviewed the code and the journal independently.

**Symptom:** `12345.67890123` and `12345.67890124` are one category, unless a training file has both. The
float32 `0.89680123` differs from its text as a double. A binary UUID of 16 printable bytes differs from its
text.

**Cause:** A long fraction is rounded to 7 digits to undo the widening of a float32, but a float32 can need 9.
Bytes that are printable UTF-8 are read as a string.

**Fix:** In feature version 4, a long number becomes the shortest text of its nearest float32. The table counts the values
with two hashes among 200,000 uniform random numbers (measured).

| Range | Containers | 7 digits | Nearest float32 |
| --- | --- | --- | --- |
| 0 to 1 | double and float32 | 113,857 | 16 |
| 0 to 1 | float32 and its cast to double | 111,659 | 39 |
| 0 to 100,000 | double and float32 | 110,987 | 11 |
| 0 to 100,000 | float32 and its cast to double | 166,689 | 106,927 |

In a column that keeps `long_fraction`, Python's `3.3e-05` and Arrow's `0.000033` gave 12 of 60,000 rows two
predictions. An exponent is rewritten there too, without rounding.

The text of a UUID whose bytes are printable gets the token of those bytes. Reading such bytes as a UUID was rejected,
because a column of device identifiers has both UUIDs and strings of 16 hexadecimal digits. Hashing the text of a UUID
takes 74 ns instead of 54 (measured once, on a loaded machine).

Exports of earlier versions and their warm starts keep their tokens through the notation `version_3`.

Two cases remained, in each of which one text has two meanings.

- `12345.67890123` and `12345.67890124` have the same float32, and a frame that was narrowed to it must equal each of
  them. Rounding to 13 digits keeps them apart, but separates such numbers from their float32, and 899 of 200,000 from
  their text with 15 digits, against 197.
- `54321.1015625` is an exact decimal, and also the float32 `54321.1` after a cast to double.
  Numbers of up to 12 digits stay exact, which explains the last column of the table.

**Status:** Fixed. The first pair is refused in separate files or nights, unless `data.spellings`
[decides](../input-profile.md). From feature version 5, an exact float32 gets its shortest text too.

**Test:** `tests/data/features/test_value_identity.py`.
