"""Starts workers through Lambda's Invoke API."""

import asyncio
import threading
import time
import uuid
from contextlib import nullcontext, suppress
from importlib import import_module
from random import SystemRandom
from typing import Any, NamedTuple

import msgspec

from scatterfit.config.platform import (
    MAX_LIFETIME_SECONDS,
    Credentials,
    FunctionConfig,
    StoreConfig,
    get_function_name,
    is_loopback_endpoint,
)
from scatterfit.core.concurrency import run_in_daemon_thread
from scatterfit.errors import FunctionError
from scatterfit.fleet.invocation import Invocation
from scatterfit.protocol.failures import QUOTA_FAILURE, Failure, create_invocation_failure
from scatterfit.storage.credentials import summarize_aws_error

CONCURRENCY = 32
MAX_ATTEMPT_COUNT = 6
RETRY_SECONDS = 0.05
THROTTLED_RETRY_SECONDS = 1.0
MAX_RESPONSE_SECONDS = MAX_LIFETIME_SECONDS + 20
KEEP_ALIVE_SECONDS = 60
"""A NAT gateway drops a silent connection long before a synchronous invocation responds."""
MAX_REJECTION_SECONDS = 6.0
ACTIVATION_POLL_SECONDS = 2.0
ACTIVATION_ATTEMPT_COUNT = 60
_PENDING_CODES = (
    "CodeArtifactUserPendingException",
    "ResourceConflictException",
    "ResourceNotReadyException",
)
"""A function that was idle for weeks rejects invocations until Lambda has restored its image."""


class Event(msgspec.Struct, frozen=True, kw_only=True):
    """The payload of an invocation. Without `invocation`, it runs the watchdog."""

    run_id: str | None = None
    store: StoreConfig
    function: FunctionConfig
    invocation: Invocation | None = None


class _Response(NamedTuple):
    """The outcome of a synchronous invocation."""

    is_rejected: bool
    failure: Failure | None = None
    may_have_started: bool = False
    """Whether the connection was lost after the request had been sent."""


class LambdaLauncher:
    """A `WorkerLauncher` on real clocks and sockets."""

    def __init__(
        self,
        store: StoreConfig,
        function: FunctionConfig,
        credentials: Credentials | None = None,
        launcher_id: str | None = None,
    ) -> None:
        self.launcher_id = launcher_id or uuid.uuid4().hex
        self._store_config = store
        self._function = function
        self._credentials = credentials
        self._event_semaphore = asyncio.Semaphore(CONCURRENCY)
        self._clients: dict[bool, Any] = {}
        self._client_lock = threading.Lock()

    def get_wall_time(self) -> float:
        return time.time()

    async def invoke(self, invocation: Invocation) -> None:
        event = self._create_event(invocation)
        fleet = invocation.fleet
        await self.send_event(event, fleet.memory_mb, fleet.lifetime_seconds)

    async def invoke_and_watch(self, invocation: Invocation) -> Failure | None:
        """Invoke synchronously. The invocation continues if this process ends first."""
        loop = asyncio.get_running_loop()
        start_time = time.monotonic()
        responses: asyncio.Queue[_Response] = asyncio.Queue()

        def wait_for_response() -> None:
            response = self._send_request(invocation)
            with suppress(RuntimeError):  # The loop closes when the caller's invocation ends.
                loop.call_soon_threadsafe(responses.put_nowait, response)

        threading.Thread(target=wait_for_response, daemon=True).start()
        response = await responses.get()
        is_prompt = time.monotonic() - start_time < MAX_REJECTION_SECONDS
        if response.is_rejected and is_prompt and not invocation.is_optional:
            with suppress(FunctionError) if response.may_have_started else nullcontext():
                await self.invoke(invocation)  # Unlike a request, an event can wait for the quota.
        return response.failure

    def create_watching_client(self) -> None:
        """Create the client of `invoke_and_watch`, which may run concurrently."""
        # Threads that enter a package through different modules can deadlock on their import locks.
        import_module("botocore.exceptions")
        self._get_client(is_synchronous=True)

    async def send_event(self, event: object, memory_mb: int, lifetime_seconds: int) -> None:
        """Invoke the function with these limits asynchronously, or raise `FunctionError`."""
        name = get_function_name(self._function, memory_mb, lifetime_seconds)
        async with self._event_semaphore:
            await run_in_daemon_thread(self._send_event, name, event)

    def _create_event(self, invocation: Invocation) -> Event:
        return Event(
            run_id=invocation.run_id,
            store=self._store_config,
            function=self._function,
            invocation=invocation,
        )

    def _send_request(self, invocation: Invocation) -> _Response:
        from botocore.exceptions import BotoCoreError, ClientError, HTTPClientError

        fleet = invocation.fleet
        try:
            response = self._get_client(is_synchronous=True).invoke(
                FunctionName=get_function_name(
                    self._function, fleet.memory_mb, fleet.lifetime_seconds
                ),
                Payload=msgspec.json.encode(self._create_event(invocation)),
            )
            payload = response["Payload"].read()
        except ClientError as error:
            is_throttled = error.response["Error"]["Code"] == "TooManyRequestsException"
            return _Response(is_rejected=True, failure=QUOTA_FAILURE if is_throttled else None)
        except BotoCoreError as error:
            return _Response(is_rejected=True, may_have_started=isinstance(error, HTTPClientError))
        if "FunctionError" not in response:
            return _Response(is_rejected=False)
        failure = create_invocation_failure(payload, fleet.memory_mb)
        return _Response(is_rejected=False, failure=failure)

    def _send_event(self, name: str, event: object) -> None:
        self._invoke_when_active(name, event, is_synchronous=False)

    def _invoke_when_active(self, name: str, event: object, is_synchronous: bool) -> Any:
        """Return Lambda's response once it has activated the function, or raise `FunctionError`."""
        # Importing botocore takes 0.2 s, and most workers never invoke.
        from botocore.exceptions import BotoCoreError, ClientError

        request = {
            "FunctionName": name,
            "InvocationType": "RequestResponse" if is_synchronous else "Event",
            "Payload": msgspec.json.encode(event),
        }
        attempt = 0
        while True:
            attempt += 1
            try:
                return self._get_client(is_synchronous).invoke(**request)
            except (BotoCoreError, ClientError) as error:
                code = error.response["Error"]["Code"] if isinstance(error, ClientError) else None
                if code not in _PENDING_CODES or attempt == ACTIVATION_ATTEMPT_COUNT:
                    summary = summarize_aws_error(error)
                    raise FunctionError(f"cannot invoke {name}: {summary}") from None
            time.sleep(ACTIVATION_POLL_SECONDS)

    def _get_client(self, is_synchronous: bool) -> Any:
        import botocore.config
        import botocore.session

        with self._client_lock:
            if is_synchronous not in self._clients:
                keys = msgspec.structs.asdict(self._credentials) if self._credentials else {}
                self._clients[is_synchronous] = botocore.session.get_session().create_client(
                    "lambda",
                    region_name=self._store_config.region,
                    endpoint_url=self._function.endpoint,
                    config=botocore.config.Config(
                        max_pool_connections=CONCURRENCY,
                        proxies={} if is_loopback_endpoint(self._function.endpoint) else None,
                        connect_timeout=5,
                        tcp_keepalive=True,
                        tcp_keepalive_idle=KEEP_ALIVE_SECONDS,
                        tcp_keepalive_interval=KEEP_ALIVE_SECONDS,
                        read_timeout=MAX_RESPONSE_SECONDS if is_synchronous else 20,
                        retries={"mode": "standard", "total_max_attempts": 1},
                    ),
                    **{f"aws_{name}": value for name, value in keys.items()},
                )
                if not is_synchronous:
                    self._clients[False].meta.events.register("needs-retry", _compute_retry_delay)
            return self._clients[is_synchronous]


def _compute_retry_delay(**event: Any) -> float | None:
    """Retry like botocore, but not with the global generator, which a user's module draws from."""
    from botocore.retries import standard

    context = standard.RetryEventAdapter().create_retry_context(**event)
    if not standard.StandardRetryConditions(MAX_ATTEMPT_COUNT).is_retryable(context):
        return None
    is_throttled = standard.ThrottledRetryableChecker().is_retryable(context)
    first_seconds = THROTTLED_RETRY_SECONDS if is_throttled else RETRY_SECONDS
    return SystemRandom().uniform(0, first_seconds * 2 ** (context.attempt_number - 1))
