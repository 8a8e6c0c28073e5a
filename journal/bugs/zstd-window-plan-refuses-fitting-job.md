# The planned zstd windows refused a job that fits

**Found by:** a model that tested the recent fixes independently.

**Symptom:** 16 partitions of `zstd --long=27` with 40 MB of content each were refused at 3,008 MB, in which they train.

**Cause:** The [plan](zstd-windows-are-not-planned.md) counted two windows per stream, each of up to five times its
file's content.

**Fix:** It counts one. Removing the factor of five too [made the plan too small](zstd-window-plan-is-too-small.md).

**Test:** `tests/data/sampling/test_memory_sizes.py::test_one_stream_is_planned_with_one_window`.
