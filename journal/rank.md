# The rank as a setting

## Problem

`fm` had 7 factors, because they fill one vector of 8 lanes together with the linear weight. The training kernel, the inline undo log and the 64-byte row all depend on that. Other ranks must not slow the default.

## Options

Only the last one was built.

| Option | Finding |
| --- | --- |
| A vector type with `1 + rank` lanes | Probably the fastest, but each rank is another kernel. No image has them all, so every worker would compile one |
| Pad the factors with zeros to whole vectors | Rank 8 would store and send 16 parameters, and rank 16 would send 24 |
| **One more set of kernels, with loops over the columns** | It shares the row loop, the step sizes and the merge rule. Its undo log is never inline |

`model.rank` is an integer with a default, and not an open key. So a stored job without it has rank 7, and a warm start compares ranks like model types.

## Results

Measured in CPU microseconds per row of 39 fields, with 2M hash buckets, on a loaded machine. The default rank ran four times, alternating with the kernel before this change, which took 0.31 to 0.49. The others ran once.

| Rank | 7 | 3 | 16 | 32 | 64 |
| --- | --- | --- | --- | --- | --- |
| Training | 0.27 to 0.44 | 1.0 | 1.5 | 2.3 | 5.3 |
| Evaluation | 0.07 to 0.11 | 0.3 | 0.6 | 0.8 | 1.9 |

The planner's two ratios follow these times. They were not checked against whole jobs.

Measured holdout log loss on Frappe at 1 and 8 shards, one epoch and one run each:

| `factor_learning_rate` | Rank 2 | 7 | 16 | 64 |
| --- | --- | --- | --- | --- |
| 0.067 | 0.288, 0.288 | 0.285, 0.286 | 0.275, 0.284 | 0.269, 0.280 |
| 0.4 | 0.261, 0.286 | 0.220, 0.274 | 0.203, 0.264 | 0.195, 0.262 |

Several shards gain less from the rank, since the factors' trust region limits them: see [the merge rule](merge-rule.md#amplification-per-feature).
