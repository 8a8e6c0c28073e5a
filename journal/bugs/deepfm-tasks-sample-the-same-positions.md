# All tasks of `deepfm` kept the same positions of their negative rows

**Found by:** a model that followed another model's report of divergence under heavy negative sampling.

**Symptom:** With `negative_sampling_rate = 0.01`, 6 of 47 random jobs on 4 to 300 shards diverged, and 4 more ended worse than a
constant (simulated with the product's learner and merge).

**Cause:** A row's draw depended only on the seed and on its index in its task. So all tasks kept the same indices, and their errors
in the sampled fraction added up instead of cancelling. Tasks of 50 rows could all keep no negative row. Further heads sample too.

**Fix:** The draw also depends on the shard and on the rows of the earlier rounds, as in `fm`. None of 27 jobs diverged with rates of
0.1, 0.01 and 0.002. A run of kernel version 6 keeps its draws.

**Cost:** New digests for `deepfm` with negative sampling or a rare further label.

**Test:** `test_small_tasks_of_deepfm_keep_the_sampled_fraction_of_negative_rows` in `tests/models/test_merge_stability.py`.
