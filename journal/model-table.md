# The table of a hashed model

## Problem

A worker must train a private copy of a 50M-parameter model, report its change and return to the committed version, in well under 1,400 MB and with the same bits on every CPU.

## Options

| Option | Memory at 50M parameters (computed) | Outcome |
| --- | --- | --- |
| A second table to train on | 800 MB | Not built: no room for logs and exchange buffers |
| One table and an undo log | 400 MB, plus 44 bytes per touched hash bucket | Chosen first; remains for float32 versions |
| One table whose rows hold their own bfloat16 parents | 400 MB | Chosen for quantized versions: see `worker-memory.md` |

A hash bucket is one cache line: 8 parameters, 2 accumulators, 2 progress columns and the number of its undo log entry. The test for a first touch therefore causes no further cache miss.

Adding `new − old` to `old` does not give `new` in float32. So a single shard reports its values rather than its changes, which makes it exactly the sequential learner.

The reference would hold 300 × 59 MB = 18 GB of contributions in a round (computed). It first wrote them to temporary files. Quantized, they are 1.8 GB at most, and it now sums each shard group in memory while the next one trains.

## Measured

One core of a shared AMD EPYC virtual machine, 50M parameters, the grid of 300 shards, 460,000 generated rows already parsed. Prefetching and huge pages were not measured by themselves.

| Step | Result |
| --- | --- |
| Train, restore and encode, three runs | 1.08, 0.64, 0.54 s |
| Contribution | 59 MB |
| Peak resident memory, with 236 MB of runtime and rows | 742 MB |
| Evaluate | 0.11 s |
| Create version 0, four runs | 1.65, 1.82, 0.09, 0.09 s |
| Compile all kernels; load them from the cache | 6.3 s; 0.7 s |

The slow runs of version 0 were each the first in their process. The kernel was not the cause: on mapped pages it takes 0.07 s. The rest is page faults, probably for memory that the hypervisor had not backed yet.

## First defaults

Holdout log loss on real Criteo rows (60,532 training rows, 12 rounds), measured. The default rates, 0.05 and 0.02, were fixed before these runs.

| Type | Shards | Linear rate | Factor rate | Log loss | Calibration |
| --- | --- | --- | --- | --- | --- |
| fm | 1 | 0.05 | 0.02 | 0.4675 | 1.016 |
| fm | 8 | 0.05 | 0.02 | 0.4710 | 1.058 |
| fm | 64 | 0.05 | 0.02 | 0.4765 | 1.109 |
| linear | 1 | 0.05 | | 0.4687 | 1.016 |
| linear | 8 | 0.05 | | 0.4694 | 1.039 |
| fm | 8 | 0.05 | 0.01 | 0.4693 | 1.057 |
| fm | 8 | 0.03 | 0.01 | 0.4731 | 1.122 |
| fm | 8 | 0.1 | 0.02 | 0.4776 | 1.072 |
| fm | 8 | 0.1 | 0.05 | 0.4962 | 1.077 |

A factor rate of 0.01 was better here, but one small holdout is no basis for a default. The merge makes calibration worse, and at 8 shards the factors lose to the linear model.
