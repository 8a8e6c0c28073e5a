# A rewritten old file of a table was trained last

**Found by:** a model that reproduced the known limits independently.

**Symptom:** Deleting one old row of an unpartitioned table lowered the AUC from 0.790 to 0.732 under drift
(measured).

**Cause:** Without a time partition, files were ordered by the time at which they were written.

**Earlier fix:** A copy has the position of the file that it replaces, according to the table's log. The first fix used only
column statistics: see [its successor](several-rewritten-files-are-trained-last.md).

**Status:** fixed by [`data.time`](../declared-time.md). Input whose paths or commits allow two orders is refused without that key.

**Test:** `tests/service/submission/test_table_order.py`.
