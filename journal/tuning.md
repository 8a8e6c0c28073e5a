# Tuning on a sample

## Problem

The default rates were fitted to one generator, whose truth is a factorization machine. On Frappe they gave a holdout
loss of 0.285 where 0.14 is possible, and on logs whose truth is sparse crosses, 58% to 91% of the gain of a logistic
regression that is given those crosses. No other constant helps: eight times the factor rate is the best on Frappe, and
on Criteo it diverges.

All figures are measured, one run each. Frappe, MovieLens-1M, Criteo, iPinYou, the flights, the cross workloads 0 to 3
and the first 54 cases of the sweep decided the design. docs/quality.md reports on others too.

## What each setting gains

Trials on the sample, as a share of the default model's gain over a constant. Epochs are on the last block.

| Data | Linear rate alone | Factor rate alone | Crosses alone | Epochs alone |
| --- | --- | --- | --- | --- |
| Frappe | 0.2% (4 times) | 13% (8 times) | 26% (7) | about 6% (8) |
| MovieLens-1M | 2.4% (2 times) | 3.4% (4 times) | none found | about 20% (4) |
| Criteo | 0 | 0.6% (a quarter) | 2.0% (3) | 0 |
| Flights | 0 | 0 | 37% (10) | 0 |
| Cross workload 3 | 0 | 1.4% (half) | 53% (8) | 0 |

The settings interact. Two epochs lose on Criteo at the default factor rate and gain at a quarter of it, so each
doubling is also tried with half the factor rate. On MovieLens-1M, the factors stay near 0 up to the default rate, so
the search also tries four times the rate in one step. An identifier with three rows per value, beside ten weak
fields, gains little from a higher linear rate, which adds noise to the weak fields. Four epochs with small factors take
it from 0.2566 to 0.2555, and the constant has 0.2581.

## Crosses and time at commit 6e5fc39a

`python -m benchmarks.quality.tuning crosses` generates 100,000 rows a shard, of workloads that decided nothing. A cell
has the gain over a constant, with tuning and in parentheses without, as a percentage of that of a sequential logistic
regression that is given the true crosses and the best of four learning rates.

| Seed | True crosses | Found | 8 shards | 32 shards |
| --- | --- | --- | --- | --- |
| 100 | 6 | 6 | 99.8% (79%) | 97.9% (76%) |
| 101 | 3 | 3 | 98.0% (66%) | 98.0% (67%) |
| 102 | 4 | 4 | 98.3% (82%) | 98.3% (82%) |
| 103 | 9 | 9 | 97.2% (49%) | 98.1% (49%) |
| 104 | 2 | 2 | 98.8% (77%) | 98.5% (80%) |

Seed 101 reaches 98.3% (65%) on 128 shards. The shards retain at least 98% of a tuned sequential `fm` pass in every case.

These are the shortest and longest of three alternating runs on five cores of a busy AMD EPYC machine, for generated
rows of 39 fields. Tuning took 1 to 5 s on the real data above that has less than a million rows.

| Command | With tuning | Without |
| --- | --- | --- |
| `train`, 400,000 rows of text | 9.9 to 10.5 s | 8.5 to 8.9 s |
| `plan`, 16 million rows of text, for a run of 93 s | 2.9 to 3.7 s | 2.1 to 2.3 s |
| `plan`, the same as Parquet, for a run of 57 s | 4.9 to 5.3 s | 3.5 to 3.9 s |

## Decisions

- **The product's own kernel runs the trials.** A trial costs about 0.1 s for 10 million values, and a search 3 to 40
  of them. Step sizes that need no tuning were not tried, because crosses gain more, and need trials anyway.
- **Blocks are scored before they are trained on,** instead of single rows. The progressive loss rewards a cross of the
  current minute with a field, which is useless later. The screening of crosses has a delay for the same reason.
  Per-row losses also give the standard error of a difference, which keeps iPinYou's 157 clicks from changing anything.
- **Crosses are screened on errors, and confirmed by trials.** One pass per pair predicts each error from earlier rows
  with the same two values, about 0.1 s for 741 pairs. The effect of each single field is removed first. It found 16 of
  the 17 true crosses in four workloads at 800,000 rows, and no false one.
- **Tuned crosses become declared ones,** so no reader, export or gate knows about tuning. The price is that their
  members pass through Arrow. Crossing the fields' own hashes in the learner would be faster, but would add a second
  kind of cross to the specification that outside scorers follow.
- **A small part of the input decides less.** Factors only add noise to a small sample, so the lowest factor rate wins
  on most of them, although large inputs need the default. Lower rates and epochs thus need 3/4 of the rows, and higher
  factor rates 1/8. Below 1/500, nothing is tuned, which leaves the bits and the time of the main job as they were.
  The three fractions are judgements. At a cross share of 0.5%, three factorization-machine workloads of 4 to 12 million
  rows kept their defaults, and a cross workload of 8 million rows rose from 52% to 99%.
- **A warm start does not inherit the epochs,** which were validated only from scratch.

## Wrong guesses

- **Copies of rows.** The first version chose 8 crosses of identifiers and 4 epochs for shuffled logs that had every
  row twice, and the holdout loss rose from 0.467 to 0.903. With tripled positives, it rose from 0.647 to 1.598.
  Keeping copies together in the sample gives 0.451 and 0.620. Rows that differ in some field but share their label,
  and are shuffled, can still mislead it.
- **Screening after the rates were tuned** found two crosses on Frappe, and three at the default rates. One pass is about
  equal (0.139 and 0.141), but 8 shards with two epochs reach 0.155 and 0.148.
- **Epochs for shards.** With the sequential choice of one epoch, 8 shards retained 92% on Frappe at any rates tried,
  because merges converge more slowly. Taking every doubling with a positive gain fixed that, but followed the noise
  of rare clicks: of 54 random cases, 8 became worse and 2 ended above a constant. Bounding the loss that the noise could
  hide keeps Frappe's second epoch (98.6%) and removed those.

## Not solved

Rows that are aggregated with counts as weights stay at 0.1104, against 0.1040 for the raw rows. A linear rate of 4 with
8 epochs reaches 0.1058, but no trial can see that: the scored groups are by construction combinations that training
has not seen with that label. Splitting each count between the blocks would show it.

## Epochs on shards, checked again

A model reported that shards adopt up to 8 epochs for any gain. Of 100 random default jobs with 10,000 to 200,000 rows, 14 sharded ones
took 2 or 4 epochs, and none 8 (measured). Against one epoch, 11 of them lowered the normalized entropy by up to 0.021, one tied, and
two raised it by 0.001 and 0.005. The rule stays. No job failed, and the worst was 1.5% above a constant, on labels without a signal.
The intercept moved no calibration away from 1 by more than 0.041.
