# The stability of the merge

`deepfm` oscillated on shards with a list feature, with a high rank, and with many nearly constant fields. All three have one cause.
The owner multiplies the mean change of a hash bucket by up to `1 / f`, where `f = 1 − exp(−c·t)` is a shard's convergence fraction.
If `N` parameters correct one error together, the gain in that direction is up to `N / c`, and with a Nesterov momentum of 0.7 any
gain above 1.42 grows. The collinearity `c` was a constant per field, but `N` depends on the rows and the rank:

- Each element of a list counts as a field, because its curvature is that of its squared value.
- The factors' accumulator is the mean over their columns. If rows agree in most fields, their slopes are parallel, and all columns
  count.

The figures are simulated with the product's learner and merge on two slices, one run each unless two are given. A loss is the expected
log loss above the truth's in millinats, and a percentage is the share of the possible gain.

## Constant collinearities

These cost too much on rows that never oscillated. The pairs are the linear and the factor collinearity per field.

| Rows | 1.25, 3 (before) | 1.25, 7 | 2.5, 7 | 1.25, 14 | 2.5, 14 |
| --- | --- | --- | --- | --- | --- |
| 40 flags, 8M rows, 300 shards | 62.85 | 0.63 | 0.05 | 0.02 | 0.02 |
| 40 flags, 2M rows, 200 shards | 10.25 | 0.55 | 0.95 | 0.67 | 0.16 |
| 8 Zipf fields, 500,000 rows, 32 shards | 9.20 | 8.02 | 8.00 | 8.11 | 8.04 |
| `cubic`, 8M rows, 32 shards (measured) | 9.07, 9.12 | 9.15, 9.19 | 9.16, 9.18 | 9.38, 9.44 | |
| `trees`, the same | 11.29 | 11.48 | | 11.69 | |

## The rule

Inspection measures in which share of the fields two rows agree. That is 0.82 for the flags, 0.28 for the Zipf fields, 0.07 to 0.09 for
`cubic`, `mlp` and `trees`, and 0.14 for `streams`. Beyond 0.15, both collinearities grow with it. That of the factors is also
proportional to a rank above 7. Both count a row's values instead of its fields, weighted by the row's size, since a tenth of the rows
with long lists can oscillate alone. So those four generators keep their bits, and their retained gains.

| Rows and shards | One shard | Before | Now |
| --- | --- | --- | --- |
| A list of 30 of 200 ids, 32 shards | 1.61 | Diverged | 1.57 |
| A list of 100 of 100,000 ids, 32 shards, with about the rule's values set directly | 9.55 | Diverged | 9.59 |
| 8 Zipf fields, rank 32, 16 shards | 6.55 | 28.26 | 6.71 |
| The same with rank 64 and 32 shards | 6.61 | 15,589 | 6.57 |
| 27 very skewed fields, 16 shards | 1.62 | 5.63 | 1.63 |
| 40 fields of 3 values, 64 shards | 0.73 | 35.89 | 0.90 |
| 40 flags, 2M rows, 200 shards | | 10.25 | 0.09 |

Giving each element the full curvature of its row, as `fm` does, was not needed. It costs `fm` [2 to 6 points](lists-and-weights.md),
also on one shard.

Twelve random workloads of another generator decided nothing. They have 600,000 rows, up to 100 flags, lists of up to 100 ids and
ranks of 7, 24 and 64. None diverged. They retained at least 99% of one shard's gain on 8 shards, 97% on 48, and 94% on 300.

## `fm` on nearly constant fields

Here the linearization fails. The first merge moved the factors of 100 flags in one direction, each by the trust region's radius, and
the omitted second-order term raised the mean logit by 2.7. The radius is now at most 0.8 over the number of shared fields. That alone
learns slowly, so an input whose rows share 10 fields has a pilot round at any size.

| 100 flags | Before | Radius of 0.8 | A pilot | Both |
| --- | --- | --- | --- | --- |
| `fm`, 80,000 rows, 32 shards | 96.3%, after a round with twice a constant's loss | 83.4% | 99.6% | 99.6% |
| `fm`, 80,000 rows, 128 shards | Diverged | 67.1% | 99.6% | 99.6% |
| `fm`, 10,000 rows, 32 shards | 38.9% | 53.5% | Diverged | 75.6% |
| `fm`, 80,000 rows, 128 shards, 2 epochs, which have no pilot | Diverged | 94.8% | | |
| `deepfm`, 10,000 rows, 32 shards | 43.9% | | 95.9% | |

A radius of 1.3 still diverged on 10,000 rows in two epochs. The cost is that such rows learn more slowly in a job of several epochs or
without a pilot round.

## Parallel slopes

A later check with two other truths, a tanh network and a strong additive one, found oscillations at an overlap of only 0.03. The
slopes are parallel whenever the network uses its embeddings linearly. The gain of a merge along the mean logit is then
`1 / linear + rank / factor`, which was 3.1. The pair (2.5, 7) gives 1.4, just below the limit. These are shares of the possible gain
with a logit deviation of 2, on a million rows and 64 shards (simulated, one run each):

| Fields | One shard | 1.25, 3 | 1.25, 7 | 2.5, 3 | **2.5, 7** | 1.25, 12 |
| --- | --- | --- | --- | --- | --- | --- |
| 20, with an overlap of 0.16 | 0.94 | 0.91 | -0.11 | 0.92 | 0.94 | 0.94 |
| 20, with 0.03 | 0.88 | 0.81 | 0.87 | 0.84 | 0.87 | 0.87 |
| 5 | 0.98 | 0.79 | 0.98 | 0.97 | 0.98 | 0.98 |

With the first pair, the mean logit was off by 2 or more in some round of each case, and with the chosen one by at most 0.2. These minima
apply from 5 shards. Shards of a million rows or more keep their [measured rule](network-schedule.md), because each converges by itself.

The cost on 8M rows and 32 shards, with two seeds (measured): `cubic` went from 9.13 and 9.11 to 9.12 and 9.20, `mlp` from 7.10 and 7.13
to 7.14 and 7.22, and `trees` from 11.17 and 11.04 to 11.22 and 11.29. That is 1, 6 and 2 points of the retained gain over `fm`.

Four seeds show that this is no noise: 11 of 12 pairs lost. The cells are the retained gain over `fm` in percent, by seed, against the best of three
settings of one shard (measured). Nothing recovered it, so the minima stay:

| Rule | `cubic` | `mlp` | `trees` |
| --- | --- | --- | --- |
| Without the minima | 88, 89, 92, 89 | 89, 86, 86, 90 | 94, 95, 98, 95 |
| **With them** | 88, 86, 89, 88 | 86, 79, 83, 87 | 93, 92, 95, 93 |
| Only the linear minimum, which is unstable | | 90, 84, 85 | |
| Only the factors' minimum, which is too | | 88, 80, 87 | |
| The factors' minimum falls to half, as on large shards | | 85, 81, 86 | |
| `ramped` | 87, 86, 95 | 86, 76, 85 | |
| The factor rate times 0.75 | 89, 90, 92 | 83, 75, 84 | 93, 92, 94 |
| The factor rate times 1.25 | 85, 82, 86 | 80, 77, 80 | |

The mean cost is 2, 4 and 2 points. Not tried: applying the minima only after a round's mean prediction has overshot. A job with several
heads records no such mean.

More damping slows small jobs, which have only 6 rounds. The counting of list values had already cost 6,000 rows with lists of 20 ids
0.011 of normalized entropy on 16 shards, and 0.005 on 4, against 785eb06d (measured). From 30,000 rows the differences were within
0.003 in both directions. So from 5 shards, a small input also gets the pilot of 10,000 rows per shard, up to 40%. By itself, that was
at least as good as no pilot on all 31 random workloads, and better by up to 0.15 of the possible gain where neither oscillated. The cost is
that one worker trains up to 40% of a job of under 500,000 rows.

With both changes, 38 further random workloads of up to 440,000 rows and 300 shards ended within 0.04 of one shard's share. None
diverged with two epochs, or with 24 rounds and no pilot.

A model that reviewed this found that several epochs, which have no pilot round, now grew an interaction too slowly. On 200,000 rows and
32 shards, with the 2 epochs that tuning chose, the normalized entropy was 0.879, against 0.813 at 785eb06d and 0.800 on one shard. It was
0.849 without the factors' minimum, and with it 0.820, 0.825 and 0.801 in 24, 36 and 48 rounds instead of 12 (measured). Such jobs now have
at least 48 rounds, and pay for up to four times the requests. With one epoch, the pilot round gives 0.850 where 785eb06d has 0.930.
At the untuned factor rate, 16 shards still learn a pure interaction of 50,000 rows more slowly: 0.68 of the possible gain for 0.86. Criteo, whose
tuning chooses 2 epochs, gains up to 0.0009 on the figures below.

## Verdict of the later check

`deepfm` without tuning, on 300,000 rows of the tanh network and three seeds that decided nothing except for the first (measured). A cell
has the lowest share of one shard's gain.

| Rows | 32 shards | 300 shards |
| --- | --- | --- |
| Rank 64 | 100% | 100% |
| A list of up to 100 ids | 96% | 93% |
| 100 nearly constant flags | 98% | 97% |
| Both, with ranks of 16, 32 and 64 | 96% | 94% |

Holdout log loss of tuned `deepfm`, after that of 785eb06d in parentheses (measured, one run each). `fm` on 1 and 8 shards differs by
at most 0.0002.

| Shards | Criteo | iPinYou | Frappe | MovieLens-1M |
| --- | --- | --- | --- | --- |
| 1 | 0.4678 (the same) | 0.00563 (the same) | 0.1155 (0.1163) | 0.5171 (the same) |
| 8 | 0.4679 (0.4703) | 0.00584 (0.00566) | 0.1171 (0.1205) | 0.5202 (0.5199) |
| 32 | 0.4692 (0.4710) | 0.00561 (0.00566) | 0.1232 (0.1436) | 0.5228 (0.5242) |

iPinYou has 157 clicks, and the pilot round makes it noisier: 12 runs on 6 to 16 shards averaged 0.00569, against 0.00563 without it. On
generated rows with as few clicks, the pilot was better in 14 of 18 runs, so it stays.

Large shards still overshoot for a while. With the strong signal on 24 and 40 shards of a million rows, the mean logit was off by up to 1.0,
and the runs ended at 99% of the possible gain (simulated). More such shards were not run.

## Stored runs

A version between checkpoints is read by repeating its merges. The rule therefore follows from `InputSummary.overlap` in the spec, and
a spec without it gets the earlier constants. The changes to the order, the heads and the evaluation round come from the spec too, so
a run of kernel version 6 still resumes and replays with its own bits.
