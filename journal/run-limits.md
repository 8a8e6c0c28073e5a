# Limits that hold

Dollars are computed at list prices. "Measured" means real processes on 4 shared, loaded cores.

## Problem

`max_cost_usd` was compared with fleet size × elapsed time × 1.25. With 24 shards per worker,
requests were 88% of the bill, which reached 7 times the limit. Under a quota the estimate counted
workers that never ran. In simulation, the old rule ended at 3.7 times the limit when requests
dominate, 0.34 under a quota, 1.6 with a 10 s lifetime and 2.4 in an outage.

The stall timeout counted from the last write of any kind. Heartbeats of a worker that only retried
a PUT, claims and restarts all reset it, so stalls came 6 to 31 times late. A killed worker writes
no report, so the cause was "none was reported".

## Cost: options

| Option | Verdict |
| --- | --- |
| Add the planner's request count to the estimate | Rejected on paper: polls, faults and quotas are what the plan does not know |
| Sum usage along the merge tree into the manifest | Rejected on paper: free, but blind in a round that never commits, and to killed workers |
| A record per worker, read by GET | Rejected on paper: 300 GETs for each reader and check |
| Amounts in keys, read by one LIST | Chosen |

An agent writes an entry whenever it has spent an allowance, a share of 12% of the budget. It lists
when it has spent its share of 60% of the remainder, so the number of listings is logarithmic. A
killed agent has spent between none and all of its allowance, and its entry states the middle.
Allowances shrink with the square of the number of open entries, so the errors of any number of
deaths sum to at most about 12%. A fleet below 0.2% of its limit sends nothing.

## Cost: what went wrong

All figures are simulated, as multiples of the limit.

| Version | Result |
| --- | --- |
| A worker exits 3 s and a quarter allowance after a write is due, and waits 2 s for its report | 0.96 to 1.06 without faults, but up to 1.46 in outages for 4 workers |
| An early write when requests fail, exit after 1.5 s, and 1 s added to each open entry | Up to 1.25 for 4 workers, and 2.14 for one |
| 1.5 s added, and the wait counted from the start of the invocation | Up to 1.09 at 90 s of fleet time, 1.31 at 30 s |
| Queued events not counted | 1.21 under a quota with no fault: they start after the stop, only to exit |
| Two exits reserved for each invocation that met the quota | 0.90 to 1.04 |

The store cannot tell a fleet that was killed from one that sat out the start of an outage. The
1.5 s splits that difference, and the rest is an error of about ±1.5 s per worker and event. It is
why small limits miss. Under a quota the whole queue starts in an outage, one event after another,
and nothing records it: 12 workers with a quota of 2 reached 1.50 times a limit worth 15 s of the
requested fleet, and 2.26 times one worth 5 s.

Clients are not negligible. An attached client polls for a quarter of the
price of a 1,024 MB worker, also while the fleet is dead. The client has entries of its own and
polls less often in a long round. Clients also counted 5xx
responses, which are free.

Measured: 1.03 where the old rule reached 7, 0.95 at a limit of 81% of the plan, 0.96 and 0.97 under
`chaos`. Across three outages of 38 s, a run finished at 0.88.

## Cost: small limits

A trace of the run at 2.36 showed three launches of 12 invocations each, of which 25 started during
an outage. Each was billed 2.3 to 4.6 s and recorded nothing. Four changes were made together, so
their separate gains are not known:

- A launch risks at most 15% of the remaining budget, at 3 s per invocation. Launches thus shrink
  geometrically, which bounds the sum of their errors.
- A restart charges 3 s for each index whose own invocation never claimed it. Before, one claim in
  the whole fleet cancelled that charge.
- A worker that exits because of an outage no longer waits 2 s for its report.
- The stop reserves eight writes, and no fleet starts that could only exit.

| Simulated, highest bill | Before | After |
| --- | --- | --- |
| Quota of 2, limit worth 15 s of 12 workers | 1.27 | 1.07 |
| Quota of 2, limit worth 5 s | 2.36 | 1.07 |
| One worker, limit worth 30 s ($0.0006) | 1.38 | 1.14 |
| One worker, limit worth 15 s ($0.0003) | not run | 1.51 |

The last limit is the price of 60 writes, so the requests of one restart exceed the tolerance.
Charging the unclaimed indices on `resume` too was rejected on paper: after a cancellation they are
still queued and will record their own cost.

## Cost: a slow store

At 300 workers, 204 of 585 invocations of a run without faults exited with "cannot record usage", with
about a tenth of the limit spent. The exit rule was tuned on limits worth 90 s, where every unrecorded
second counts, and allowed 1.5% of the budget at any limit: 10 s at the default.

| Option | Verdict |
| --- | --- |
| Stripe the entries over the buckets | Rejected on paper: a listing then needs every bucket, so any slow one blocks it |
| Continue until the worker's whole share is spent | Rejected on paper: a worker that then exits has recorded nothing, the watchdog cannot tell it from one that was killed early, and the next fleet spends the same share again |
| Continue for 12% of the share beyond 120 s, shrinking with the open entries like an allowance | Chosen. Limits worth less than about 137 s behave as before |

Simulated: 300 workers at the default limit lose no worker when a bucket is held for 30 s. With six
outages, full disks or a held bucket, 135 runs of 1 to 12 workers ended at 0.92 to 1.09 times a limit
worth 90 s, 0.95 to 1.19 at 200 s, and 0.92 to 1.13 at 400 s. The 1.19 came from lifetimes of 12 s:
each successor spent its whole lifetime unrecorded. A cap of a quarter of the lifetime gave 1.00 to 1.06.

Near the limit, workers still exit when the first bucket is held, because both goals cannot be met there: a fleet
that has used 85 s of a limit worth 90 s and then waits for 30 s ends at 1.28 times the limit.

## Stalls

Progress is now read from the store, on the store's clock: the commit, the round's outputs, and the
idle time that heartbeats state. Separate progress markers were rejected on paper, since one every
4 s costs 7% of a small worker and heartbeats are written anyway.

A retry of a long task looks healthy until it fails again. Counting it as progress lets a crash loop
run on, and ignoring it stalls a run after one unlucky kill. So it only postpones the report while
it works, and only up to the third attempt or the first restart.

| Measured, timeout of 15 s | Seconds from the launch to the report |
| --- | --- |
| 500 on one slice's PUT | 25 |
| 503 on the logs | 25 |
| The handler cannot be imported | 31 attached, 16 by `status` |
| 128 MB of memory, a silent computation counted as progress | 98 |
| The same, when it only postpones the report | 51 |

At 128 MB a worker has 0.07 vCPU, and loads its kernels for most of that time before it is killed.
An earlier report would have had no cause to name.

Fifty-one seconds are outside the bound. A silent computation now postpones the report until 20 s
after the timeout at most, and its worker stores it as the cause. Loading the kernels is no progress.

A heartbeat used to state idle time in ticks, which leave out a pause of the process. A worker that
woke after 29 s thus looked as if it had just advanced: 63 s at a timeout of 20. Heartbeats now state
clock time. The first version of this read the event loop's clock from the training thread, which
failed in every real worker and in no simulated one, because the simulation has no threads.

The simulation found that an outage which begins late in a stall restarted the client's retry
timeout: 178 s with a timeout of 120. The client now refreshes its view of progress four times per
timeout, and gives up 8 s after a stall is due.

Invoking every first fleet synchronously would name every failure on AWS. It was not built, because
it changes the launch path of every job. The watchdog watches worker 0 of a restart instead, which
is in time at the default timeout.

## Histories that still miss a time bound

Once the random jobs also drew features and formats, 6 of 10,000 simulated histories had a violation. Three
were fixed:

| Seed | Cause | Fix |
| --- | --- | --- |
| 1122 | A restart took the epoch of the client's stall record, and the client's timeout began again | After a restart, the client reads the round's age from the store |
| 486 | A late heartbeat was dated by its arrival, because its claim was deleted | A heartbeat without its claim is no evidence of progress |
| 8407 | The spec was deleted while the submission waited to see it | The submission accepts the backup |

The first guess for 1122 and 486 was a deleted record that is dated by a late backup. It was wrong: neither
history deletes such a record.

The third fix changes one request, and with it the random draws of every history. The next sweep had 9
violations, which all remain when the first two fixes are reverted. So the rate is about 1 in 1,000, and fixing
single seeds does not show that a kind is closed. No history has a wrong model.

| Seeds | Violation | What is known |
| --- | --- | --- |
| 6064, 8346, 1206, 3596, 3019 | A stall under mild faults | The first four have lifetimes of 10 s. In 6064, the workers hand over for 300 s and never take over the index whose slice is missing. Each successor may restart a takeover timeout |
| 8418 | A late report | A PUT of the submission is held for 64 s, so the timeout expires before any worker is invoked |
| 683, 2622, 7805 | A late report, after 54 to 84 s | Not examined |

They had three causes, and later sweeps found two more.

| Cause | Fix |
| --- | --- |
| A successor's repetition of a blocked task counted as a first attempt, and any retry postponed the stall by a whole timeout after its last advance. With real processes and the defaults, the stall came after 367 s | A handover within a round is a retry, and a retry postpones the stall only while it advances. Simulated with the defaults: 130 to 136 s |
| A claim whose clock was ahead counted as new at first sight, for each successor again | The store's clock dates a record that states a future time. Using the time since the launch was rejected on paper, because it loses each invocation's start delay |
| The simulated submitter retried for 3,600 s | It has the real client's timeout, and follows no run after a failed submission |
| An outage while the client attached: two nested retry loops doubled its timeout, and its stall timer then began at zero | The outer loop adds no attempt, and a client that attaches late reads the round's age |
| A worker that a restart had replaced woke from a pause, and its heartbeat counted as progress | A worker reads the control log before each heartbeat |

Slow processors and links in the histories, and a new order of the commit, showed these. Starved workers are in
`slow-workers.md`.

| Cause | Fix |
| --- | --- |
| Seed 1003565: under a quota of 1, the scheduled watchdog held the only slot, saw no activity and restarted the fleet. The 22 queued events then took 20 s to exit | It leaves a run alone that was active in the last 15 s and has met the quota. Doing so for every run was rejected on paper: a dead fleet would wait up to 15 s longer |
| Seed 842301: the spec and its spare were corrupt, and a spare is written once. The first guess, a corrupt backup, was wrong | Spares form a chain. Deleting a corrupt one was rejected on paper, because a late deletion could remove the only intact copy |
| Workers that ran out of memory while loading the kernels had downloaded their model, which counted as progress. That left time for a restart, its grace of 8 s, and the exits of the new fleet | A startup is no progress. Measured at a timeout of 15 s, `resume` returns after 33.5 and 33.8 s instead of 46.1 to 47.9. Watching the fleet, tried first, gave 47.3 and 47.5 s, because the deaths were over a second apart |
| An upload that hung counted as a computation for a minute, and the grace of a computation was added to that of a retry: 33 s after the timeout | A request is failing once an attempt has failed after a second, and the two graces no longer add up |
| Seed 2030619: under a quota of 1 with lifetimes of 10 s, each lifetime queued a successor and several replacements. About 90 events started after the run's end | A takeover omits its first invocation for a minute after any invocation was queued, which leaves 15. A worker's own count of queued children was rejected on paper: each lifetime would still add one event |

With these fixes, the 10,000 histories from seed 2040000 have no violation (simulated).
