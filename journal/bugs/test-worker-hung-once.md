# A test process hung once after a diverged `torch` job

**Found by:** a model that ran the tests on 4 loaded cores.

**Symptom:** A pytest-xdist worker hung for 7 minutes in or after a `torch` case of
`test_diverged_network_fails_unless_the_guard_is_disabled`. It had run the PyTorch, release and warm-start tests. There
is no stack, and 26 reruns and 1,245 stressed runs of that job did not repeat it.

**Cause:** Unknown. Reading the path of the `ModelError` showed no thread that it can leave waiting. A `torch` job has
one trainer thread, a task returns its replica in a `finally` clause, and no generator yields while it holds a lock or
has entered an executor, so the garbage collector releases and joins nothing there.

**Status:** not reproduced. The reading found two other deadlocks, which are fixed. The one
[at exit](exit-handler-deadlocks-in-garbage-collection.md) fits only if that test was the process's last. The one
[between two locks](concurrent-nested-loads-deadlock.md) needs a module that this test does not have.

**Test:** none. `faulthandler_timeout` in `pyproject.toml` prints the stacks of a test that takes over 15 minutes.
