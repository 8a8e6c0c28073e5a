# Valid CSV with addresses of two lines was refused

**Found by:** a model that tested the input fixes independently.

**Symptom:** Rows of `csv.writer` such as `0,17,"Shop` and `1, rue de Rivoli, Paris"` were malformed. With five columns
and five address parts, all 3,000 were. Values with line breaks also took several times the CPU time.

**Cause:** The [check for stray quotes](stray-quotes-merge-tsv-rows.md) was extended to two lines with any binary label,
or four enclosed delimiters, unless another row proved that the writer quotes. Values of one form never prove it. The
check also parsed each line's label as a number.

**Fix:** The extension is removed. Counting the rows that have such a value was rejected, because a valid file may have
only one.

**Cost:** Stray quotes in adjacent rows, or without the labels `0` and `1`, merge rows as in 64e03f7.

**Status:** fixed. A file with [two parses](../quoting.md) is refused unless `data.quoting` decides.

**Test:** `tests/data/formats/delimited/test_ambiguous_quotes.py`.
