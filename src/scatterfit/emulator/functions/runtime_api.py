"""Lambda's Runtime API. Each environment has its own loopback port, which identifies it."""

import re

from scatterfit.emulator.functions.environment import Environment, Result, create_failure
from scatterfit.emulator.functions.ledger import Outcome
from scatterfit.emulator.functions.limits import MAX_SYNCHRONOUS_PAYLOAD_BYTES
from scatterfit.emulator.functions.socket_owner import is_own_connection
from scatterfit.emulator.http import BodyTooLargeError, Request, Response

_PREFIX = "/2018-06-01/runtime"
_RESULT_PATH = re.compile(f"{_PREFIX}/invocation/([^/]+)/(response|error)")


async def handle_runtime_request(environment: Environment, request: Request) -> Response:
    """Serve one request of the runtime of `environment`. The protocol has no credentials."""
    if not is_own_connection(*request.get_addresses()):
        return Response(403, closes_connection=True)
    if (request.method, request.path) == ("GET", f"{_PREFIX}/invocation/next"):
        return await _deliver_invocation(environment)
    if (request.method, request.path) == ("POST", f"{_PREFIX}/init/error"):
        environment.terminate(await _read_result(request, "error"))
        return Response(202)
    if request.method == "POST" and (match := _RESULT_PATH.fullmatch(request.path)):
        result = await _read_result(request, "succeeded" if match[2] == "response" else "error")
        return Response(202 if environment.set_result(match[1], result) else 400)
    return Response(404)


async def _deliver_invocation(environment: Environment) -> Response:
    invocation = await environment.wait_for_invocation()
    function = environment.function
    assert invocation.deadline is not None
    deadline = invocation.deadline + environment.clock_offset_seconds
    arn = f"arn:aws:lambda:us-east-1:000000000000:function:{function.name}"
    headers = {
        "Content-Type": "application/json",
        "Lambda-Runtime-Aws-Request-Id": invocation.request_id,
        "Lambda-Runtime-Deadline-Ms": str(int(deadline * 1000)),
        "Lambda-Runtime-Invoked-Function-Arn": arn,
    }
    return Response(200, invocation.payload, headers)


async def _read_result(request: Request, outcome: Outcome) -> Result:
    try:
        return Result(outcome, await request.read_body(MAX_SYNCHRONOUS_PAYLOAD_BYTES))
    except BodyTooLargeError as error:
        return create_failure("error", "Function.ResponseSizeTooLarge", str(error))
