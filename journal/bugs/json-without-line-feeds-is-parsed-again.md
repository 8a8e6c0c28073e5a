# Each shard parses a JSON file without line feeds from its start

**Found by:** a model that read the decoder's code.

**Symptom:** One such file of 280 MiB took 65 s with four shards, and 23 s with line feeds (one run each, on loaded
cores). Both runs trained every row, and `plan` predicted 62 s and 21 s.

**Cause:** `}{` can be inside a string, so only parsing from the start finds a record's start.

**Status:** Not changed. It costs only time, as a compressed file does, and the planner treats it like one.

**Test:** none, since the rows are right.
