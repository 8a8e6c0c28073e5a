# Workers exceed the planned memory at full size

**Found by:** a full-size benchmark run.

**Symptom:** On 400 GB of text, 23 of 24 workers were killed at 840 MB. The measured peak was about 120 MB above
the prediction.

**Cause:** [Holes in the heap](../worker-memory.md#the-missing-memory-was-holes-in-the-heap), which workers now trim. No run at
full size has confirmed that fix.

**Status:** open. The planner's [margin](../worker-memory.md) covers the measured difference, and a
kill now gives planned workers [more memory](../memory-growth.md), but a
`workers.memory_mb` that a job sets near the prediction does not. The size of a task does not explain it: two workers
that trained 140 million rows in four rounds peaked at 1,199 MB, against a predicted 1,266 MB, while their heaps grew
from 72 to at most 133 MB (one run, 8 distinct files, a link of 400 MB/s). Pauses, which cause hedges and long barriers, explain
little: three workers of 1,024 MB on 90 million rows peaked at 870 to 920 MB, against a predicted 892 MB (one run).

A declared size is refused only below 0.8 times the prediction, so 704 MB are accepted for a predicted 846 MB. Refusing every
size below the prediction fails on ordinary jobs: the [ten validation
jobs](../benchmark-runs.md#the-planners-ten-validation-jobs) were overpredicted by 2% to 75%, so it would refuse 640 to 832
MB for a job that peaked at 520 MB. Growing would override the job. Such a run stalls, and its reason names the size.

A `deepfm` of 16M parameters on six workers of a declared 576 MB shows this: `plan` predicts 618 MB and advises 768. The workers peaked at about 475 MB, and in four of eight
runs the one that commits the result was killed (measured).

**Test:** `test_accepted_declared_size_suffices_for_the_predicted_peak` in `tests/simulation/test_memory_growth.py`, which is
expected to fail.
