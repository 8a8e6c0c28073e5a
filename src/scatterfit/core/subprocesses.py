"""Calls a function in a new interpreter. Lambda lacks the semaphores of `multiprocessing`."""

import os
import pickle
import subprocess
import sys
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import TypeVar, cast

from scatterfit.errors import ScatterfitError

Result = TypeVar("Result")


def start_module(name: str, search_path: Sequence[str]) -> subprocess.Popen[bytes]:
    """Run the module `name` with pipes for its input and output, and that `sys.path`."""
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(map(os.path.abspath, search_path))}
    command = [sys.executable, "-P", "-m", name]
    return subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=environment)


def call_in_subprocess(function: Callable[[], Result], search_path: Sequence[str]) -> Result:
    """Return the result of the picklable `function`, or raise its `ScatterfitError`.

    `search_path` is the child's `sys.path`. Any other end of the child raises `ChildProcessError`.
    """
    with start_module(__name__, search_path) as process:
        assert process.stdin and process.stdout
        with suppress(BrokenPipeError), process.stdin:
            pickle.dump(function, process.stdin, pickle.HIGHEST_PROTOCOL)
        output = process.stdout.read()
    if process.returncode or not output:
        raise ChildProcessError(f"its process ended with status {process.returncode} and no result")
    result = pickle.loads(output)
    if isinstance(result, ScatterfitError):
        raise result
    return cast(Result, result)


def _serve_call() -> None:
    with os.fdopen(os.dup(1), "wb") as output:
        os.dup2(2, 1)  # The function may print.
        try:
            result = pickle.load(sys.stdin.buffer)()
        except ScatterfitError as error:
            result = error
        pickle.dump(result, output)


if __name__ == "__main__":
    _serve_call()
