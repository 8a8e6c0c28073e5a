# The operations guide understated the size of a version

**Found by:** a model that tested large jobs independently.

**Symptom:** A version took 7.2 bytes per parameter, and the guide said about 5.

**Cause:** The figure was that of one shard's slice without its delta. Several shards also store residuals. With 10
million parameters, a version of `fm` has 6.4 bytes per parameter for one shard, and 7.1 to 7.3 for 2 or 16 (measured).

**Fix:** The guide has the measured figure. The stored bytes are unchanged, and the planner already counted residuals.

**Test:** None.
