# Workers exceed the planned memory at full size

**Found by:** a full-size benchmark run.

**Symptom:** On 400 GB of text, 23 of 24 workers were killed at 840 MB. The measured peak was about 120 MB above
the prediction.

**Cause:** Unknown. A fragmented heap is suspected: on 560 million rows, the heap grew from 50 to 111 MB.

**Status:** open. The planner's [margin](../worker-memory.md) covers the measured difference, and a
kill now gives planned workers [more memory](../memory-growth.md), but a
`workers.memory_mb` that a job sets near the prediction does not. The size of a task does not explain it: two workers
that trained 140 million rows in four rounds peaked at 1,199 MB, against a predicted 1,266 MB, while their heaps grew
from 72 to at most 133 MB (one run, 8 distinct files, a link of 400 MB/s). Pauses, which cause hedges and long barriers, explain
little: three workers of 1,024 MB on 90 million rows peaked at 870 to 920 MB, against a predicted 892 MB (one run).

**Test:** none, because the excess appeared only on hundreds of gigabytes. `test_run_stalls_with_its_size_if_no_larger_one_is_allowed`
in `tests/simulation/test_memory_growth.py` simulates the stall that follows it.
