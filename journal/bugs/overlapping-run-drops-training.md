# A concurrent run replaced a model whose training it lacked

**Found by:** a model that checked recorded histories of overlapping nights.

**Symptom:** The gate promoted the second of two concurrent runs in three cases:

- It lacked a late file of events, so 346 of 7,112 trained clicks became negatives.
- Its conversion head lacked a day, because its range had moved on: 21,860 rows instead of 26,136.
- It continued from a model that a run on corrected labels had replaced meanwhile.

**Cause:** `_has_all_files` compared only the files of rows, united the times of all heads, and took the record of the whole
chain as evidence. That record lists a corrected file as trained, since its rows are updates.

**Fix:** Only the run's own training counts, for each head. It must have listed the events later, or have all their files.
An ancestor that was promoted again is recognized by the specs.

A later check found two more cases. Equal counts accepted a stale run after a correction of only the weights, which no checksum has. It has only the
sign of a label too, so they count only for the same files, or for the run that has listed later. And a client that paused after reading its clock seemed to have listed first, so
a listing is now later only if it began after the other run's start. That relies on the clients' clocks, like the order of run ids.
For different dates, that rule refused a catch-up of two dates at once, so the later date only must not have started before the other's listing.
A stale run was also accepted for having more rows than a repetition of its date, from which a wrong file had been deleted. It now needs the same rows.

**Cost:** A run is also refused if its base was replaced by a run on unchanged rows, or if any file of events arrived between its
listing and the other run's. Both need two concurrent runs, and training the date again resolves them.

A model that reviewed those fixes named three more cases. Each repeated, and the release has the first too:

| Case | Fix |
| --- | --- |
| The correction is in the job, such as another `data.weight`, label, filter, path list or seed, so the stale run has all rows | The gate compares the resolved `[data]`, `[model]` and `[training]` and the base with those of a model of the same date whose submission began later. Paths count only if the files differ, and `[workers]`, `[limits]` and the bounds of `[registry]` never do |
| Retention had deleted an ancestor of the incumbent, and the error was taken for a lost incumbent. A catch-up that lacked that ancestor's day was promoted | Retention keeps the models that an active run has not seen, until one has a later date than the run. A deleted or damaged ancestor is a refusal |
| Of two overlapping submissions, the later date counted as the later listing although it lacked corrected weights or late events | It counts only if it has each file of the other that its own paths select |

A model that tested chains found one more. After a rollback, `registry promote` of a later run restores the weights of its undone ancestors, which the
lineage omits. The gate now follows `warm_start_run` through those too.

A digest of the submitted job in the spec was considered for the first. Earlier specs would lack it, it would differ for a default that
is written out, and the refusal could not name the keys.

**Cost of those:** A run that was stalled while retention deleted such an ancestor is refused even if it has all its rows. A corrected job
that finishes second is still refused if it selects fewer rows than a first model that it has not seen, as in the release.

**Test:** `tests/nightly/test_overlapping_runs.py`.
