# Training conversions on open rows

## Problem

A conversion head trained only on rows whose window had closed. With a window of seven days it discarded its newest week, which is half of a
fortnight, and it knew nothing of a campaign for its first week. It also had no holdout metrics under the nightly ranges.

All figures are measured, one run each. An *improvement* is the gain in expected log loss over a constant, by the true probabilities.

## The limit

A row of age `a` has shown the share `F(a)` of its eventual conversions, and carries about that share of a closed row's information. With
the stream generator's delays, the open week is worth 0.75 of a closed one, or 0.6 if the last day is held back. No rule can gain more than
that much further data gives.

## The likelihood

A run trains a row on an *interval* of its window, from the share `F₀` to `F₁`. Given no earlier event, one occurs in it with the odds
`p (F₁ − F₀) / (1 − p F₁)`. The likelihoods of consecutive intervals multiply to that of the whole window, so a chain trains each row once. Negative
sampling divides those odds by its rate, as it does any others. The network and the export still predict `p`.

Only a conditional label with events qualifies. A label column has no delays, and an unconditional label would need its own record of which
rows a night has seen. `fm`, `linear` and PyTorch modules have one label, so they are unchanged.

## Where the delays come from

| Option | Result |
| --- | --- |
| The client fits them to a sample | A converted row is 1 in 300, and its event may be anywhere in a week of the stream. A few thousand would resolve only the largest advertisers. Not built |
| A stage before training | It would read the features of all converted rows again. Not built |
| A further head, or weights learned by gradient | More table rows, and a merge that can overshoot. Not built |
| **Counts in an array of the model** | Sums of shards simply add, and a warm start inherits them. 700 KB a round and worker |

The join's answers have the delay of each positive row. The window has eight bins, equal in the square root of the age. An open row shows only
short delays, so the counts are those of reverse hazards, which that truncation does not bias. A base without the array is resliced, and starts it at 0.

Simpler versions failed:

| Version | Case | Calibration of the slow rows; of the fast ones | Now |
| --- | --- | --- | --- |
| Only the delays of closed rows | A tenth of a day is closed | 0.65; 1.44 | Within 0.2 of 1 |
| One field | The advertiser and the device multiply the delay | 0.66; 1.15 | 1.02; 1.06 |
| One field | Either of them makes it 40 times longer | 0.27; 1.31 | 0.98; 1.06 |
| Linear shares within a bin | Half of the advertisers convert after exactly three days | 0.82 to 1.22 | 0.94 to 1.06, with a shared histogram of 16 steps a bin |
| An unseen slot has the hazards of all rows | Advertisers that are three days old | 0.36; 1.94 | 0.96; 0.99 |
| The prior stands in for missing counts | An upgraded chain selects no closed row | 0.18 for all | 0.99 |
| A warm start keeps the counts | The window is doubled | 2.1 for the slow ones | 1.05; 1.05 |

**I had guessed that an error of `F` is halved by the closed week.** It is not, because the youngest rows are trained last, and the relative error
is largest for them. The hazards now have a factor for each of up to three fields and for their crosses. A fourth field, a list or a vector that
changes the delay still biases the head. Training closed rows last would bound that, but it would change the order for clicks too.

A new advertiser's open rows cannot tell slow conversions from rare ones. Predicting its later hazards from its earlier ones by a regression did not help (0.37 to 0.47; 1.56 to 1.59). So a
row's weight falls with the variance of its `F`, and no open row trains before each hazard has 20 trials, or in a night without closed rows. A chain does not make up for those intervals.

## Judging the head

At first the progressive loss, the guards, the gate and the intercept still saw only closed rows. **That was wrong,** because the head is then a week ahead of its judges. When half of the
advertisers' odds changed, nights failed as diverged or were refused, and the intercept pulled the unchanged advertisers to 0.64 or 1.52 for six nights.

- The progressive sums now count each interval as a closed row with the weight that gives the same gradient. If they beat a constant, the guards on closed rows are skipped.
- The intercept is still fitted to closed rows, which have the weekly cycle. But the part of its offset that every earlier closed day needs is a new level, and is dropped. Fitting
  the intervals themselves would need exposures in the exact hourly sums and in the level history, and was not built.

| Odds times | Unchanged advertisers in the first two nights that show it | In the next five |
| --- | --- | --- |
| 0.1 | 0.74, 0.82 | 0.99 to 1.13 |
| 3 | 1.36, 0.99 | 0.99 to 1.03 |

The first nights are the head's own transient: it learns the common level before the advertisers' differences. The intercept no longer corrects a level that late or lost events have lowered.
So when half of the advertisers uploaded three days late, a head with 0.01 to 0.24 of their rate was promoted. The gate now refuses a fall of the open rows' rate by a factor of 1.3 from
one night to the next, until closed rows have that level. An outage removes the events of all ages at once, whereas the real changes above took several nights and still pass. On two seeds, both
outage nights are refused, and the next has 1.01 to 1.02. [A smaller outage](bugs/small-upload-outage-is-promoted.md) passes.
The counts in the result, tuning and any closed holdout rows are unchanged.

## Late events

An event that arrives after its interval was trained is lost to a chain, since the next night takes it for an earlier one. Closed rows had that
risk only at the end of their window. So training stops `lateness_seconds` before the cutoff. A third of the ads upload late, and the table has
the calibration of those with slow conversions (the rows of `tests/nightly/test_open_rows.py`):

| Upload delay | `lateness_seconds` | From scratch | After six nights |
| --- | --- | --- | --- |
| 20 hours | 0 | 0.91 | 0.58 |
| 20 hours | **A day** | 1.00 | 0.98 |
| 20 hours | The window | 0.98 | 0.98 |
| 48 hours | A day | | A night fails the divergence guard |
| 48 hours | Two days | 0.97 | 0.94 |

The day costs a fifth of the gain on the stream generator: 6.5% instead of 8.1%. A record of the trained events, by id, would make the
key unnecessary. The chain now stores only `Chain.trained_cutoffs`. Whether a row has had its first interval follows from the record of the condition's head.

## Step sizes in a night

- A night has eight days of clicked rows, with one day's information. RMSProp took full steps on the short intervals, and the first night's
  progressive loss was above a constant's. A minibatch now counts in the second moments by its mean `F₁ − F₀`. That run also trained rows that had converted earlier as negatives,
  and the two fixes were not measured apart.
- The rows without a click stay in the batches of the open days, because the clicked ones alone look like logs that are sorted by their label.
  The new day is then the last eighth of the run, and the run's decay covered all of it. Clicks lost 1% to 4% of their improvement. The decay now spans the usual share of the new rows.

## Results

`python -m benchmarks.open_rows DIRECTORY --row-count 25000000`: a million impressions a day, on one shard. Half of the advertisers have a mean delay of 4 hours, and the others
of 42. These runs and those on late events predate the further delay fields, the discount and the new intercept. Improvements are in millinats.

| Run | Conversions: closed rows only | With open rows | Calibration of fast; slow advertisers | Clicks: closed rows only | With open rows |
| --- | --- | --- | --- | --- | --- |
| 14 days from scratch | 9.15 | 9.74 | 1.00; 0.98 | 4.32 | 4.31 |
| Night 1 | 9.57 | 10.18 | 0.99; 0.99 | 4.83 | 4.82 |
| Night 5 | 9.70 | 10.21 | 1.03; 1.02 | 4.52 | 4.50 |
| Night 10 | 10.21 | 10.33 | 0.97; 0.97 | 4.73 | 4.73 |
| From scratch on that date, 14 days | | 9.53 | 0.98; 0.96 | | 4.34 |
| The same on all 24 days | | 10.50 | 0.97; 0.97 | | 4.80 |

Ten nights reach 98.4% of a run on all their days. The gain on this generator is 1% to 7%, and its conversions do not drift.
The worst segment with 1% of the conversions has 0.85 to 1.12, against 0.82 to 1.14 with closed rows only.
[The truths with drift and new ids](../docs/quality.md#large-jobs) gain more. Clicks do not keep their bits, because both heads share one table.

The fortnight job's streams continue after its last impression, so only 5% of its rows are open. The intervals and the counts add about 5 ns per impression
(projected from timings of the functions), or 1% of the training's CPU time.

Feeding the click head's embeddings to the conversion head would change the export, and was not tried.

## Holdout metrics

Open holdout rows are scored by their label so far, up to the cutoff itself. The evaluation adds the intercept to histograms afterwards, which moves those odds by less than it
moves `p`. The rows are therefore also scored with an offset of 0.25, which gives the slope. The gate does not use these metrics, since a daily upload would fail them.
