# A selective filter was judged by the sample alone

**Found by:** a model that read the sampler's code.

**Symptom:** The row count under a filter on the day or the hour came from two files, and a filter whose rows lay
between the samples was refused.

**Cause:** The sample had few units, and nothing followed its second attempt.

**Fix:** Heads cover the days. If the filter treats the heads of whole units unlike their rest, only the whole units
count. If under 1/128 of the sampled rows are kept, all rows are read up to 1 GiB, or at any size if none is kept. If
they exceed 256 MiB, the search starts again and keeps every 31st row. A first fix stopped at 8 GiB, and refused valid jobs above.

The cost is that a misspelled filter is refused only after one pass over the input, since nothing else tells it from a
selective one. A note says so before the pass. A scheduled submission may time out instead of naming the filter.
A search of 8 GiB took 3.1 GB with 32 open files, so it has 8, and batches without a kept row keep no value samples.
A search of 2.5 GiB then peaked at 1.3 GB.

**Status:** Fixed by a bound, `data.max_search_mb`: see [the input profile](../input-profile.md). It needs a key, because
no exact fix exists for text. Take a file in which `ad < 0` keeps no row, and a copy in
which one unread `123` is `-12`. They have the same size and the same sampled bytes, but only the first keeps no row. So
any earlier refusal also refuses valid input, as the first fix did. Two special cases were not built. Parquet's statistics
could decide plain comparisons, but not a misspelled string between their bounds. A filter on partition directories
would still need each file's header, because a stored column takes precedence over a directory.

**Test:** `tests/data/sampling/test_sample_coverage.py::test_row_count_holds_under_a_filter_on_the_time`,
`tests/data/sampling/test_sample_coverage.py::test_rows_of_a_filter_are_found_between_the_samples`,
`tests/data/sampling/test_sample_coverage.py::test_rows_of_a_filter_are_found_in_a_very_large_input`.
For the bound, `test_filter_without_sampled_rows_is_refused_before_a_full_pass`.
