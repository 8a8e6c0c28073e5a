# Slow workers, and deaths that only the client sees

## Problem

A heartbeat ruled out a takeover, and a worker that was taken over claimed its index back. So a worker
at a tenth of the speed set the pace of every round. A dead fleet was noticed only after 30 s of silence.

## What marks a worker as slow

| Option | Verdict |
| --- | --- |
| Its task takes several times the usual time | Rejected on paper: so does a larger task, or one that starts inside a gzip file |
| Its rows per second | Rejected on paper: filters and skipping yield no rows, and a peer with prefetched rows seems up to 20 times faster |
| A race with a backup task | Rejected on paper: every large task would cost an invocation |
| It compares itself with a nominal speed and hands over | Rejected on paper: on overloaded machines every worker would |
| CPU time plus download time per second, capped at 1 | Built, and failed on real processes. A loopback store delivered 400 MB/s, so the throttled worker still had the nominal link |
| CPU and link, each against a waiting peer's | Chosen |

A healthy worker that reads or trains is bound by its CPU or its link, whatever its task is. The two
figures travel in the heartbeat that a long task writes anyway. Prefetching counts as active time, so a
peer that read its rows while it waited does not seem faster. An index is evicted at most once a round.

The first version never evicted in rounds of a second, because the task ended within the 1.5 s of grace.
The holder is now read before the grace, which applies only if it is not slow. Tasks under 2 s write no
heartbeat, so a worker also writes one when it falls below its own peak. That rule first added 1,900 PUTs
to the simulated 300-worker job, whose byte scale hid the link from the meter. The simulator now scales
it, and each such heartbeat lowers the peak, which bounds the cost when a whole fleet slows down.

The rule cannot see a CPU that is slow although the guest is charged the full CPU time.

## The client as a parent

Shorter timeouts were rejected: a live fleet can be silent for over 10 s, and a wrong restart loses a round.
An attached `train` now invokes synchronously, as workers do, and so learns of deaths with no request.
If all its invocations die together, it restarts the fleet. Otherwise it starts a successor, without waiting
for the peers to finish their tasks. A successor late in a stalling round postponed the report of the stall by 18 s,
so the client acts only in the first half of the stall timeout.

## Results

Measured: 4 workers on MinIO, 20 rounds of 0.8 s, with one worker stopped for 90% of the time from round 3.
Dollars are computed at list prices.

| Case | Time | Bill | Slowest round |
| --- | --- | --- | --- |
| No fault, three runs | 18.0 to 19.0 s | $0.0052 to $0.0053 | 1.1 s |
| Slow worker that is not evicted, one run | 63.8 s | $0.0124 | 4.0 s |
| Slow worker, three runs | 23.2 to 23.6 s | $0.0064 to $0.0065 | 2.8 s |
| All workers killed, one run (21.2 s without) | 24.9 s | | 4.6 s |

Simulated with `benchmarks/simulate_job.py`, 8 rounds, one run each. The slowest round is in parentheses.

| Case | Before | After |
| --- | --- | --- |
| 24 workers, no fault | 154 s, $0.134 (22 s) | 154 s, $0.135 (22 s) |
| One with a tenth of the CPU | 902 s, $0.711 (162 s) | 167 s, $0.145 (37 s) |
| One with a tenth of the link | | 169 s, $0.146 (36 s) |
| One killed | 175 s, $0.151 (36 s) | 164 s, $0.141 (30 s) |
| All killed | 201 s, $0.146 (64 s) | 167 s, $0.144 (31 s) |
| 300 workers, no fault, seeds 0 and 1 | 32.0 and 33.2 s, $0.60 and $0.62 | 36.8 and 32.1 s, $0.68 and $0.60 |
| One with a tenth of the CPU | 76.0 s, $1.32 (12.7 s) | 40.9 and 37.9 s, $0.75 and $0.70 (8.2 s) |
| Each killed with probability 5%: 9 and 10 deaths | 40.5 s, $0.75 (6.9 s) | 38.8 and 44.2 s, $0.72 and $0.80 (8.8 s) |

Seed 0 without a fault now has one round of 7.1 s, with a spurious takeover and no eviction. Its cause was not found.

## A slow bucket looks like a slow worker

One full-size run without a fault had 319 invocations and took 79 s instead of about 50. Its claims were not kept,
so its cause is not proven. A simulation of 300 workers whose 32 input buckets each send 300 MB/s gave nearly the same
figures. The readers of the busiest buckets were evicted, and their replacements, which had no prefetched rows and the
same bucket, were evicted again, for up to five rounds. At 64 workers, only one of four such runs had an eviction.

| Simulated, one run each | Time | Bill | Healthy workers replaced |
| --- | --- | --- | --- |
| Before | 77.2 s | $1.44 | 32 |
| A threshold of 20% instead of 40% | 75.7 s | $1.39 | 9 |
| No evictions at all | 70.0 s | $1.29 | 0 |
| An evicted worker that writes its contribution first keeps its index: chosen | 72.8 s | $1.36 | 0 |

The takeover already repeats the task on another worker, so its outcome tells the two causes apart without a guess.
The 48 evictions of the last row each still start a replacement, which finds the new claim and exits. Starting it only
after the race was rejected on paper: a worker that really is slow would cost its taker one more double round.

Measured again with 4 workers on MinIO, alternating, on a loaded machine: one worker at a tenth of the speed costs
1.25, 1.17 and 1.12 times the time and 1.22, 1.16 and 1.13 times the bill. The slowest round takes 2.7 to 2.9 s
instead of 1.2 to 1.4. Simulated at 300 workers: 1.19 to 1.20 times the time, 1.15 to 1.16 times the bill, and a
slowest round of 7.3 to 7.5 s.

### A bucket that lacks bandwidth

In a full-size join on 200 workers, 47 live workers were replaced nevertheless (measured once). For 19, the replacement was two to seven
times as fast, so the host was probably the cause. The other 28 mostly had consecutive indices, and so probably read from the same
machines. Their replacements were about as slow, and among the last of the phase. An observer had only sent a HEAD request for the
holder's object, which a bucket that lacks bandwidth answers at once.

An observer that is about to evict now downloads 8 MiB of that object, and leaves the holder alone if that takes over 0.5 s. Simulated
with three seeds: 32 workers read 880 MB each, and 12 of them from one bucket that sends 120 MB/s.

| Probe | Evictions | Time | Bill |
| --- | --- | --- | --- |
| HEAD | 12, 12, 12 | 390 to 398 s | $0.49 to $0.53 |
| Download: chosen | 0, 0, 1 | 105 s | $0.12 |

The cause of the one eviction was not found. The change has not been measured at full size. A slow host that reads from a slow bucket now
stays, and so does one whose observers' own links are full, for up to 30 s.

## A starved worker with no peer

Four of 10,000 simulated histories slowed the only running worker twice, to a hundredth of its speed. Eviction needs a
peer, and the timeout of a hanging task expires together with the run's.

| Option | Verdict |
| --- | --- |
| Shorten the timeout of a hanging task | Rejected on paper: it would end a healthy worker in a long silent computation |
| Exit below 5% of the CPU share, and leave the rest to the watchdog | Rejected on paper: after an outage, the watchdog's minute can exceed the stall timeout |
| Invoke a successor and exit after 10 s below 5%, counting only ticks with no pending request | Chosen |

The successor never does the same, so a machine with over 20 busy workers per core costs one more start for each.
A lone worker at a tenth of its speed is not replaced.

## One recovery path less?

`fleet/deaths.py` restarts a fleet through the watchdog's own `restart_or_stall`, so only its trigger differs. Its
successor for a single death could go, but a killed worker of 24 would then cost 1.13 times the bill instead of 1.05.
It stays, and an attached `resume` now uses it too: a dead fleet is restarted within 2 s instead of 32 (simulated).

## Not reached

With exactly 15 of 300 workers killed at uniform times, simulated with 12 rounds and 32 input buckets:

| Logs | Bill | Time | Slowest round after the first |
| --- | --- | --- | --- |
| 128 GB, 0.55 s of CPU a task, like Parquet; two seeds | 1.17 and 1.17 | 1.23 and 1.24 | 3.8 and 3.1 s, against 2.3 and 2.4 |
| 400 GB of text, 1 s of CPU a task; three seeds | 1.37, 1.28 and 1.25 | 1.47, 1.36 and 1.33 | 4.7, 5.1 and 4.2 s, against 2.6 to 3.0 |

Text misses 1.2. Detection is not the cause: the takeover follows a reported death by 0.15 s. The taker needs 1.4 s of a
2 s round just to download the rows again, and two rounds in three have a death. Only a task that several workers can
share would avoid that, and a shard's training is sequential.
