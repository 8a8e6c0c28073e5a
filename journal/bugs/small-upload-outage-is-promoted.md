# An upload outage of a few advertisers lowers their predictions

**Found by:** a test of [training on open rows](../open-rows.md). Commit 4f0fb5a4, which trains only on closed rows, does not have it.

**Symptom:** Some advertisers' conversions arrive later than `lateness_seconds`. The chain trains their rows as negatives, and never trains those events. Their
predictions fall within a night, and recover only from later rows.

**Cause:** On that night, an outage and a real collapse give the same logs. The gate compares only the rate of all rows, so it promotes the model unless about a quarter of all events is missing.

**Workaround:** Set `data.events.NAME.lateness_seconds` to the longest outage. The window's length trains only on closed rows.

**Status:** open. A record of the trained events by id would let the next night train the late ones, and a gate by segment would refuse the first.

**Test:** `tests/nightly/test_open_rows.py::test_upload_outage_is_refused_and_loses_no_event[3]`, an expected failure.
