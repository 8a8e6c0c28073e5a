# The importance of fields

## The problem

Users want to know which fields a model relies on, without a training run for each. Permuting a field answers that only if everything that reads the
field changes with it, and nothing that selects or labels the rows does.

## Where the permutation happens

| Option | Verdict |
| --- | --- |
| Permute a column of the input, and evaluate again | Rejected on paper: it reads and joins once per field, and the filter, the weights and the lookup keys would see the permuted value |
| Permute within each batch | Rejected on paper: logs are sorted by time, so `hour` would keep its value |
| Permute only hashes | Rejected on paper: `price / budget` needs the values of two different rows |
| **Read once. Permute the field's hashes, and compute again only what reads it** | Chosen |

The row that supplies the permuted value is the *donor*. `permutation_plans.py` renames the arguments of each affected expression to the row's or the
donor's column, so the reader's own evaluator and hashing apply. Only the inputs of those expressions and crosses are kept as Arrow columns.

- The reader records them before any expression, and `RowBatch.input_indices` follows the rows through the join and the label windows.
  `FeatureSpec.kept_names` does not suffice, because its observations keep the rows that a later cursor drops.
- A column can be text in one file and a number in the next. The columns are kept by type, and each combination of a row's and a donor's types is evaluated separately.
- Values of two rows can be outside a function's domain, as in `sqrt(end - start)`. Such a batch is evaluated again with `TRY`, since an error would lose all other fields too.
- An expression that reads a whole struct, or a list of structs, gets all of the donor's when one member is permuted. That overstates the member if the expression uses only others. At first it kept its own, which understated `items.price` fourfold beside `items[1].price`.

## The interval

It is that of [`compare`](paired-comparisons.md), without the AUC and its sort. Two choices differ:

- Each head permutes only its own rows. Clicked rows have other values than all rows, so other donors would add a shift of the distribution to the result.
- A weight of kind `count` does not make a row that many independent rows, because it has one donor.

Donors are not drawn by weight. If weights depend on a field, its permuted values have the distribution of the rows, not that of the weights.
`tests/service/experiments/test_importance.py` checks the order of four known effects in 50 generated inputs, and that 91% to 99% of 200 intervals of pure noise include 0.

## Speed

Measured for the whole command on a million rows with 20 fields, on 6 cores of a machine with a load of 20 to 40 on 32 cores. One run each, and two of the first.

| Model and input | Seconds | CPU seconds | Peak memory, MB |
| --- | --- | --- | --- |
| `fm`, Parquet | 1.8 and 2.1 | 3.1 and 3.3 | 785 |
| `fm`, CSV | 2.2 | 3.6 | 761 |
| `deepfm`, Parquet | 2.8 | 6.3 | 768 |
| `fm` with a further derived field and three crosses | 2.8 | 5.3 | 1,000 |
| `fm` with a group and two segment columns | 2.8 | 4.8 | 781 |

The time is one prediction of all rows per field, in up to eight threads. An `fm` could update its sums for the one changed field instead, but that would be a second predictor.
