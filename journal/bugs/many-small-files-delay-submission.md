# Tens of thousands of tiny files outlast a scheduled submission

**Status:** fixed for text files. Parquet files still have one decoder each.

**Found by:** a model that scheduled a job on raw streams with one gzip file per minute.

**Symptom:** With 43,000 files and 1.3 million rows, the submission was killed at its lifetime of 900 s. The same rows in hourly files take 30 s.

**Causes:**

1. `JoinedSource` decoded an answer's map of all files once for each file, which is quadratic.
2. The times, the join and the sample each gave every file its own parser, queries and thread. The times also inferred the types of each file.
3. Each of the three downloaded every file again, with a thread for each request.
4. The shards of the workers' join followed only the bytes, so one task could have all files.

The repeated submissions and the missing reason were [fixed separately](killed-submission-has-no-reason.md).

**Fix** (its first version gave all samples of spellings to a group's first file, so they were lost if the join dropped that file's rows):

1. Each answer is decoded once.
2. From 128 files of up to 64 KiB, the reader opens 128 at a time. Those with the same schema, partition values and request share one
   parser (`data/formats/text/file_groups.py`). Each file keeps its own schema check, positions, counts and samples of spellings. A group that fails, or in which a
   record spans two files, is halved until the faulty file has its own cursor, so errors and skipped rows are as before.
3. The client downloads such objects in batches, and keeps up to 256 MiB of them until its inspection ends.
4. The join has a shard for every 5,000 files.

All figures are measured once, on three cores of an overloaded machine.

| Input | Before | After |
| --- | --- | --- |
| `plan` on 4,194 local gzip files | 27 CPU seconds | 11 with fix 2 |
| Only their times, with a filter and a derived time | 93 | 5 with fix 2 |
| `plan` on 8,403 objects | 54 with fix 2 | 25 with fix 3 too |
| A scheduled submission of 125,920 objects | Killed at 900 s | 328 s, 279 CPU seconds and 860 MB. Its run succeeded |
| `plan` of a job without a join on 64,800 objects | Not measured | 160 CPU seconds |

**Tried:** Above 10,000 files, the client left the join to the workers. A submission of 126,000 files was still killed, and the
bound gave a small input another digest than the same rows in hourly files, so it was undone.

**Still open:** Before the fix, `plan` took 30 CPU seconds on 4,194 local Parquet files, which gives 900 s for 126,000 (projected). Only the downloads
and threads of Parquet have changed. The holdout of a large input is also parsed by file, since its spellings are watched by file, and so are the
workers' training rows. The time of a submission stays linear in the files.

**Test:** `tests/data/formats/test_file_groups.py`, whose test of Parquet is expected to fail,
`test_each_of_many_small_objects_is_downloaded_once_and_again_if_it_changes` in `tests/service/submission/test_joining.py`, and
`test_many_small_files_get_shards_that_end_within_a_lifetime` in `tests/planner/test_join_plan.py`.
