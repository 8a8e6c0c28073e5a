# A chain cannot identify single rows

**Found by:** models that audited earlier releases

**Symptom:** Four inputs are trained twice or never, without an error:

| Input | Result |
| --- | --- |
| A new file that copies under about 3% of a day, and no whole hour or file, beside the originals and without `data.row_id` | Trained again |
| A duplicate with a later time, whose original has left `train_range` | Trained again |
| A late row with the timestamp of a deleted row | Never trained |
| An event that arrives after its row was trained | The row keeps its label 0 |

**Cause:** The record has counts of hours and files, and no ids.

**Fix:** None for these. A copy of consecutive whole files is now recognized, and a copy with at least one whole hour
needs `registry.late_rows` for its other hours. So does a larger part of each hour, which the day's
[sample](../chain-record.md#sampled-rows) reveals. A sample of k rows cannot see a copy of under 1/k of a day. The options for the rest were reasoned through and not built:

- A fingerprint of every row would find the first two, at 40 GB for 5 billion rows (computed).
- Reading the originals of each late file would find the first, but downloads the whole range in most nights. Independent
  rows with equal times and features would also count as copies.
- A sample of ids would see the second only if the duplicates were several percent of a day. Refusing that night would not
  help, because nothing could tell which of its rows are the duplicates.
- The third file has the same bytes as after an update, so no reader can tell the two apart. Refusing changed values would refuse every `UPDATE`.
- The fourth needs a second step on a trained row, which contradicts training it once. Almost every night has a
  few late events, so a refusal would stop ordinary chains. `data.label_cutoff` must allow for
  the lateness.

**Test:** `tests/nightly/test_open_chain_bugs.py` has one for each, which is expected to fail.
