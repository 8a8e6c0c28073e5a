# An unused derived segment disabled the check of a data frame

**Found by:** a model that tested the fixes after release 785eb06d.

**Symptom:** A frame that had lost `NA` got a log loss of 0.545 instead of 0.408. A segment on a column of dicts
crashed.

**Cause:** The frame was converted and checked before the segment's expression had types.

**Fix:** Such a column keeps all its keys, and the types are chosen before the check.

**Test:** `test_unused_derived_segment_keeps_the_check_for_lost_spellings` in
`tests/service/serving/test_evaluation_input.py`.
