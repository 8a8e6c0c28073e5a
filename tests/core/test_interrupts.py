"""Ctrl-C ends a call of the API also where an event loop is running, as in a notebook."""

import asyncio
import signal
import threading

import pytest

from scatterfit.core.concurrency import run_coroutine


def test_interrupt_inside_a_running_loop_cancels_the_coroutine():
    events = []

    async def train_and_export():
        try:
            await asyncio.sleep(0.1)
            signal.pthread_kill(threading.main_thread().ident, signal.SIGINT)
            await asyncio.sleep(10)
            events.append("exported")
        finally:
            events.append("cleaned up")

    async def run_cell():
        previous_handler = signal.signal(signal.SIGINT, signal.default_int_handler)
        try:
            with pytest.raises(KeyboardInterrupt):
                run_coroutine(train_and_export())
        finally:
            signal.signal(signal.SIGINT, previous_handler)

    asyncio.run(run_cell())
    assert events == ["cleaned up"]
