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

## Not reached

At 300 workers, killing 5% still costs more than 1.2 times the bill. Nearly every round then has a death,
and on plain text the redo of a task needs 2.1 s of a 3.3 s round just to download its rows.
