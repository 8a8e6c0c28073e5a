# Order detection misses some sort keys, and mixes a real rise of the click rate

**Found by:** a model that reviewed the documented limits.

**Symptom:** On 48,000 rows and 4 shards, rows that are sorted by a key that is no feature keep 59% of the gain of a
shuffle, and groups of 60 rows keep 94% (measured). A rise of the click rate from 0.5% to 40% in the last tenth of the
rows is spread over all rounds.

**Cause:** The [detection](../input-order.md) compares the features of rows that are 64 apart, and takes long runs of
clicks for sorted labels.

**Status:** open. A hidden sort key gives the same rows as drift, and a [real rise](../late-clicks.md) the same click
rates as late clicks, so only `data.shuffle` can decide. No fix was tried for small groups.

**Test:** `tests/data/inspection/test_order_choice.py::test_grouped_rows_give_the_gain_of_shuffled_ones` and
`tests/data/inspection/test_order_choice.py::test_lasting_large_rise_of_the_click_rate_keeps_file_order` are expected to
fail.
