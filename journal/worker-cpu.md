# Where a worker's CPU time and a short round go

## Problem

A linear job with 24 shards on 8 workers of 1,024 MB (0.58 vCPU) took twice its planned time: each
worker used 13 to 17 CPU seconds where the kernels need about 5. And the small main job (8 workers,
1 GB, 5M parameters) missed its goal of 10 s. Figures are measured on 32-core AMD EPYC virtual
machines unless they say simulated, and dollars are computed at list prices.

## Profile

Shares of a worker's samples (`perf`, and `py-spy` for the Python callers), one run each:

| | Linear job | `fm`, 50M parameters, 6 workers of 1,769 MB |
| --- | --- | --- |
| Numba kernels: parse, train, encode, merge | 32% | 51% |
| Linux: page faults | 4% | 15% |
| Linux: the rest | 31%, mostly to stop and wake threads | 11% |
| The interpreter, with imports | 17% | 9% |
| NumPy, libc and obstore | 12% | 12% |

The first guess was a fixed cost per contribution or per block of the encoding. It is small: 24
sections cost a few milliseconds. The cause was threads. A worker had 75, and 67 of them belonged to
obstore's Tokio runtime: one for each core of the host, and a pool that grows whenever completed
requests wait for the GIL. Each request woke several of them. And the emulator enforces a CPU share
with SIGSTOP and SIGCONT, which wake every thread of the process, on the worker's account. That
part, 12% of the samples, slows the worker down, which lengthens the waits, which adds polls.

## One I/O thread

CPU time of one 27 kB GET, 48 at a time, two alternating runs on a busy machine:

| `TOKIO_WORKER_THREADS` | Microseconds | Threads of the process |
| --- | --- | --- |
| 32 (the default on this host) | 2,032, 1,717 | 41 to 43 |
| 2 | 813, 805 | 10 to 11 |
| **1** | 748, 1,055 | 14 to 20 |

The linear job, alternately on a quiet machine. The later change of polling does not apply to it,
and the committer's is worth 0.1 s (simulated).

| | Seconds | CPU seconds per worker | Dollars |
| --- | --- | --- | --- |
| Before | 38.7, 32.9, 39.4 | 17.0, 12.7, 15.1 | 0.0150, 0.0142, 0.0151 |
| After | 17.8, 21.1, 20.1 | 7.7, 8.5, 8.6 | 0.0115, 0.0118, 0.0121 |

A function of 3,008 MB shows two cores, so on Lambda the default was already near this setting, and
the gain is mostly one of the emulator's fidelity. obstore has no setting for the second pool, and
about half of a request's remaining CPU time is spent on waking threads. An HTTP client of our own
on the event loop would avoid that; it was not built. Neither was one read for all the sections that
a worker with several shards needs from a contribution, which would save a third of this job's GETs.

## Polling in a small fleet

The small main job is bound by latency: six requests in a row per round, and 0.1 s of computation.
Simulated, as the mean of 30 seeds (standard error 0.05 s), with each change by itself:

| Change | Seconds | Dollars | GETs |
| --- | --- | --- | --- |
| None | 9.37 | 0.00650 | 2,911 |
| **The committer keeps the deltas that it read for the manifest** | 9.19 | 0.00638 | 2,792 |
| **No predicted first attempt** | 8.99 | 0.00638 | 2,964 |
| **No probe: poll all inputs from the start** | 9.15 | 0.00643 | 2,951 |
| Poll the manifest while reading the deltas | 9.39 | 0.00654 | 2,997 |
| An interval factor of 0.05 instead of 0.09 | 9.38 | 0.00653 | 2,984 |
| The three bold changes | 8.58 | 0.00617 | 2,859 |

The prediction learns from round 1, whose waits include the cold starts, and unlearns that slowly.
Measured alternately, with the single I/O thread too: 10.8, 9.9, 9.8, 10.1, 10.1 and 10.3 s before,
and 9.4, 9.2, 9.2, 9.6, 9.3 and 9.1 s after. These runs had 4.0M rows. With 4.2M rows (1 GB), and with
the faster kernels and cold start too: 10.6, 10.6, 10.0, 10.5 and 10.6 s before, and 9.2, 9.1, 9.1, 9.1
and 9.7 s after.

The two polling changes ("eager polling") have a limit. At 16 shards they save 4% of the time and
0.4% of the bill, and at 48 they save 6% and cost 4% more (simulated). They first applied to workers
with several shards too, whose first tasks wait while the later shards train. A `dcn` job with 15
shards on 5 workers then sent 9,500 GETs. So eager polling needs one worker for each of at most 16
shards.

## Two more findings

A worker that cannot keep its slices downloads them in every round. It expected 12 times the size of
the delta, a third of the truth, so every such download was hedged and shared the link with its own
duplicate: 49 MB took 1.2 to 1.3 s. With the size from the manifest they take 0.7 s.

Arrow's default allocator retains memory for each reading thread. With the process's own heap
(`ARROW_DEFAULT_MEMORY_POOL=system`), the peak of a Parquet job fell from 827 and 819 MB to 667 and
668 MB, run alternately, at the same speed.
