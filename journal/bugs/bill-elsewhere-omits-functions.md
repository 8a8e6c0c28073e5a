# The bill in another directory has no function time

**Found by:** a model that tested the operator's tools independently.

**Symptom:** On an external store, `status` in another directory showed 0 invocations and $0 for
functions.

**Cause:** The function time of the local ledger replaced that of the workers' reports, even if the
ledger was empty.

**Fix:** A report has its launch epoch. The ledger bills the launches that it has, and the reports
bill the others. As on AWS, reports lack cold starts, killed invocations and the gate's function.

**Test:**
`tests/platforms/test_external_store.py::test_bill_in_another_directory_has_the_reported_function_time`.
