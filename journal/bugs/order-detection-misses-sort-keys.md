# Order detection misses some sort keys, and mixes a real rise of the click rate

**Found by:** a model that reviewed the documented limits.

**Symptom:** On 48,000 rows and 4 shards, rows that are sorted by a key that is no feature keep 59% of the gain of a
shuffle, and groups of 60 rows keep 94% (measured). A rise of the click rate from 0.5% to 40% in the last tenth of the
rows is spread over all rounds.

**Cause:** The [detection](../input-order.md) compares the features of rows that are 64 apart, and takes long runs of
clicks for sorted labels.

**Status:** open. A hidden sort key gives the same rows as drift, and a [real rise](../late-clicks.md) the same click
rates as late clicks, so only `data.shuffle` can decide.

Small groups give the same rows as the sessions of users in time order. Shorter blocks were tried and undone. The table has the gain
over a constant on 4 shards, with drifting effects in the sessions (measured, three seeds for those):

| Distance of the compared rows | Groups of 60 rows | Sessions of 4 rows | Of 8 | Of 15 |
| --- | --- | --- | --- | --- |
| **64** | 0.205 | 0.065 to 0.076 | 0.065 to 0.076 | 0.065 to 0.073 |
| 16 | 0.218, as with a shuffle | The same | 0.041 to 0.051 | 0.039 to 0.047 |
| 8 | 0.218 | 0.044 to 0.065 | 0.051 to 0.072 | 0.039 to 0.047 |

The sessions lose up to 43% of their gain for 6% on the groups. Sessions of 30 or 60 rows without `data.time` were shuffled
even at a distance of 64.

**Test:** `tests/data/inspection/test_order_choice.py::test_grouped_rows_give_the_gain_of_shuffled_ones` and
`tests/data/inspection/test_order_choice.py::test_lasting_large_rise_of_the_click_rate_keeps_file_order` are expected to
fail.
