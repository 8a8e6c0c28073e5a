# Merging a deep model

[A later rule](network-merge-rule.md) has replaced the merge and the round counts below.

The goal was 95% of `dcn`'s own sequential improvement with 32 shards. All figures are measured on generated logs, one run each. *Gain* is the holdout log loss below the base rate's, in percent.

## The network mattered most

4M rows, 4M parameters, 24 rounds, float32 exchange.

| Initialization | Sequential gain | 32 shards | Retained |
| --- | --- | --- | --- |
| PyTorch's default, two cross layers | 6.77 | 5.56 | 82% |
| PyTorch's default, one cross layer, dense rate 0.006 | 7.06 | 4.18 at a rate of 0.008 | |
| The first cross layer is a factorization machine | 7.45 | 6.63 | 89% |
| The same, with the settings below | 7.58 | 7.25 | 95.7% |

The likely cause: from random weights, a network first has to break symmetry, which takes many consecutive steps, and a shard has 1/32 of them. With `V` summing each column over the fields and `U` broadcasting the sums, the embeddings learn interactions from the first row, and the rest refines that. Alternating signs of the squares were worse (7.32 against 7.45). An interaction weight of 2 instead of 0.5 was worse (6.93), and much worse with 32 shards (4.96).

## The embedding rule

The saturation rule needs each shard's sum of step size × curvature, and a module has no known curvature. With the squared gradient in its place, that sum is proportional to the growth of the square root of the AdaGrad accumulator, so it costs nothing. The constant is `CONVERGENCE_RATE`. Each line changes one setting against a neighboring run; the baselines differ between lines.

| Change | Gain with 32 shards |
| --- | --- |
| Coverage rate 30, 100, 400 (linear weight 1) | diverged, 6.06 and oscillating, 6.46 |
| Coverage rate 100 with learning rate 0.03 and initial accumulator 0.03 | diverged |
| Linear weight 1 → 0.4 | 6.90 → 7.04 (sequential 7.45 → 7.57) |
| Momentum 0.5 → 0.75, for tables and dense parameters | 6.34 → 6.62 |
| Momentum 0.8 → 0.88, with the cap at 0.06 instead of 0.1 | 6.90 → 6.83 |
| Accumulators grow by `scale**0.7` instead of `scale` | 6.34 → 6.00 |
| Dense learning rate 0.001 → 0.0003 | 6.90 → 6.65 |
| Dense rate decays to 0.3 instead of 0 | 6.90 → 6.91 |
| 24 → 48 rounds | 6.90 → 7.08 |

A coverage rate that is too high only approaches the mean over the shards that touched a row, and one that is too low diverges. The default of 300 keeps that margin, although 150 was no worse later.

## A wrong guess: more rows would close the gap

With these settings and 24 rounds, 16M new rows and 50M parameters retained only 93.8% (quantized, on the emulator; log loss 0.136656 against 0.135909, the best of four sequential passes). A second study used 10M other rows, 8M parameters, batches of 128 and the quantized exchange:

| Setting | Gain | Retained |
| --- | --- | --- |
| Sequential | 8.656 | |
| 24 rounds, coverage rate 150, dense rate 0.004 | 8.150 | 94.2% |
| 48 rounds | 8.306 | 96.0% |
| 48 rounds, coverage rate 150 | 8.309 | 96.0% |
| 48 rounds, momenta 0.85 and 0.8 | 8.261 | 95.4% |
| 48 rounds, dense rate 0.004, embedding rate 0.04 | 8.352 | 96.5% |

So large shards default to 48 rounds, which doubles the requests and the stored versions. docs/guides/pytorch.md has the check on new logs. Not studied: more than 32 shards, and the row sampling and bfloat16 values of the hashed models, which are off for embedding tables.
