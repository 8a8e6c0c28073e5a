# `deepfm` on small shards oscillates if dozens of fields are nearly constant

The rows have 40 or 100 boolean fields, each true in a tenth of the rows, and the logit is three times the sum of five
of them, minus 1.5. The mean logit then alternates from round to round. The linear weights, the factors and the dense layers each
correct most of a common error, and together with momentum they overshoot. The run can end without an error. Fewer shards avoid it.

The figures are the loss above the truth's in millinats, one per seed, simulated with the product's learner and merge on two slices.

| Fields, rows, shards | Defaults | More collinearity for frequent hash buckets | Newton steps on each shard's output bias |
| --- | --- | --- | --- |
| 40, 8M, 8 | 0.08 | 0.04 | |
| 40, 40M, 40 | 0.12 | 0.01 | |
| 100, 3M, 32, where `fm` has 0.35 | 26 | 0.08 | 0.06, 0.06, 0.05 |
| 40, 3M, 200 | 6.7, 0.7, 1.1 | 8.4, 0.1, 0.6 | 0.4, 0.1, 0.1 |
| 40, 8M, 300 | 32 | 2.1, 1.4 | 0.03, 2.6 |

Fields with 3 or 12 equally frequent values are stable. Neither change was adopted. The first costs 0.17 on `cubic` with 300 shards.
The second also absorbs the effect of the hour, which is constant within a shard: with a strong daily cycle, 16 shards rose from 0.99
to 1.30. Enabling it only after an observed oscillation reacted too late.

`fm` diverged, with an error, on 100 such fields with 80,000 rows and 32 shards. So did `deepfm` with 300 rows per shard.

**Fix:** The collinearities of `deepfm` and the trust region of `fm` follow from the fields that rows share, and such inputs always
have a pilot round: see [the stability of the merge](../merge-stability.md).

**Test:** `tests/models/test_merge_stability.py`.
