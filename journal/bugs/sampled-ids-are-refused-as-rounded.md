# Impressions that were sampled by their id were refused as rounded

**Found by:** a model that tested the fixes after release 785eb06d.

**Symptom:** Rows with `id % 20 = 0` and exact 64-bit ids were refused for lost digits, and no key accepted them.

**Cause:** The check took the absence of odd ids for rounding.

**Fix:** It counts the ids that no notation of a double gives: those that are neither a double, nor the multiple of a power of
ten that is nearest to one. A sample whose modulus reaches the distance of the doubles still looks rounded, and is accepted only if
enough events match.

**Cost:** Four divisions for each id above 2^53.

**Test:** `test_rows_that_were_sampled_by_their_exact_ids_are_accepted` and `test_ids_in_any_notation_of_a_double_are_refused`
in `tests/preparation/join/test_lost_events.py`.
