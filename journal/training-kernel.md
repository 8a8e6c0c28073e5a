# The training kernel

## Problem

From raw text, a factorization machine must train at five times the rate of Vowpal Wabbit's fastest
mode with interactions, which takes 6 to 7 µs per row here. Long runs reached 5.8 times and short ones 4.1.
No change was allowed to alter a model's bits.

Figures are measured on a shared Zen 5 virtual machine at 3.1 GHz, with 39 fields, 50M parameters and
480,000 generated rows per round. The same code takes up to twice as long when other tenants are
busy. Variants therefore ran as separate processes on one core, alternating after every 32,000 rows.
Compare within a series. The machine has no performance counters, so profiles are timer samples.

## The roofline

| Term | ns per row | Basis |
| --- | --- | --- |
| Memory | 50 to 90 | Measured: a loop that only prefetches and increments the row's 39 hash buckets |
| Dependency chain | About 190 | Computed: 580 cycles |
| Sum | 240 to 280 | They do not overlap, see below |

A random access to the table of 400 MB takes 220 to 280 ns, on huge pages, and 4.3 to 5.2 ns if many
are in flight. The 16,384 most frequent hash buckets, which would fill the L2 cache, serve 89% of the
accesses, and 2.1 accesses per row are first touches.

Each row's step needs the previous one. The chain is 39 additions for the sums (80 cycles), the
sigmoid (150), the step sizes (60), 39 additions for the response (100), the weight (25) and the
updates (170). Adding in a tree would shorten it by a quarter, and change the bits.

## What each change gains

An earlier step, constants for the model type and deeper prefetching, took the sequential learner from
0.81–1.03 to 1.20–1.86M rows per CPU second, and a shard from 0.67–0.89 to 0.85–0.99M, on an
oversubscribed machine. It left about 160 instructions per field. Each row below adds one change to
the last chosen row. The cells are the median and range of seven rounds, in ns per row.

| Variant | Sequential | One of 300 shards |
| --- | --- | --- |
| Before | 573 (485 to 686) | 676 (621 to 962) |
| **Vector norms and step sizes, constant strides, first touches collected without a branch; the undo log inside the row** | 509 (434 to 597) | 458 (386 to 628) |
| **Prefetch 32 rows in a loop of their own, instead of one row per step** | 437 (376 to 503) | 403 (369 to 551) |
| **A constant stride in the prefetch, one marker column for both undo logs** | 443 (378 to 498) | 402 (364 to 529) |
| 16 rows | 434 (380 to 489) | 387 (363 to 564) |
| 64 rows | 422 (383 to 495) | 406 (370 to 559) |
| 128 rows, prefetched from the loop that finds first touches | 497 (403 to 570) | 426 (387 to 600) |
| **Skip the L2 penalty if it is 0** | 420 (375 to 490) | 385 (351 to 530) |
| **Prefetch the next block's hashes** | 403 (360 to 467) | 385 (340 to 519) |

The changes of the second row were written together. With a table that fits in the cache they take
the sequential learner from 327 to 246 ns. The undo log inside the row is described in
`models/families/fm/undo_log.py`. In another series, a linear model went from 441 to 388 ns, and
one of its shards from 704 to 483; without a second prefetch for its rows of 12 bytes, to 571.
Compiled for `x86-64-v3`, the factorization machine takes 5% to 8% longer.

## Wrong guesses

- **That the instruction count was the limit.** After the vector rewrite, the sequential learner took
  246 ns in the cache and still 577 on the full table. 40% of the samples were on the prefetches. They
  behave as if one that misses the TLB cannot retire before its page walk, so a few per row stall the
  core once per row. In a loop of 1,248 they overlap with each other, though not with arithmetic.
- **That reference counting was left in the old loops.** Turning it off changed nothing: 843 to 882 ns,
  and 1,122 to 1,021 for a shard.
- **That the kernel made short runs slow.** On 20M rows it took 10.6 of 30 s, and parsing 3.1. Most of
  the rest was the 12 rounds of the sequential learner, each of which merges and copies 250 MB.

## The rounds of the sequential learner

| Change | CPU seconds, one profile each |
| --- | --- |
| Kernels instead of `any(axis=1)`, `copyto(where=)` and indexed assignment, 20M rows | 5.4 to 1.5 in those steps |
| Reusing freed memory as a worker does; not applied to `reference`, which would keep more | 3.2 less |

Twelve rounds still took 6 s on 200,000 rows. They do not change the model, so by default a large
table now gets one round per `parameter_count / 10` rows: at 50M parameters, 5M rows, whose text takes
15 s to download. A crash loses at most about twice that.

## The whole path

`benchmarks/peers/speed.py` on 5M rows on an idle Zen 3, in CPU µs per row, old and new alternately:

| | Before | After |
| --- | --- | --- |
| Sequential, whole run | 2.50, 2.36, 2.52 | 1.00, 0.90, 0.90 |
| Shard, with encoding | 1.38, 1.37, 1.52 | 1.05, 1.01, 1.12 |
| Shard of a linear model | 1.20, 1.15, 1.26 | 0.93, 0.91, 0.90 |
| Parsing, within those | 0.25 to 0.27 | 0.18 to 0.20 |

Vowpal Wabbit is a quarter faster there than on the busy Zen 5, and scatterfit is not.

## Five times on Zen 3

After the changes above, a shard took 1.0 to 1.2 µs per row on Zen 3, or 3.9 to 5.1 times the peer's
rate: about 0.5 for training, 0.3 for restoring and encoding, and 0.2 for parsing.

The first guess was the TLB, and the plan a small contiguous cache of the most frequent rows. Renumbering
the hash buckets showed the limit of any such cache before one was built. Median ns per row of a shard's
training, in three runs on Zen 3:

| Layout | Training |
| --- | --- |
| The table as it is | 493, 561, 521 |
| The 4,096 most frequent hash buckets adjacent | 513, 586, 487 |
| The 65,536 most frequent ones adjacent | 466, 514, 499 |
| All touched ones adjacent | 432, 652, 512 |
| Everything within 256 kB | 388, 441, 425 |

So four fifths of the time are instructions. The disassembly, with timer samples, showed where. The
update loop had 33 instructions per field, because LLVM had not moved the test of the L2 penalty out of
it. The report's loop was scalar, since AVX2 cannot convert a float64 to an int64. And Numba had
widened the dither's 32-bit products to 64 bits.

All variants ran in one process, alternating after every batch. Separate processes had differed by up
to 25% with identical code. Each row adds to the one before, and a cell is the time relative to the
start, in three runs on Zen 3:

| Change | Shard, training | Sequential, training | Shard, restoring and encoding |
| --- | --- | --- | --- |
| **A constant for the penalty; gradients are stored once** | 0.93, 0.95, 0.94 | 0.92, 0.94, 0.92 | |
| **Hash buckets in one flat loop per block; vector code for the report, sampling, dither and restoring** | 0.88, 0.91, 0.90 | 0.90, 0.91, 0.91 | 0.76, 0.77, 0.68 |
| **The sums of the responses and of the changes in one loop** | 0.85, 0.88, 0.85 | 0.88, 0.91, 0.89 | |
| **One encoding thread instead of two,** and blocks of 12 rows | 0.85, 0.86, 0.85 | 0.88, 0.90, 0.88 | 0.47, 0.54, 0.47 |
| Blocks of 128 rows instead | 0.99, 1.00, 0.99 | 0.99, 1.03, 1.02 | |

Blocks have 16 rows. In two profiles on a busy Zen 5, the parts of the second row took the report from
106 to about 40 ns per row, restoring from 57 to 28, sampling from 47 to about 25, and quantizing from
39 to 28.

The second encoding thread was a wrong guess of the earlier design. With 300 blocks of 0.3 ms, the
threads spent a third of their CPU time on passing the GIL back and forth. At 1.7 vCPUs, the second one
saved at most a projected 15 ms of a round.

The whole path on a Zen 3 whose host was busy, in CPU µs per row, old and new alternately. The new code
also merges in place and packs its first round.

| | Before | After |
| --- | --- | --- |
| Shard, 5M rows | 1.45, 1.37, 1.46 | 1.14, 1.15, 1.12 |
| Shard, 20M rows | 1.47, 1.33, 1.43 | 1.16, 1.11, 1.08 |
| Sequential, 5M rows | 1.92, 1.23, 1.04 | 1.31, 1.24, 1.23 |
| Sequential, 20M rows | 1.42, 1.21, 1.19 | 1.09, 1.09, 1.06 |

The sequential learner gains nothing on 5M rows, which are one round, because packing takes back what
the kernel gains. On the Zen 5, whose hypervisor takes free memory back, it became slower: 1.47 and 1.25
against 1.09 and 0.95 on 5M rows, and 1.01 and 0.96 against 0.89 and 0.95 on 20M, side by side. The
difference is system time. A guess, that reading the zero pages of a new slice before writing them
doubles their faults, was wrong: that costs 0.01 s for 250 MB, and memory without backing 0.96 s. More
likely, the old code wrote its table at once, into the pages that the previous run had just freed.
`reference` has no barrier in which to fill its table, and could skip the packing. That needs another
method of `Replica`, and is not built.

## What is left

Over half of a shard's time is training, a quarter parsing, and a fifth restoring and encoding. Summing
the losses in a loop of their own gained nothing (412 ns both ways).

Within training, a quarter is the prefetch loop, which waits for memory. The other loops have about 60
instructions per field. Five of those multiply a hash bucket by the row size, and could go if every
kernel indexed a flat table. A shard's sigmoid depends only on the parent version, so it could leave
the dependency chain, for a projected 50 ns. Neither is built: a worker's link delivers only one row
per 3,100 ns.

Packing the table for [round 1](cold-start.md) costs 0.11 to 0.15 µs per row, in that round only.

Two more attempts on a busy Zen 5, compiled for `x86-64-v3`, gained nothing. All variants alternated in
one process after every batch, each with its own table. Identical code differed by 2%, and by 13% in a
series with five tables, probably through their huge pages.

| Variant, ns per row of a shard | Series 1 | Series 2 |
| --- | --- | --- |
| As it is, twice | 354, 361 | 388, 396 |
| Prefetch one block ahead: of 16 rows in series 1, of 8 in series 2 | 375 | 379 |
| Sum the losses in a loop of their own | 347 | 394 |

With a table in the cache, it takes 278 ns. The profile is flat: prefetching 18%, the update 15%, step
sizes 11%, the parents 9%, the undo log 9%, and 4% to 6% each for four more parts.

## Losses in a loop of their own

With `x86-64-v3`, 6% of the samples were on a row's logarithm and its two sums. Storing the predictions and summing them after the batch was
1% to 4% slower, with old and new sharing one core. So those instructions already overlap with the next row. The rest of that profile is
flat: 24% for prefetching and the undo log, 13% for the updates, 12% for the step sizes, 12% for the sums and 7% for the sigmoid.

## Predictions of a whole block

A shard's linearized predictions depend only on the parent version, so those of 16 rows are now computed together, with a vectorized
sigmoid. The losses are summed after the batch, also in vectors. Together that takes 5% off a task with 20 fields, with the same bits.
Recording a whole working set in the undo log at once takes off another 9%. [deepfm-kernel.md](deepfm-kernel.md) has the method.
