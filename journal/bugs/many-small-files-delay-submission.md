# Tens of thousands of tiny files outlast a scheduled submission

**Status:** open. One of three causes is fixed.

**Found by:** a model that scheduled a job on raw streams with one gzip file per minute.

**Symptom:** With 43,000 files and 1.3 million rows, the submission was killed at its lifetime of 900 s, and the date stayed `pending`
without a reason. The same rows in hourly files take 30 s.

**Causes:**

1. `JoinedSource` decoded an answer's map of all files once for each file, which is quadratic. It now decodes each answer once.
2. The client joins and reads every file of an input with few bytes, and measures the times of each file, at several milliseconds of CPU time a file.
3. The watchdog started further submissions while the first was running. That and the missing reason are [fixed](killed-submission-has-no-reason.md).

**Tried:** Above 10,000 files, the client left the join to the workers. With that and the first fix, `plan` took 198 s on 42,000 local files (measured
once, under a profiler on a loaded machine), and 90% of its time with the GIL measured the files' times. A submission of 126,000 files was still killed. The
bound also gave a small input another digest than the same rows in hourly files, so it was undone. Without it, 43,000 files were not timed again.

A fix needs one parser and one query for many small files, or times from their paths alone.

**Test:** `test_answer_is_decoded_once_for_many_small_files` in `tests/service/submission/test_joining.py`.
`test_submission_does_not_read_each_of_many_small_files` is expected to fail.
