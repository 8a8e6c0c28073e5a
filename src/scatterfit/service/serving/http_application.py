"""The HTTP endpoints of the Open Inference Protocol, and Prometheus metrics."""

import asyncio
import time
import zlib
from importlib.metadata import version

from prometheus_client import (
    CONTENT_TYPE_LATEST,
    CollectorRegistry,
    Counter,
    Histogram,
    generate_latest,
)
from starlette.applications import Starlette
from starlette.exceptions import HTTPException
from starlette.requests import ClientDisconnect, Request
from starlette.responses import JSONResponse, Response
from starlette.routing import Route

from scatterfit.errors import InvalidInputError
from scatterfit.models.serving.export import predict_request
from scatterfit.service.serving.inference_protocol import (
    HEADER_LENGTH,
    decode_request,
    encode_response,
)
from scatterfit.service.serving.model_follower import ModelFollower, ServedModel

MAX_INLINE_SIZE = 64 << 10
"""A smaller body takes less time than two handoffs between threads."""
MAX_LIST_VALUE_COUNT = 1 << 25
"""Of a request's hashed rows. A cross multiplies the lengths of its lists."""
LATENCY_BUCKETS = [factor * 10.0**power for power in range(-4, 1) for factor in (1, 2.5, 5)]


class _Endpoints:
    def __init__(
        self, follower: ModelFollower, metrics: CollectorRegistry, name: str | None, max_size: int
    ) -> None:
        self._follower = follower
        self._metrics = metrics
        self._name = name
        self._max_size = max_size
        self._requests = Counter(
            "scatterfit_requests", "Inference requests.", ["status"], registry=metrics
        )
        self._rows = Counter("scatterfit_rows", "Predicted rows.", registry=metrics)
        self._latency = Histogram(
            "scatterfit_request_duration_seconds",
            "From the headers of an inference request to its response.",
            buckets=LATENCY_BUCKETS,
            registry=metrics,
        )

    async def describe_server(self, _: Request) -> Response:
        fields = {"name": "scatterfit", "version": version("scatterfit")}
        return JSONResponse(fields | {"extensions": ["binary_tensor_data"]})

    async def report_health(self, request: Request) -> Response:
        """The server listens only once it has a model, and it never drops one."""
        return JSONResponse({request.url.path.rpartition("/")[2]: True})

    async def report_metrics(self, _: Request) -> Response:
        return Response(generate_latest(self._metrics), media_type=CONTENT_TYPE_LATEST)

    async def report_readiness(self, request: Request) -> Response:
        self._select_model(request)
        return JSONResponse({"name": request.path_params["name"], "ready": True})

    async def describe_model(self, request: Request) -> Response:
        served = self._select_model(request)
        return JSONResponse(
            {
                "name": request.path_params["name"],
                "versions": [served.version],
                "platform": f"scatterfit_{served.model.description.model.type}",
                "inputs": list(served.signature.inputs.values()),
                "outputs": list(served.signature.outputs.values()),
            }
        )

    async def answer_inference(self, request: Request) -> Response:
        start_time = time.perf_counter()
        status = 500
        try:
            body = await self._read_body(request)
            arguments = self._select_model(request), request, body
            if len(body) <= MAX_INLINE_SIZE:
                response = self._predict_rows(*arguments)
            else:
                response = await asyncio.to_thread(self._predict_rows, *arguments)
            status = response.status_code
        except (HTTPException, InvalidInputError, ClientDisconnect) as error:
            response = await _report_error(request, error)
            status = response.status_code
        finally:
            self._requests.labels(status).inc()
            self._latency.observe(time.perf_counter() - start_time)
        return response

    def _predict_rows(self, served: ServedModel, request: Request, body: bytes) -> Response:
        message, columns = decode_request(
            body, request.headers.get(HEADER_LENGTH), served.signature
        )
        predictions = predict_request(served.model, columns, MAX_LIST_VALUE_COUNT)
        self._rows.inc(len(predictions))
        names = served.signature.outputs
        outputs = dict(zip(names, predictions.T if len(names) > 1 else [predictions], strict=True))
        fields = {"model_name": request.path_params["name"], "model_version": served.version}
        content, headers = encode_response(message, fields, outputs)
        return Response(content, headers=headers)

    def _select_model(self, request: Request) -> ServedModel:
        served = self._follower.current
        for key, expected in (("name", self._name), ("version", served.version)):
            if expected and (value := request.path_params.get(key, expected)) != expected:
                raise HTTPException(404, f"the served model has the {key} {expected}, not {value}")
        return served

    async def _read_body(self, request: Request) -> bytes:
        self._check_size(int(request.headers.get("content-length", 0)))
        body = bytearray()
        async for chunk in request.stream():
            body += chunk
            self._check_size(len(body))
        if (encoding := request.headers.get("content-encoding", "identity")) == "identity":
            return bytes(body)
        try:  # 32 selects gzip or deflate by the header.
            content = zlib.decompressobj(32 + zlib.MAX_WBITS).decompress(body, self._max_size + 1)
        except zlib.error as error:
            raise HTTPException(400, f"cannot decode the {encoding} body: {error}") from None
        self._check_size(len(content))
        return content

    def _check_size(self, size: int) -> None:
        if size > self._max_size:
            limit = f"{self._max_size} bytes, the limit of --max-request-mb"
            raise HTTPException(413, f"the request has more than {limit}")


async def _report_error(_: Request, error: Exception) -> Response:
    if isinstance(error, HTTPException):
        return JSONResponse({"error": error.detail}, error.status_code, error.headers)
    status = 400 if isinstance(error, InvalidInputError | ClientDisconnect) else 500
    return JSONResponse({"error": str(error)}, status)


def create_application(
    follower: ModelFollower, metrics: CollectorRegistry, name: str | None, max_request_size: int
) -> Starlette:
    """Without a `name`, the model answers to every name."""
    endpoints = _Endpoints(follower, metrics, name, max_request_size)
    routes = []
    for path in ("/v2/models/{name}", "/v2/models/{name}/versions/{version}"):
        routes += [
            Route(f"{path}/infer", endpoints.answer_inference, methods=["POST"]),
            Route(f"{path}/ready", endpoints.report_readiness),
            Route(path, endpoints.describe_model),
        ]
    routes += [
        Route("/v2", endpoints.describe_server),
        Route("/v2/health/live", endpoints.report_health),
        Route("/v2/health/ready", endpoints.report_health),
        Route("/metrics", endpoints.report_metrics),
    ]
    handlers = dict.fromkeys((HTTPException, Exception), _report_error)
    return Starlette(routes=routes, exception_handlers=handlers)
