# `abs()` of signed ids in one stream lost half of the labels

**Found by:** a model that reviewed the checks of the join's keys.

**Symptom:** With random 64-bit ids, of which only one stream had the absolute values, the join succeeded with half of the positives.

**Cause:** The check needed negative ids and ids from 2^63. This stream has neither.

**Fix:** The join refuses if about half of one stream's large ids have their highest bit, almost none of the other's do, and too few
of the rows' events match. The last condition accepts a second source whose negative ids have no events.

**Cost:** None, since the counts existed. Ids below 2^53 are not judged: a small negative id may be a placeholder.

**Test:** `test_ids_that_have_lost_their_sign_in_one_stream_are_refused` in `tests/data/join/test_lost_events.py`.
