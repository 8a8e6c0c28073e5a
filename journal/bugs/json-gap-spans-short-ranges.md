# Short ranges hid a lost JSON key

**Found by:** a model that replaced the [check for lost keys](json-gap-passes-compound-filter.md).

**Symptom:** Records without the key of the filter or the weight passed if each range had at most 1,000 of them, as the
shuffled blocks of a large input often do.

**Cause:** A gap was counted within one cursor.

**Fix:** A cursor that ends in a gap with an affected row reads on until the gap ends or exceeds the limit. That costs up
to 1,000 further records for such a range.

**Earlier status:** open if a gap spans ranges, and its affected rows all lie among its last 1,000. A cursor that starts in such a gap
would have to read up to 1,000 preceding records. That was not tried.

**Status:** fixed. Every range that ends in a gap now [reads 1,000 rows ahead](../json-keys.md).

**Test:** `tests/data/formats/jsonl/test_key_presence.py`.
