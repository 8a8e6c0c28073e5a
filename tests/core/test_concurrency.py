import subprocess
import sys

import pytest

# It holds obstore's thread in the call that delivers a result, as a loaded machine does, and makes
# the interpreter's shutdown long enough for that thread to request the GIL again.
SLOW_DELIVERY_SCRIPT = """
import asyncio, time
import obstore.store
from scatterfit.core.concurrency import run_coroutine

class SlowFinalizer:
    def __del__(self, sleep=time.sleep):
        sleep(1)

async def write_object():
    loop = asyncio.get_running_loop()
    deliver = loop.call_soon_threadsafe

    def deliver_slowly(*arguments, **options):
        deliver(*arguments, **options)
        time.sleep(0.5)

    loop.call_soon_threadsafe = deliver_slowly
    await obstore.put_async(obstore.store.MemoryStore(), "key", b"")

obstore.finalizer = SlowFinalizer()
run_coroutine(write_object())
"""

# It holds obstore's thread after its check for a cancellation, until the loop is closed.
LATE_DELIVERY_SCRIPT = """
import asyncio, threading, time
import obstore.store, uvloop
from scatterfit.core import concurrency

async def cancel_request():
    loop = asyncio.get_running_loop()
    deliver = loop.call_soon_threadsafe
    delivery_started = threading.Event()

    def deliver_late(*arguments, **options):
        delivery_started.set()
        while not loop.is_closed():
            time.sleep(0.01)
        deliver(*arguments, **options)

    loop.call_soon_threadsafe = deliver_late
    request = obstore.put_async(obstore.store.MemoryStore(), "key", b"")
    assert delivery_started.wait(100)
    request.cancel()

concurrency.{call}
"""

# Each allocation of the exit handler in turn starts a collection that frees a `threading.local`.
COLLECTION_SCRIPT = """
import faulthandler, gc, threading
from scatterfit.core.concurrency import _wait_for_native_threads

faulthandler.dump_traceback_later(20, exit=True)
for allocation_count in range(20):
    gc.collect()
    cycle = [threading.local()]
    cycle.append(cycle)
    del cycle
    gc.set_threshold(gc.get_count()[0] + allocation_count)
    _wait_for_native_threads()
    gc.set_threshold(700)
assert gc.isenabled()
"""


def test_garbage_collection_does_not_deadlock_the_exit_handler():
    command = [sys.executable, "-c", COLLECTION_SCRIPT]
    process = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert (process.returncode, process.stderr) == (0, "")


def test_program_exits_normally_while_a_store_thread_delivers_a_result():
    command = [sys.executable, "-c", SLOW_DELIVERY_SCRIPT]
    process = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert (process.returncode, process.stderr) == (0, "")


@pytest.mark.parametrize(
    "call", ["run_coroutine(cancel_request())", "run_in_new_loop(cancel_request(), uvloop.Loop)"]
)
def test_result_that_arrives_after_the_loop_is_closed_prints_nothing(call):
    command = [sys.executable, "-c", LATE_DELIVERY_SCRIPT.format(call=call)]
    process = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert (process.returncode, process.stderr) == (0, "")
