# A repeated date continues the chain that its first run had discarded

**Found by:** a model that tested release 785eb06d

**Symptom:** After one night with `warm_start = false`, a second run of that date continued from the previous date's
model.

**Cause:** The candidates for a base always ended with the last entry of an earlier date.

**Fix:** They follow the `warm_start_run` of each model of the date.

**Test:** `test_repeated_date_does_not_continue_the_chain_that_its_first_run_discarded` in
`tests/nightly/test_chain.py`.
