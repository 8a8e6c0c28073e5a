"""The path of every request: authentication, rate limit, bill, operation, latency, bandwidth."""

import os
import random
import re
import time
from collections.abc import Awaitable
from contextlib import nullcontext, suppress
from pathlib import Path

from scatterfit.config.platform import Credentials
from scatterfit.emulator.auth import AuthenticationError, WorkerIdentity, verify_request
from scatterfit.emulator.faults.log import FaultLog
from scatterfit.emulator.faults.plan import FaultPlan
from scatterfit.emulator.http import Request, Response
from scatterfit.emulator.link import Direction, LinkClient
from scatterfit.emulator.store.call import Call, sleep_until
from scatterfit.emulator.store.counters import BucketLimits, Counter, RunCounters
from scatterfit.emulator.store.disk import Bucket
from scatterfit.emulator.store.faults import Serve, StoreFaults
from scatterfit.emulator.store.latency import draw_latency_seconds
from scatterfit.emulator.store.report import REPORT_PATH, RUN_ID_PATTERN, serve_report
from scatterfit.emulator.store.revisions import (
    REVISIONS_PATH,
    UNCONFIRMED_FILE_NAME,
    MachineIdentity,
    serve_revisions,
)
from scatterfit.emulator.store.routes import Operation, count_tokens, create_bucket, find_operation
from scatterfit.emulator.store.settings import StoreSettings
from scatterfit.emulator.store.wire import S3Error
from scatterfit.emulator.store.witnesses import Witnesses

_RUN_TOKEN = re.compile(rf"scatterfit-run/({RUN_ID_PATTERN})")


class StoreService:
    """The request handler of one server process."""

    def __init__(
        self,
        directory: Path,
        credentials: Credentials,
        settings: StoreSettings,
        process_index: int,
        fault_log_offset: int,
        identity: MachineIdentity | None = None,
    ) -> None:
        self._start_id = None if identity is None else identity.start_id
        self._witnesses = None
        if identity is not None and identity.peer_urls:
            self._witnesses = Witnesses(directory, identity, credentials)
        self._directory = directory
        self._credentials = credentials
        self._settings = settings
        self._run_counters = RunCounters(directory, process_index)
        self._generator = random.Random(f"{settings.seed}/{process_index}")
        self._limits = BucketLimits(directory, settings)
        bytes_per_second = settings.worker_bytes_per_second
        self._links = (
            None if bytes_per_second is None else LinkClient(bytes_per_second, credentials)
        )
        self._existing_buckets: dict[str, Bucket] = {}
        self._is_confirmed = False
        self._serve: Serve = self._serve_call
        if settings.fault_rules:
            log = FaultLog(directory, fault_log_offset)
            # A restarted process must not repeat the draws that led to its restart.
            offset = log.get_size() - fault_log_offset
            generator = random.Random(f"faults/{settings.seed}/{process_index}/{offset}")
            plan = FaultPlan(settings.fault_rules, log, generator)
            self._serve = StoreFaults(plan, self._serve_call, credentials).serve_call

    async def handle_request(self, request: Request) -> Response:
        """Return the S3 response to `request`."""
        try:
            worker = verify_request(request, self._credentials)
            if request.path == REPORT_PATH:
                return await serve_report(request, worker, self._directory)
            if request.path == REVISIONS_PATH:
                return await serve_revisions(request, worker, self._directory, self._start_id)
            self._check_confirmation()
            operation, call = self._parse_call(request, worker)
        except AuthenticationError as error:
            return S3Error(403, error.code, str(error)).build_response()
        except S3Error as error:
            return error.build_response()
        try:
            response = await self._serve(operation, call)
        except S3Error as error:
            response = error.build_response()
        if isinstance(response.body, bytes):
            await sleep_until(call.response_time)
            if request.method != "HEAD":
                await call.wait_for_link(Direction.DOWNLOAD, len(response.body))
        return response

    def _check_confirmation(self) -> None:
        if not self._is_confirmed and (self._directory / UNCONFIRMED_FILE_NAME).exists():
            message = "the other store machines must confirm this directory: start all of them"
            raise S3Error(503, "ServiceUnavailable", message)
        self._is_confirmed = True

    async def _serve_call(self, operation: Operation, call: Call) -> Response:
        """Admit, bill and apply one request."""
        bucket = call.bucket
        if bucket.name in self._existing_buckets:
            token_count = await count_tokens(operation, call.request)
            if not self._limits.admit_request(bucket.name, _is_read(call.request), token_count):
                call.counters[Counter.THROTTLED] += 1
                raise S3Error(503, "SlowDown", "Please reduce your request rate.")
        elif operation.serve is not create_bucket:
            raise S3Error(404, "NoSuchBucket", f"bucket {bucket.name!r} does not exist")
        call.counters[operation.counter] += 1
        try:
            if self._witnesses is None or _is_read(call.request):
                return await operation.serve(call)
            return await _serve_witnessed_write(self._witnesses, operation, call)
        except OSError as error:
            call.counters[operation.counter] -= 1
            is_read_only = bucket.path.is_dir() and not os.access(bucket.path, os.W_OK)
            if is_read_only and not _is_read(call.request):
                message = f"the directory of bucket {bucket.name!r} is read-only"
                raise S3Error(403, "AccessDenied", message) from error
            raise S3Error(500, "InternalError", str(error)) from error

    def _parse_call(
        self, request: Request, worker: WorkerIdentity | None
    ) -> tuple[Operation, Call]:
        bucket_name, _, key = request.path[1:].partition("/")
        operation = find_operation(request, has_key=bool(key))
        try:
            key.encode()
        except UnicodeEncodeError:
            raise S3Error(400, "InvalidURI", "the key is not valid UTF-8") from None
        token = _RUN_TOKEN.search(request.headers.get("user-agent", ""))
        run_id = token[1] if token else ""
        counters = self._run_counters.get_counters(run_id)
        latency = draw_latency_seconds(
            self._settings, _is_read(request), self._generator, request.needs_handshake
        )
        bucket = self._get_bucket(bucket_name)
        response_time = time.monotonic() + latency
        links = None if worker is None else self._links
        return operation, Call(
            request,
            bucket,
            key,
            counters,
            latency,
            response_time,
            worker,
            links,
            run_id,
            self._settings.record_history,
        )

    def _get_bucket(self, name: str) -> Bucket:
        bucket = self._existing_buckets.get(name)
        if bucket is None:
            bucket = Bucket(self._directory, name)
            if bucket.path.is_dir():
                self._existing_buckets[name] = bucket
        return bucket


async def _serve_witnessed_write(
    witnesses: Witnesses, operation: Operation, call: Call
) -> Response:
    async def wait_for_witness(request: Awaitable[None]) -> None:
        # A deletion must work on a full disk, which cannot store a revision.
        with suppress(OSError) if operation.counter is Counter.DELETE else nullcontext():
            try:
                await request
            except S3Error:
                call.counters[operation.counter] -= 1  # A response with status 503 is free.
                raise

    await wait_for_witness(witnesses.check_availability())
    try:
        response = await operation.serve(call)
    except S3Error:  # A 412 or a 404 also confirms a write, of an earlier attempt.
        await wait_for_witness(witnesses.record_writes())
        raise
    await wait_for_witness(witnesses.record_writes())
    return response


def _is_read(request: Request) -> bool:
    return request.method in ("GET", "HEAD")
