# The `deepfm` kernel near its roofline

## Problem

At 4f0fb5a4 a `deepfm` task took 1.5 µs per row with 20 fields, and 5 µs with 89 fields and lists. Half of that was the network's
three products and RMSProp. The aim was 0.65 of that time, and 0.8 for `fm`, with the same bits on every CPU, the same stored
layout, and the same predictions from old exports.

## Method

`python -m benchmarks.deepfm.task_time --baseline CHECKOUT` times one task on a working set of a table of 1 billion parameters: key
lookup, training, restoring and encoding. All figures are measured unless marked, with AVX2 code on Zen 5 virtual machines whose
hosts were busy. One task varies by 20% there, so each change was timed with both versions as concurrent processes on one core,
which repeats within 1%. The cores reach 0.15 ns per vector multiply-add. The L3 cache is of no use: a random load takes 5 ns within
400 kB, and mostly 180 ns within 1.6 MB.

## Result

CPU ns per row, alternating, on new rows. The first series has three runs of three tasks on a machine that ran nothing else, at
d29dd686, which lacks the last two rows of the changes below. The second has seven tasks with the final code, under a load average of 60.

| Task | 4f0fb5a4 | d29dd686 | Ratio | Final ratio (range) |
| --- | --- | --- | --- | --- |
| `deepfm`, 20 fields, two heads | 1,991, 1,750, 1,744 | 1,185, 1,119, 1,158 | 0.66 | 0.69 (0.49 to 0.75) |
| `deepfm`, 89 fields with lists | 7,374, 6,445, 6,569 | 4,675, 4,604, 4,778 | 0.71 | 0.68 (0.54 to 0.90) |
| `fm`, 20 fields | 782, 619, 640 | 457, 465, 517 | 0.73 | 0.64 (0.52 to 0.76) |
| `fm`, 89 fields with lists | 2,310, 2,486, 2,505 | 2,329, 2,246, 2,240 | 0.90 | 0.83 (0.72 to 1.09) |

A third series of 15 tasks on other rows gave `deepfm` 0.68 (0.52 to 0.93) and 0.69 (0.56 to 0.80). So `deepfm` misses its aim by
about 0.03, and `fm` misses it with many fields. The ratios include the faster encoder of the same
period. A request of 100 rows takes 65 to 75 µs in its kernel, before and after, with equal bits. Compiling the `deepfm` kernels
takes 50 CPU seconds instead of 38. A small job gives one digest with SSE2, AVX2 and AVX-512, and under QEMU with arm64.

A fourth series ran at c35ae2a0 in a sandbox with no other work, whose host was busy. It has three runs on new rows, each of three alternating tasks. The medians of the
ratios were 0.59, 0.59 and 0.74 for `deepfm` with 20 fields, and 0.73, 0.66 and 0.65 with 89. For `fm` they were 0.73, 0.72 and 0.66, and 0.81, 0.91 and 0.93. So both types
meet their aims with 20 fields in the median run, and miss them with 89. There, the lookup of the keys is a fifth of an `fm` task, and the encoding about a tenth.

## The parts

One profile of timer samples with 20 fields, in ns per row. The rooflines of the products assume that a third of the first layer's
units is active, and a fifth of the second's. Those of the memory accesses are loops that do nothing else.

| Part | Measured | Roofline |
| --- | --- | --- |
| Key lookup | 77 | 40 |
| Cache misses, the network's input, the FM term, the undo log | 119 | 50 |
| First layer, with the rounding of its input | 189 | 96 |
| Later layers | 78 | 40 |
| Derivatives | 142 | 41 |
| Weight gradients | 152 | 41 |
| RMSProp, rounding and transposing the weights | 83 | 23 |
| The table's step | 120 | 32 |
| Restoring and encoding | 77 | 7 |
| Loss, Python and NumPy | 120 | |
| **Total** | **1,157** | **370** |

**What stands in the way.** Nearly every loop ran at 8 to 12 instructions per ns, whatever it computes. That fits a core whose other
hardware thread is busy, as on Lambda. The instruction count is then the limit, and the roofline is about twice as high. The
fastest tasks took 760 ns. A masked product has 20 arithmetic instructions in a loop of 28, runs it only 22 times, and then
spends 110 instructions on converting the tile. With 89 fields a step also needs 1.2 MB, which exceeds the L2 cache.

## The design

- **Both backward products skip inactive units,** through one bit mask per row or unit. They read the weights with one row per
  unit, so a task trains transposed matrices. The old kernel transposed the weights and the gradients in every step.
- **RMSProp follows each tile of the gradient** while that is in the L1 cache. Its inverse root is an integer estimate within 3.5%.
  Its memory counts input rows, so negative sampling does not lengthen it.
- **The table's step** reduces the slopes of four hash buckets in one vector, and has exact step sizes.
- **Training multiplies the first layer in int16.** Fixed scales would need saturation and a fallback at run time. Instead each
  input row and each unit's weights are scaled to a norm of 32,000, so by the Cauchy-Schwarz inequality no sum can overflow. In a
  backward product, the magnitudes of a row's factors sum to 32,000. Three steps then differ by 0.1% to 0.5% from float64, except
  where a ReLU switches. A layer of more than 2,048 inputs or 256 units, or a minibatch of more than 256 rows, stays in float32, and so does every
  prediction outside of training.

The int16 products probably cost time on arm64, which is not measured: `llvm-mca` gives Neoverse N1 only four int16 products per cycle.
The bits must not depend on the CPU, and x86 is the default.

## Each change's own gain

The time relative to the commit before, or for int16 to the final code with `MAX_INPUT_WIDTH = 0`.

| Change | 20 fields | 89 fields | `fm` |
| --- | --- | --- | --- |
| The first three points, blocks of up to 32,768 rows, and the faster encoder; derived from the other rows | About 0.74 | About 0.82 | About 0.85 |
| int16 | 0.89 | 0.87 | |
| `fm` predicts 16 linearized rows together; the losses are summed in vectors after a batch | 1.00 | 1.00 | 0.95 |
| A working set enters the undo log in one pass, and a packed table keeps no bitmap (the latter untimed) | 0.99 | 1.02 | 0.91 |
| With the row above: wide networks prefetch the next row and tile, and derive 16 rows' inputs at a time; tiles of 4 rows | 0.99 | 0.94 | |

## Failures and wrong guesses

| Attempt | 20 fields | 89 fields |
| --- | --- | --- |
| All scratch arrays on huge pages | 1.00 | 1.00 |
| The undo log's test in the table's step | 1.01 | 1.01 |
| That test after each row's input | 1.00 | 0.99 |
| The same, and prefetching 400 hash buckets at a time | 1.02 | 1.01 |
| The same, and prefetching each row before its step (`benchmarks/experiments/deepfm_table_passes.patch`, on 9a39e034) | 1.02 | 0.99 |
| The prefetches and blocks of wide networks for all sizes, with the undo log's test still there | 1.03 | 1.00 |
| The key lookup as three loops over 2,048 keys | 1.04 | 1.00 |

- **That a profile's stalls can be removed one at a time.** They moved to the next pass over the same cache lines. Dropping the undo
  log's test even made wide networks slower, probably because it had kept the rows in the cache. Only with the prefetch did it pay.
- **That unrolling a tile of 6 rows saves instructions.** LLVM reassociates integer sums, and then spills the totals.
- LLVM compiles a masked update in place to `vmaskmovps`, which is slow on older AMD CPUs. The result now goes to a second array.
- A Newton step for the table's step sizes was no faster than the exact root in a loop of its own, in one profile each (6cdab8a7).
- **A second vCPU.** Looking up the next block's keys in another thread can save at most a tenth of a task, and 3,008 MB cost 70% more
  than 1,769. On two busy cores it took 0.62 s instead of 0.56 for `deepfm`, and 0.31 instead of 0.29 for `fm`. It is not built.

Not tried: one RMSProp step per two minibatches, which would save a projected 5% but changes the optimizer; a masked second layer in
the forward pass (2%); and numbering the keys when they are listed, which would replace the lookup's cache misses (up to 7%).

## Quality

`python -m benchmarks.deepfm.retained_gain` at a05f6017, whose arithmetic is the final one, without sampling. Each cell is the share of
4f0fb5a4's gain over `fm`, with the standard error of the difference. There are 4 to 8 seeds at 10 million rows, and 3 at 100 million.

| Truth | 10M rows, 1 shard | 10M rows, 8 shards | 100M rows, 1 shard |
| --- | --- | --- | --- |
| `cubic` | 101.1% ± 1.2 | 100.9% ± 1.7 | 100.8% ± 0.8 |
| `trees` | 100.8% ± 0.7 | 99.7% ± 0.6 | |
| `mlp` | 100.1% ± 1.5 | 98.2% ± 1.7 | |
| `streams` | 103.2% ± 2.4 | 96.9% ± 3.7 | 99.6% ± 6.2 |

These truths have 16 to 26 fields. For wider inputs and lists, only the tests compare the steps with float64.
