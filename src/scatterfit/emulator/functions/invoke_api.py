"""Lambda's Invoke API, and the route that reports usage. Both require a signature."""

import asyncio
import re
import uuid
from collections.abc import Callable

import msgspec

from scatterfit.config.platform import Credentials
from scatterfit.emulator.auth import AuthenticationError, verify_request
from scatterfit.emulator.functions.environment import Invocation
from scatterfit.emulator.functions.faults import InvocationFaults
from scatterfit.emulator.functions.ledger import USAGE_PATH, FunctionUsage
from scatterfit.emulator.functions.limits import (
    MAX_EVENT_PAYLOAD_BYTES,
    MAX_SYNCHRONOUS_PAYLOAD_BYTES,
    Function,
    parse_function_name,
)
from scatterfit.emulator.functions.queue import InvocationQueue
from scatterfit.emulator.functions.scheduler import Scheduler
from scatterfit.emulator.http import BodyTooLargeError, Request, Response

_INVOKE_PATH = re.compile("/2015-03-31/functions/([^/]+)/invocations")
_ACCOUNT_SETTINGS_PATH = "/2016-08-19/account-settings"


class _ApiError(Exception):
    """An error in the format from which AWS clients derive the exception class."""

    def __init__(self, status: int, code: str, message: str, **fields: str) -> None:
        body = msgspec.json.encode({"Type": "User", "message": message, **fields})
        headers = {"Content-Type": "application/json", "x-amzn-ErrorType": code}
        self.response = Response(status, body, headers)


class InvokeApi:
    """Accepts requests signed with `credentials`, or with a worker key derived from them."""

    def __init__(
        self,
        pool: InvocationQueue,
        faults: InvocationFaults,
        scheduler: Scheduler,
        credentials: Credentials,
        get_usage: Callable[[str | None], FunctionUsage],
    ) -> None:
        self._pool = pool
        self._faults = faults
        self._scheduler = scheduler
        self._credentials = credentials
        self._get_usage = get_usage

    async def handle_request(self, request: Request) -> Response:
        try:
            return await self._route_request(request)
        except AuthenticationError as error:
            return _ApiError(403, "AccessDeniedException", str(error)).response
        except BodyTooLargeError as error:
            return _ApiError(413, "RequestTooLargeException", str(error)).response
        except _ApiError as error:
            return error.response

    async def _route_request(self, request: Request) -> Response:
        invocation_type = request.headers.get("x-amz-invocation-type", "RequestResponse")
        is_event = invocation_type == "Event"
        max_bytes = MAX_EVENT_PAYLOAD_BYTES if is_event else MAX_SYNCHRONOUS_PAYLOAD_BYTES
        body = await request.read_body(max_bytes)
        verify_request(request, self._credentials, body)
        if (request.method, request.path) == ("GET", USAGE_PATH):
            usage = self._get_usage(request.query.get("run_id"))
            return Response(200, msgspec.json.encode(usage))
        if (request.method, request.path.rstrip("/")) == ("GET", _ACCOUNT_SETTINGS_PATH):
            names = ("ConcurrentExecutions", "UnreservedConcurrentExecutions")
            limits = dict.fromkeys(names, self._pool.get_concurrency_quota())
            return Response(200, msgspec.json.encode({"AccountLimit": limits}))
        if request.method == "POST" and (match := _INVOKE_PATH.fullmatch(request.path)):
            return await self._invoke_function(_find_function(match[1]), invocation_type, body)
        message = f"{request.method} {request.raw_path} is not implemented"
        raise _ApiError(404, "UnknownOperationException", message)

    async def _invoke_function(
        self, function: Function, invocation_type: str, body: bytes
    ) -> Response:
        if invocation_type == "DryRun":
            return Response(204)
        if invocation_type not in ("Event", "RequestResponse"):
            message = f"InvocationType={invocation_type!r} is invalid"
            raise _ApiError(400, "InvalidParameterValueException", message)
        invocation = _parse_invocation(function, body or b"{}")
        is_event = invocation_type == "Event"
        self._scheduler.observe_request(invocation.payload)
        if not (is_event or self._pool.has_live_host()):
            raise _ApiError(500, "ServiceException", "No worker machine is connected.")
        is_admitted = is_event or self._pool.can_start(invocation)
        if not (is_admitted and self._faults.submit_invocation(invocation, is_event)):
            reason = "ConcurrentInvocationLimitExceeded"
            raise _ApiError(429, "TooManyRequestsException", "Rate Exceeded.", Reason=reason)
        headers = {"x-amzn-RequestId": invocation.request_id}
        if is_event:
            return Response(202, headers=headers)
        result = await asyncio.shield(invocation.result)
        headers |= {"Content-Type": "application/json", "X-Amz-Executed-Version": "$LATEST"}
        if result.outcome != "succeeded":
            headers["X-Amz-Function-Error"] = "Unhandled"
        return Response(200, result.body, headers)


def _find_function(name: str) -> Function:
    try:
        return parse_function_name(name)
    except ValueError as error:
        message = f"Function not found: {name!r}: {error}"
        raise _ApiError(404, "ResourceNotFoundException", message) from None


def _parse_invocation(function: Function, payload: bytes) -> Invocation:
    try:
        event = msgspec.json.decode(payload)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        message = f"Could not parse request body into json: {error}"
        raise _ApiError(400, "InvalidRequestContentException", message) from None
    invocation = Invocation(str(uuid.uuid4()), function, None, payload)
    match event:
        case {"run_id": str(run_id), "invocation": {"worker_index": int(worker_index)}}:
            invocation.run_id = run_id
            invocation.worker_index = worker_index
        case {"run_id": str(run_id)}:
            invocation.run_id = run_id
    match event:
        case {"invocation": {"launch_epoch": int(launch_epoch)}}:
            invocation.launch_epoch = launch_epoch
    return invocation
