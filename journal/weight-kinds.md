# Counts, and weights that a few rows dominate

A weight of 300 can be 300 impressions or one sampled impression, and [no rule told them apart](bugs/aggregated-rows-learn-less.md).
`data.weight_kind` now declares it. All figures are measured with `python -m benchmarks.quality.weights`.

## Counts

The gain as a fraction of that of the single rows, on one shard and three seeds:

| Logs | One epoch | Epochs from the unit weight | Tuned on held-out impressions (chosen) |
| --- | --- | --- | --- |
| Skewed | 23 to 40% | 84 to 88% | 96% |
| Uniform | 86 to 87% | 98 to 102% | 98 to 102% |
| An undeclared interaction | 20 to 27% | 70 to 74% | 72 to 74% |
| A weak signal, which single rows overfit too | 103 to 184% | −210 to −37% | 189 to 284% |
| A long tail | 88 to 93% | 96 to 97% | 96 to 97% |
| The same with 4M impressions, too many for those trials | 81 to 87% | 97 to 98% | The same |
| 18 groups | 18 to 24% | 91 to 96% | 96 to 100% |
| One group with half of the impressions | 1 to 7% | 28 to 59% | 65 to 82%, now refused |

I had expected the declaration to make the undone epochs safe. It did not: true counts with a weak signal became worse than
a constant. Ordinary trials cannot choose, because a later row is always an unseen combination. So a fifth of the impressions is
subtracted from the counts and scored. Warm starts, networks and large inputs still take the epochs from the unit weight, and so
keep that risk. Networks were not measured. [A later fix](bugs/counts-take-untuned-epochs.md) covers warm starts and large inputs.

Expanding the counts into single rows in the reader would close the remaining gap. It was not built, because row counts, the step
decay, the holdout fraction and the planner all assume stored rows.

32 epochs of 24 rounds were very slow, so more than 8 epochs now share 192 rounds. The quality of that limit was not measured.

## The refusal without the key

Integer weights are refused if most weight is in pairs of rows that differ only in the label, or if both classes have many
distinct weights without a common factor and the negative rows are heavier. The second test also works on a sample. Downsampling
gives the clicks one weight or the other rows a common factor, and prices are alike in both classes.

## Dominated weights

The variance of the weighted log odds is the sum of the classes' inverse effective row counts. A job is refused if the standard error
exceeds 0.05 and 4 times that of equal weights, so neither a small input nor downsampling is. Tasks count weights by their leading
bits, which merges exactly. The mean prediction over the true rate, eight seeds each on 40,000 and 1M rows:

| Weights | Before | Refused | Accepted |
| --- | --- | --- | --- |
| Pareto(1) | 0.42 to 2.78 | 16 | |
| lognormal(3) | 0.57 to 2.35 | 16 | |
| lognormal(2) | 0.84 to 1.29 | 7 | 0.97 to 1.03, and once 0.84 |
| Pareto(1.5) | 0.96 to 1.16 | 4 | 0.96 to 1.07 |
| 1, 10 and 100 | 0.88 to 1.11 | 0 | The same |
| lognormal(1) | 0.91 to 1.07 | 0 | The same |

The 0.91 occurred on 1M rows, where the weights cannot explain it. Its cause is unknown.

`tests/data/profile/test_weights.py::test_tail_just_below_the_threshold_is_refused_or_calibrated` is an expected failure for
accepted lognormal(2) weights, with a calibration of 1.085.
