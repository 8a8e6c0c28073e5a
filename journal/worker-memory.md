# The memory of a worker

All figures are measured on a shared 32-core virtual machine, where times vary by a factor of 2. Memory is in MB of 2²⁰ bytes, as on Lambda, and models have 50M parameters.

## Page faults

With 8 workers and 50M parameters, workers spent more system time than user time. The hypervisor takes free memory back, so the first write to 400 MB of huge pages took 0.8 to 1.7 s. The first guess, compaction for huge pages, was wrong: `compact_stall` was 0. Small pages took 0.25 s, probably only because the guest still had fragments with backing.

| glibc's `malloc` (3M rows, 12 rounds, one run each) | Workers' system time | Faults | Peak | Job |
| --- | --- | --- | --- | --- |
| Defaults | 60.5 s | 1.88M | 859 MB | 33.9 s |
| 2 arenas, `mmap` from 32 MB | 28.0 s | 1.72M | 851 MB | 33.5 s |
| **1 arena, no `mmap`, trim from 512 MB** | 19.3 s | 0.52M | 793 MB | 36.6 s |

The job's time did not improve here, with idle cores and 59 MB slices on the link. The setting stays for its CPU time and its memory.

Faults proceed in parallel: 400 MB took 1.2 and 1.5 s on one thread, 0.9 and 0.8 s on two, and 0.45 s twice on four. Version 0 is created by four.

## What grew with the input

| Change | Before | After |
| --- | --- | --- |
| The undo log inside the rows (`fm`, 8 workers, 4M and 40M rows) | 776 and 1,048 MB | 768 and 973 MB |
| A prefetch buffer of 156 instead of 300 MB (the same jobs) | 768 and 973 MB | 761 and 868 MB, together with the slice budget |
| All changes, with 3 columns for `linear` | 1,203 and 1,470 MB | 970 and 1,100 MB |

A quantized version is bfloat16, and a shard leaves the accumulators unchanged. So the 8 old parameters of an `fm` row fit in its 4 spare columns, and the old weight of a `linear` row in the lower half of its accumulator. They are inverted, so that 0 means untouched. A bitmap replaces the sorted list of touched rows. The digests of both types are unchanged. Training a shard of 460,000 rows went from 0.32 to 0.23 s, since the parent is in the same cache line.

The first version was slower than the log: Numba kept atomic reference counts in inlined functions with several returns, hence `inline_kernel_without_refcounts`. Setting the bitmap inside the training loop was also suspected, and now follows each batch; its gain was within the noise.

The prefetch buffer, simulated with 100 workers and rounds of 190 MB per worker, two seeds each:

| Buffer | 301 MB | **156 MB** | 117 MB | 78 MB |
| --- | --- | --- | --- | --- |
| Job | 24.3, 24.5 s | 24.6, 24.4 s | 24.9, 24.9 s | 27.2, 26.9 s |

The simulated 400 GB job took 30.1 s with 301 MB and 29.7 s with 150 MB. The remaining growth of 14% is this buffer filling, and larger payloads. Allocating both in advance would equalize the peaks only by raising the small one, and was rejected.

The simulation was wrong for 300 workers, because it has equal rounds and no tail of log reads. The largest rounds of the real job exceed 156 MB per worker, so their last chunks were requested only during training, and the slowest of those held up the round. Three runs each on the same 132 machines, one variant after the other:

| Buffer | Slowest contribution of round 10 | Job | Bill | Peak |
| --- | --- | --- | --- | --- |
| 156 MB | 6.5, 3.1, 6.0 s | 58.7, 52.0, 55.9 s | $1.07, $0.95, $1.01 | 799 MB |
| **301 MB** | 1.0, 1.0, 1.0 s | 53.3, 52.6, 51.6 s | $0.97, $0.96, $0.94 | 915 MB |

So jobs with two levels, whose barriers are longer, get 4 s of the link. Smaller fleets keep 2 s: 8 workers took 853 MB with 11 GB of logs and 906 MB with 110 GB.

## The parts of the peak at commit 6e5fc39a

| Part | Size | Grows with the input |
| --- | --- | --- |
| Python, Numba and the store client | About 150 MB | No |
| The replica, without working sets | 8 bytes per parameter for `fm`. For `linear` it is 12, or 16 with several shards and `encoding = "float32"` | No |
| A working set | 2 bits per hash bucket of the table, and about 200 bytes per hash bucket that a task touches, with its payloads | With the rows of a round |
| The next round's parsed rows, with working sets | What the slices leave, up to 22% of the memory beyond 400 MB. Rows that do not fit are read twice | Until that limit |
| The slices that the worker owns | 7 (`fm`) or 10 (`linear`) bytes per parameter of a slice, or 5 and 8 with one shard. A merge overwrites its slice in place | No |
| Downloads | About three requests of up to 16 MB, and one more for each stream of a mixed order. They continue into the next round | No |
| Parquet footers and dictionaries | Ten times the stored footer and twice the large dictionaries of each open file. A stream has two open files, and other shards keep about 256 MB of them | No |
| Parsed rows | 30% of the memory beyond the replica and 400 MB, from 20 to 298 MB | Until the buffer is full |
| Contributions and deltas | A few bytes per updated hash bucket, or 41 (`fm`) and 9 (`linear`) with one shard | Until every hash bucket is updated |
| The undo log, only with one shard or `encoding = "float32"` | 40 (`fm`) or 8 (`linear`) bytes per hash bucket that a round touches | Until every hash bucket is touched |

## Large slices

With 4M rows in 3 rounds, peak MB and seconds, one run each:

| Shards / workers | Before | Slices counted in bytes, parent released before the upload | Also `mmap` from 32 MB |
| --- | --- | --- | --- |
| `linear` 8 / 1 | 2,442, 33 s | 1,601, 45 s | 1,500, 43 s |
| `linear` 2 / 2 | 1,797, 24 s | 1,654, 24 s | 1,480, 21 s |
| `fm` 2 / 1 | 1,877, 30 s | 1,190, 49 s | 1,173, 51 s |
| `fm` 1 / 1 | 1,882, 43 s | 1,887, 44 s | 1,562, 42 s |

A heap without `mmap` kept freed slices as holes, so the threshold returned. The 400 GB job has no buffer of that size. Downloading slices again is slow, so the final budget subtracts the replica's size, which lets `fm` keep all its slices at 3,008 MB, and shrinks the prefetch buffer when one merge alone exceeds it.

A single shard still exceeded 1,400 MB, because its merge held two float32 copies of the model beside the replica.

## One copy of each payload

Sampling the resident size and `mallinfo2` every 20 ms showed the copies. With one shard and two rounds of 10M rows, which is the largest round that the defaults choose, `fm` took 1,859 MB and `linear` 2,114 MB. The slice has 238 or 381 MB, and the contribution and the delta each have 207 or 87 MB. A narrower `linear` replica saves 191 MB of that.

Each row removes one change from the final code. One run each:

| Variant | `fm` | `linear` | `linear` with a warm start |
| --- | --- | --- | --- |
| **Everything** | 1,248 | 1,348 | 1,351 |
| The merge copies its parent | 1,489 | 1,733 | 1,746 |
| The object is joined before its upload | 1,478 | 1,731 | 1,735 |
| Blocks are joined by `bytes.join` | 1,440 | 1,411 | 1,411 |
| A section is read in one request | 1,244 | 1,347 | 1,807 |

Ranges matter only when a parent is downloaded: obstore returns read-only bytes, which a merge has to copy, and a view of the whole object would keep its delta alive. They also keep a hedge from downloading hundreds of MB twice.

Wrong guesses and failures:

- obstore does not copy in `put`. Its source also shows that a list of buffers goes out as one conditional request.
- The contribution and the delta were already released before they were downloaded again, and joining a slot with its overflow never set the peak.
- Blocks were first appended to an `io.BytesIO`, which `realloc` should move with `mremap`. It stayed at the top of the heap instead and grew with it: 1,412 MB for `linear`. Lowering the `mmap` threshold to 9 or 4 MB gave 1,429 and 1,391 MB. Pages mapped for the largest possible size gave 1,374 MB.
- Sending every object as a list slowed one worker with 300 shards: 140 and 150 s against 136 and 142 s. obstore takes the GIL to release each of the 54 parts. Bodies of up to 8 MiB are joined again.

Not built: reading the parent's parameters from the replica. It needs no mutation, but changes the model interface and leaves the merge's peak as it is.

Times of the commits before and after, alternately:

| Job | Before | After |
| --- | --- | --- |
| `fm`, 8 shards, 40M rows, 12 rounds | 26.6, 27.3, 26.4 s and 820 to 825 MB | 26.8, 26.2, 26.3 s and 736 MB |
| `fm`, 1 shard, 4M rows, 2 rounds | 37.3, 37.9, 36.6 s and 1,357 to 1,364 MB | 37.4, 37.3, 35.4 s and 1,009 to 1,019 MB |

### Why overwriting the parent is safe

- The state leaves the cache before the merge starts, so an interrupted merge leaves no entry, and its repetition downloads the parent.
- The result enters the cache only after its key exists, and is used only if the manifest has its digest. An attempt of the upload that is still in flight then gets 412.
- Such an attempt can succeed only after `prune` or garbage collection deleted the key. It may then store mixed bytes, which fail their checksum, and a reader reports the version as pruned.

The simulation's models now overwrite their parent with 0xFF, and its store reads an upload's buffers only when it serves the request. 2,000 random histories had no violation, and the checker catches a parent that stays in the cache.

### The budget

A merge now counts as its slice plus half of that, or plus twice that in float32. With the freed memory, `linear` on two workers gets a prefetch buffer again (2 shards: 110 to 98 s, one run each) and keeps both slices of a worker (4 shards: 122 to 98 s).

One worker with 300 `linear` shards took 1,516 MB before and 1,498 MB after the changes above. It had both the larger buffer of two levels and a full cache, and the last table had been measured before that buffer existed. The buffer's second half now gets only what the slices leave: 1,312 MB. Side by side on a loaded machine, the code before and after all changes took 494 and 496 s for this job, and 507 and 515 s for `fm`.

The planner predicted 19 of these jobs with errors from −14% to +2%, and the four with one shard within 1%. Smaller workers now suffice, so the default shard count moved by one or two steps for some sizes: for `fm`, from 12 to 8 at 60M to 400M rows. It stays 24 for 400 GB.

## Memory that outlived its task

| Cause | Job | Without | With | Fix |
| --- | --- | --- | --- | --- |
| The process was frozen during an abandoned merge. That thread kept the old replica alive through the next invocation's garbage collection | `fm`, 2 shards, cancelled and resumed 14 times | 1,199 MB (1,354 before all changes) | 854 MB | Join the old threads first |
| The previous job's free heap stayed resident, and mapped buffers cannot use it | `linear`, 1 shard, after a job with 64 shards | 1,838 MB | 1,313 MB | `malloc_trim` at the start of a warm invocation |
| The exception that ends a round formed a cycle with the frames that hold a slice. Python's collector counts objects, not bytes | `linear`, 1 shard, one corrupt contribution | 1,647 MB | 1,260 MB | Collect after an abandoned round |
| The same, when a successor's upload is overtaken | `fm`, 1 shard, lifetimes of about 100 s | 1,504, 1,717 MB | 1,262 to 1,279 MB in four runs | The same |

The first guess for warm processes, the retained heap, explained only 70 MB between equal jobs. Listing the live replicas and the threads' stacks after the collection found the merge in every case.

## What still grows with the input

Peak MB and seconds of 8 `fm` workers in 12 rounds. The largest input repeats 40 files as hard links.

| Variant | 1 GB | 10 GB | 100 GB |
| --- | --- | --- | --- |
| With the copies | 774, 20.0 s | 888, 26.0 s | 864, 167.6 s |
| **Without them, and with fewer imports** | 640, 19.8 s | 740, 24.6 s | 753, 168.2 s |
| A prefetch buffer of 21 instead of 156 MB | 621, 20.1 s | 636, 35.3 s | 650, 185.9 s |

The first step is the prefetch buffer: a worker's whole share of 1 GB is smaller than the buffer. A buffer that the small input fills too would make the peak flat within 2.5%, but costs 11% to 34% more time, and was rejected. The remaining 13 to 15 MB per step are larger contributions and free space in the heap.

With one shard, two payloads of a round's touched hash buckets are alive at a time: the undo log and the contribution, or the contribution and the delta. For `fm` they saturate below the limit: 1,327 MB with rounds of 40M rows. For `linear` they do not: 1,449 MB with rounds of 20M rows. Releasing the pages of a section while it is merged would not help alone, because training has the same peak.

## Lean workers

Plain text is bound by the link, so its bill is proportional to the memory size. The planned worker had 1,280 MB.
Sampling the resident size and `mallinfo2` showed 97 MB of mapped libraries, 60 MB of Python, the table's 381 MB,
and a heap of 385 MB of which only 180 were in use: batches split the holes that 16 MB downloads leave.

| Change, by itself (one run each) | Before | After |
| --- | --- | --- |
| `mmap` from 6 MB instead of 32 (8 workers of 960 MB, 120M rows) | 843 to 914 MB, 1.22 µs a row | 790 to 843 MB, 1.24 µs |
| One read-ahead for all files (2 workers, 19M rows, 816 and 1,100 MB): a task's time | 10.19 and 10.01 s | 9.50 and 9.46 s |
| The margin excludes the table, any size is a candidate, and the CPU is the platform's (projected, together) | 1,280 MB, $0.142 | 912 MB, $0.120 |

Each file used to have its own two requests ahead. That held five blocks at the start of a file, and left the link
idle at its end. Now the tasks take no longer than their download. A successor also holds only a quarter of a
version's slices at a time, where it held all 125 MB.

Two settings stay, because they are at their optimum (computed for the Calder job). Requests of 8 MB would add $0.010
of GETs and save $0.004 of memory, and those of 32 MB would save $0.005 and add $0.008. Each further MB of parsed
rows saves 0.10% of the time at the barriers, and adds 0.16% to the price of a second.

### The margin

A worker gets its table plus 1.25 times the rest of the predicted peak.

| Job | Predicted | Measured | Required by the rule |
| --- | --- | --- | --- |
| Text, 24 workers, tasks of up to 6M rows, with too few cores and one takeover | 725 MB | 754 MB | 811 MB |
| Text, 8 workers | 796 MB | 758 MB | 900 MB |
| The same with a kill and a pause, so that peers take over both shards | 789 MB | 816 MB | 891 MB |
| Shuffled Parquet with row groups of 76 MB | 3,210 MB | 2,710 MB | 3,917 MB |

The last job showed a defect of the model, which counted two downloads of at most 32 MB for each stream. A stream
holds three whole row groups.

### The margin was too small at full size

The jobs above had tasks of at most 6M rows. At full size, with tasks of up to 26M, every streamed job exceeded its
prediction (measured, one run each).

| Job | Predicted | Measured | Excess over the part that is not the table |
| --- | --- | --- | --- |
| Text, 24 × 840 MB, the planner's choice | 747 MB | Killed in round 7 | |
| Text, 24 × 1,024 MB | 800 MB | 922 MB | 29% |
| Text, 32 × 896 MB | 753 MB | 873 MB | 32% |
| Gzip, 12 × 2,560 MB | 1,053 MB | 1,286 MB | 35% |
| Parquet, 12 × 2,048 MB | 1,212 MB | 1,169 MB | None |

23 of the 24 lean workers ran out of memory. Their successors finished the job with the same digest, in 382 s and
for $0.174 instead of a predicted 249 s and $0.123. The margin is now 1.5, and sizes are multiples of 64 MB, so this job
gets 1,024 MB and costs $0.139. The cause of the excess is not known. Holes in the heap are the first suspect, since
a task keeps a few small arrays for each batch until it ends.

## The missing memory was holes in the heap

Sampling `mallinfo2` every 50 ms confirmed that suspicion. A gzip worker had a resident heap of 625 MB, of which at most 390 were in
use. The worker that fits the intercept then allocated on top of such holes, which probably explains the 615 MB of a text worker.

A worker now calls `malloc_trim` before a computation or a batch, but only if its resident size exceeds the largest trimmed size by a
step. The figures are measured, one run each. The gzip job has 64M rows, 50M parameters and four workers of 2,560 MB.

| Step | Busiest worker | Trims per worker | Their CPU time | Released, and mostly faulted in again |
| --- | --- | --- | --- | --- |
| No trim | 1,328 MB | | | |
| 16 MB | 1,103 and 1,116 MB | 65 to 87 | 0.28 to 0.34 s | 1.9 to 2.3 GB |
| **64 MB** | 1,142 MB | 15 to 23 | 0.11 to 0.17 s | 0.8 to 1.0 GB |

The model had predicted 1,111 MB. It now counts the step, a tenth more for buffered rows, and a hedge of a whole download. Text then
needs no margin of its own, so the Calder job on text gets 960 MB instead of 1,024 (projected). That is above its highest
measured peak of 922 MB, which had 1,024 MB and no trimming. The planner's test therefore expects a margin of 60 to 140 MB over
the higher prediction, where it had 200 to 280 MB over the lower one, and also a size above that peak.

### The fortnight job

I expected training to set that job's peak of 1,564 MB. But eight workers with its slices and about its rows per task reached only
1,194 MB without trimming, and 1,134 MB with the step of 16 MB. The model had counted a residue of the join that trimming
releases, and an undo log that is in fact inside the rows. Both are removed.

So the peak is probably the join's. That is an inference: one machine cannot hold 320 tasks of 240 MB, and one worker with five tasks of
115 MB reached only 645 MB. The prediction now counts five copies of a task, which was fitted to the full-size peaks and needs a
new full-size run as its check.

### A larger prefetch buffer

Parquet on 1,769 MB is bound by the link, and 600 MB stay unused. With 560 instead of 300 MB of buffer, 192M rows on three workers took
78.3 instead of 81.3 s and 1,390 instead of 1,225 MB (measured, one run each). The gain is near the noise, and was not pursued.
