# A long gap of a JSON key ended in a traceback

**Found by:** a model that tested commit 785eb06d.

**Symptom:** 1,100 heartbeats without the key `bot` raised a `ValueError` about array shapes.

**Cause:** The decoder overwrote the masks of absent keys, which a deferred check of the previous batch still held.

**Fix:** Each batch has its own masks.

**Test:** `test_long_gaps_of_a_key_that_the_filter_does_not_need_are_accepted` in
`tests/data/expressions/test_format_independence.py`.
