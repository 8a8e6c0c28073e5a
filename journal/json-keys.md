# JSON keys that disappear

## Problem

A JSON record may lack any key, so a renamed key of the filter or weight silently changed the rows. 194 lines traced each
absence through the expression, to guess whether its author had expected it. `coalesce(bot, false)` hid a rename,
`nullif(code, '') IS NOT NULL` was refused, and a gap that spanned two tasks could escape.

## Options

| Option | Result |
| --- | --- |
| Trace more functions | The expression cannot tell a rename from an omitted null |
| Merge counts per block in the run's profile | Fails only after the first epoch, and sees no holdout |
| Refuse every long gap | Refuses `kind = 'impression' AND NOT bot` on a burst of heartbeats, which has one result |
| Refuse a long gap with a row whose result may depend on the key | Chosen |

Each condition that reads an absent key is replaced by null, and DuckDB's three-valued logic tells whether `AND`, `OR` and
`NOT` still have a result. That one query runs only for long gaps. Running it for the gap at the end of every batch too
cost a job with a key in 40% of its rows 21% to 37% more CPU time (measured, 1M rows, three runs). Deferred, it
takes from 11% less to 14% more than at a154f47, on a loaded machine.

A range that ends in a gap reads up to 1,000 further rows. So for any row of a long gap, some range sees that row together
with 1,000 others of the gap, and the refusal does not depend on the division into tasks.

A key counts if over a tenth of a file's first 256 records have it. A rarer one has long gaps by chance.

That refused `error IS NULL` on a file that starts with a burst of errors. A key that the job itself tests for null, or gives a
constant default, is now refused only if the gap has a key that the first records lack, as every rename does. If its writer just
drops such a key, the rows equal those of a quiet period, and the job's default applies.

## Rows to score

A nested key was refused as renamed only if no dict of the call had it. Now a key that training has not seen is refused if
it occurs in objects without the job's key, and never beside it. Files get the same check, which parses only the
objects that have a new path of keys. Exports of earlier releases keep the old rule.
