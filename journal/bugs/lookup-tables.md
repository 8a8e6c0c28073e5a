# The first bugs of lookup tables

**Found by:** a model that tested them without having written them. The tests are in `tests/preparation/lookups/`.

## Open

| Symptom | Cause | Expected failure |
| --- | --- | --- |
| Without `data.row_id` and with few logged features, a holdout of copied training rows is accepted | A row's fingerprint omits the looked-up fields, which a new table would change, and does not have the lookups' keys instead | `test_known_issues.py` |
| `3` and `3.0` in a Parquet table are one category if the logs are JSON | The spelling rules follow the format of the logs | `test_known_issues.py` |
| A numeric feature, weight, label or filter that combines a table of over 2 GB with other columns is refused | Inspection cannot scan such a table, and its sample is independent of the rows | `test_exchange.py` |

## Fixed

| Symptom | Cause |
| --- | --- |
| Rows in epoch milliseconds got the latest of versions in seconds, and an AUC of 1.0 | Plain numbers were compared without a check of their units. They are now refused |
| The gate promoted a model that was 3% to 4% worse | It scored the incumbent without its vectors, and with the candidate's definition of a lookup |
| A large table gave an AUC of 0.50 instead of 0.75 | Inspection chose bins from the table's first rows, and paired them with unrelated rows |
| Grouped counts with only looked-up features trained on no row | All rows had one fingerprint, and so were held out. Such a job is now refused |
| A request with one of a lookup's columns got nulls for the others | Any column counted as supplying the lookup |
| `serve` switched to a table that failed every request | It loaded the table without converting its values |
| The key `NA` matched nothing, and `"2.10"` in JSON equalled `"2.1"` | The first was a null marker, and the second was typed as a number |
