# The gate scored the incumbent on a separate holdout that it had trained on

**Found by:** a model that tested the operator's tools independently.

**Symptom:** A better model was refused for its log loss.

**Cause:** The gate left out the incumbent's rows only under `data.holdout_fraction`, and only those of its own run.

**Fix:** The [chain's record](../chain-record.md) classifies every compared row. If too few are unseen, the comparison
favors the incumbent, so a pass counts and a failure is a `comparison_error` that asks for newer rows. Promoting such a
model was rejected, because no row shows that it is better.

**Test:** `test_incumbent_is_not_scored_on_its_training_rows_of_a_separate_holdout`.
