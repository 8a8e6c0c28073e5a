# A scheduled job read the stack's Glue catalog instead of another account's

**Found by:** a model that tested release 785eb06d.

**Symptom:** With `glue.id` in the client's PyIceberg settings, `deploy` accepted a job whose scheduled runs trained on
the table of the same name in the stack's account.

**Cause:** The functions get only the type of the catalog, and their role covers only their own account and region.

**Fix:** `deploy` refuses a job whose catalog has another `glue.id` or region than the stack. A profile or access key of
another account cannot be recognized without a request, and is not checked.

**Test:** `tests/platforms/aws/test_operations.py`.
