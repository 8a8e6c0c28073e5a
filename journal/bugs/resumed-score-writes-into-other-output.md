# A resumed scoring run added its parts to another run's output

**Found by:** a model that tested release 785eb06d.

**Symptom:** A run was cancelled, its prefix was emptied, and another run filled it. After `resume` of the first, the
prefix had `_SUCCESS` and every row twice.

**Cause:** Only the submission read `_RUN`.

**Fix:** `resume` checks the owner, and a worker checks it before and after each file, which costs two GETs per part. A
file that arrived after the owner had changed is deleted again if the role may do that. A client reports success only if
`_SUCCESS` is its run's and all its parts exist.

**Test:** `tests/service/serving/test_score_ownership.py`.
