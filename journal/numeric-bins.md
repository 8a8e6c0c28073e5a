# Numeric bins

## Problem

Release 0.1.0 gave every numeric field four bins per doubling. Latitudes, birth years and epoch seconds each fell
into one bin: on 5,000 rows whose label depends only on such a column, the AUC was 0.500, and 0.800 with the same
column centered (measured). Ratings 4.0 and 4.9 were equal.

## Options

| Option | Outcome |
| --- | --- |
| More fraction bits for every field | Not built. A day of epoch seconds needs 19 bits for 32 bins, which would make every count an identifier |
| Quantiles for every field | Not built. It changes every hash of a 0.1.0 chain, and replaces the vector loop of the text parser by a scalar one |
| Quantiles only where logarithmic bins merge much of the sample | Chosen. All 13 numeric fields keep logarithmic bins in both Criteo samples and in generated logs of 2,000 and 200,000 rows (measured) |

## Decisions

- The sample is what inspection reads anyway: all of a small input, or 16 ranges of a large one. If a field gets
  boundaries, those bytes are parsed again from memory, because the order and copy tests compare hashes. The first
  version downloaded them again, 8.7 MB instead of less than 5 MiB, which an existing test caught.
- Values are rounded to float32 and boundaries are midpoints of adjacent sampled values, so the notation of a value
  cannot change its bin. The price is a resolution of 128 s for epoch seconds.
- A frequent value gets one bin and does not count toward the quantiles. Otherwise a default of 0 in 97% of the rows
  would leave one bin for all real values.
- A rare value such as −1 or 9999 is [separated from its neighbors](bugs/rare-sentinel-shares-bin.md) by its sign or its distance.
- Values beyond the sample join the outermost bin. A bin of their own would be untrained on the first night that
  has them, and timestamps always do. For the same reason a tail gets a smaller bin only with 200 rows in it.
- A binary search written without branches was compiled to branches, and took 19 to 35 ns per value. Counting the
  boundaries below a value vectorizes, and took 3 to 5 ns for a column of a table (measured).

## Results

Measured with `reference` and `fm`:

| Input | Logarithmic bins | Chosen bins |
| --- | --- | --- |
| Latitude, birth year, epoch seconds (AUC) | 0.500 each | 0.799, 0.801, 0.799 |
| Real Criteo sample (log loss) | 0.4690 | 0.4690, with the same bins |
| Retail, 2 million rows, without its filter and derived columns (log loss, AUC) | 0.17786, 0.6533 | 0.17768, 0.6561 |

In delimited text, a decimal number takes 25 ns with 35 boundaries and 19 ns with logarithmic bins.

## Limit

A large compressed file can be sampled only at its head. If the input is one such file and is sorted by a numeric
field, most of that field's values share the last bin.
