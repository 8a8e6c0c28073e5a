# `deploy` accepts what cannot run, and refuses catalog tables

**Found by:** a model that tested the operator's tools independently.

**Symptom:** `deploy` called CloudFormation for an invalid date template, `[function]` without
`[store]`, `warm_start_version` without a run, two jobs of one name, and a policy above IAM's 10,240
characters. It refused every `iceberg://` input as outside `--logs`.

**Cause:** Those checks ran only later, or not at all, and a catalog URL was compared with S3
prefixes.

**Fix:** Each is refused before any request, and a catalog URL is accepted, since only the catalog
knows the table's location. The policy's size is an upper bound that was not compared with IAM
itself.

**Test:** `tests/platforms/aws/test_operations.py`.
