# Heavy weights overflowed a section's header

**Found by:** a model that tested large jobs independently.

**Symptom:** A round of 30 million rows with the weight 50,000 crashed every worker with an `OverflowError`.

**Cause:** The statistics are exact integers with 24 fractional bits, and a MessagePack integer has 64 bits.

**Fix:** Statistics that do not fit are stored as an array of byte strings, which has no such limit and is shorter without
the names. Other headers keep their bytes. The running weights of the set-aside rows wrap around too, but only
their differences are used, and those stay exact.

**Test:** `tests/protocol/test_large_statistics.py`.
