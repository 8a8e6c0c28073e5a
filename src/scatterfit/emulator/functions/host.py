"""Gives execution environments a process on this machine."""

import asyncio
import contextlib
import functools
import os
import random
import socket
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from scatterfit.config.emulator import EmulatorConfig
from scatterfit.config.platform import Credentials
from scatterfit.core.function_hosts import HostSpeeds
from scatterfit.emulator.functions.environment import Environment, create_failure
from scatterfit.emulator.functions.process import RuntimeProcess
from scatterfit.emulator.functions.runtime_api import handle_runtime_request
from scatterfit.emulator.http import start_http_server

_INHERITED_PREFIXES = ("PYTHON", "NUMBA_", "LD_LIBRARY_PATH", "SSL_CERT_", "AWS_CA_BUNDLE")
_THREAD_COUNT_VARIABLES = (
    "OMP_NUM_THREADS",
    "OPENBLAS_NUM_THREADS",
    "MKL_NUM_THREADS",
    "TOKIO_WORKER_THREADS",
)
"""As in the Dockerfile. By default, each library starts a thread for every core of the host."""


def draw_cold_start_seconds(median_seconds: float, generator: random.Random) -> float:
    """Draw a log-normal delay of at least 0.4 times the median, with a p99 of 4 times."""
    return median_seconds * max(0.4, generator.lognormvariate(0, 0.6))


class FunctionHost:
    """Starts `handler`, and nothing else, with credentials from `issue_credentials`."""

    def __init__(
        self,
        config: EmulatorConfig,
        address: str,
        handler: str,
        issue_credentials: Callable[[int], Credentials],
    ) -> None:
        self._config = config
        self._handler = handler
        self._issue_credentials = issue_credentials
        self._generator = random.Random(config.seed)
        # Machines with the same seed must not get the same hosts.
        self._speed_generator = random.Random(f"speeds/{config.seed}/{address}")
        self._spawn_lock = asyncio.Lock()
        self._inherited_variables = _get_inherited_variables()

    async def host_environment(self, environment: Environment) -> None:
        """Start the process, and serve it until it has been reaped."""
        if self._config.host_speeds == "recorded":
            generator = random.Random(self._speed_generator.getrandbits(64))
            environment.host_speeds = HostSpeeds(generator, time.monotonic())
        try:
            await self._serve_runtime(environment)
        except OSError as error:
            message = f"The emulator cannot start a process: {error}"
            environment.terminate(create_failure("crashed", "Sandbox.Failure", message))

    async def _serve_runtime(self, environment: Environment) -> None:
        delay_seconds = draw_cold_start_seconds(self._config.cold_start_seconds, self._generator)
        listener = socket.create_server(("127.0.0.1", 0))
        variables = self._build_variables(environment, listener.getsockname()[1])
        handler = functools.partial(handle_runtime_request, environment)
        with contextlib.closing(await start_http_server(handler, listener)):
            async with self._spawn_lock:
                await asyncio.sleep(0)  # At most one vfork for each iteration of the event loop.
                if not environment.is_terminated:
                    process = RuntimeProcess(
                        self._handler,
                        variables,
                        environment.log_path,
                        environment.clock_offset_seconds,
                    )
                    environment.attach_process(process, delay_seconds)
            await environment.released.wait()

    def _build_variables(self, environment: Environment, runtime_port: int) -> dict[str, str]:
        function = environment.function
        credentials = self._issue_credentials(environment.id)
        token = credentials.session_token
        return {
            **self._inherited_variables,
            **dict.fromkeys(_THREAD_COUNT_VARIABLES, "1"),
            **({"AWS_SESSION_TOKEN": token} if token else {}),
            "ARROW_DEFAULT_MEMORY_POOL": "system",
            "AWS_ACCESS_KEY_ID": credentials.access_key_id,
            "AWS_SECRET_ACCESS_KEY": credentials.secret_access_key,
            "AWS_REGION": "us-east-1",
            "AWS_DEFAULT_REGION": "us-east-1",
            "AWS_EC2_METADATA_DISABLED": "true",
            "AWS_CONFIG_FILE": os.devnull,
            "AWS_SHARED_CREDENTIALS_FILE": os.devnull,
            "AWS_LAMBDA_FUNCTION_NAME": function.name,
            "AWS_LAMBDA_FUNCTION_VERSION": "$LATEST",
            "AWS_LAMBDA_FUNCTION_MEMORY_SIZE": str(function.memory_mb),
            "AWS_LAMBDA_INITIALIZATION_TYPE": "on-demand",
            "AWS_LAMBDA_RUNTIME_API": f"127.0.0.1:{runtime_port}",
            "LANG": "C.UTF-8",
            "MALLOC_ARENA_MAX": "2",
            "PATH": os.defpath,
            "TMPDIR": tempfile.gettempdir(),
            "TZ": ":UTC",
        }


def _get_inherited_variables() -> dict[str, str]:
    """Return the variables that locate code and certificates. Workers run in another directory."""
    variables = {
        name: value for name, value in os.environ.items() if name.startswith(_INHERITED_PREFIXES)
    }
    for name in variables.keys() & {
        "PYTHONPATH",
        "NUMBA_CACHE_DIR",
        "SSL_CERT_FILE",
        "AWS_CA_BUNDLE",
    }:
        paths = filter(None, variables[name].split(os.pathsep))
        variables[name] = os.pathsep.join(str(Path(path).absolute()) for path in paths)
    return variables
