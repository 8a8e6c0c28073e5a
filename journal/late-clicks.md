# Runs of late clicks

Inspection refused 17 GiB of logs for 150 final clicks, and ignored late clicks that had other rows between them.
Neither rule rested on a measurement of the harm.

## The harm

Measured with `reference` in file order, one run each, on generated rows with three features. A share of the clicks was
moved to one position. A figure is the gain in holdout log loss over a constant, relative to that of the unmoved rows.

| Moved clicks | Their rate there | Position | 12M rows, 3% clicks, 8 shards | The same, 1 shard | 12M rows, 0.7% clicks, 8 shards |
| --- | --- | --- | --- | --- | --- |
| 300 | 100% | End | 99.9% | 100.0% | 100.0% |
| 1,000 | 100% | End | 99.9% | 100.0% | 99.8% |
| 1% | 100% | End | 99.0% | 99.9% | 99.9% |
| 3% | 100% | End | 93.9% | 99.8% | 97.5% |
| 10% | 100% | End | 87.4% | 97.4% | 91.1% |
| 1% | 100% | 0.97 | 99.6% | 99.9% | 100.0% |
| 3% | 100% | 0.97 | 96.9% | 98.0% | 98.3% |
| 10% | 100% | 0.97 | 90.8% | 92.6% | 92.1% |
| 10% | 100% | 0.88 | 98.0% | | |
| 10% | 100% | 0.5 | 99.4% | 99.3% | 98.8% |
| 30% | 100% | 0.5 | 94.7% | 94.2% | 93.8% |
| 10% | 100% | The ends of 24 days | 99.7% | | |
| 30% | 100% | The ends of 24 days | Diverged | | |
| 3% | 30% | End | 96.6% | 99.8% | 98.2% |
| 15% | 30% | End | 84.0% | 10.4% | 89.7% |
| 15% | 30% | 0.9 | 96.0% | 96.7% | 96.7% |
| 15% | 90% | End | 86.8% | 79.3% | 89.6% |

Of 400,000 rows, 5% of the clicks at the end left 99.0 to 99.4%, and 15% left 95.7 to 97.4%. With 40% at a rate of 30%,
29.6% and 87.3% were left. The guess that impure runs matter less was wrong.

## The design

[Counts by the workers](counted-labels.md) have since replaced the client's measurement.

- **The client measures a run that a sample has hit.** It reads 65,536 rows on either side, and four times as many until
  the run is at most a quarter of them. Up to 1,024 clicks and 5% of all clicks keep file order. A longer run is read beside
  the other rows. The cases with 10.4% and 29.6% then had 100.0%.
- **The run keeps both of its labels.** Interleaving by label would be wrong for a last file of a placement with a high
  rate: its clicks would come long before its other rows. So the two inputs need not be told apart.
- **A run spans all dates.** At first it stayed within the period of its own date, which left 76% and 90% of the gain.
  Above 64 MiB, it still does if the logs are shuffled or partitioned within periods, or if their files are not in the order of their dates.

## A check that was removed

Workers counted the clicks in runs of over 1,024, and the job failed if those had 3% of the clicks in the last tenth of
training, or 20% anywhere. But the count does not determine the harm: the same 3% at the end leave 93.9% with 8 shards and
99.8% with one. The check also failed two healthy jobs: one with a single round, which hides a run's position, and one with
label directories whose last date had only clicks. The click rates of the rounds cannot decide either, since a real rise
gives the same ones. For runs that the sample misses, `shuffle = true` raised 90.8% to 98.0%, and 94.7% to 99.2%.

## Costs and limits

A mixed order takes 150 ns more per row and is not aligned with compressed files. If the run ends a large compressed file,
every shard decodes that file to reach it. A real, lasting rise of the odds to 6 times their mean loses its recency.
Nothing was measured above 12M rows, and the harm of an equal share grew with the number of clicks.
