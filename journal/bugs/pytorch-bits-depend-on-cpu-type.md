# A PyTorch model's bits depend on the CPU type

**Found by:** a model that reviewed the documented limits.

**Symptom:** A `dcn` job has different digests with PyTorch's default and AVX2 kernels. If a replay computes other bits,
the run stalls.

**Cause:** PyTorch selects its kernels by instruction set, and a replay counts only if it reproduces the committed
digest.

**Status:** open. Pinning the kernels with `ATEN_CPU_CAPABILITY=default`, `MKL_CBWR=COMPATIBLE` and `ONEDNN_MAX_CPU_ISA=SSE41`
was tried on one AVX-512 machine. `dcn` on the Criteo sample then took 1.8 to 2.4 s instead of 1.3 s (measured), and no second CPU type
was available to confirm its bits. But the variables have no effect once a process has run one PyTorch operation. So `train_reference` in
such a process would differ from pinned workers even on one machine, and pinned workers could not replay the runs of earlier releases.
That is worse than the bug, so it was not adopted. [`deepfm`](../deepfm.md) has the same bits on every CPU.

**Test:** `tests/models/families/pytorch/test_jobs.py::test_dcn_has_the_same_digest_on_two_cpu_types` and
`tests/simulation/test_repair.py::test_damaged_version_is_repaired_if_a_replay_computes_other_bits` are expected to
fail.
