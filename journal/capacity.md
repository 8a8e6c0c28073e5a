# Less capacity than planned

## The problem

Other functions may use the account's concurrency quota. A takeover moves a whole index, so with one worker missing, one ran two shards while all others waited
and were billed. That worker also lacked the memory for a second slice, and restored one in every round.

## Options

All figures are simulated: the fortnight job's planned 20 workers of 1,920 MB, 32 rounds, a quota of 19 and one seed. They are multiples of the time and the bill of the whole fleet.

| Option | Time | Bill | Verdict |
| --- | --- | --- | --- |
| Takeovers only | 6.6 | 4.5 | An earlier 2.5 and 2.0 came from a simulated model whose slices always fitted in memory |
| Divide the missing shard's rows among the workers | | | Rejected on paper: a shard's training is sequential |
| Move indices between the running workers | | | Rejected on paper: they lack the memory, and claims would need a new kind of release |
| Launch 10 workers of the same size | 3.9 | 2.1 | They read their rows twice, and healthy ones were taken over |
| 10 workers of the same size from the start, with the heartbeats below | 2.8 | 1.5 | |
| 10 workers of 2,560 MB from the start | 1.68 | 1.16 | The limit of any change during a run |
| 10 workers of 3,008 MB from the start | 1.64 | 1.24 | |
| **Launch the fewest workers that are as fast, with the memory for their shards** | 1.76 | 1.36 | Chosen |

The quota counts invocations and not memory, so larger workers are free to take. The link is not, which is why half of the workers take 1.7 times as long.
The change itself costs the 13 s until the first takeover has failed to find a replacement. A listing of the claims a few seconds after each launch could save about 9 s of those,
but would mistake a slow cold start for a missing worker. It was not built.

A worker counts free capacity with simultaneous warm-ups, which the platform rejects instead of queueing. The holder of index 0 does so after 30 s and then ever more rarely, and only if the remaining
rounds would repay restoring all slices. A restart by the watchdog always launches the planned count.

## Wrong guesses

On real workers with a declared 576 MB, the smaller fleet ran out of memory again and again, and took 3.3 times as long (measured once). The taker's own peak now rules out a size, and
the fleet stays as it is if no size remains.

We expected the smaller fleet to work like any other with two shards for each worker. It had over 100 takeovers without a fault. A worker wrote a heartbeat only during one long task, and a series
of four short ones outlasted the observers' timeout. Tasks without a wait between them now count as one.

## What is missing

- A join does not shrink. Its takeovers and work stealing spread the tasks.
- If no allowed size holds the slices, as with a declared `workers.memory_mb`, the smaller fleet restores them in every round. It then saves only the bill of the idle workers.
