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
| **Warm-ups time their hosts for 4 s. A launched invocation on a slow one sends itself again** | Chosen |
| Standing spares | Rejected: in the model they cost more than they save |
| A spare on a host that is known to be slow sends itself again (commit dd61bd5c) | Failed at full size: see below |
| **A slow worker invokes up to 12 candidates. They time their hosts for 1.5 s, and the fastest is the spare** | Chosen |
| **A worker compares its seconds per byte, of rows and of merges, with the fleet's median** | Chosen |

A record has its value in its key, so one listing gives the speeds of a whole fleet. A spare follows the commits, and claims the index
once it has the rows of a later round. The delay that justifies a spare doubles while the spares of an index are slow too, in case the rows are the cause.

## Why the first form failed at full size

In the [run at bf1ee921](sampled-full-size-runs.md#a-second-set-of-machines), the indices 26 and 19 were last in 48 of 70 rounds. Its reports show why (measured).

| Index | Slow from round | Spare invoked in round | Environments that forwarded it | It served from round | Training over the median: before; after |
| --- | --- | --- | --- | --- | --- |
| 26 | 9 to 15 | 23 | 11 | 30 | 1.3; 2.0 |
| 6 | 22 | 28 | 11 | 35 | 1.5; 1.1 |
| 26 | 30 | 38 | 10 | 43 | 2.0; 1.1 |
| 19 | 39 | 50 | 11 | 56 | 1.6; 1.9 |

1. **Every spare ran on a host that had already rejected it.** The platform prefers a warm environment, and the idle ones were those of the slow hosts. Each
   forwarded the spare after 0.3 s and stayed busy for 3 s. After 11 of them the first was idle again, and an environment forwarded an invocation only once.
   By their peak memory, the last two spares ran in the very environments that earlier slow workers had left. The simulation had shown series of up to 32
   successors, which we took for a mere cost.
2. **The measure ignored the merges.** A host that trained twice as long merged three to five times as long. Applied to the recorded times, the same rule with the merges
   finds 26, 6 and 19 after the rounds 16, 24 and 40 instead of 30, 27 and 48. It also requests about twice as many spares.
3. **In the run at 9a8063b7, most probed environments had expired.** The warm-ups ended 120 s before the launch, because each phase of the join restarted the timer
   of their repetition. By the times to load the kernels, over half of that fleet started cold, and three workers were slow from round 1.
4. A switch took 20 to 31 s: up to 4 s of forwarding, 0.3 to 0.45 s for each merge since the checkpoint, and three rounds for the rows.

The rows were not the cause: the index 6 was fast before round 22 and after round 36, and in the other run other indices were slow. The probes' values were not recorded,
but they did predict. In the rounds 2 to 9 the slowest chosen host took 1.4 times as long as the median one, and two of the four rejected ones took twice as long minutes later.

So a spare is now chosen by a fresh race, which needs no known host and has no series. Warm-ups begin in the join's second phase and probe again at each repetition.
A spare waits two rounds for its rows, unless rounds are short. Each report has the invocation's decisions with their figures, and its virtual machine.

## Each mechanism's gain

Simulated on the production worker with `python -m benchmarks.real_speeds.worker_policies --byte-scale 1024`: 16 workers, 96 rounds and
five seeds. Time and bill are multiples of those of even hosts, which take 258 s and $0.206.

| Hosts | Mechanism | Time, mean and worst | Bill, mean and worst |
| --- | --- | --- | --- |
| Even | Both, one seed | 1.00 | 1.03 |
| Recorded speeds | Neither | 1.33, 1.45 | 1.25, 1.34 |
| Recorded speeds | Forwarded spares | 1.26, 1.29 | 1.23, 1.27 |
| Recorded speeds | Choice | 1.21, 1.27 | 1.20, 1.25 |
| Recorded speeds | Choice and forwarded spares | 1.19, 1.23 | 1.20, 1.24 |
| Recorded speeds | **Choice and a race** | 1.19, 1.24 | 1.21, 1.26 |

**The race gains nothing in this simulation.** Its hosts drift within 15 s, so a chosen one seldom stays slow for minutes as the real ones did.
[The hard cases](hard-cases.md) have fleets without a choice.

## On real processes

Measured with `python -m benchmarks.real_speeds.emulated DIRECTORY --shard-count 8 --memory-mb 768 --parameter-count 4000000 --copy-count 60 --round-count 40
--seeds 2 8 12`, on five cores of a busy machine, once each and in turns. These seeds were selected for having one slow host. All runs had one digest, and even hosts took 54 s and $0.0181.

| Seed | Slowdown of the slowest host | Forwarded spares | A race, and the measure with merges |
| --- | --- | --- | --- |
| 2 | 2.9 | 101 s, $0.0247 | 85 s, $0.0239 |
| 8 | 1.9 | 66 s, $0.0201 | 57 s, $0.0197 |
| 12 | 2.0 | 71 s, $0.0211 | 66 s, $0.0208 |

These fleets have no rejected environments, so the gain is that of an earlier request. The first attempt requested the spare only after round 26: a worker stored its speed once it had computed for
2 s, which the fast peers of these short rounds took that long to reach. The exchange now follows the clock. A candidate that got the slow worker's old environment took 44 ms for
its probe and lost to 18 ms.

The first runs of the choice forwarded nothing, although the simulation did. Over plain HTTP, a client takes the majority of several listings, and the
majority of a single one was empty.

## At full size

Two runs at about commit ab6a192d had other machines and streams than the one at bf1ee921 (measured once each). [The runs' file](sampled-full-size-runs.md) has the machines' steal time.

| | At bf1ee921: 28 workers | The race: 32 workers | The race: 24 workers, quieter stores |
| --- | --- | --- | --- |
| Spares; those that then trained within 1.15 times the median | 4; 2 | 10; 8 | 3; 2 |
| The slowest training of a round, over the median | 1.71 | 1.56 | 1.49 |
| The tail's share of the rounds | 30% | 28% | 19% |
| The same if every upload had taken the median time (computed) | 31% | 25% | 19% |
| The tail's share of the whole run, with the join | 29% | 29% | 25% |

**The targets of 20% for the whole run and of 1.25 are missed.** What stands in the way:

- **Hosts turn slow during the run.** All workers started on probed hosts, whose probes took 8 to 33 ms. But the fastest probe of the last run was that of its slowest worker ten rounds later. Each such
  host delayed 2 to 4 rounds until its request, and 4 to 9 until its spare served. Among the chosen hosts, the probe had a correlation of only 0.42 and 0.08 with the training times of the rounds 2 to 9.
- **Candidates get the rejected environments,** so the best of them is about 1.1 times as slow as the median worker. Such hosts are often last without deserving a spare.
- **The join has no choice of hosts.** In the last run, its keys alone had 28 s of tail, and all rounds 48 s.
- With 32 workers, two machines of the store lost about 70% of their time to other tenants, and uploads to their buckets took 0.7 and 0.9 s instead of 0.4 s.

The next design to try lets the second fastest candidate train the shard while the spare repeats the merges, so that the slow worker only merges. That would have saved about 15 s with 32 workers (projected).

## What is missing

- A job with one fleet has no warm-ups, and so no choice.
- A spare repeats all merges since the checkpoint, for up to 20 s. A copy of the slice from the slow worker would need the memory of a second one, or stop the fleet for 2.5 s (projected).
- The platform reports the death of a forwarded worker to nobody, so only a timeout finds it.
