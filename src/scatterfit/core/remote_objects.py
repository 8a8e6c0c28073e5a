"""An object that lives in a new interpreter, so that its methods do not hold this one's GIL.

Unlike `multiprocessing`, this neither forks a process that has threads nor imports the user's main
module again. The child exits when its input closes, so also when the parent is killed.
"""

import copyreg
import os
import pickle
import signal
import subprocess
import sys
import threading
import traceback
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import IO, Any

from scatterfit.core.subprocesses import start_module
from scatterfit.errors import ScatterfitError


class RemoteObject:
    """Forwards method calls, one at a time. Arguments and results must be picklable.

    A call raises the method's `ScatterfitError`, and `ChildProcessError` for any other failure.
    """

    def __init__(self) -> None:
        """Start the interpreter. `create_target` must precede all other calls."""
        self._process = start_module(__name__, sys.path)
        self._lock = threading.Lock()

    def create_target(self, create: Callable[[], object]) -> None:
        self._exchange(create)

    def close(self) -> None:
        """Calls that are in progress raise `ChildProcessError`."""
        self._process.kill()
        with self._lock, suppress(BrokenPipeError), self._process:
            pass  # Leaving the block closes the pipes and reaps the child.
        self._process.wait()

    def __getattr__(self, name: str) -> Callable[..., Any]:
        return partial(self._call_method, name)

    def _call_method(self, name: str, *arguments: Any) -> Any:
        return self._exchange((name, arguments))

    def _exchange(self, request: object) -> Any:
        process: subprocess.Popen[bytes] = self._process
        assert process.stdin and process.stdout
        with self._lock:
            try:
                _send_value(process.stdin, request)
                result = pickle.load(process.stdout)
            except (BrokenPipeError, EOFError, pickle.UnpicklingError):
                raise ChildProcessError(
                    f"child process {process.pid} ended with status {process.wait()}"
                ) from None
        if isinstance(result, ScatterfitError | ChildProcessError):
            raise result
        return result


def _reduce_view(view: memoryview) -> tuple[type, tuple[bytes]]:
    return bytes, (view.tobytes(),)


def _send_value(stream: IO[bytes], value: object) -> None:
    pickler = pickle.Pickler(stream, pickle.HIGHEST_PROTOCOL)
    pickler.dispatch_table = copyreg.dispatch_table | {memoryview: _reduce_view}
    pickler.dump(value)
    stream.flush()


def _serve_calls() -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # The parent handles it, and closes this object.
    output = os.fdopen(os.dup(1), "wb")
    os.dup2(2, 1)  # A method may print.
    target = None
    result: object
    with suppress(EOFError, BrokenPipeError):
        while True:
            request = pickle.load(sys.stdin.buffer)
            try:
                if target is None:
                    target, result = request(), None
                else:
                    name, arguments = request
                    result = getattr(target, name)(*arguments)
            except ScatterfitError as error:
                result = error
            except Exception:
                result = ChildProcessError(traceback.format_exc())
            _send_value(output, result)
    os._exit(0)  # Threads of the target must not delay the exit.


if __name__ == "__main__":
    _serve_calls()
