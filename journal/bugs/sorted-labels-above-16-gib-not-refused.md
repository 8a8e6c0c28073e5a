# Rare sorted labels above 16 GiB were neither mixed nor refused

**Found by:** a model that tested the known limits independently.

**Symptom:** The whole input was trained in file order, and then diverged.

**Cause:** No sample had a click, and equal labels were no evidence of sorting.

**Fix:** The first and the last rows of the input are probed, so the documented refusal comes before the run.

**Test:**
`tests/data/order/test_runs.py::test_rare_sorted_labels_are_interleaved`.
