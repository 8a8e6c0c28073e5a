# Choosing hosts, and spares

## The problem

Hosts [differ in speed](real-speeds.md) for minutes at a time, and every round waits for the slowest. The earlier
[handover rule](stragglers.md) replaced a worker that was repeatedly last. It could not tell a slow host from a larger task: on even
hosts it caused four handovers in one simulated run, each of which stopped the fleet for 5 to 6 s.

## Options

[A model of the rounds](real-speeds.md#what-host-choice-and-spares-would-gain) compared the policies. These are the mechanisms.

| Option | Verdict |
| --- | --- |
| Start twice the fleet, and let the fastest claim the indices | Rejected on paper: the candidates would be billed while they wait for the join |
| A slow environment ends its process, so that it is not reused | Rejected on paper: Lambda may start the next one on the same host |
| **Warm-ups time their hosts for 6 s. An invocation on a slow one sends itself again** | Chosen |
| Standing spares | Rejected: in the model they cost more than they save |
| **A worker compares its seconds per byte of rows with the fleet's median, and invokes a spare** | Chosen |

A record has its value in its key, so one listing gives the speeds of a whole fleet. A spare follows the commits, and claims the index
once it has the rows of a later round. The delay that justifies a spare doubles each time, in case the rows are the cause.

## Each mechanism's gain

Simulated on the production worker with `python -m benchmarks.real_speeds.worker_policies --byte-scale 1024`: 16 workers, 96 rounds and
five seeds. Time and bill are multiples of those of even hosts, which take 258 s and $0.206.

| Hosts | Mechanism | Time, mean and worst | Bill, mean and worst | Successors by seed |
| --- | --- | --- | --- | --- |
| Even | Both, one seed | 1.00 | 1.03 | 0 |
| Recorded speeds | Neither | 1.33, 1.45 | 1.25, 1.34 | 0 |
| Recorded speeds | Spares | 1.26, 1.29 | 1.23, 1.27 | 5, 0, 5, 4, 9 |
| Recorded speeds | Choice | 1.21, 1.27 | 1.20, 1.25 | 0 |
| Recorded speeds | **Both** | 1.19, 1.23 | 1.20, 1.24 | 0, 32, 2, 0, 14 |

Spares add little to the choice. A spare gets the rejected environments first, and is forwarded through them, which the last column
counts too. It therefore accepts one within 1.17 times the chosen hosts' median, but that has not removed the long series.

`python -m benchmarks.hard_cases` has one fleet, and so only spares. With 12 workers, 32 rounds of 8 s and three seeds:

| Case | Time | Bill | Target |
| --- | --- | --- | --- |
| The recorded speeds | 1.22 to 1.35 | 1.20 to **1.36** | 1.35 |
| One worker at half speed | 1.07 to **1.13** | 1.07 to **1.12** | 1.08 |

## On real processes

The first runs forwarded nothing, although the simulation did. Over plain HTTP, a client takes the majority of several listings, and the
majority of a single one was empty. After the fix, four of eight warm environments forwarded their invocations, and the digest stayed
the same. Round 1 began 1.5 s after the join's commit, instead of about 1 s (measured once, on three busy cores). With forged speeds of their peers, six real
workers each handed over to a spare, which took the run from 45 to 51 s with the same digest (measured once). **The gain has not been
measured on real processes.** Whether the probe predicts a real host's training speed is assumed.

## What is missing

- A job with one fleet has no warm-ups, and so no choice.
- A spare does not shorten the recovery from a death.
- Eviction and starvation keep their own measure, the utilization, which also serves the join and a worker without peers.
- The platform reports the death of a forwarded worker to nobody, so only a timeout finds it.
