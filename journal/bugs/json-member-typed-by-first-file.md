# Numbers in JSON objects were compared as strings if the first file had only nulls

**Found by:** a model that tested commit 785eb06d.

**Symptom:** The maximum of the discounts 9 and 25 was `'9'`.

**Cause:** The struct type came from the first batch, whose null became VARCHAR, and numbers convert to strings without an
error.

**Fix:** The feature spec keeps the sampled structure with its nulls. Inspection infers again when such a member gets a
value, and a warm start does not inherit the guess.

**Test:** the tests of JSON members in `tests/data/expressions/test_file_independence.py`.
