# A cancelled request printed "Event loop is closed"

**Found by:** a model, in a test that failed in one of several runs of the whole suite.

**Symptom:** `plan` on a URL without a bucket printed a traceback beside its error in 3 of 1,089 runs on loaded cores (measured). Any
command or worker could, and the results were right.

**Cause:** obstore's thread checks that a request is not cancelled, and then calls `loop.call_soon_threadsafe`. In between, the failure
of a concurrent request can cancel this one and end the loop. obstore prints the resulting exception.

**Fix:** Commands, API calls and function invocations run in a loop that discards a callback after it is closed, as it already discards one that is
queued just before. Waiting for the threads before closing the loop would miss a thread that is still in Rust code.

| 20,000 loops with four failing requests each (measured once) | Tracebacks before | After |
| --- | --- | --- |
| asyncio | 1,686 | 0 |
| uvloop | 561 | 0 |

**Test:** `tests/core/test_concurrency.py::test_result_that_arrives_after_the_loop_is_closed_prints_nothing`
