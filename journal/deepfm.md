# A deep model in Numba

`dcn` takes 8 to 18 µs a row, loses much of its gain on shards, and is reproducible on one CPU type only. `deepfm` is
the factorization machine plus a ReLU network on the same table. All figures are measured, unless marked.

## The kernel

This is the first kernel. [deepfm-kernel.md](deepfm-kernel.md) describes its successor, whose forward pass has the same bits.

Each element of a matrix product is one chain of fused multiply-adds in index order, so the register tile (6 × 16 with
AVX2, 8 × 32 with AVX-512) does not change the bits. A prototype compiled one kernel per field count and width, which a
worker image cannot cache. Here all sizes are run-time values, and widths are padded to 16 with units that stay 0. The
output is an ordinary layer with 15 unused columns. [Later measurements](heads.md#the-kernel) are from an idle machine.

`python -m benchmarks.deepfm.kernel`, with 39 fields, widths 64 and 32, 5.6 million hash buckets and AVX2 code. The
figures are CPU microseconds per row in blocks of 8,192 rows, for three alternating runs. **The machine was saturated by
other work,** so repeat this on an idle one.

| | Median block | Fastest block |
| --- | --- | --- |
| Training | 2.79, 2.60, 2.94 | 2.15, 2.17, 2.15 |
| Prediction | 0.87, 0.90, 1.49 | 0.81, 0.75, 0.71 |
| PyTorch, minibatches of 64 | 40, 48, 97 | 34, 33, 83 |
| PyTorch, minibatches of 256 | 29, 32, 55 | 25, 30, 45 |

The prototype takes 2.13 µs on the idle machine, and PyTorch 17.2 and 9.7. Under similar load the prototype took 3.48,
right after means of 2.99 to 4.08 for this kernel. At best, the forward pass takes 0.44 µs, the derivatives 0.52, the
weights' gradients 0.46 and RMSProp 0.17.

## The first merge rule

[A later study](network-merge-rule.md) extends it and changes its constants.

The rule and its constants come from a simulation with 65,000 frequent ids, an exact exchange and 48 to 384 million
rows. There, 64 shards and 128 rounds retained 72% to 86% of the gain over `fm`, and 300 shards with 47 rounds 50%.
Summed embeddings diverged, averaged ones were far worse than `fm`, and without dense momentum 63% fell to 29%. The
amplified and linearized steps of `fm` did not help. A dense rate of 0.0003 mostly beat 0.0007 at 384 million rows, so
the default falls with the row count. That was not repeated with this code.

`python -m benchmarks.deepfm.retained_gain`, with 8 million rows, the default settings and the quantized exchange. The
table has 2 million parameters, or 16 million for the 2 million ids of `--max-cardinality 500000`. Each figure is the
loss above the truth's in millinats, with the retained share of the gain.

| Truth, seed | `fm`, 1 shard | `deepfm`, 1 shard | 8 shards | 32 shards | `fm`, 32 shards |
| --- | --- | --- | --- | --- | --- |
| `cubic`, 0 | 14.503 | 12.598 | 12.763 (91%) | 13.083 (75%) | 14.393 |
| `cubic`, 1 | 14.370 | 12.685 | 12.825 (92%) | 13.115 (74%) | |
| `mlp`, 0 | 7.349 | 7.014 | 7.121 (68%) | 7.193 (47%) | 7.236 |
| `mlp`, 1 | 7.480 | 7.068 | 6.983 (121%) | 7.114 (89%) | |
| `mlp` with 2 million ids, 0 | 10.786 | 10.097 | 10.177 (88%) | 10.176 (89%) | 10.643 |

At this size, the gain on `mlp` is only about three times the difference between seeds. One change at a time, seed 0:

| Shards | Change | `cubic` | `mlp` |
| --- | --- | --- | --- |
| 1 | `fm` with a factor rate of 0.016; 0.036 (default 0.024) | 14.890; 14.530 | 7.678; 7.573 |
| 1 | Factor rate 0.016; 0.04 | 12.829; 12.704 | 7.246; 7.451 |
| 1 | Linear rate 0.035; 0.08 (default 0.053) | 12.586; 13.063 | 7.265; 7.042 |
| 1 | Dense rate 0.0003; 0.0015 | 12.581; 12.990 | 7.102; 7.197 |
| 1 | Widths 32 and 16 | 12.844 | 6.956 |
| 8 | Dense rate times the shard count to the power 0.5 (default 0.3) | 12.944 | 7.126 |
| 32 | That power 0.5; 0.7 | 12.741; 13.156 | 7.125; 7.286 |
| 32 | 32 rounds; 64 (default 128) | 14.144; 13.230 | 7.331 |
| 32 | Momentum 0.6 (default 0.8) | 13.528 | |
| 32 | Collinearity of 0.6 per field (default 1) | 13.021 | 7.203 |
| 32 | The `equal` schedule | 13.038 | 7.171 |
| 32 | `float32` exchange | 13.160 | 7.176, and 10.097 with 2 million ids |

Rounds and momentum matter, and quantization little. The power 0.5 looked like a gain of 18 points on `cubic`, but seed 1
gave 13.094 against 13.115, and it lost on 8 shards. So no constant changed.

## Other data

Holdout log loss with one shard and the defaults:

| | Criteo | Frappe | MovieLens-1M | iPinYou |
| --- | --- | --- | --- | --- |
| `fm` without tuning | 0.4688 | 0.285 | 0.548 | 0.005593 |
| `fm`, tuned by default | 0.4674 | 0.141 | 0.515 | 0.005593 |
| `deepfm` | 0.4682 | 0.266 | 0.530 | 0.005575 |
| `deepfm` with the rates and crosses that `fm`'s trials choose for one epoch | 0.4673 | 0.115 | 0.533 | |

`deepfm` now runs trials of its own. With them and the later changes:

| | Criteo, three seeds | Frappe on 1, 8 and 32 shards | MovieLens-1M | iPinYou |
| --- | --- | --- | --- | --- |
| `fm` | 0.4674, 0.4678, 0.4686 | 0.141, 0.147, 0.159 | 0.5148 | 0.00559 |
| `deepfm` | 0.4674, 0.4668, 0.4658 | 0.112, 0.120, 0.137 | 0.5176 | 0.00560 |

Real data decided three things. Criteo shortened the warm-up to 2% of a small run, which gains 0.0003. On Frappe, four times
the factor rate passed its trial and then diverged, so tuning at most doubles a rate. There, 32 shards also diverged with a
warm-up of two steps, so it may take a fifth of a shard's steps. Implicit steps, as in `fm`, should remove the cause of
both. Smaller initial factors and other dense rates gained nothing after tuning.

On 8 million joined rows of the [stream generator](stream-generator.md), which decided nothing:

| Shards | 1 | 8 | 32 |
| --- | --- | --- | --- |
| `fm` | 0.10445 | 0.10444 | 0.10462 |
| `deepfm` | 0.10398 | 0.10399 (98%) | 0.10399 (98%) |
| Seconds of `reference` for `deepfm`, on one core | 35 | 235 | 310 |

Each is one run, and `dcn` has 0.10395 on one shard. The sharded runs are slow, probably because each of 128 merges
visits all 6.25 million hash buckets.

## Drift of the dense weights

On 100 million rows of the stream generator, one shard was sometimes far worse than `fm` on the next day: a loss of 11.6
above the truth's, against 4.0 on the last training rows. The largest weights grew steadily, to 9.9. The likely cause is
RMSProp's memory of 1,000 steps: a rarely active unit then follows the sign of its gradient, which 98% of the rows share.
A weekday that was last trained six days earlier activates such units. One run each, measured:

| Change | Next day, at 35% to 50% of the rows | Largest weight at 50% | `cubic`, 64 million rows |
| --- | --- | --- | --- |
| None | 7.4 to 9.5 | 3.9 | 4.31 |
| Weight decay 0.02 | 5.3 to 5.6 | 0.6 | 4.54 at 0.01, and 5.83 at 0.04 |
| 1e-5 instead of 1e-10 added to the second moment | 5.4 to 5.6 | 1.9 | 4.69 |
| A memory of 50,000 steps | 5.2 to 5.4 | 2.3 | 4.59 |

The memory is now 50,000 steps of all shards together, and a weight decay of 0.002 bounds the remaining growth.

## Several epochs

With more than one epoch, the network learns to read the labels from the embeddings of rare values, as
[`dcn` did](bugs/dcn-overfits-in-several-epochs.md). So the dense layers train in the first epoch only. That gives up
a gain on Frappe, but was better than `fm` in all four cases. Real data decided this too.

| 2 epochs; 4 epochs | Criteo | Frappe |
| --- | --- | --- |
| `fm` without tuning | 0.471; 0.501 | 0.280; 0.272 |
| Dense layers train in every epoch | 0.521; 0.871 | 0.222; 0.186 |
| In the first epoch only | 0.470; 0.499 | 0.246; 0.236 |

## Implicit steps

With the defaults, one of three seeds diverged on the first 3,000 rows of Criteo. So did all twelve runs on 40 to 200 boolean
fields that are true in a tenth of 3,000 to 300,000 rows, where `fm` trains well. The 64 rows of a minibatch then share most of their
hash buckets, and all correct the same error. The warm-up had only hidden that.

The table's steps already ran row by row. Each row's error now includes the first-order change of its logit since the forward pass,
and its step is implicit, as in `fm`. All those boolean jobs then beat `fm`.

| Five folds of Criteo's training rows, without tuning | Defaults | A tenth of the warm-up or less | 1.7 times the factor rate |
| --- | --- | --- | --- |
| Errors of the forward pass | 0.4699 | One diverges | Two diverge |
| With the earlier rows' steps | 0.4698 | 0.4701 | 0.4712 |
| **And the row's own** | 0.4698 | | 0.4700 |

The wrong guess was that this would also lower the loss of stable runs. Six seeds of `cubic` with 8M rows have 8.90 before and
8.89 after, and trials that may exceed twice the default rates chose nothing else, so that limit stays. On an idle machine with AVX2
code, three alternating runs took 2.42 to 2.43 µs per row before and 2.41 to 2.46 after. With 20 fields, they took 1.27 to 1.33 and 1.33 to 1.40.
On large shards, the change [may cost four points](network-schedule.md#tuned-baselines) of the retained gain.

Holdout log loss with these steps and all defaults, as the mean of five seeds (three on MovieLens-1M) and for the default seed:

| | Criteo | iPinYou | Frappe | MovieLens-1M |
| --- | --- | --- | --- | --- |
| `fm` | 0.4682; 0.4674 | 0.005594; 0.005593 | 0.134; 0.141 | 0.5154; 0.5148 |
| `deepfm` | 0.4671; 0.4678 | 0.005585; 0.005590 | 0.118; 0.116 | 0.5177; 0.5174 |

iPinYou's difference is noise. Criteo ranges from 0.4653 to 0.4681, and misses the aim of 0.4661. On ten folds of its training rows,
three times the dense rate gained 0.0004, and a tenth of the linear weights' prior another 0.0004. Neither was adopted: the first
lost 1.4% on folds of iPinYou, and the second 0.0002 on `cubic`. A longer decay lost, and other linear rates gained nothing.
