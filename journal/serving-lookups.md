# Lookups at prediction time

| Question | Options | Choice |
| --- | --- | --- |
| Where are the tables? | In the export; given to each command | Given to each command. A catalogue changes more often than a model, and may be larger |
| Rows that have the columns and a table | The table wins; merge by row; the rows win | The rows win, for a whole file or request, so a value never depends on whether another is null |
| Which version does `serve` use? | As of a request's time; the latest | The latest, which needs one row per key |
| How does `score` get a table? | The exchange of training; each worker loads it | Each worker loads it, up to 4 GiB |

Two defects of the first version were silent:

- An absent key of a dict is a missing value, so a request with one unread member of `item` scored as an unknown item. Rows that name
  a lookup now need all of its columns if it has a table.
- A table with longer vectors loaded well, and then every request failed. `serve` now converts each row of a new table with the
  model before it switches. It does so again if a new model has other vector lengths, numeric columns or expressions.

## Latency

`python -m benchmarks.lookup_latency` ranks 100 random items for a random user, from tables of 500,000 items and 3M users. The model is
a `deepfm` with two heads, 12 logged columns, 25 looked-up ones and a vector of 16. These are the measured medians of three runs in ms, on
four cores of a machine whose load average was 31 to 55 on 32 cores.

| | Encoded requests on a socket | Triton's Python client |
| --- | --- | --- |
| `predict` in the process | 0.81 to 0.86 | |
| `serve`, each column of the context with one value | 1.30 to 1.49 | 1.77 to 2.73 |
| `serve`, each column with 100 values | 1.85 to 1.95 | 2.29 to 2.33 |

With 61 logged columns and a derived one (`--all-features`), one run under a load of up to 77 took 1.5 ms in the process, and 4 to 6 ms through
`serve`.

The largest part is Arrow's `take`, about 9 µs for each column. One `take` on a record batch was no faster. Hashing a table's columns
once at its load would remove that part, except for the inputs of expressions.
