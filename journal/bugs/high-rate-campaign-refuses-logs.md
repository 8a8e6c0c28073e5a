# A campaign with a high click rate caused a refusal

**Found by:** a model that tested recent fixes independently.

**Symptom:** Logs above 256 MiB that were sorted by campaign were refused as sorted by the label if one campaign
had a click rate of 60%. A burst of clicks with `shuffle = true` had the same effect.

**Cause:** Blocks in which clicks are the majority counted as runs of one label, to find impure files of late
clicks.

**Fix:** Such blocks still cause mixing where that is possible. Where it is not, the order is chosen again from
runs of one label alone. That can cost a second scan, and leaves an impure file of late clicks unmixed there.

**Test:**
`tests/data/order/test_runs.py::test_an_ad_with_a_high_click_rate_does_not_cause_a_refusal`.
