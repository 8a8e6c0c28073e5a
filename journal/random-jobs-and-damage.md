# Random job settings and damage in the fault sweeps

## Problem

The sweeps were clean while `shuffle = true` gave a digest that depended on the lifetime, and while
one flipped bit in a log or an upload changed the model. They could not see these faults: every job
had the same settings, the simulation had no parser, and corruption spared logs, slices and records.

## Real jobs in the simulation

| Option | Outcome |
| --- | --- |
| Put random settings into the spec of the toy models | Rejected without a trial. The protocol reads almost none of them, so `shuffle` would vary and test nothing |
| Run the data layer in threads that take turns with the virtual loop | Rejected without a trial. Its own thread pools would make the order of requests irreproducible |
| Abort a blocking call at its first unknown request, send that on the virtual loop, and repeat the call | Chosen. The product's row source, staging and models run unchanged |

The thread pools of the data layer are replaced by an executor that runs each call at once, so one
repetition finds all requests that a pool would overlap. Constants are scaled so that 600 rows have
several blocks, parts and section ranges. The first attempt left the shuffle's minimum of 1,024
blocks as it was: a history took over 20 s instead of under 1 s (measured), and runs with a 10 s
lifetime stalled.

## Damage and the checker

Damage at rest is no request, so the history lists it separately. The checker keeps the bytes that
were first written, and excuses a replay, a damaged read or a finding of `verify` only after damage
to a matching key. A 404 of up to 4 s is not listed, so it excuses nothing.

`chaos` itself corrupts slices, records and logs only in transit. Damage to an earlier version is
never repaired, so `verify` would fail after a run that the preset promises to leave intact. The
sweep adds those faults as rules.

## What it found

| Finding | Fix |
| --- | --- |
| After the last round of a replay, workers began the next round although it was committed | They look for later commits first |
| A worker that had missed a deleted control record wrote `succeeded` into its key. Clients believed that until the writer put the backup's bytes back | Clients prefer the backup of a control record or manifest |
| A late worker read back its own manifest from a deleted key, and stalled the run with a broken chain | It prefers the backup of the round that it has written |
| One 404 of a log stalled the run | The read waits 4.5 s, like that of a slice |
| With the first control record deleted, a restart counted as the start of the round, so a stall was reported 18 s later | The time is taken from the backup |
| A heartbeat that arrives late dates its progress by its arrival, which postponed a stall by its delay: 2 of 3,000 histories | It states the age of its writer's claim, whose time the store knows |
| A worker that is paused for 29 s and dies after its next heartbeat postpones a stall by the pause: 1 of 3,000 | Open |

## Wrong guesses

- Two faults on one log restored each other's damaged bytes, and the run stalled for good. An object
  that waits to be restored now gets no second fault.
- Deleting the write probe between its two requests made the submission refuse the bucket. That is
  right, since it cannot be told from a store that ignores conditional writes.
- `max_attempt_count = 3` with a quota of 1 and a 10 s lifetime stalls without any fault, as
  configured. That limit is now drawn only where the quota admits every worker.
- Five shuffled epochs over 80 MB with a 15 s lifetime did not commit a round in two minutes on two
  shared cores. Large inputs now get one epoch and the full lifetime.
