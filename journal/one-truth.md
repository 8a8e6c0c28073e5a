# One truth for each commit

## The problem

Scripted races on MinIO left a run `succeeded` with a model that could not be exported, in four ways.
Random histories had never found them, because a late write and a deletion almost never met in one key.

| Race | Cause |
| --- | --- |
| A dead worker's manifest arrives after its key was deleted | Workers read the primary, and clients preferred the backup. The two differed in `commit_time`, and so in their digests |
| A superseded replay replaces a manifest | The substitute was an unconditional PUT |
| A kill between a replay's record and the substitute | The task's output existed, so nobody repeated its second half |
| A paused worker of an earlier launch wakes during a repair | It saw the result, recorded success and swept the replay's objects |

## Options

| Option | Verdict |
| --- | --- |
| Drop the replay, and repair in a new run | Rejected on paper. Stale writers would be fenced by the prefix, but registries, warm starts and users hold the old run id, and a live fleet could no longer repair a slice by itself |
| Workers read both copies in every poll | Rejected on paper. It doubles the polls of the one key that all 300 workers wait for |
| Workers read the backup after the manifest | Rejected: one more hop in every round |
| Workers read the backup while they train, and store nothing before | Chosen. One GET per worker and round, and no hop |
| A digest that leaves out the time and the generation | Chosen |

The digest removed most of the mechanism. A manifest was the only output that was not a function of
its inputs, so a recomputed one had to borrow its digest from its child, which in turn had to be
replayed to confirm it, and the substitute could be stored only after that. Now a late writer and a
replay both produce the digest that the child names. The comparison of five fields is one comparison
of digests, and the recomputed manifest is stored before the replay's record, so a kill leaves nothing
to make good. The read rule still matters for a model that is not reproducible, and for control records.

A corrupt copy blocks its key. Deleting it first was rejected, because a late deletion is as
unconditional as a late PUT. It gets a spare key instead, which is read only after a corrupt copy.

The first plan for the fourth race compared the writer's launch with the control record. That leaves
out the watchdog and `resume`, which have no launch. The fence is in the store instead: success is
not recorded while the replay lacks its last record, and a deletion spares the generations and epochs
after the control record that its caller has read.

The gate used to store "the model cannot be read" as a verdict, which is written once. Damage now
gives no verdict: the caller replays the version and runs the gate again.

## What went wrong

Reading the backup first saves a request, but for the spec it only hid the primary from fault rules
and cost two more requests on runs without backups. A spec has one writer, so its primary is read first.

## Not done

A run of another kernel version cannot be repaired, and `resume` says so. A record whose spare is
corrupt too stays reported by `verify`.
