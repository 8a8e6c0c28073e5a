# The documentation

## The problem

The docs must let a reader who has never seen the code train a model, explain a round, and find the
files for a change. Their authors cannot test that, because they know the answers.

## A test with a new reader

A model that had not seen the code made a fresh clone of commit a93522a, and ran the tutorial's
commands as printed. It then answered four questions from the docs and the file names alone, wrote
the answers down, and checked them by reading the code. It did not implement the changes, so the
lists of files may still be incomplete. This is one reader, and not a human one.

### The tutorial

Every command succeeded. The digest, the metrics and the lines of `plan` were exactly those on the
page. The run's time and request counts differed by at most 5%. On 3 cores, the installation from a
package cache took 41 s and the other steps 81 s (measured once).

| What was unclear | Change |
| --- | --- |
| `generate` printed only `logs/job.toml`, which the page did not mention, just before it asked for a `job.toml` | Step 2 explains the file |
| The first `reference` printed nothing for 29 s, where the page said "takes longer" | Step 4 gives the duration |
| `version 6 of 6` was unexplained, and `rows` counts training rows directly above the holdout's metrics | Step 4 explains both |
| The progressive loss was unexplained, and rose from 0.141 to 0.146, which looked like a failure to learn | Step 6 defines it and says why it can rise |
| "The second line saves the id" could mean a line of the output | Reworded |
| The README's definition of quality took two readings | Reworded |
| So did the numbers in the diagram of two levels | The page gives an example |

### The questions

| Question | Answer from the docs | Check against the code | Change |
| --- | --- | --- | --- |
| What happens in a training round? | Contributions from the replica, partial sums above 48 shards, slices with their deltas, bundles, the manifest by shard 0's worker, and then every worker verifies and applies the deltas | Correct. It matches `TrainingRound.run_steps` call by call | None |
| Which files add ORC input? | `config/data.py`, a new `data/arrow/orc.py`, `data/inspection/`, `data/staging/`, `data/{stream,prediction,dataset,input_index}.py`, `planner/inputs.py`, two test writers and the reference page. Perhaps `data/sources/table_formats.py` | It covers every condition on `schema.format`. `table_formats.py` was a wrong turn: it rejects Delta Lake and similar directories. The reader did not know of `TableConverter`, that the conditions treat any new format as text, or that `has_parquet_files` stands for the import of pyarrow | CONTRIBUTING.md names all three, and the module's docstring says what it rejects |
| Which files add a field-aware FM? | A new `models/ffm/`, `config/model_types.py`, `config/model.py` for a new key, `golden_jobs.py` and `simulation/jobs.py`. Perhaps `warmup.py` | Correct, and `warmup.py` is needed, because it lists by name the types whose kernels the image contains. Only its file name suggested that | A new step in CONTRIBUTING.md |
| Which files change when a silent worker is taken over? | `worker/liveness/takeover.py`. Perhaps `monitor.py` and `heartbeats.py` | Incomplete. The rule is there, but it is applied only after the overdue time in `worker/rounds/waiting.py`, which the reader missed, and after the delays of `monitor.py`. `heartbeats.py` takes its first interval from `takeover.py` | The architecture page names all three files, and the rule's docstring names the other two |

### What remains

- A new input format touches about ten modules, because `schema.format == "parquet"` stands for "is
  not text" in most of them.
- An ORC file is rejected as malformed text ("expected 40 tab-separated fields, found 1"), and not as
  an unsupported format.
