# Repairing damaged runs

[one-truth.md](one-truth.md) replaced the substitute manifests and the read rule of this entry.

## The problem

Behind a fault-injecting proxy, one 404 of a log, one flipped bit in a committed slice or a worker
image with another kernel version left a run `failed`, and restoring the object did not help. A
corrupt control record made every command on the run raise. A deleted manifest made `status` report
an earlier version, because the search for the last record assumes a sequence without gaps.

The root cause of the first kind was one line: every error other than a `StoreError` was final. The
rule is now the reverse. Only `ModelError` and malformed rows are final, since only they follow from
the spec. The released `failed` records have no field that tells the two kinds apart, so a fixed
pattern of that release's messages decides, once, where a control record is read.

## Damaged slices

| Option | Verdict |
| --- | --- |
| The client recomputes the round | Rejected without a trial. One round of the main job reads tens of GB of logs |
| Overwrite the damaged key | Rejected. A stale upload can hold buffers that a later merge has overwritten, which is harmless only while its key stays occupied |
| Roll back, and start a second chain of manifests | Rejected. Version numbers go backwards, and every reader must choose a chain |
| Replay the round in a new generation, and keep the manifest | Chosen |

A slice's digest covers its payloads and not its generation, so a replayed slice is a second copy
of the committed one. The fleet needs no second mode: `ReplayRun` is a `Run` in which the replayed
rounds are open, and takeover, handover and the watchdog work on it as they are.

The first plan was to verify versions backwards until one is intact. For the main job that is a
download of about 250 MB per version, by each worker that notices the damage. A replay now assumes
that the previous version is intact, and a further failure doubles the distance. Only the prune
markers are read in advance.

Random histories with damage found one livelock, in 3 of 450. A new worker waited 4.5 s for the
missing deltas and 4.5 s for the missing parameters, so with a lifetime of 10 s none ever started a
replay. Only the read of the parameters waits now.

A manifest holds its commit time, so it cannot be recomputed bit for bit. Its substitute carries
`original_digest`, taken from its child. The substitute is stored only after the next round has
reproduced its committed digests. Otherwise a model that is not reproducible on this CPU could
apply committed deltas to another parent, and end with a wrong model.

## Damaged and deleted records

| Option | Verdict |
| --- | --- |
| List the manifests instead of searching | Kept for clients. It sees past a gap, but not that the newest is gone. A LIST costs as much as 12 GETs, so workers do not use it |
| A backup before the record, which decides the race | Rejected. It adds a hop to every round, and a backup without its record would have to count as a commit |
| A backup after the record | Chosen |

I assumed that the time between the two writes did not matter. The first real trial hit it: `cancel`
ends the worker while its manifest is in flight, so the newest manifest of a cancelled run often has
no backup. Now a client that reads a new manifest creates the backup before it reports the version.

The first version read the backup after every 404 of the search. It now does so only for the open
round, and the polls of a round never do.

The cost without faults, simulated with 12 rounds and three seeds, before clients completed backups:

| Shards | | Seconds | GETs | PUTs | LISTs |
| --- | --- | --- | --- | --- | --- |
| 8 | Before | 18.4 to 19.0 | 2,613 to 2,732 | 237 to 238 | 2 |
| 8 | After | 19.0 to 19.1 | 2,680 to 2,760 | 252 to 255 | 5 |
| 100 | Before | 25.4 to 26.0 | 60,344 to 61,597 | 4,154 to 4,165 | 3 |
| 100 | After | 25.8 to 26.2 | 59,966 to 61,946 | 4,168 to 4,176 | 7 |

The committer waits for its backup, which is up to 2% of these short rounds.

## A side finding

The changed timing made a simulated test fail, in which 30 workers share a quota of one. It failed
on 5 of 24 other seeds before this change too. The only running worker repeated the event of each
replacement, and the queue outlasted the run by more than 60 s. A worker that holds more than eight
indices no longer repeats those events, and 24 of 24 seeds pass.

## Not done

A damaged part of the staged input stalls the run until it is restored. Versions that no worker
needs are not repaired.
