# `deepfm` oscillated on many small shards

**Found by:** a model that checked the stability of the merge on new generators.

**Symptom:** Defaults diverged on 300,000 rows of 5 fields and 300 shards. With a strong signal, a million rows on 64 shards ended with
79% to 91% of the possible gain, where one shard has 88% to 98%.

**Cause:** The merge assumed that about 3 of the 7 factors of a value correct an error together. If the truth is mostly additive, or
no pilot round has separated the factors, all 7 do.

**Fix:** From 5 shards, the collinearities are at least those at which even that case is stable, and every input has a pilot round.
[The study](../merge-stability.md#parallel-slopes) has the figures and the cost.

A model then found that several epochs, which exclude the pilot round, learned less of an interaction on 32 shards: a normalized
entropy of 0.879, against 0.813 at 785eb06d. Such jobs now have at least 48 rounds
(`test_several_epochs_on_small_shards_learn_an_interaction`).

**Test:** `test_small_shards_of_deepfm_retain_the_gain_of_one_shard` in `tests/models/test_merge_stability.py`.
