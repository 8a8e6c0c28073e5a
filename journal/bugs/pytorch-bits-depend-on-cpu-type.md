# A PyTorch model's bits depend on the CPU type

**Found by:** a model that reviewed the documented limits.

**Symptom:** A `dcn` job has different digests with PyTorch's default and AVX2 kernels. If a replay computes other bits,
the run stalls.

**Cause:** PyTorch selects its kernels by instruction set, and a replay counts only if it reproduces the committed
digest.

**Status:** open. No fix was tried for PyTorch models. [`deepfm`](../deepfm.md) has the same bits on every CPU.

**Test:** `tests/models/families/pytorch/test_jobs.py::test_dcn_has_the_same_digest_on_two_cpu_types` and
`tests/simulation/test_repair.py::test_damaged_version_is_repaired_if_a_replay_computes_other_bits` are expected to
fail.
