# The types that an expression sees

## Problem

Every column was converted to one of seven types, the narrowest that held the sample, whatever its file
declared. Compared with DuckDB on the same Parquet file, that gave other rows with exit status 0:
`postal_code = '01234'` also kept `1234`, `region IN ('NA', 'EU')` lost `NA`, a `DECIMAL(38,0)` became a
float, and a literal's zone offset was ignored. Structs and maps could not be read at all.

## Options

| Option | Result |
| --- | --- |
| More types and more rules of inference | Each fault needs its own rule, and nothing tells when the list is complete |
| Pass each batch to DuckDB as it is | Right for one Parquet file. Text has no types, and a pandas frame or a dict would give serving other types than training |
| Store DuckDB's type from training, and convert other sources to it | Chosen. DuckDB itself is then the oracle of a differential test |

Text gets the type that DuckDB's sniffer would give. The sniffer itself needs file access, which is locked,
and sees only one file. Types of different samples are joined by DuckDB's `UNION ALL`.

The types are stored for each expression, not for each column. So `length(x)` may read as a string what
`x > 5` reads as a number, and the gate can combine one job's filter with another job's features.

## Findings

- Inferring again only after a failure was not enough. If the first batch has `1234`, a later `01234`
  converts without an error. Inspection therefore detects the type of every sampled batch.
- A filter was a projection, in which `AND` evaluates both operands. `CASE WHEN` selects as `WHERE` does.
- `x = ANY(list)` parses as a correlated subquery. It is rewritten to a lambda, so that it stays row-wise.
- `list_distinct` and `list_intersect` were refused for their hash order. On 300 random lists, each row had
  the same order alone as in a batch (measured), so they are allowed.
- Size bounds are now estimates: a lambda counts as 8 times its body, whatever the length of its list.
- Exports of feature version 2 keep their rules through the same converter, with more null markers and one
  rewrite of `AT TIME ZONE`. Three such exports with 21 expressions, trained on Parquet, CSV and JSON lines,
  predicted the same bits from five kinds of source (measured).

DuckDB computes with a zone through ICU (measured, ns per row, one run):

| | Without a zone | With a zone |
| --- | --- | --- |
| Comparison with a literal | 7 | 7 |
| `EXTRACT(dow ...)` | 20 | 85 |
| Cast to a date | 8 | 96 |
| `strftime` | 58 | 173 |
| `date_trunc` | 16 | 182 |
| Adding an interval | 26 | 48 |

In UTC both give the same calendar parts, so a column of which an expression reads only those is passed
without its zone. Other uses of `date_trunc` and interval arithmetic pay the higher price.

## The differential test

In 120 further files with 25 random expressions and a filter each, no value differed from DuckDB's
(measured). Six jobs failed where DuckDB has a result. Four had a cast that cannot succeed, as in
`x IS NULL AND 'NA'`, which DuckDB happens not to evaluate, and two applied `ANY` or `ALL` to a struct.

## Features that read the label's source

Refusing every shared column would also refuse `label = "ad_id = clicked_ad_id"` with the feature `ad_id`.
Refusing only when the features read all sources would accept `clicks > 0 OR orders > 0` with the feature
`clicks`. So columns that the label compares with each other form a group, any other column is a group of
its own, and the features must not cover a group.

## Orderings with two readings

The shape of a literal used to choose between the numeric and the string order: compact dates, integers of one width and
versions each had a rule. `hour >= '141025'` still kept 14102401, identifiers that resembled dates were ordered as dates, and
partitions such as `0.25` were refused as versions.

| Option | Result |
| --- | --- |
| Only the detected type, and DuckDB's error otherwise | Refuses `substr(hour, 7, 2)` on CSV, which has one meaning |
| Check stored integers of Parquet too | Refuses `hour >= '06'` although the file declares the type |
| Check every string that is a number | Refuses `id < '8'` on hexadecimal identifiers, of which some have only digits |
| Compute both orders for undeclared columns of mostly numbers, and refuse a difference | Chosen |

The sample only marks the column, in `InputType.implied_name`. Every batch of training then runs the comparison on its
distinct values with both types. Older exports have no mark, and serving checks none. A column of `yes` and `no` gets the
same check against booleans. Reading it as `BOOLEAN`, as DuckDB does, would fail on a later `unknown`, and differ from Parquet.

`hash(x)` of JSON integers stays that of `BIGINT`. DuckDB's JSON reader chooses `HUGEINT` if the signs are mixed, so
following it would give one filter other rows in each format.

A cell such as `12a` made its column a string, so that `price > 5` failed. Inspection now takes the types that leave the
fewest malformed rows. A fraction in a sampled integer column still fails the job, because skipping it would let the sample
decide which rows count.

A `linear` job on 2M rows of CSV with `hour >= '14102300'` first took 11% to 39% more CPU time than at a154f47. Digits of one
width now skip the queries, which leaves 5% to 17% (measured, three alternating runs each, on a loaded machine).

Stored integers of Parquet keep the numeric order for `hour >= '141025'`, as in DuckDB. Extending the refusal of dates of another
length to two-digit years was built and undone: it refused the identifiers 10010101 against `'100501'`, which have the same form.
The file declares the type, so that decides, and `data.column_types` selects the order of strings.
