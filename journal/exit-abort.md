# The abort at exit

## Problem

On loaded cores, `verify` ended with SIGABRT in 5 of 60 calls, after it had printed the right result.

obstore runs requests on Tokio threads. Such a thread delivers a result with `loop.call_soon_threadsafe`, which releases the GIL while it writes to the loop's wake-up socket. The main thread takes the result, ends the program and starts to finalize the interpreter. When the Tokio thread asks for the GIL again, CPython ends it with `pthread_exit`. That unwinds its Rust frames, and the process aborts. Any program whose last step is a store request can end like this, not only `verify`.

A script that makes eight HEAD requests and exits reproduces it, with six copies on two cores and the Tokio threads at a lower priority. `tests/core/test_concurrency.py` makes it deterministic by holding the thread inside the call.

## Options

| Option | Result |
| --- | --- |
| No change | Measured: 11 of 60 exits abort, and 4 of 60 if the last requests are cancelled |
| `os._exit` at the end of the command | Not built. It does not cover programs that use the Python API, and skips other exit handlers |
| Shut down Tokio's runtime | obstore has no call for it |
| Keep weak references to obstore's futures, and wait until it drops them | Not built. It touches every request, and depends on when PyO3 releases references |
| **An exit handler that waits while a native thread has a Python frame** | Measured: 0 of 60, and 0 of 310 with cancelled requests |

The handler needs no knowledge of obstore, and also covers a credential refresh that is in progress. It returns at once in the usual case, and waits 5 s at most.

Cancelled requests caused no abort. They do need a second mechanism against a [printed traceback](bugs/late-result-prints-traceback.md),
which an earlier experiment missed: it did not occur in 7,832 loops that each ended with one cancelled request (measured).
