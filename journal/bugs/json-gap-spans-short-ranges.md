# Short ranges hid a lost JSON key

**Found by:** a model that replaced the [check for lost keys](json-gap-passes-compound-filter.md).

**Symptom:** Records without the key of the filter or the weight passed if each range had at most 1,000 of them, as the
shuffled blocks of a large input often do.

**Cause:** A gap was counted within one cursor.

**Fix:** A cursor that ends in a gap with an affected row reads on until the gap ends or exceeds the limit. That costs up
to 1,000 further records for such a range. A cursor does not read backwards, so it can still accept affected rows that
all lie among the last 1,000 of a gap, as it accepts a gap of that size.

**Test:** `tests/data/text/test_json_key_gaps.py::test_gap_is_measured_across_short_ranges`.
