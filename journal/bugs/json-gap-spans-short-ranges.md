# Short ranges hid a lost JSON key

**Found by:** a model that replaced the [check for lost keys](json-gap-passes-compound-filter.md).

**Symptom:** Records without the key of the filter or the weight passed if each range had at most 1,000 of them, as the
shuffled blocks of a large input often do.

**Cause:** A gap was counted within one cursor.

**Fix:** A cursor that ends in a gap with an affected row reads on until the gap ends or exceeds the limit. That costs up
to 1,000 further records for such a range.

**Status:** open if a gap spans ranges, and its affected rows all lie among its last 1,000. A cursor that starts in such a gap
would have to read up to 1,000 preceding records. That was not tried.

**Test:** `tests/data/formats/jsonl/test_json_key_gaps.py::test_gap_is_measured_across_short_ranges`.
`test_lost_key_is_refused_if_only_the_end_of_its_gap_is_dropped` is expected to fail with short ranges.
