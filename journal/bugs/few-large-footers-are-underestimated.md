# A few Parquet files with large footers are underestimated

**Found by:** a model that fixed a related bug.

**Symptom:** Among 400 files with footers of 560 bytes, one of 194 kB was not counted in the planned memory. Neither was
a dictionary page of 480 MB in one of 3,000 files, nor a large zstd window. With two such pages, a job of 900 MB was
accepted, and its workers ran out of memory.

**Cause:** The planner used the layout of a typical file. A first fix used the most demanding of the sampled and the 16
largest files, but a large page can compress to very little.

**Fix:** Inspection also measures the 10,000 largest unsampled files, unless they have the suffix of sampled plain text
or gzip. What such a file needs beyond the sampled ones is planned for one stream, since counting it for all streams would
refuse jobs that fit. The cost is a request per file, and more for a footer above 64 KiB or chunks above 8 MiB. With
25 ms per request, 2,800 files took 7.6 s as Parquet and 2.5 s as zstd (measured once, on loaded cores).

The plan is conservative for pages, which it counts twice. A file with two dictionaries of 480 MB trained in 1,769 MB,
which is now too little to be accepted. Counting them for the next cursors too chose 8,960 MB, and was undone.

That fix took 13 s for 4,190 files, and still missed further files, later row groups and later frames.

**Status:** Fixed. The measurement of unsampled files is deleted. A task checks each large allocation, and the run
[raises its memory](../input-profile.md#memory).

**Test:** `tests/data/formats/test_memory_checks.py`.
