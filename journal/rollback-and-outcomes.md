# Rollbacks, manual promotion and the outcomes of nights

## Undoing a model in a write-once list

The problem: a bad model could not be withdrawn. It stayed the incumbent and the base of every later night.

| Option | Outcome |
| --- | --- |
| Delete the last entry | Rejected. The number would be reused, and a server that follows the highest number would not notice |
| A mutable pointer to the served entry | Rejected. It needs a second kind of conditional write, and does not exclude a gate that has compared with the old incumbent |
| A copy of the earlier entry under the next number, and nothing else | Rejected. A second rollback returns to the bad model, a repeated night can start from it, and its row count stays in the gate's median |
| The same, with `restored_number` | Chosen. The entry before a rollback is `restored_number - 1`, so the entries form a tree, and every reader walks from the last entry to the root. Old entries lack the field and form a chain |

A rollback competes for the next number with the gate's own conditional write. If it wins, the gate judges again. If it
loses, it takes the following number with the target that it has already chosen. Choosing again would make two
operators who react to one incident go back two models.

Following the lineage was not enough. A run that started from the bad model before the rollback is compared with the
restored one, and passes if the fault does not show on the holdout, which is how the bad model passed. The gate
therefore refuses a run whose base is in the registry but not in the lineage.

A damaged entry may have been a rollback, so the default target is refused after one. The recent inputs assume that it
was not.

## Showing a manual promotion

The gate's outcome is write-once, and says "not promoted". Searching the registry for each refused run would make `list`
read the refused runs times the entries (projected: 5,000 GETs for 30 refusals in a year). So `promote` writes a second
outcome into the run, after the entry. A crash in between leaves `status` out of date until the command is repeated.
Nothing but the display depends on that record.

## One log line for each outcome

| Option | Outcome |
| --- | --- |
| Whoever ends a run prints the line | Rejected. Nobody ends a night without logs, and workers that lose the store cannot record a stall |
| The watchdog derives the whole history each minute | Rejected. It lists all runs and reads 14 of them |
| The watchdog reads the runs of the last two due dates, and writes a marker for each line | Chosen. Once both dates are closed, a period costs one GET and two HEADs per schedule |

The line precedes the marker, because a repeated alert does less harm than a lost one. `missing` is defined by a
deadline and not by a cause, so it also covers a gate that never finishes and a run that is far too slow.
