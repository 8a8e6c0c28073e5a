# One head per label

Two heads should be no worse than two models, for at most 1.2 times the cost of one. A conversion head has 1% to 4% of the
rows, and none in the last week, while its windows are open. All figures are measured. A loss is the expected holdout log loss
above the truth's, in millinats. Two seeds differ by up to 2% on clicks and 1.5% on conversions.

## Shared layers were worse

The first design gave the output layer one column per head, and sent one combined error through the backward pass. The last
factor of each hash bucket became the conversion head's linear weight. The network also produced two *gates*, which scaled the
click model's linear and pairwise terms in the conversion logit. One shard, one seed, 6M rows (16M for `streams`), the best
intercept, and conversions in the first half only:

| Conversion loss | `streams` | `mlp` | `cubic` |
| --- | --- | --- | --- |
| A model of its own | 15.4 | 47.9 | 53.1 |
| Only an output column | 20.0 | 63.1 | 70.0 |
| With its own linear weight | 17.4 | 48.0 | 62.1 |
| That, without its gradient in the shared layers | 17.4 | 48.2 | 62.1 |
| That linear weight, and a fifth of the dense rate for its column | 16.4 | 47.4 | 61.8 |
| Also with gates | 16.5 | 45.7 | 57.4 |
| Constant gates of 0.3 and 0.5 instead, and a smaller weight that the network reads too | 15.6 | 47.7 | 57.8 |

Clicks lost up to 5% as well. With a frequent second label in all rows, the variant with gates had 18.4 and 25.5 on `cubic`, where
two models have 13.4 and 20.9. So eight values per hash bucket cannot serve two labels once both have many rows, and 5 billion
impressions give the conversion head 50 million.

Sharing wins where conversions are scarce and nearly follow the clicks. With a correlation of 0.95 instead of 0.6 between the two
truths, it had 50.2 against 55.8 on `cubic`, and 56.4 against 65.9 on `mlp`. The chosen design gives that up. Feeding the click
logit to the other heads might recover it, and was not tried.

## The chosen design

Each head has its own network, and multiplies the hashes by its own constant, so its hash buckets are spread over the same
table. It trains only on its rows. The kernels, the merge rule and working sets need no change, nothing goes stale during the
open days, and a chain's rows that only one head needs cost no pass through the other network. Predicting both labels takes two
passes, and a round in which both heads have rows exchanges two networks.

A head's step sizes warm up and decay along its own rows. Their number is estimated, so that decay stops at 0.2.

`python -m benchmarks.deepfm.heads`, with 6M rows, the fitted intercept and two seeds:

| Truth, shards | Clicks: own model | Head | Conversions: own model | Head |
| --- | --- | --- | --- | --- |
| `streams`, 1 | 5.29, 5.31 | 5.34, 5.30 | 17.18, 17.12 | 17.34, 17.23 |
| `streams`, 16 | 5.26, 5.25 | 5.25, 5.28 | 17.67, 17.82 | 17.37, 17.38 |
| `mlp`, 1 | 7.46, 7.55 | 7.55, 7.51 | 47.17, 47.16 | 47.29, 47.39 |
| `mlp`, 16 | 7.50, 7.49 | 7.42, 7.48 | 50.29, 50.32 | 47.21, 47.35 |
| `cubic`, 1 | 13.48, 13.46 | 13.19, 13.07 | 51.83, 52.24 | 51.85, 51.48 |
| `cubic`, 16 | 13.32 | 13.25 | 60.36 | 52.20 |

On 16 shards, the small conversion model gets few rounds. Its fair baseline is that of one shard. On an idle machine, three runs
each of `streams` and `mlp` on 1 and 16 shards took 0.96 to 1.12 times the click model's CPU time.

**Collisions.** In a crowded table, a conversion id reads the weights of click ids. On `streams`, where each separate model had a
whole table of the same size:

| Hash buckets | Clicks: own model | Head | Conversions: own model | Head |
| --- | --- | --- | --- | --- |
| 150,000 | 5.56 | 5.58 | 17.15 | 18.03 |
| 37,500 | 5.82 | 5.91 | 17.38 | 18.51 |

That is 0.3% to 0.4% of the conversion log loss. A separate range of the table per head would avoid it, but would load the owners
unevenly.

**Labels without a condition miss the cost target.** A frequent one took 1.53 times the CPU time in one run on a busy machine, and
doubles the kernel's share. A rare one keeps 25 negative rows per positive one. At a rate of about 0.5% on one shard, its loss was
3.57 to 3.61 against 3.51 to 3.56, for 1.3 to 1.9 times the time, also on a busy machine. Scoring its sample and assigning table rows
before the sampling were the largest additions.

**Calibration.** On `mlp` and `cubic`, every head is within 2%. On `streams` without a holdout, the next day has 0.89 to 0.96 for
clicks and 0.94 for conversions. The separate models have 0.90 to 0.97 and 0.94 to 0.99, and `fm` has 0.92 on clicks. That
generator's true click rate moves between 2.0% and 2.4% from day to day, and the last day is the lowest. The next day's true
conversion rate is 7% above that of the closed week.

The generated job on raw streams has a holdout. With 3 shards and conversions open in the last 7 of 14 days:

| Impressions | Calibration of clicks | Of conversions |
| --- | --- | --- |
| 6M | 0.976 | 0.935, on 1,093 conversions, which are 2.7% more than their true probabilities predict |
| 40M | 0.975 | 0.959 |

With one shard, three seeds at 6M have 0.945, 1.012 and 1.013 for conversions. With a registry, which
[forecasts the serving day](chains-on-raw-streams.md#a-history-of-daily-levels), the first two have 0.964 and 1.025.

At 6M, the emulator's bill at list prices was $0.0070 and $0.0072 in two runs, against $0.0066 in one run for clicks alone.

## Rows, sums and the gate

- Rows that only some heads use stay in the batch, with one byte of flags per label. Dropping them would leave only clicked rows
  in a chain's older days, which the order checks would take for sorted logs.
- The intercept's sample of 400,000 rows has only a few thousand closed clicks, so each head has a sample of its own.
- A head's sums have 10 fractional bits and are rounded once per task. Four heads then fit in a section's header.
- The progressive loss alone promoted a night that had lost 70% of its conversions. The gate now also compares the positive rate.
  The total row count also hid a partial day, because it includes the day that closes for conversions.

## The kernel

With 39 fields and AVX2, each of the first layer's three products takes 0.39 to 0.41 µs per row, which is the peak of two fused
multiply-adds per cycle. All layers need 1.33 µs, and the kernel took 2.47 to 2.62 µs on an idle machine. Only 40% of the first layer's
units are active, so its two backward products now skip the others, with the same bits. Each then takes 0.24 µs, plus 0.03 to list the
terms. One needs another 0.03 for a transposition.

| µs per row in the median block, three alternating runs | Before | After | PyTorch, minibatches of 256, beside the new kernel |
| --- | --- | --- | --- |
| 39 fields | 2.50, 2.91, 3.35 | 2.34, 2.44, 3.27 | 11.6, 16.7, 25.7 |
| 20 fields | 1.37, 2.00, 1.38 | 1.25, 1.56, 1.86 | 8.3, 11.5, 19.3 |

Nothing else ran on that machine, but its host became busier, as PyTorch's times show. The fastest block of 39 fields fell from 2.42
to 2.22 µs. The median still misses the target of 2.3.

On a busy machine, these showed no gain: prefetching the next minibatch during the table's update, which only moved the 0.25 µs of cache
misses, prefetching four rows ahead, transposing the weights in panels, and swapping the tile loops of the gradient.
