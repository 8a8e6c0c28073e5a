# Held-out rows were trained on in later epochs

**Found by:** a model that tested the workers independently.

**Symptom:** With 5 epochs in 24 rounds, 6,115 of 10,124 held-out rows reached the loss function.

**Cause:** The hash of a row with frequent features depended on all rows since the start of its task, and
epochs with different round counts have different tasks.

**Fix:** The reader hashes rows in file order, before it divides or mixes them, and the hash travels with the
row. A small input is one sequence. In a large one, a sequence restarts at every MiB of a file, and a cursor
begins at the start of its block. That costs up to 1 MiB of decoding for each range and 8 bytes per buffered
row. The refusal of such round counts for mixed input is gone. Rounding the round count instead would have
left the gate's leak.

**Test:** `tests/data/holdout/test_split_cursor.py`.
