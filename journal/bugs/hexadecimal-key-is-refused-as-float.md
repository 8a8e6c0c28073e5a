# A text id that resembled a float refused the job

**Found by:** a model that tested the fixes of the join after release 785eb06d.

**Symptom:** One id such as `3.012345678901e234` among hexadecimal ones was enough.

**Cause:** Each value was judged alone.

**Fix:** Such a value is text, unless most keys of its batch are numbers. A batch of one such id was still refused, so a value
without a plus now needs a second number beside it. Among real numbers it has two readings, and stays refused.

**Test:** `tests/preparation/join/test_row_keys.py::test_text_that_resembles_a_float_among_other_text_is_text` and
`test_text_that_resembles_a_float_has_its_key_in_a_batch_of_one_row`.
