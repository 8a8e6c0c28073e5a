# Parallelism in the client

All times are measured on a 32-core AMD EPYC virtual machine with a load average of 15 to 60.

## Compilation

The first `scatterfit demo` has to finish within a minute on 2 cores. It took 45 s, and Numba's
compile events showed that 27 s of them were compilation on one core:

| Kernels | CPU seconds |
| --- | --- |
| The generator, 4 kernels | 3.7 |
| The parser, nearly all in `parse_rows` | 9.6 |
| The model, 15 kernels | 13.1 |

| Option | Result |
| --- | --- |
| Threads | Not tried: Numba compiles under a global lock |
| Compile only what the job calls | Nothing to gain: the other formats and model types were already left out |
| Overlap with the emulator's start | At most 1 s |
| The model's kernels in a child process | Chosen. The two halves are equally long, so 2 cores are full |

The demo with an empty cache under `taskset` on 2 cores, alternately: 45, 38 and 44 s without the
child, and 31, 32 and 30 s with it. About 10 s of that is the run itself.

With a full cache the child still starts, and loads the kernels while the client inspects the input.
PyTorch models do without it, since its import of PyTorch would cost every run about 2 s.

## Threads of the reference run

With 300 shards, 60,532 rows, 200,000 parameters and 2 rounds, `reference` took 98 s on 32 threads,
while 4 emulated workers took 26 s. One thread took 12 s. A round encodes `shard_count`² blocks,
and with almost no rows in them, each kernel call releases the GIL for a few microseconds and then
waits to get it back.

Seconds for 1M generated rows in 2 equal rounds, alternately, three runs each:

| Shards | Rows per block | 1 thread | 4 threads |
| --- | --- | --- | --- |
| 8 | 7,812 | 2.80 (with imports), 1.28, 1.13 | 0.55, 0.64, 0.61 |
| 16 | 1,953 | 1.12, 1.11, 1.30 | 0.66, 1.01, 0.75 |
| 32 | 488 | 1.15, 1.45, 1.24 | 1.16, 1.19, 1.46 |
| 64 | 122 | 1.85, 2.11, 2.03 | 4.17, 6.27, 6.96 |

The first guess for the threshold was 100 rows per block, which this table refutes. It is 400. The
parameters count as work too, at 30 per row, which is estimated from the merge time of a slice. Just
above the threshold, many threads are probably still slower than a few; that is not measured.

## Processes of the reference run

With the default rounds, a task of 32 shards has only a few thousand rows. On 8M rows of raw streams, a `deepfm` job then took 118 CPU
seconds on one thread instead of 27 with one shard. On 5M rows of text, `fm` took 46 instead of 9. Most of that is Python.

| Option | Result |
| --- | --- |
| Threads | They share the GIL, and the rule above chooses one |
| Read in the parent's threads, and train in processes | Reading alone takes 4.3 ms of CPU per task, or 12 s per job, and 8 threads were hardly faster than one |
| `fork` | Not tried: the caller and pyarrow have threads, and the store's event loop would be missing in the child |
| **New interpreters that read, train, merge and evaluate** | Chosen. The parent only forwards payloads, in 2 to 8 CPU seconds |

Each process holds a replica and owns some slices, and is budgeted with 640 MB more, or 896 MB with a resident input. The first
budget was a thread's 256 MB, but processes held 390 to 600 MB. The digests are those of one thread. A
process must open its own input, so objects in a store, warm starts and tables that need working sets still use threads.

`python -m benchmarks.reference_time` on 16 cores, in seconds for the whole command:

| Job | 1 shard | 16 shards | 32 shards |
| --- | --- | --- | --- |
| `deepfm`, streams | 23.3, 19.7, 19.2 | 27.2, 22.2, 20.7 | Stopped after 19, 28 and 30 |
| `fm`, text | 7.7, 7.8, 7.5 | 12.3, 12.2, 11.9 | 14.5, 13.4, 14.5 |

The counts alternate on a machine whose only other work was on other cores. A time limit of the measurement stopped the runs in one
cell. Under a load average of 45, both jobs took 48 and 20 s with 32 shards, against 149 and 56 s on one thread.

The aim, no more time than with one shard, is missed. The tasks' CPU times had projected about equal times, which was a wrong guess:
16 processes take two to three times the CPU time of one thread, through their starts, their replicas and probably the memory that
they share. With 32 shards, four processes spent 101 CPU seconds on training and 20 on merges for `deepfm`, and 22 and 32 for `fm`.
What stands in the way is the fixed time of a task, about 30 ms, and that a merge of `fm` visits every hash bucket.

Commit c35ae2a0 computes the update of many nearly empty blocks together, which was a quarter of a small task, and its merge of `fm` takes 0.7 of the time. Three alternating
runs on 16 cores of a sandbox with no other work, whose host was busy during the first two:

| Job | 1 shard | 16 shards | 32 shards |
| --- | --- | --- | --- |
| `deepfm`, streams | 34.4, 34.4, 20.8 | 56.4, 29.0, 24.2 | 50.7, 43.0, 37.2 |
| `fm`, text | 11.3, 8.1 | 14.4, 11.7 | 14.7, 13.1 |

The first run of `fm` met the measurement's time limit. **The aim is still missed,** by factors of 1.2 to 1.8 in the quiet run. With 32 shards, the 16 processes of `deepfm` spend 74 CPU
seconds on 2,912 tasks, 10 on merges, 4 on deltas and 11 on their starts, and the parent about 12 on forwarding. Those of `fm` spend 18 on tasks, 14 on merges, 11 on deltas and 10 on their
starts. A replica in shared memory would save the deltas, and payloads in shared memory the forwarding. Neither is built.

## Headers of many files

`plan` on 10,000 files spent nearly all its time on their headers, in 64 threads. The guess was the
header parser, but one thread does all of it in 0.8 s. The threads took 7 s for local files: each
system call gives up the GIL, and getting it back costs more than the call. Now the event loop reads
the first 4 KiB of every file, and the threads read only what is left, such as Parquet footers.

Seconds for `plan`, alternately, three runs each:

| Files | Threads | Event loop |
| --- | --- | --- |
| Local | 8.1, 7.9, 9.3 | 3.9, 2.7, 3.5 |
| In the emulator, default latency | 22.5, 21.3, 25.6 | 12.8, 12.7, 12.4 |

The rest is about 1.3 ms of CPU for each request. The full-size runs were measured before this change.
