# The quality of large sampled jobs

## Problem

Training on every negative row made the fortnight job several times dearer than it needs to be. Dropping negative rows, shards and
rounds cuts the bill, but each loses quality. The bar, against the defaults of commit 4f0fb5a4 on the same rows, is:

- Each head keeps 99.5% of the improvement over a constant, and 97.5% in every segment with 1% of its positives.
- Calibration is no further from 1 by more than 0.01, or 0.03 in such a segment.
- The retained gain of `deepfm` over `fm`, the *deep gain*, is at most 3 points lower.

A uniform rate of 0.3 with the earlier merge rule missed that by far: on 32M rows it kept 98.6% to 99.2%, and lost 9 to 24 points.

All figures are measured with `benchmarks/quality/bar.py`, one run each, unless marked. It runs the product's learners, sampler,
merges and intercept on generated rows, without files and without tuning. A loss is the expected log loss above the truth's in
millinats. Seed 0 decided, and [the quality page](../docs/quality.md#large-jobs) has the other seeds.

## The limit

A negative row with the click probability `p` that is kept at the rate `r` multiplies the variance of what is learned by
`1 + p (1 − r) / r`. With `r = p / (p + c)`, that is `1 + c` in every segment, as if the input were smaller by the share `c`. No
choice of rates avoids that loss, so it must be small, or some other change must make up for it.

## What makes up for it

32M rows, 4 shards, 32 rounds and the uniform rate 0.3. The baseline has 2 shards and 23 rounds. Each cell is a loss.

| Change | `streams` | `cubic` | `segments` |
| --- | --- | --- | --- |
| The baseline, on all rows | 4.650 | 3.070 | 2.723 |
| None | 4.711 | 3.211 | 2.963 |
| **The factors' curvature over the sum of the fractions**, from which the next rows start | 4.679 | 3.231 | 2.938 |
| The same for the linear weights | 4.725 | 3.195 | 2.949 |
| Linear rate times 1.6 | 4.751 | 3.192 | 2.855 |
| Factor rate times 1.4 | 4.730 | 3.236 | 2.926 |
| Minibatches of 32 | 4.700 | 3.231 | 2.924 |
| A pilot of 10% | 4.694 | 3.218 | 2.901 |
| Decay over 40% of the rows instead of 15% | 4.772 | 3.374 | 3.043 |
| Dense rate times 2 | 4.700 | 3.236 | 2.934 |
| Dense rate times 0.5, from which the next rows start | 4.667 | 3.151 | 2.941 |
| 30% of the input is strided | 4.717 | 3.108 | 2.967 |
| Decay over 5% | 4.662 | 3.088 | 2.914 |
| The table decays over 2%, and the dense layers over 15% | 4.646 | 3.049 | 2.894 |
| **The owners decay only frequent hash buckets, over 30%** | 4.609 | 3.042 | 2.875 |

**The first guess was wrong.** I expected a longer decay to average out the noise of sampling, and it was the worst change. That showed
what the decay costs: a rare id has not converged, so smaller steps discard 7.5% of its rows, and those are the newest. That is
about as much as sampling loses. The tasks now decay the table only in the last 0.5% of the rows, and the owners scale the step
of a hash bucket by how frequent it is. A threshold of 20,000 clicks was better than 3,000 on all three truths at 256M rows, by about 0.01.

Each change alone, on `cubic` with 256M rows, 8 shards, 35 rounds and a mean rate of 0.3. The baseline has 1.961:

| Neither | The curvature rule | The owners' decay | Both |
| --- | --- | --- | --- |
| 2.058 | 2.041 | 1.945 | 1.923 |

On `streams` with 48 rounds, the curvature rule alone gains 0.06. The lower dense rate did not carry over to 256M rows (1.932
against 1.901), so it was dropped. A higher linear rate for rare ids was not pursued, since it must lose on ids without signal.

Both rules apply only to shards of a million rows or more, and follow from `InputSummary.has_version_8_merges`, because an old
version is read by repeating its merges. On rows that share most fields, long lists and rank 32, they changed the log loss by under 0.0001.

## Rates for each row

The client fits a product of multipliers on up to five logged columns with few values. It adds a column while that explains 2%
of the variance of the click rate beyond the noise. The reader multiplies them with one table lookup each.

| Truth, 256M rows (168M for `calder`) | Mean rate | Uniform | For each row |
| --- | --- | --- | --- |
| `segments` | 0.16 | 2.139, and 2.005 at the rate 0.5 | 1.966 |
| `cubic` | 0.3 | 1.924 | 1.923 |
| `streams` | 0.29 | 3.758 | 3.776 |
| `calder`, type `fm` | 0.34 | 3.975 | 3.985 at 0.25, and 3.940 at 0.38 |

With segments whose click rates differ, uniform rates do worse with three times the rows. On the other truths the gain is small or
within the noise, because their cheap columns explain little. The model stays: without it, no input could safely keep under half
of its negative rows, which is now the default when the sample has too few clicks. `has_row_rates=false` runs the uniform design.

**Raw streams have no labels before the join,** and inspection gives them random ones. The options were:

| Option | Result |
| --- | --- |
| The pilot round counts clicks, and later rounds read its manifest | The reader runs ahead of the rounds, so it would wait for a commit. Not built |
| Each task adapts the rates to its own earlier rows | Biased if the rows are sorted by the label. Not built |
| **Match six short runs of rows with the events of their period** | 0.9 s for three runs at the fortnight job's density, on local files, and 0.1 s for the fit |

A run may lack any share of its clicks, so the fit gives each its own level. It cannot see a segment that fills whole files. If
inspection finds such files, or the times match no events, there is no model.

## The default rate

`c` is 0.07 for `deepfm` and 0.035 for `fm` and `linear`. Below ten million positive rows it falls with their square root. A job that
would drop under 50M rows or under 30% of them is not sampled, and neither is one with weights. A warm start counts only its own rows.
The pilot round has a million trained rows. Tuning runs on a small sample, which is never sampled by default.

`fm` has no change that makes up for its loss. Retained improvement with 256M rows and 6 shards, or 168M and 4 for `calder`:

| Setting | `calder` | `cubic` | `streams` |
| --- | --- | --- | --- |
| `c = 0.07` | 99.73% | 99.08% | 99.45% |
| And a full last step for rare features | | 99.09% | |
| And a pilot of 4M rows | | 98.97% | 99.37% |
| And 3 shards | | 98.85% | 99.47% |
| And 15 rounds instead of 12 | | 99.77% | 99.48% |
| `c = 0.055` and 14 rounds | 99.64% to 99.74% | 100.18% | 99.01% to 99.36% |
| **`c = 0.035`** | 99.76% to 99.89% | 99.62% | 99.17%, 99.75%, 99.99% |

Two more rounds were the default for a while. But they moved the calibration on `streams` by up to 4%, and cost as much as the
higher rate. The remaining miss has a calibration that is 3% off, which explains about a third of it (projected). I also tried to scale `c` by the variance that the rate model explains, which does not tell these truths apart.

## Rounds

`deepfm` shards of 20M rows or more first got `12 + 8 √K` rounds instead of `16 √K`. With a billion rows:

| Truth | Baseline | Sampled | Improvement of clicks; of conversions |
| --- | --- | --- | --- |
| `streams` | 24 × 78 | 24 × 48 | 100.9%; 100.2% |
| `streams` | 24 × 78 | 24 × 32 | 100.6%; 99.3% |
| `streams` | 24 × 78 | 8 × 34 | 100.8%; 99.8% |
| `streams` | 24 × 78 | 4 × 28, the default | 101.2%; 99.4% |
| `cubic` | 32 × 91 | 28 × 54 | 100.7%; 100.3% |

The conversion head sets the limit, since it is not sampled and gains nothing from the owners' decay. Its own rates, batch size and
decay changed it by about the noise, or made it worse. On these rows, the earlier code on one shard also has only 99.4% for
conversions, so the baseline may be a lucky one. The shard count is still the planner's cheapest within the deadline.

**The margin shrinks with the size.** With 5 billion rows of `streams`, 24 × 51 at the rate 0.19 has 100.05% against 36 × 96. The
full-size job on workers had 99.67% at its default rate of 0.29, with another seed. So I kept `c`, although the rate 0.19 lost nothing on a
billion rows of `cubic`. With 5 billion rows, 70 rounds instead of 51 gain 0.17%, for a projected $0.03 and 30 s. They are the cheapest further margin.

A second full-size job, on 28 × 54, then kept 99.49%, just under the bar. So **the default is now `12 + 11 √K`.** [Its run](sampled-full-size-runs.md)
had the same streams, which therefore do not test it independently.

## Is there a margin to spend?

I suspected that the gap between 54 and 70 rounds at full size was noise of the intercept or of the weekdays. **It is not.** Of the 0.067 millinats between
the two runs' predictions, the best offsets by hour, country, page type or position explain at most 0.001 each, and those by category or campaign 0.004.
The rest is spread evenly over users and items of every frequency.

So I looked for a rule that learns more in a round. Each cell is the clicks' loss with the best intercept, on 24 shards. Two training seeds of the first cell differ by 0.003.

| Change | `streams`, 256M, 32 rounds | `cubic`, the same | `streams`, 1B, 48 rounds |
| --- | --- | --- | --- |
| None | 3.954 | 2.057 | 3.274 |
| 48 rounds | 3.802 | 1.989 | |
| A ramp from 1/16 over 40% of the rounds | 3.912 | 2.040 | |
| The factors' collinearity falls to a third instead of a half | 3.895 | 2.044 | |
| It falls to a fifth | 3.884 | 2.029 | |
| A third, and a ramp from 1/16 over 25% | 3.946 | 2.069 | 3.291 |
| A momentum of 0.8 for the table | 3.911 | 2.118 | |
| That, a third and the longer ramp | 3.945 | 2.117 | |
| The table's momentum plus 0.4 times the cosine of update and velocity | 3.948 | 2.042 | |
| The table's step scaled by that cosine | 3.916 | 2.209 | |
| Half the dense rate | 3.904 | | 3.281 |
| A third, with 0.7 of the dense rate (half at 1B) | 3.861 | 2.054 | 3.283 |
| A pilot of 4% | 3.897 | | |
| Factor rate times 0.7; 1.4 | 3.995; 3.935 | | |

The gains do not add, and none that I ran at a billion rows remained, so no default changed. A lower rate is no bargain either. On 2 shards with 256M rows of `streams`, the
rates 0.2, 0.29 and 0.45 keep 101.9%, 103.1% and 103.9%. That is more than `c` predicts, probably because the rate model cannot see which ids have high click rates. The conversion
head's collisions in the table cost clicks 0.2%.

## What is still missed

All 12 cases on [the quality page](../docs/quality.md#large-jobs) meet the clauses on improvement and deep gain, but only 2 also meet all four on calibration. Clicks alone meet them in 10.
The conversions' worst segment misses in 10, although the segments' root mean square error is lower than the baseline's in 10 cases and equal in one. That clause takes the worst of about 40
differences between two noisy models, and the earlier defaults miss it against their own other seed on 32M rows. A decay of the conversion head over 15% to 45% of the rows left that error the same.

- **The intercept's sample** now grows with the second moment of the rate model, up to four times, so that its mean has the same precision on `segments`. Its own gain was not measured, and one case there
  still misses by the overall level.
- **A weekday's parameters are still not learned well.** With a billion rows, the click head predicted the same for all seven. A task has the rows of one hour, so I suspect that its dense layers absorb the level
  before the table can. The full-size runs, whose tasks also have late rows, did learn the hours. Tasks that interleave distant times might fix it, and were not built.

The real data sets are too small for any of this. On Criteo, iPinYou, Frappe and MovieLens-1M, `fm` and `linear` have the log losses of
commit 4f0fb5a4 to five digits. `deepfm` has a new kernel, and differs in both directions: its means of three seeds are 0.4677 against
0.4666, 0.00560 against 0.00559, 0.1157 against 0.1167, and 0.5189 against 0.5177. On Criteo, eight seeds give 0.4676 against 0.4672, since
tuning chose a second cross or a second epoch less often.

## A draw that was not random

With seed 0, the first sampler drew each row with the same hash as the stream generator draws its user. Only the negative rows of
frequent users were kept, and training diverged. The draw now has a salt of its own.
