# A builder's patches of PyTorch reach other runs

**Found by:** a model that fixed the leak of PyTorch's settings.

**Symptom:** After a builder's module has replaced a method of `nn.ReLU`, a `dcn` job in the same process has another
digest.

**Cause:** All builders of a process share one `torch` package.

**Fix:** A function's process that has imported a builder executes its own command again when it gets any event other
than a worker of the same run. The new interpreter asks the Runtime API for the next event, and gets the unanswered one.
AWS's runtime interface emulator does that (`lambda/rapi/handler/invocationnext.go`), and so does ours. It was not tried
on Lambda. The cost is one cold start for such an event.

Two other designs were rejected. Exiting after each such invocation counts as a function error. Restarting after the
response would make every successor within one run import PyTorch again. The scoping of PyTorch's settings stays,
because the caller's process needs it.

The gate [scores each such model](../gate-resources.md) in a new interpreter.

**At first,** this stayed a limit in the caller's own process, where `train_reference`, `predict` and `export` import a builder
like any other module. Comparing PyTorch's attributes before and after a builder
cannot find its patches: creating one optimizer already replaces `torch.manual_seed` and `SGD.step` (measured).

An attempt scoped the global forward hooks like the settings. A later `dcn` job then kept its digest. But a library
registers its hook only at its first import, so the second builder that imported it lost the hook, and got another
digest than in a new process (measured). It was not kept.

`PatchRegistry` now records a builder's patches of `torch`, `Tensor`, `nn`, its classes, `functional` and `init`, and its global hooks.
They apply only to its own module. Those of an installed library stay, for the reason above.

**Still open:** A library's patches, patches of any other namespace and all other side effects persist in the caller's process.

**Test:** `tests/models/families/pytorch/test_worker_isolation.py`, and `test_patch_of_pytorch_does_not_reach_another_run` in
`test_pinned_code.py` beside it. `test_patch_outside_the_recorded_namespaces_is_undone` is expected to fail.
