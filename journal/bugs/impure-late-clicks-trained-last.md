# Late clicks among other rows were trained last

**Found by:** a model that fixed a related bug.

**Symptom:** At any input size, last rows with a click rate of 30% instead of 3% left as little as 10% of the gain.

**Cause:** Only a majority of clicks counted as a run, and in a small input or above 16 GiB only clicks alone.

**Fix:** Such last rows are [measured and read beside the others](../late-clicks.md).

**Status:** Open if clicks are their minority and they do not end the input. At 90% of the input, 15% of the clicks
left 96 to 97% of the gain.

**Test:** `tests/data/inspection/test_large_input_order.py`, where `test_impure_clicks_before_the_end_are_mixed` is
expected to fail.
