# A stream that ended before its cutoff lowered its own prediction

**Found by:** a model that tested the fixes after release 785eb06d.

**Symptom:** A stream of two days with a cutoff eight days later was accepted, and 7% of the labels were lost. If events with
future times moved the default cutoff instead, the refusal never named `data.label_cutoff`.

**Cause:** The rate of each delay was divided by all rows for which it ends before the cutoff, also after the stream's end.

**Fix:** Only the rows whose delay ends by the stream's 99.9th percentile count, and at least a tenth of all. A refusal for a gap at the
end names the cutoff and its key. Of 188 such streams with 60 or more lost labels, 3 are accepted instead of 11, and none of 400
complete ones is refused (simulated). Delays that are longer than the whole stream stay unknown.

**Cost:** None.

**Test:** `test_a_stream_that_ends_days_before_its_cutoff_is_refused_for_the_rows_of_its_first_day` in
`tests/preparation/join/test_lost_events.py`, and `test_events_in_the_future_that_move_the_default_cutoff_are_refused_with_its_key` in
`tests/preparation/join/test_join_refusals.py`.
