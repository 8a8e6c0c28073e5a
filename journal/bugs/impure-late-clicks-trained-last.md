# Late clicks among other rows were trained last

**Found by:** a model that fixed a related bug.

**Symptom:** At any input size, last rows with a click rate of 30% instead of 3% left as little as 10% of the gain.

**Cause:** Only a majority of clicks counted as a run, and in a small input or above 16 GiB only clicks alone.

**Fix:** Such last rows are [measured and read beside the others](../late-clicks.md).

**Status:** Fixed. [The workers' counts](../counted-labels.md) find such rows anywhere.

**Test:** `tests/data/order/test_runs.py::test_impure_clicks_before_the_end_are_mixed`.
