# The registry's models, repeated rows and incomplete nights

## A model that outlives its run

The problem: an entry only named a run. Deleting `runs/` destroyed the served model, the gate's incumbent and the
next warm start together.

| Option | Outcome |
| --- | --- |
| Store the export in the registry | Not built. It has no optimizer state, so a warm start would still need the run |
| Pack the slices into a few large objects | Not built. It saves at most $0.0015 of PUTs a night (computed at list prices), and needs a second reader for export, the gate and the workers |
| Server-side copies | Not built. They verify nothing, the gate has to read every slice anyway, and each store would need a new operation |
| The workers write the last version twice | Not built. It is on the critical path, and also pays for refused models |
| The run's own keys under a second root, `models/RUN/` | Chosen. The copy opens as a `Run`, and replaces the gate's read of all slices |

The copy is keyed by run and not by number. It can thus precede the verdict, a lost race for a number repeats nothing,
and a later entry can name the same model. The spec is written last and marks the copy as complete. The first version
committed the manifests again with their old digest. Copying their bytes does not depend on how a digest is computed.

Measured on the emulator with its default latency, on three shared cores, for 300 slices and 50 million parameters
(353 MB with deltas and optimizer state): 2.2, 2.5 and 3.1 s, with about 310 GETs and 310 PUTs, which cost
$0.0017 (computed at list prices). The gate already made 300 of those GETs.

The first draft read only the copy. That was less safe than before for as long as the run exists, so a damaged copy
falls back to the run. Nothing repairs the copy itself.

Copying every model of an old registry could take longer than an invocation: a year is over 100 GB (projected). The
gate opens the last 7 models for its input checks, and copies those.

## A date range with a warm start

The problem: `dt={date-7..date-2}` trained on each row for six nights. Measured holdout log loss, 20,000 generated rows
a day, one seed:

| Night | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- |
| Warm start | 0.30344, refused | 0.29201, refused | 0.29513 | 0.29828, refused | 0.29930, refused |
| From scratch, all promoted | 0.30168 | 0.29080 | 0.29467 | 0.29727 | 0.29851 |

| Option | Outcome |
| --- | --- |
| A range in the template turns the default off | Rejected. It misses lists of days and growing directories, and stored schedules have `warm_start = true` written out |
| Continue on the new files alone | Not built. It is cheaper, but the run would not train on what the job names, and each spec would have to record the files of its whole chain |
| Compare the files with those in the base's spec, and start from scratch | Chosen. It costs a second listing |

Any shared file at all was the first rule. A small fixed file beside the daily logs would then end the chain, so the
bound is a quarter of the bytes, half of what a range of two days repeats.

## Incomplete nights

After a warm start, a model that saw an eighth of the rows or a null column is nearly the incumbent, so no bound on a
loss finds it. The gate compares the inputs. The incumbent's row count alone would refuse every night after a peak day,
hence the median. It is scaled by the number of paths, so that a first night on a week of logs does not block single
days. A profile is a sample, so a field counts only if 50 values were expected in it. Runs of release 0.1.0 have no
profiles, and the first night after them is checked for its row count alone.
