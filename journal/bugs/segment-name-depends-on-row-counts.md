# A segment's name depended on the row counts

**Found by:** a model that tested the fixes after release 785eb06d.

**Symptom:** One result had `7.0` beside `8`.

**Cause:** The most frequent spelling gave the name.

**Fix:** `true` or `false` does, or else the shortest one.

**Test:** `test_name_of_a_segment_does_not_depend_on_its_most_frequent_spelling` in
`tests/service/test_segment_spellings.py`.
