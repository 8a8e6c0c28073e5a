# A final burst of clicks caused a refusal above 16 GiB

**Found by:** a model that tested recent fixes independently.

**Symptom:** 17 GiB of logs were refused because their last 150 rows had 100 clicks.

**Cause:** A last block in which clicks were the majority counted as sorted labels.

**Fix:** As for a [campaign with a high rate](high-rate-campaign-refuses-logs.md). Logs whose last 128 rows are
all clicks are still refused, since a probe of their end cannot tell them from appended late clicks.

**Test:**
`tests/data/inspection/test_sample_coverage.py::test_a_final_burst_of_clicks_does_not_cause_a_refusal`.
