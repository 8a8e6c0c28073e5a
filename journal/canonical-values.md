# Canonical values

## Problem

Feature version 1 hashed nearly the raw text of a categorical value. A model trained on a file therefore lost a
feature, without any message, when the same rows came from another tool. On 2,000 generated rows (measured), the AUC
fell from 0.82 to 0.62 to 0.64 for each of these: identifiers with leading zeros read by pandas, `hour=07` read as 7,
fractions as `decimal(38,2)`, a date as a timestamp, an instant in another zone, and a Latin-1 file.

## Decision

One set of kernels maps text to canonical text, and a typed Arrow value is first written as text. Integers and
booleans skip that step. All the cases above now give equal predictions, and Latin-1 is a malformed row. The
specification in docs/reference/feature-hashing.md is a second implementation, with regular expressions, `Decimal`
and `datetime`, and a test compares both on 30,000 mutated values.

| Question | Choice | Rejected |
| --- | --- | --- |
| Booleans | `true` is `1` | `1` as `true` would change the hash of every integer field. A type per column in the spec would depend on the sample |
| Numbers | Move decimal digits | Conversion to float64 merges identifiers above 2⁵³ |
| `12345e67` | Text. An exponent needs a point or a sign | Reading it as a number merges `0e123456` with `0e654321` |
| Binary fractions | Round to [the nearest float32](bugs/canonical-text-merges-or-splits-rare-values.md) if there are more than 12 digits and the number is below 100,000 | Rounding every fraction merges analytics identifiers such as `1234567890.1234567891` |
| Null markers | Exact letter case, as in pandas | Ignoring case makes `none`, `na` and `nat` missing |
| Binary UUIDs | Decided by the value | Polars and pandas can drop the UUID annotation, so the type would differ between readers |
| `01/02/2024`, Unicode normalization | Left as text | The order of day and month is ambiguous, and no reader in the test changes these texts |

The first version of the cross-format test used the UUID `5555…`, whose 16 bytes are the text `UUUU…`. Such
a UUID has the token of that text. This cannot occur in ASCII for a standard UUID, whose ninth byte is at least `0x80`.

## Speed

The text parser hashes tokens of up to 8 bytes in a vector loop, which now also flags a leading zero, a byte above
127, punctuation and the initials of keywords. Flagged tokens go to the scalar kernels: 0.1% of the categorical
values in Criteo logs, which are hexadecimal identifiers that have only digits and start with 0.

The table has the time per row relative to the code before feature specs, with logarithmic bins. It is measured on
Criteo rows, as the median ratio of alternating runs on one core of a loaded machine. The parser takes 100 to 180 ns
per row there. Repeated measurements differ by about 0.03, so the last three rows cannot be ranked.

| Variant | Version 1, 24 MB | Version 2, 24 MB | Version 2, 1 MB |
| --- | --- | --- | --- |
| Scan the block for flagged tokens | 1.02 | 1.08 | Not comparable |
| Also strip leading zeros without the general kernel | 1.04 | 1.08 | 1.08 |
| Also keep the flags in a bit mask | 1.06 | 1.08 | 1.08 |
| Also compile one vector loop per version (chosen) | 1.03 | 1.06 to 1.07 | 1.06 to 1.10 |

The guess that the scalar fallback causes the difference was wrong. About 10 ns per row remain, which is 1.5% of a
worker's parsing and training (projected from 0.67 µs per row). Parquet takes 0.95 to 0.96 times as long on 100,000
rows, and 1.02 to 1.05 times on 4,000.
