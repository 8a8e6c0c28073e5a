# Where the training's seconds, requests and bytes go at full size

## The problem

In the [last full-size run](sampled-full-size-runs.md) (bf1ee921), the training took 317 s on 28 workers of 1,769 MB, and cost $0.43 with its requests
and storage. The aims were 230 s and $0.27. This file accounts for that run from its invocations' reports, and lists what was changed. Dollars are list prices.

## The seconds

Measured, over the rounds from 21 on. The first 20 are shorter only because the ramped schedule gives them fewer rows. **The median worker's round does not
grow with the table.** It takes 2.7 s of its own, and the rounds took 4.5 s because of the slowest host.

| Step, s | The median worker | The last worker of a typical round |
| --- | --- | --- |
| Create the working set | 0.06 | 0.25 |
| Train and encode | 1.15 | 2.0, and 0.13 to list keys |
| Upload 16.4 MB | 0.28 | 0.3 |
| Read the contributions, without waiting | 0.25 | 0.2 |
| Merge and gather | 0.3 | 1.0 |
| Upload 20.9 MB | 0.32 | 0.37 |
| Read the responses, without waiting | 0.3 | 0.2 |

The last worker never waits, so it decodes its logs beside its other steps. **Its round is the sum of all its CPU time, times its host's slowdown.** So CPU time
counts wherever it is spent, even if an even fleet hides it in a barrier. The median worker used 2.7 CPU seconds per round.

Outside the rounds, the first one with its pull took 8.7 s, the middle checkpoint about 5 s, the last one 4 s, and the evaluation 4 s.

## The requests and the storage

| Item | Count | $ |
| --- | --- | --- |
| GETs of sections, with both pulls | 113,000 | 0.045 |
| GETs of logs, one for each row group | About 23,000 | 0.009 |
| Polls, second reads of sections that outgrew their slots, hedges and records | About 110,000 | 0.044 |
| PUTs of outputs and manifests | 4,200 | 0.021 |
| PUTs of set-aside rows | Up to 1,960 | 0.010 |
| Other PUTs: heartbeats, usage and hedges | About 1,500 | 0.008 |
| Retained contributions, for a day | 28.3 GB | 0.020 |
| Two whole checkpoints, for a day | 14.4 GB | 0.010 |
| Responses, for an hour | 37 GB | 0.001 |

The 42.7 GB that stayed were all versions, which [stay until they are pruned](../docs/guides/operations.md#free-storage). Pruning a run when it succeeds would save
$0.02, but `iterate_versions` could then lose a race against it, and `prune --keep` would have nothing to keep. It was not done.

The rounds downloaded 185 GB of logs and the join 206 GB, which is **1.13 times the 345 GB, against an aim of 1.05.** Both read the time column. And a task of ten row groups
also downloads the two that it shares with its neighbors, which adds about a tenth. [Negative sampling](negative-sampling.md#downloads) has the alternatives.

## Each change by itself

None changes the bits of a run from scratch. CPU times are per worker and round at the full size of a task, with AVX2 kernels on a busy Zen 5 machine. Where two
versions are compared, they ran as two processes on one core.

| Change | Its own gain |
| --- | --- |
| The buffers of parsed logs are reused. One idle buffer had assumed that a read releases a block just before it requests the next | Measured: the event loop's system time fell from 98 to 9 ms, for 40 MB of peak memory |
| A later fleet batches the uploads of its set-aside rows. The rule had taken every launch but the first for a fault | Projected: 1,300 PUTs, $0.007 |
| The last version of a `deepfm` has no momentum and no residuals | Measured: a slice of 102 MB instead of 262, written in 1.4 s instead of 3.4. Projected: $0.003 of storage |
| No checkpoint in the middle | Projected: 5 s, and $0.005 of storage |
| No read of logs starts between the merge and the responses | Simulated: 0.02 s per round |
| Keys are listed after the merge instead of beside it | Simulated: 0.03 s per round |
| The index of keys is prefetched 512 hashes ahead instead of 128 | Measured: 30 to 19 ms in a loop, and nothing beyond the noise in a worker |
| The reader skips arrays without columns, prefetches its indices, and hashes dictionaries of integers without Arrow | Measured: 4% of its 350 ms |
| A span of blocks is sized by its entries, and a block is coded in one call | Nothing at this size. It is for the small tasks of [`reference`](client-parallelism.md) |
| The dense merge of `fm` and `linear` uses the sparse one's kernels, and selects its delta among the changed rows only | Measured: 0.70 and 0.75 of the time. The fortnight job has no such merge |

Three real workers with those tasks used 1.83 CPU seconds per round before, and 1.65 after (`perf`, one run each).

**The residuals.** A warm start already began without momentum, and a residual is below the precision of its bfloat16 value. In two chains of five nights
(`benchmarks.experiments.cleared_state`), the log losses with and without residuals differed by at most 0.00003, in both directions.

**The middle checkpoint.** The earlier rule weighed only the time of its upload. It also costs as much again in storage, and a successor needs 3.3 s to download it, which
is the time of 16 repeated merges. Without it, a death in the second half of the run costs 4 to 7 s more, and one in the first half the same. So it would pay from three to five
deaths per run on (computed). A death cannot trigger a checkpoint, because the manifest's digests cover it.

## The next full-size run

Commit ab6a192d had these changes, but it trained on 2.55 billion rows instead of 1.54, on 32 shards, because a bug had left its input without a model of the rates. Its
rounds are therefore not comparable: a task took 1.67 s for 1.08M rows. The last checkpoint took 1.2 s. The run showed two faults of this design (measured):

- **The batched uploads of set-aside rows delayed the evaluation by 7 s.** Ten workers handed over to spares without storing their last rows, and six successors read those inputs
  again. The rule had covered only the end of a lifetime. A worker now stores every task's rows once it has started a successor. A death still costs that time.
- **A switch to a spare delayed its round by about 1.4 s.** For 0.45 s of that, the spare downloaded its predecessor's last contribution, only for the requests in it. It now lists those keys
  while it waits. It still repeats the last merge beside its first training, and faults in its first working set.

With the rates repaired, and still without those two fixes, the same commit trained on 1.33 billion rows. Each column is one measured run. The seeds, the hosts, the plans and the
choice of spares differ, so the difference is not the gain of this file's changes alone.

| The training and the evaluation | bf1ee921, 28 × 70 | ab6a192d, 24 × 66 | Aim |
| --- | --- | --- | --- |
| Seconds | 317 | 279 | 230 |
| Functions + GETs + PUTs and LISTs + storage, $ | 0.257 + 0.098 + 0.040 + 0.031 = 0.43 | 0.193 + 0.069 + 0.027 + 0.021 = 0.31 | 0.27 |
| GETs per section, without about 12 of logs for each task | 2.0 | 2.0 | 1.3 |
| PUTs per task | 3.9 | 3.3 | |
| Stored for a day, GB | 42.7 | 27.8 | |
| Logs downloaded, with the join's | 1.13 | 1.17 | 1.05 |
| Peak memory, MB | 1,349 | 1,465 | |

**All aims are missed.** The median worker's own round takes 3.1 s, and the rounds take 4.0 s. Its CPU time is 3.0 s per round, for a sixth more raw rows than before. The evaluation again waited
9 s for set-aside rows. The planner projects 227 s and $0.27 for this plan, because it assumes faster and more even hosts.

## Fewer polls do not pay

A GET costs as much as 14 ms of an idle worker. Simulated with 28 shards of this size on recorded hosts, as means of four to six seeds. `benchmarks/experiments/fewer_polls.patch`
has the variants, on dd61bd5c.

| Variant | Round, s | GETs per worker and round | 70 rounds' functions and GETs, $ |
| --- | --- | --- | --- |
| **Unchanged** | 3.81 | 100 | 0.294 |
| A worker that usually waits at the next barrier polls at 0.3 times that wait | 3.85 | 96 | 0.293 |
| The same at 0.6 | 3.88 | 97 | 0.295 |
| The first, with a longer first interval | 3.85 | 95 | 0.291 |
| The inputs that were late before are tried last | 3.82 | 101 | 0.295 |
| Sleep until shortly before the last input usually appears | 3.98 | 98 | 0.302 |
| The first and the last two | 3.96 | 96 | 0.299 |

**Wrong guess:** that the last input is predictable enough to sleep until then. Of the 100 GETs, 56 read sections, 11 logs, and about 24 are polls.
That is 1.11 GETs per section on even hosts, and 1.6 on recorded ones, against an aim of 1.3. Only even hosts remove the polls.

## What stands in the way

One `perf` profile of three real workers, in ms per round. The rooflines are those of [the round](round-roofline.md#the-parts-against-their-rooflines) and [the reader](negative-sampling.md).

| Part | Measured | Roofline | What remains |
| --- | --- | --- | --- |
| The training kernel | 530 | 250 | See [its parts](deepfm-kernel.md#the-parts) |
| The reader, 2.5M raw rows | About 490, and 340 alone | 90 | Many passes of NumPy over all rows, in eight layers. No line has over 5% |
| Listing keys and looking them up | 85 | 25 | 17M hashes twice. Eight of 20 fields miss the L2 cache |
| Restoring and encoding | About 110 | 5 | Quantizing and entropy coding 37, fractions 13, restoring 8, and Python |
| Merging and gathering | 210, and 110 alone | 29 | The rule 30, narrow rows 19, reading rows 18, entropy decoding 18, and Python |
| The working set | 25 | 3 | |
| HTTP, for the requests of 28 shards, in a loop | 150 | | 0.9 ms for each request, even for a 404 |

In a worker, the Python and NumPy around the kernels take about 1.6 times as long as in a loop, because the threads evict each other's caches.

| Attempt | Result, measured |
| --- | --- |
| Computing the keys of 256 hashes in vectors before their lookups | 30 instead of 26 ms to list, and 41 instead of 31 to look up |
| A cache of recent hashes in front of the index | 22 instead of 26 ms, which the longer prefetch also gains |
| Adding decoded entries in vectors, also in partial tiles and with rounding | No difference: it waits for memory |
| Whole row groups as batches | The reader takes 8% less time alone. But the hashes of a batch then exceed the size that the heap retains |
| Receiving sections in chunks of 1 MB instead of 64 kB | 8 ms less, but a slow link would report no progress |
| A second vCPU | Not run. With 3,008 MB a second costs 70% more, and it could take over only the decoding and the HTTP, about 40% of the CPU time |
