# A day of JSON lines beside Parquet gives a worse model

**Found by:** a model that tested the fixes after release 785eb06d.

**Symptom:** The last of 14 days was JSON lines, with 7% of the rows and 89% of the bytes. The holdout's normalized entropy was
0.945, against 0.860 with that day in Parquet (measured once).

**Cause:** From reading, not confirmed by a patch: above 64 MiB, the rounds and the sample for tuning divide the stored bytes. So
one round has most rows, and the sample is smaller.

**Fix:** Open, and not attempted. The read plan needs a weight for each file, such as its estimated rows, in a new optional field of
the spec, because stored runs must replay their rounds. Task sizes and the memory plan assume bytes too.

**Test:** `tests/data/test_mixed_formats.py` is an expected failure.
