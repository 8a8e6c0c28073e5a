# An integer segment was named as a float

**Found by:** a model that tested the fixes after release 785eb06d.

**Symptom:** `evaluate` named a segment `0.0` in a pandas frame, and `0` in its file.

**Cause:** pandas has floats for integers with a null, and the name was Python's text of the float.

**Fix:** A whole float has the name of its integer, whose hash it already had.

**Test:** `test_integer_segments_with_nulls_have_their_names_in_a_pandas_frame` in
`tests/service/serving/test_evaluation_input.py`.

**Cost:** None measured.
