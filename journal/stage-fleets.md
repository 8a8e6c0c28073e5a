# A fleet for each stage

## The problem

One fleet ran both the join and the training. The join is limited by the workers' links and needs little memory, so it wants many
small workers. A training round's requests grow with the square of the shards, so it wants few large ones. A short deadline therefore
forced more shards on the training than it needed.

## Options

| Option | Verdict |
| --- | --- |
| One fleet of mixed sizes, whose small workers exit after the join | Rejected on paper: every rule about claims, budgets and memory would need a worker's size |
| Both fleets in one launch, with claims for each | Rejected on paper: the watchdog, `resume` and replays would each need a rule for two current fleets |
| The training's workers start early and wait for the commit | Rejected on paper: they are billed, and under a small quota they block the join for which they wait |
| A launch after the commit | Its cold starts delay the run |
| **A launch after the commit, into environments that warm-ups have prepared** | Chosen |

A change of fleets is thus an ordinary control record. Whoever launches, for any reason, starts the fleet of the open stage. If the
launcher dies, another worker writes the record after 1 to 2 s, or repeats the invocations after 6 s.

We first invoked the warm-ups when the join's first step had ended. That was too late: the gap before the training was 4.1 s instead of
2.7 s (simulated). They now start 2 s after the fleet, and again every 100 s, because a platform ends idle environments.

## Its own gain

Projected by the planner for the fortnight job, at list prices:

| Case | One fleet | A fleet for each stage |
| --- | --- | --- |
| A deadline of 360 s | 36 shards: 347 s, $0.62 | 182 × 1,024 MB for 40 s, then 20 × 1,792 MB: 317 s, $0.44 |
| A deadline of 900 s | 499 s, $0.42 | 519 s, $0.37 |
| Without sampling, in 600 s | 585 s, $0.92 | 545 s, $0.87 |

So it saves 30% under a short deadline, and 6 to 13% otherwise. One fleet of the same 20 shards costs $0.42 and takes 499 s: the second
fleet mainly buys time. A job for which it saves nothing keeps one fleet.

Measured with `python -m benchmarks.stage_fleets` on 40M rows and three cores of a busy machine: the first step of round 1 began 0.24 s
after the join's commit with one fleet, and 0.9 to 1.0 s after it with two. The digests were equal. In four runs, the plan was 0 to 11%
below the measured time, and between 10% below and 1% above the bill. Three cores cannot show the gain of a wide fleet.

## The roofline, and what a wide join loses

The links bound the join at 340 GB / (workers × 78 MB/s), which is 17 s on 250 workers. Its function time would then not depend on the
worker count. These simulated joins predate the [cheaper join](join-cost.md):

| Workers of 1,024 MB | Hosts | Time | Functions | Requests |
| --- | --- | --- | --- | --- |
| 250 | Even | 30 s | $0.115 | $0.092 |
| 250 | Recorded speeds | 42 s | $0.164 | $0.123 |
| 125 | Even | 46 s | $0.091 | $0.101 |
| 125 | Recorded speeds | 54 s | $0.107 | $0.111 |
| 64 | Recorded speeds | 99 s | $0.104 | $0.086 |

A wide fleet pays for its slowest task at each barrier. On shared machines that lost about half of their CPU time, a full-size join on
200 workers took 204 s and $1.25 (measured once), because [slow buckets](slow-workers.md#a-bucket-that-lacks-bandwidth) held up
everyone. The planner does not predict such a tail.

## Several stages before the training

Further keyed exchanges are the rounds −1, −2 and so on, and the last one is still round 0. A version is therefore still its round's
index, and stored runs keep their keys. Shifting the training's rounds was rejected, because every reader would need a mapping. Each
manifest repeats what the earlier stages have counted, so a reader needs only manifest 0. Only the simulation has such stages so far.

## Checks

| Simulated histories with random faults | Count | Violations |
| --- | --- | --- |
| The default draws, some with several fleets | 500 | 0 |
| Each with several fleets | 1,500 | 1 |
| The same, with damaged versions | 1,000 | 0 |
| The default draws, with [warm-ups that choose hosts, and spares](host-choice.md) | 1,900 | 0 |

The violation was an older bug, which is fixed: a restart whose record lacked its first copy postponed the report of a stall without
a bound. `tests/faults/test_stage_fleets.py` runs two fleets of real processes under `chaos`.

A full-size run found what the simulation had missed. A worker that relaunched its fleet could read its own record during a heartbeat,
and exit before it had sent the invocations. The client repeated the launch after 6.5 s. Such a worker now sends them first.
