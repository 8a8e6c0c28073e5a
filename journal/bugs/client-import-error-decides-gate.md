# A client's import error decided the gate

**Found by:** a model that tested the nightly chain independently.

**Symptom:** A `resume` without the builder's module stored `ModuleNotFoundError` as the final outcome of a
healthy run.

**Cause:** Every error of a comparison except an outage became a verdict. A holdout that was replaced just
before the gate did the same.

**Fix:** Only an `InvalidInputError` of the holdout's rows is final. Any other error gives an open verdict,
which `status` shows, which keeps the inputs, and which the watchdog retries. With `require_comparison =
false`, the gate compares the candidate with itself to learn whether the incumbent is at fault. `registry
promote` makes an open verdict final, so that no later gate adds an entry.

Two models whose specs pin different code of one module get a final verdict too. `resume` uploads the holdout
of an open verdict again.

**Test:** `tests/nightly/test_transient_errors.py::test_error_of_the_caller_leaves_the_verdict_open`
