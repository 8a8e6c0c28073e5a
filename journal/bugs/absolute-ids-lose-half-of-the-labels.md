# `abs()` of signed ids in one stream lost half of the labels

**Found by:** a model that reviewed the checks of the join's keys.

**Symptom:** With random 64-bit ids, of which only one stream had the absolute values, the join succeeded with half of the positives.

**Cause:** The check needed negative ids and ids from 2^63. This stream has neither.

**Fix:** The join refuses if about half of one stream's large ids have their highest bit, almost none of the other's do, and too few
of the rows' events match. The last condition accepts a second source whose negative ids have no events.

The first version also refused rows that were sampled upstream by a threshold, such as `id < 2^62`. The shorter ids must now be
uniform below 2^63. Only the sample of exactly that half has the same counts as `abs()`, and for it the message names the events' filter.

**Cost:** One more count, and that filter. Ids below 2^53 are not judged: a small negative id may be a placeholder.

**Test:** `test_ids_that_have_lost_their_sign_in_one_stream_are_refused` and
`test_rows_that_were_sampled_by_their_exact_ids_are_accepted` in `tests/preparation/join/test_lost_events.py`.
