# A chain with a label delay trained each dated path twice

**Found by:** a model that tested chains independently. Release 785eb06d has the bug too.

**Symptom:** With `data.train_range` and `data.label_delay_seconds`, but without `data.time`, each night trained 6,000 rows instead of 3,000.

**Cause:** Each row has the first time of its path, so a file closes at once. The record had only the times before the first open one, so
the rest of that day looked untrained, and the reader cannot exclude times without a time column.

**Fix:** Without `data.time`, the record has all times of a file whose first time was closed. The last run's part of the record follows
from its spec, so an existing chain is right from its next night on.

**Test:** `tests/nightly/test_delayed_paths.py`.
