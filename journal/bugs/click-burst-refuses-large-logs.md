# A final burst of clicks caused a refusal above 16 GiB

**Found by:** a model that tested recent fixes independently.

**Symptom:** 17 GiB of logs were refused because their last 150 rows had 100 clicks.

**Cause:** A last block in which clicks were the majority counted as sorted labels.

**Fix:** The client [measures the run](../late-clicks.md) by reading the rows before the end. A short one keeps file
order, and a long one is read beside the other rows. A first fix ignored only impure runs, and still refused logs
whose last 128 rows were all clicks.

**Test:**
`tests/data/order/test_runs.py::test_a_final_burst_of_clicks_does_not_cause_a_refusal`.
