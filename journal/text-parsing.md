# Text parsing and feature hashing

## Problem

Parsing must reach 1,500 MB/s per core, about 160 ns per 243-byte row, and the hash must be simple
enough to reimplement from a page of documentation.

## Kernel variants

All variants find tabs and line feeds with 64-byte masks and give the same hashes. Measured on 14.7 MB
of Criteo Kaggle rows, kernel only, on a shared AMD EPYC virtual machine. Variants in one series ran
alternately, three times each; a figure is the median of nine calls, in MB/s. The machine's load moved
the baseline between series, so compare within a series.

| Series | Variant | MB/s |
| --- | --- | --- |
| 1 | A: scalar loop per field, word-wise hash, branch-free integer parsing | 759, 736, 783 |
| 1 | B: A with the slow paths moved out of the loops | 806, 809, 826 |
| 2 | A | 867, 851, 867 |
| 2 | C: copy each field's first word to an array, then one branch-free loop over all fields | 1,233, 1,238, 1,244 |
| 2 | D: C with that loop inlined (chosen) | 1,255, 1,264, 1,279 |
| 3 | A | 672, 650, 658 |
| 3 | D | 1,446, 1,453, 1,405 |
| 3 | E: D extracting 12 tab positions per iteration instead of 8 | 1,386, 1,395, 1,344 |
| 3 | E with the field loop padded to 48 lanes instead of 40 | 1,317, 1,282, 1,298 |
| 3 | E without any hashing (a bound, not a parser) | 2,452, 2,371, 2,360 |

The first guess was that delimiter masks and word-wise hashing alone would reach the goal. They gave
half of it. Removing branches (B) gained 6%. The gain came from vectorizing the hash: LLVM does not
vectorize loads from computed addresses here, so C does them in a separate loop, then computes the
numeric and the categorical result for every lane and selects one. Tokens over 8 bytes and numbers
that are not short integers are redone by a scalar loop.

The guess that 12 positions per iteration would avoid mispredicted branches was also wrong (E).
Tokenizing is now over half of the time. Not tried: indexing the delimiters of many rows in one pass,
and CPUs without AVX-512, which lack a vector 64-bit multiplication. Compilation takes 4.8 s and
loading from the cache 0.4 s (measured).

## After CSV support

Kernel only, 7 MB of generated rows, variants alternating in one process, 150 calls each. MB/s as
median and best; the load differs between series.

| Series | Variant | Median | Best |
| --- | --- | --- | --- |
| 1 | Before CSV support | 1,466 | 1,856 |
| 1 | With CSV support | 1,150 | 1,420 |
| 1 | A: a second hash loop without the integer parser, for vectors of categories | 1,184 | 1,531 |
| 1 | B: no column map when the columns are consecutive | 1,097 | 1,366 |
| 1 | C: no reference counting (a private Numba option) | 1,130 | 1,476 |
| 1 | A, B and C | 1,472 | 1,934 |
| 2 | Before CSV support | 1,259 | 1,540 |
| 2 | A and B | 1,088 | 1,260 |
| 2 | A and D: index the hashes instead of creating a view per row | 970 | 1,141 |
| 2 | A, B and D | 1,141 | 1,376 |
| 3 | Before CSV support | 1,354 | 1,870 |
| 3 | With CSV support | 1,035 | 1,469 |
| 3 | A, B and D as committed | 1,248 | 1,786 |

None of A, B and C gains more than 3% of the median by itself, and I did not find out why. A, B and D
together gain 21%, and leave the kernel 8% below the Criteo-only one.

## Blocks of rows

A profile of that kernel showed no reference counting. Half of the samples were in the vector loops
of one row, which ran two or three iterations after alias checks and 25 broadcasts of constants, and
loaded words that had just been stored one by one. The `x86-64-v3` target of the image, which had not
been measured, was a third slower. `count_line_feeds`, which sized the output, ran at 7 GB/s with
AVX-512 and at 20 without.

The parser now splits 64 rows, and then hashes them one field at a time. The column map is read once
per block, so consecutive columns need no special case. The figures are for `parse_lines` on 76 MB of
generated rows in chunks of 7 MB, with allocation: the median MB/s of 15 to 31 passes, with the
variants alternating on one core. Each row adds one change to the last bold row.

| Series | Variant | Host CPU | `x86-64-v3` |
| --- | --- | --- | --- |
| 1 | Before | 1,122 | 694 |
| 1 | Before, without reference counting | 1,088 | |
| 1 | **Blocks of 32 rows; load, hash and store one field at a time; a faster line count** | 700 | |
| 1 | **Without reference counting** | 775 | |
| 1 | **Prefetch the text** | 832 | 748 |
| 2 | Before | 1,098 | 711 |
| 2 | **Load all words of the block, then hash all, then store all** | 1,150 | 896 |
| 3 | Before | 1,732 | |
| 3 | The last row of series 2 | 1,833 | |
| 3 | Load the words inside the vector loop | 639 | |
| 3 | 5 delimiters per iteration instead of 8 | 1,828 | |
| 3 | **10 delimiters** | 1,878 | |
| 3 | **64 rows**, with 8 delimiters | 1,923 | |
| 4 | Before | 1,658 | 1,054 |
| 4 | 10 delimiters and 64 rows | 1,807 | 1,328 |
| 4 | Store the hashes with a vector transposition | 1,821 | 1,380 |
| 5 | Before | 1,673 | 1,119 |
| 5 | **Estimate the row count from 128 KiB, and grow the output if necessary** | 2,186 | |
| 5 | **Prefetch the next block's output** | 2,325 | 1,584 |
| 5 | Padding against cache set conflicts | 2,183 | 1,610 |
| 6 | As chosen | 2,153 | 1,463 |
| 6 | One loop to check the words and one to hash them, to keep constants in AVX2 registers | 730 | 878 |

The guess that longer vector loops alone would win was wrong: the first version was 38% slower. Each
inlined call counted references to seven arrays, and each vector load waited for the scalar stores just
before it. The transposition gained nothing, because those stores wait for cache misses. The largest
gain on the host CPU is from not reading the text twice. Real Criteo rows gain the same as generated
ones: 1,154 to 1,548 MB/s, against 1,165 to 1,526 in that series.

Splitting is now 45% of the time, at four instructions per delimiter. AVX-512's byte compression would
replace them, but the image cannot use it, so it would be a second tokenizer.

## Numeric buckets

The usual `floor(ln(x)²)` needs libm, whose last bit varies between platforms. The top bits of a float64
are an exact logarithmic bucket. Measured holdout log loss of L2-regularized logistic regression on
60,532 Criteo Kaggle rows, at the best of three penalties (15, the smallest, in every case):

| Buckets | Exact integers | Numeric features | Log loss |
| --- | --- | --- | --- |
| 0 fraction bits | 0 to 1 | 185 | 0.4658 |
| 1 fraction bit | 0 to 3 | 314 | 0.4660 |
| 2 fraction bits (chosen) | 0 to 7 | 538 | 0.4671 |
| `floor(ln(x)²)` above 2 | 0 to 2 | 849 | 0.4679 |
| 3 fraction bits | 0 to 15 | 907 | 0.4689 |

Coarser is better on so few rows. Two bits cost 0.0013 there and still beat the usual rule. They are
chosen on the expectation, not measured, that a billion rows support the finer buckets.

Rounding to 24 bits first makes a float32 column agree with its decimal text, and keeps the parser's
last-place error away from the round values that lie on bucket boundaries.
