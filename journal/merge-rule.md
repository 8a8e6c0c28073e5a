# The merge rule

## Problem

300 shards must learn in 12 to 24 merges what one sequential pass learns. The saturation rule was tuned on one workload. At 128 shards, 12 rounds and 100,000 rows per shard it retained 29% to 94% of the sequential improvement on seven workloads, with calibrations from 0.89 to 1.46.

All figures are measured retained improvement in percent, from one deterministic run each. Unless marked *product*, they come from a float32 prototype on the tuning workloads of `benchmarks/quality/workloads.py`, plus `sharp`, whose true logits are multiplied by 2.5. The prototype is not kept; `benchmarks/quality/rejected_rules.py` runs the three earlier rules on the product's kernel.

## Options

| Rule (*product*, `criteo-like` with seed 201, 32 shards, 12 rounds) | Retained |
| --- | --- |
| Mean of the changes | 66.1 |
| Mean with Nesterov momentum 0.8 | 84.0 |
| Saturation rule | 89.3 |
| Gauss-Newton rule, before its last two constants were fixed | 96.8 |

The ideas in order, with 64 to 128 shards:

| Idea | `base` | `correlated` | Finding |
| --- | --- | --- | --- |
| Saturation rule | 77.6 | 94.0 | |
| Amplify local steps by the shard count, on the log loss | 81.8 | 82.5 | Larger steps were worse, then diverged. Noisy local models are calibrated with their noise, so their mean predicts 10% too little |
| The same with only the sigmoid linearized | 80.3 | 83.8 | Wrong guess: the bias comes mostly from products of two noisy factors |
| A search over 21 constants per workload (CMA-ES) | 93.0 | 96.6 | The optima disagreed. A rough average of a second search's optima was better than its medians: 96.3 and 96.9 at 16 rounds |
| A local bias that is not merged | −0.2 | | It hides the common error from the model: calibration 1.04 instead of 0.99 |
| Linearize the whole logit at the parent version (Gauss-Newton) | 97.3 | 98.2 | Untuned, 16 rounds. Calibration 1.00, and insensitive to the local step size over a factor of 5 |

Two diagnostics located the gap. A linear model already retained 99.5% to 100%. Training the first 3% of the rows sequentially gained 1 to 2 points. So the loss is in the factors, and mostly in the first rounds, where they grow from near 0.

A shard's problem is now linear in its changes. Noise cancels in the sum, so local steps can be large, and each shard resolves the correlations between its frequent features itself. The price is a second cache line per feature, for the parent's parameters.

## What each part gains by itself

Mean change over eight cases when one thing is altered. The rows come from successive sweeps around slightly different settings.

| Change | Points | Note |
| --- | --- | --- |
| No lookahead | −0.5 | 0.5 diverged on `correlated` with the earlier, smaller collinearities and larger trust region; 1.0 lost 13 points or more everywhere |
| No base momentum for the linear weights; for the factors | −0.3; −0.6 | |
| Factor trust region halved | −0.6 | At 2.5 times the radius and a lookahead of 0.5, `correlated` diverged |
| Both factor collinearities times 1.6; both linear ones | −0.2; −0.1 | Flat, so they are set high for stability |
| The shards' linear collinearity at 1.5 times the owner's | −6.1 | The ratio is the gain of the stiffest direction and must stay below 1 |
| Amplification doubled; halved | −0.8; +0.2 | From the shard count. 0.7 times it was chosen |
| Equal instead of growing rounds | −0.5 to −2.8 | Range over the cases that converged, except `rare`, which gained 3.4 |
| Stride the first half of the input | +1.6 | +5 to +7 on rows sorted by campaign |
| No momentum in the last round | +0.5 | A half-size last round, a half step in it, and half the momentum before it add up to 0.3 more |
| 12 or 24 instead of 16 rounds | −0.8; +0.7 | With 1.5M rows per shard, 12 rounds retain 99.8 and 24 retain 99.5 |
| 8 interleaved pieces per shard and round | +0.3 | Rejected: more GETs, and striding gains more |
| Weight decay at the owner; damping of the factor curvature | +0.1; −0.4 to +0.2 | Rejected |
| Decay of the local step within a round | −1.2 | Rejected |

## Mistakes in choosing the defaults

- The first report workloads (seeds 101 to 107) gave 93.7 for `by-campaign` at 8 shards. A sweep without a drifting workload then suggested striding 85% of the input and less amplification. On the next seeds (201 to 207) that gave 91.4 under full drift, where striding 75% gains 3 points and 60% gains 7. The amplification was restored and the fraction is 2/3. The reported figures use a third set of seeds, which decided nothing, but the kinds of workload were known by then.
- The real Criteo pair decided one default: at least 600 rows per contribution, which gives it 12 rounds (0.4701) instead of 24 (0.4714).
- Of the first 200 random cases, one with a single round failed the guard. The lookahead applied to runs of one or two rounds, and no longer does.
- No tuning workload had a click rate below 0.2%. At 0.1% the rule retained 90 to 94, which led to the next section.

## Few clicks

At a click rate of 0.1%, three things added up (the next section replaced the first remedy):

1. Frequent features follow the label noise of the last rounds, which hold a few dozen clicks each. The calibration error alone cost 1.8 points at 8 shards and 1.0 at 32.
2. The factors' gradients are mostly noise, and momentum amplifies it.
3. The holdout's own noise. With 2,000 clicks, the standard error of `rare-clicks` is 2.4 points at 32 shards and 1.5 at 128, and all four shard counts share one holdout. The final rule scores 94.8 and 95.1 on its labels, and 99.6 and 97.7 on its true probabilities (*product*).

The encoding was a wrong guess: on nine workloads, `float32` changed the result by −0.2 to +1.0 points (*product*).

The sweeps used new seeds and scored against the true probabilities. The columns are means over eight workloads at 0.1% with 8 shards, four with 32, eight stationary ones at 1% to 25%, and two with drift. In parentheses is the root mean square of the calibration error in percent; at 0.1% it is relative to the click rate of the training rows.

| Change, by itself | 0.1%, 8 shards | 0.1%, 32 | Stationary | Drift |
| --- | --- | --- | --- | --- |
| None | 95.6 (8.7) | 98.3 (5.0) | 99.3 (3.4) | 99.5 |
| Equal rounds | 97.3 (6.0) | 98.3 (6.3) | 98.0 (3.9) | 102.0 |
| Factor learning rate halved | 97.8 (8.0) | 97.3 (4.5) | 98.5 (2.9) | 95.8 |
| No linear momentum, larger linear steps | 96.4 (7.5) | 97.4 (5.5) | 98.8 (3.2) | 99.4 |
| Subtract each round's excess clicks from the linear steps | 95.1 (6.3) | 98.4 (4.2) | 99.5 (2.1) | 96.4 |
| **No factor momentum** | 97.4 (8.5) | 99.0 (4.7) | 98.9 (3.4) | 97.8 |
| **Damp frequent features in the last 6 rounds**, 0.3 | 95.6 (8.9) | 99.9 (1.6) | 100.3 (1.9) | 90.5 |
| The same, 1.0 | 94.7 (8.8) | 99.4 (1.9) | 99.6 (1.3) | 81.8 |
| **Shift the logits in the last round** | 96.5 (3.4) | 99.2 (1.1) | 99.5 (2.2) | 100.8 |
| The shift instead of the last step | 93.4 (2.2) | 97.8 (1.2) | 98.1 (1.0) | 96.0 |
| The three in bold, limited as below | 97.3 (2.0) | 100.6 (1.0) | 100.5 (0.9) | 100.1 |
| The same with a full last step | 97.4 (2.9) | 100.3 (2.2) | 100.5 (0.9) | 103.2 |
| Shorter damping that fades with the clicks; nearest to the final constants | 98.2 (2.1) | 100.3 (1.2) | 100.1 (0.9) | 101.8 |

The shift needs the mean prediction of the last round, which has no label noise, so `Statistics` sums the predictions. Damping harms drifting data, so it and the shift apply only while sampling noise explains the click rates of the last six rounds. That test misses drift at a constant click rate, so damping also halves at 30,000 clicks. Every correction is exactly 0 from 20 million clicks, where a round's noise is about 0.1%.

On the report seeds (*product*), `rare-clicks` went from 90.3, 92.1, 92.0 and 94.4 to 99.0, 94.8, 95.1 and 95.5, and its worst calibration from 1.12 to 0.99. Five workloads at 0.1% that were generated afterwards went from a mean of 95.7 to 98.2 at 8 shards, and from 99.0 to 100.1 at 32; two of these ten cases got worse, by 1.1 and 0.2. `by-campaign` lost up to 0.4. The real Criteo pair went from 0.4701 to 0.4692.

## Constants that follow the clicks

The rule above still missed 95 on one report cell. A wider sample showed a worse gap: no tuning workload had combined few clicks with drift, where it retained as little as 73.

The sample had 140 workloads with 5 to 40 fields, 8 to 128 shards and 100,000 rows per shard, about half of them at a click rate of 0.1%. A float32 prototype with 2¹⁹ or 2²⁰ hash buckets ran the product's kernel, and scored against the true probabilities and the best of ten sequential passes. Cells are the mean and the minimum.

| Rule | 0.1%, 8 shards | 0.1%, 32 | 0.1% to 2.5% | Above | Drift, few clicks | Drift | Sorted |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 99.8, 92.9 | 99.3, 95.4 | 99.5, 92.2 | 99.5, 98.3 | 93.3, 73.0 | 100.1, 96.1 | 98.6, 81.8 |
| Search over 34 constants | 100.6, 95.1 | 100.5, 99.0 | 100.0, 94.3 | 99.9, 98.6 | 95.3, 82.4 | 101.0, 97.8 | 100.4, 81.5 |
| Kalman filters instead of the dispersion test | 100.6, 95.1 | 100.8, 98.9 | 100.0, 94.1 | 99.9, 98.6 | 96.4, 84.3 | 100.8, 98.0 | 100.1, 81.2 |
| Searched again | 101.8, 97.7 | 101.0, 98.0 | 100.2, 90.5 | 100.0, 98.6 | 97.6, 73.6 | 100.7, 97.4 | 101.3, 95.1 |
| **20 constants, some depending on the field count** | 102.3, 95.3 | 101.1, 99.1 | 101.3, 96.5 | 100.3, 98.8 | 98.4, 91.7 | 101.6, 98.8 | 101.9, 90.4 |

The search was simultaneous perturbation, about 1,500 pairs of runs each time, with one random workload per pair. Each constant had one value for few clicks and one for many. The objective fell exponentially below 100, and subtracted the standard error that a holdout of 2M rows would have. These are training figures; `docs/results.md` has workloads that were generated afterwards.

What each part gains by itself, from resetting it in the fourth row. The unit is the objective, about a point near 100, and the standard errors are 0.01 to 0.23:

| Part | Few clicks | Many | Kept |
| --- | --- | --- | --- |
| Tracking the click rate, with the last round's shift | 0.69 | 0.17 | Yes |
| A smaller trust region | 0.62 | 0.08 | Yes |
| A precision added to the inverse linear step, with a larger learning rate | 0.61 | 0.25 | Yes |
| Factor steps that fall over the run | 0.35 | 0.14 | Yes |
| A lower linear collinearity | 0.24 | 0.06 | Yes |
| Round sizes, strided fraction, step exponents and lookahead together | 0.21 | 0.04 | No |
| Larger initial factors | 0.19 | 0.02 | No |
| Amplification and local learning rates | 0.06 | −0.01 | No |
| Extrapolating the click rate's trend | 0.06 | 0.00 | No |

Wrong guesses and failures:

- Striding was the first suspect under drift. Without it, the drifting workloads with few clicks scored 92.5 instead of 92.7, and the sorted ones lost 3.6. With 48 rounds they scored 93.5. The largest losses were calibration errors of up to 21%: the dispersion test missed the drift, and the shift went to the mean rate of all rounds.
- Averaging the last 4 versions instead of damping gave 99.0 to 100.6 on stationary workloads, about what damping gives, and lost 8 points under drift.
- Weight decay converged to 0.
- The benchmark's sequential grid was too narrow: under drift, twice the linear learning rate is up to 2% better than any of its three settings, and Vowpal Wabbit's `--rank` beat all three on `full-drift`. The grid now has eight settings.
- Logs that are sorted by a very skewed campaign stay miscalibrated by 10% or more, like the sequential learner's, because the last third holds only small campaigns. Replaying strided rows in those rounds helps, but costs about as much under drift, and nothing in the input tells a sort key from a time stamp. It is not built:

| Strided rows per row in order (8 shards) | Skewed and sorted | Drift |
| --- | --- | --- |
| **0** | 98.4, 94.5 | 102.4, 99.5 |
| 0.1 | 100.6, 97.1 | 101.0, 98.3 |
| 0.25 | 101.9, 97.9 | 99.0, 93.5 |
| Every round strided | 102.0, 96.6 | 87.1, 45.0 |

Two of ten random workloads at 300 shards, both sorted by campaign with little skew, retained 93.1 and 94.0 (*product*). The constants of 100,000 clicks gained only 0.3 and 0.7 there, and −0.1 to 0.8 on six other workloads of 30M rows. I blamed the single step that a small campaign gets, but at 128 shards a larger trust region or learning rate lost 0.4 to 1.7. The cause is the amplification, which assumes that other shards see the same feature. Lowering it trades unsorted logs for sorted ones, so it stays; the next section amplifies each feature by itself.

| Amplification at 128 shards (*product*) | Two sorted workloads | `base` | `few` | `rare` | `drift` | `correlated` | `flat` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 22 instead of 90 | +2.0, +2.3 | −0.4 | +0.1 | −1.3 | −0.3 | −0.3 | −0.1 |
| 6 | +3.6, +3.6 | −8.6 | −4.7 | −13.2 | −4.6 | −1.2 | +0.1 |

The constants at 20 million clicks are the earlier ones, which the 400 GB job was measured with. The search had no input of that size. At 8 million clicks, the result went from 99.3 to 99.4 against the same three sequential settings (*product*). `rare-clicks` went from 99.0, 94.8, 95.1 and 95.5 to 100.0, 96.6, 96.1 and 95.9, and the real Criteo pair from 0.4692 to 0.4696.

A smaller default table would make small jobs faster, and was rejected. With a quarter of the hash buckets, the sequential learner lost 0.5 to 5.6 points on three workloads, and with an eighth, 1.2 to 12.

## Amplification per feature

In time order, a user of MovieLens-1M has most rows in one shard and one round. Their steps were amplified as if all shards saw them, and the owner's only step was limited by the trust region. Now the amplification is 1 plus 0.05 times the rows that a round is expected to have, judged by the accumulator, up to the earlier value. The radius of a linear weight grows by twice the round's share of its curvature. No column is added to a payload.

Measured holdout log loss on a copy of the product's code, at the default learning rates, one run each. One shard has 0.5443 in time order.

| Change | Time order, 8 shards | 32 | Shuffled, 32 |
| --- | --- | --- | --- |
| None | 0.5542 | 0.5554 | 0.5449 |
| A fifth of the amplification for all features; Frappe loses 0.015 | 0.5519 | 0.5516 | 0.5434 |
| Amplification per feature, 0.1 per row | 0.5519 | 0.5499 | 0.5432 |
| Ten times the linear radius | 0.5516 | 0.5535 | 0.5449 |
| **Per feature, and a growing radius** (0.05 and 1.5) | 0.5489 | 0.5478 | 0.5430 |
| The same with 0.03 and 3, in 100 rounds | 0.5452 | 0.5424 | 0.5393 |

From 0.01 to 0.3 per row, and with a growth of 1.5 or 3, the first two columns move by at most 0.0004. So the rest of the gap comes from the number of merges. On generated sessions of 60 rows, 16 shards went from 84% to 101%.

On generated workloads (*product*), the expected improvement rose by 0.1% to 0.4% for `full-drift`, `by-campaign` and `criteo-like`, and by about 1% for `rare-clicks`, at 8 or 32 shards. Updates grew by 0% to 3.3%, and deltas by up to 1.3%. The main job in one process has 0.131055, against 0.131053 and 0.131055 before, and 0.6% more bytes in its first two rounds. `benchmarks.quality.campaigns` retains 98.6% to 99.5% at 32 and 128 shards without tuning.

Wrong guesses and rejected options:

- The retail workload has another cause: 97.4% and 97.1% at 8 and 32 shards, against 97.4% and 97.2% before. One shard in time order has only 98.0%.
- With a tuned factor rate, the factors' trust region limits Frappe. Multiplying that radius by the square root of the rate over its default takes one epoch from 93.7% and 92.2% to 99.5% and 96.6% at 8 and 32 shards. But MovieLens-1M falls from 101% to 96%, and without the root, Frappe diverges at 32 shards. The radius stays.

## The sequential learner

- Accumulating curvature instead of squared errors matched after tuning on six of eight cases and was 2% to 3% worse on `campaign` and `flat`, with a short search. It was chosen because a label-dependent step is biased when amplified.
- The best learning rates fall with the field count. Deriving them from it gains 12% at 8 fields over fixed rates.
- Decay over the last 10% of the rows changes the improvement by −0.3 to +0.7 points and took the calibration of `base` from 1.017 to 1.001. Decay over all rows loses up to 7.
- On the real Criteo pair these choices cost something: 0.4690, against 0.4673 for fixed rates without decay.

## The guard

The progressive loss cannot see the last merge, and the holdout is optional and may legitimately differ from the training rows. So one shard evaluates the last version on training rows, during the evaluation round. Limits on the parameters' norms would need no rows, but separable data also has large norms.
