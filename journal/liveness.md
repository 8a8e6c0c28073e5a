# Liveness without a coordinator

## Problem

With 5% of 300 invocations killed, more than one worker dies per round. The whole fleet waits for
each redo at $0.0147 a second, and the bill must stay within 1.5 times the fault-free one.

## Claims are per worker index, not per task

A claim on (epoch, task, attempt) was the starting design. A dead worker owes up to five tasks in a
round and the same again in the next, and each would have needed its own detection. One chain of
claims per worker index covers takeover, replacement, handover, duplicate invocations and a low
quota with one rule: the last claim counts, and its predecessor finishes the round and stops.

Heartbeats from every worker were rejected on paper: one PUT and one GET per worker and second cost
11% of the fleet. A worker writes them only after 2 s in one task, which also bounds the deadline of
a task of unknown length, such as staging, at 5 s.

## All responses and their timing at commit 6e5fc39a

| Event | Response |
| --- | --- |
| A worker dies | The worker that invoked it gets the platform's error response. It *takes over*: it claims the index, runs its tasks and invokes a replacement. If an attached `train` or `resume` invoked it, that client starts a successor |
| A worker is silent | A worker whose input is overdue follows the missing objects back to the first task that could have run, and takes over that task's index. A long task writes heartbeats to show that it is alive: after 2 s, or up to 3.5 s if its rows usually take that long, and then at doubling intervals up to a limit |
| Deaths are frequent | Once 3% of the fleet, and at least three workers, have died within 10 s, every worker renews a *lease* three times a second. Three others poll it, and take over within a second of its last renewal. Leases end 14 s after the deaths. A fleet of under 16 workers uses them after as many deaths as it has workers, and every fleet after a restart |
| A worker is slow | Its heartbeat states its recent use of CPU and bandwidth. If its task is overdue and both are below 40% of a waiting worker's, that worker *evicts* it: a takeover after which it exits, unless it still finishes first. It is spared if its oldest download hangs for the waiting worker too |
| A worker keeps being last | On one level with at least 8 shards and a worker for each, it compares the store's time of its contribution with those of four others. Once it has delayed three rounds by 4 s in all, and enough rounds remain, it hands over. That bound doubles with each such handover |
| A worker lags in the join | Workers that have finished their own tasks of a step run its queued ones, from the last one on. It skips those that are stored |
| A worker cannot reach a bucket | Its heartbeat says so once a failing request has blocked its task for 35 s, or for a third of `stall_timeout_seconds` if that is less, and a waiting worker evicts it. The only worker of a run invokes a successor and exits, and so does one that nobody evicts within two more heartbeats |
| A blocked worker fills the quota | After a further three heartbeats, it sends an invocation that exits at once. If the platform has to queue that, it invokes a successor and exits. In an outage, the successor waits for the rest of the stall timeout. If the platform gave it the same execution environment, it passes that wait on after 15 s |
| A bucket hangs for all workers | Before a takeover, the waiting worker sends a HEAD to every bucket. If one takes over 1 s, the silent worker gets 5 s from its response |
| A worker gets under 5% of its CPU share for 10 s | It invokes a successor and exits, which needs no other worker |
| A suspected worker was alive | It claims its index back, and the replacement exits |
| A replacement starts | It applies the bundles or loads a checkpoint, whichever is faster, restores its slices, and then claims the index. If it dies first, it is invoked again at once, up to three times |
| A lifetime is about to end | The worker invokes its successor a few rounds early, and exits once the successor has claimed the index |
| An invocation is duplicated | The second one finds the claim of the first and exits |
| The quota is too low | The running workers take over the indices that do not start, and postpone their replacements. Nobody waits for a holder whose lifetime is over |
| An uncommitted object is corrupt | The round restarts in the next generation, under new keys |
| A committed slice is corrupt or missing | A new fleet replays its round |
| All workers die | An attached `train` or `resume` starts a new fleet within a second, which skips the stored tasks. For workers that it did not invoke itself, that takes 2 s on the emulator, and is not possible on AWS. Otherwise the watchdog does that after 30 s of silence, and gives up after three fleets in a row that store nothing |
| Nothing helps | The run stalls at `stall_timeout_seconds`, `max_attempt_count` or `max_cost_usd`. A takeover exceeds that count only if the round has stored an output since the last attempt, or during attempts that the lifetime cut short. All but 8 workers exit earlier, to save money |

## What each change gained

Simulated, with tasks of the Calder job's size on 64 workers. 20% of the invocations were killed,
to get the 11 to 18 deaths of a 300-worker run. Three seeds, as a multiple of the fault-free bill:

| Change, cumulative | Seed 1 | Seed 2 | Seed 3 |
| --- | --- | --- | --- |
| Deadlines from the median of four rounds, replacement loads all slices | 2.07 | 2.04 | 2.19 |
| Tighter deadlines, bundles kept for replay, no interruption while reading the update | 1.94 | 1.57 | 1.93 |
| Lower quartile of eight rounds, durations passed to the replacement, first attempt capped at 0.3 s | 1.73 | 1.46 | 1.71 |
| The invoker learns of a death from the synchronous response | 1.53 | 1.26 | 1.47 |

The wrong guess was that the deadlines were too loose. The trace showed that they were learned from
delayed rounds: after a few deaths, every step slept for up to 2 s before its first attempt, and
rounds stayed slow for four more rounds after the last death. That change also made the fault-free
job faster, from 34.0 to 31.5 s.

What remained was inherent in timeouts. A missing contribution is noticed 1.5 s into the round, and
its redo needs 1.4 s just to download the logs. A synchronous invocation returns when the process
dies, costs nothing more, and continues if its caller dies. It does not cover the roots of the
launch tree, fleets of up to 32 workers, or successors after a handover, so the deadlines stay.

Rejected without being built: an on-failure destination, because a cold replacement is no faster
than a deadline and a warm taker; and prefetching a neighbor's logs, because the link has no room.

At 300 workers the simulation then gave 1.24, 1.37 and 1.40 times the bill for 9, 18 and 20 deaths.
A pause of 60 s added 2.4 s and $0.009 of requests.

## The search for the missing task

At 1,000 shards one death caused about 210,000 HEAD requests and throttling, because every waiting
worker searched. Now one worker in √count / 4 searches at once, and the others after 5 s.

## Slow workers in small fleets, and a livelock

Eight workers with 0.58 vCPU and three shards each started 1.5 invocations per worker with no fault
injected. The 1.5 s of grace that watched workers get now applies to every worker but the roots of
the launch tree. One run each: 38.5 s and 1.5 invocations per worker before, 34.1 s and 1.0 after.

With that grace, seed 46 of the simulation never ended. One worker was dead, and the other had a
10 s lifetime. Each of its successors started the takeover deadline anew, and handed over before
reaching it. A successor now counts from the commit of the parent version, and the deadline of an
index that never started counts from the launch.

## Handovers that never end

With a lifetime of 2 s, a small job handed over for more than 200 s in round 2 and never stalled;
only `max_cost_usd` would have ended it. A handover counted as a failed attempt only if the worker
was computing or uploading at that instant. Downloading the inputs of its own task looked like
waiting for others, and reset the count. In simulation, the same happens at any lifetime that ends
during such a download: 59 invocations in 900 s, without an end.

Now a worker that has started a task and finished none is excused only if it has found an input of
another worker missing. One that hands over before either takes its predecessor's verdict. The job
stalls after 21 s (measured) and names the lifetime, and the simulated one after 10 invocations.

## Heartbeats of lean workers

With 24 lean workers and tasks of 10 to 30 s, heartbeats were a tenth of the planned bill. Their interval was a quarter
of the task's age, which gives 7 in 16 s. It is now the whole age, still at most 7.5 s, which gives 4. A death that
nobody reports is then noticed up to 11 s later (computed).
