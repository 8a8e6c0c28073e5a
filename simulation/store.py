"""The object store: latency, rate limits, bandwidth, faults and request counts."""

from __future__ import annotations

import asyncio
import math
import re
from collections import Counter, defaultdict
from collections.abc import Sequence
from functools import lru_cache
from typing import TYPE_CHECKING, Any, NamedTuple, cast

import xxhash

from scatterfit.core.billing import SHORT_LIFETIME_SECONDS
from scatterfit.core.buffers import Buffer
from scatterfit.core.concurrency import gather
from scatterfit.core.latency import (
    READ_QUANTILES_MS,
    WRITE_QUANTILES_MS,
    ConnectionState,
    interpolate_quantile,
)
from scatterfit.errors import (
    ObjectChangedError,
    ObjectExistsError,
    ObjectNotFoundError,
    StoreError,
    StoreThrottledError,
    StoreUnavailableError,
)
from scatterfit.protocol.sections import HEADER_SIZE, MAGIC
from scatterfit.storage.hedging import ON_TRANSFER_PROGRESS
from scatterfit.storage.interface import Body, Location, ObjectInfo, list_body_parts
from simulation.damage import flip_bit
from simulation.faults import ERROR_FAULTS, LATE_FAULTS, READS, WRITES, Fault
from simulation.history import Method, Request
from simulation.resources import Link, RateLimit

if TYPE_CHECKING:
    from simulation.runtime import SimulatedRuntime
    from simulation.world import World

MAX_BODY_PART_COUNT = 8
EPOCH_SECONDS = 1_800_000_000.0
ERRORS = {404: ObjectNotFoundError, 409: ObjectExistsError, 503: StoreThrottledError}
REFUSAL_STATUSES = {"conflict": 409, "corrupt_upload": 400}
"""The store compares the body of every write with its checksum."""
OBJECT_KIND = re.compile(
    r"(merged-)?requests|(relayed-)?(next-)?rows|contribution|partial-sum|slice|bundle|evaluation"
    r"|keys|(relayed-)?replies|answer|usage|attempt"
    r"|claim|leases|heartbeat|manifest|result|control|report|spec|^input"
)


class StoredObject(NamedTuple):
    data: bytes
    info: ObjectInfo
    visible_time: float


class Call(NamedTuple):
    agent: SimulatedRuntime
    method: Method
    location: Location
    argument: Any
    """The body of a write, the keys of a deletion, or the range and the ETag of a GET."""
    fault: Fault | None


@lru_cache(maxsize=1 << 16)
def get_object_kind(key: str) -> str:
    match = OBJECT_KIND.search(key)
    return match[0] if match else "other"


class SimulatedStore:
    """The server. A request is executed halfway through its latency."""

    def __init__(self, world: World) -> None:
        scenario = world.scenario
        self.objects: dict[Location, StoredObject] = {}
        self.fault_end_times: dict[str, float] = {}
        self.request_counts: Counter[tuple[str, str, int]] = Counter()
        """By object kind, method and status."""
        self.stored_bytes = 0
        self.short_lived_bytes = 0
        self._world = world
        self._loop = world.loop
        self._random = world.create_random("store")
        self.corrupts_bodies = any(fault.kind == "corrupt_body" for fault in scenario.faults)
        self._corrupt_body_hashes: set[int] = set()
        self._scale = scenario.workload.byte_scale
        self.bucket_links: dict[str, Link] = defaultdict(
            lambda: Link(world.loop, scenario.bucket_bytes_per_second)
        )
        self._read_limits: dict[str, RateLimit] = defaultdict(
            lambda: RateLimit(scenario.reads_per_second)
        )
        self._write_limits: dict[str, RateLimit] = defaultdict(
            lambda: RateLimit(scenario.writes_per_second)
        )

    def write_object(self, location: Location, data: bytes, hidden_seconds: float = 0.0) -> None:
        etag = f'"{xxhash.xxh3_64_hexdigest(data)}"'
        now = self._loop.now
        info = ObjectInfo(location.key, len(data), etag, EPOCH_SECONDS + now)
        self.objects[location] = StoredObject(data, info, now + hidden_seconds)

    def is_visible(self, stored: StoredObject) -> bool:
        return stored.visible_time <= self._loop.now

    def get_simulated_size(self, data: bytes, start: int, end: int) -> int:
        """Return the size that `data[start:end]` stands for. Records and headers are unscaled."""
        size = max(0, min(end, len(data)) - start)
        if self._scale == 1 or data.startswith(b"{"):
            return size
        header_size = data.count(MAGIC, start, end) * HEADER_SIZE if data.startswith(MAGIC) else 0
        return header_size + max(0, size - header_size) * self._scale

    async def send_request(
        self, agent: SimulatedRuntime, method: Method, location: Location, argument: Any = None
    ) -> Any:
        """Return the result, which for a GET is the body and its simulated size."""
        agent.check_alive()
        fault = self._world.faults.trigger_faults(agent, method, location.key)
        kind = fault and fault.kind
        if agent.pause_count:
            await asyncio.sleep(0)
        agent.check_alive()
        if method in WRITES:
            self._world.limits.observe_upload(location.key, agent)
            # The checksum precedes the body, so a store accepts no later state of the buffers.
            argument = b"".join(list_body_parts(argument))
            size = self.get_simulated_size(argument, 0, len(argument))
            await agent.uplink.transfer(round(size * agent.get_slowdowns().upload))
        quantiles = READ_QUANTILES_MS if method in READS else WRITE_QUANTILES_MS
        profile = self._world.scenario.latency_profile
        one_way_seconds = interpolate_quantile(quantiles[profile], self._random.random()) / 2000
        response = self._loop.create_future()
        is_dropped = kind == "drop" or location.bucket == agent.unreachable_bucket
        if not is_dropped and self._loop.now >= agent.cut_off_end_time:
            delay = one_way_seconds + (fault.seconds if fault and kind in LATE_FAULTS else 0)
            call = Call(agent, method, location, argument, fault)
            self._loop.schedule(delay, self._serve_request, call, response, one_way_seconds)
        else:  # The HTTP client's own timeout.
            self._loop.schedule(900, self._respond, response, StoreUnavailableError("timeout"))
        if kind in ("kill", "orphaned_write"):
            agent.kill()
        return await response

    def _serve_request(self, call: Call, response: asyncio.Future[Any], delay: float) -> None:
        agent, method, location, argument, fault = call
        held = self._world.scenario.held_bucket
        now = self._loop.now
        if held and held.bucket == location.bucket and held.start_seconds <= now < held.end_seconds:
            remaining_seconds = held.end_seconds - now + delay
            self._loop.schedule(remaining_seconds, self._serve_request, call, response, delay)
            return
        result: object = None
        status = self._get_refusal(method, location, fault)
        if status is None:
            if fault and fault.kind == "not_found":
                self._world.damage.damage_object(location, fault)
            if fault and fault.kind == "orphaned_write":
                self._world.damage.damage_object(location, Fault("deleted_object"))
            status, result = self._execute_request(method, location, argument, fault)
            if fault and fault.kind in ("corrupt_object", "deleted_object") and status == 200:
                self._world.damage.damage_object(location, fault)
        self.request_counts[get_object_kind(location.key), method, status] += 1
        body = argument if method in WRITES and status == 200 else None
        for key in argument if method == "delete" else [location.key]:
            self._world.record_request(
                Request(
                    agent=agent.launcher_id,
                    method=method,
                    bucket=location.bucket,
                    key=key,
                    time=self._loop.now,
                    status=status,
                    body=body,
                )
            )
        if fault and fault.kind in ERROR_FAULTS:
            status = 500
        if status != 200:
            precondition_error = ObjectExistsError if method == "create" else ObjectChangedError
            error = precondition_error if status == 412 else ERRORS.get(status)
            result = (error or StoreUnavailableError)(f"{method} {location.key}: status {status}")
        self._loop.schedule(delay, self._respond, response, result)

    def _respond(self, response: asyncio.Future[Any], result: object) -> None:
        if response.done():
            return
        if self._is_active("store_restart"):
            result = StoreUnavailableError("the connection was reset")
        if isinstance(result, Exception):
            response.set_exception(result)
        else:
            response.set_result(result)

    def _is_active(self, fault_kind: str) -> bool:
        return self._loop.now < self.fault_end_times.get(fault_kind, 0.0)

    def _get_refusal(self, method: Method, location: Location, fault: Fault | None) -> int | None:
        fault_kind = fault.kind if fault and fault.timing == "before" else None
        is_down = self._is_active("store_restart") or self._is_active("outage")
        is_full = method in WRITES and self._is_active("full_disk")
        if is_down or is_full or fault_kind in ERROR_FAULTS:
            return 500
        limits = self._read_limits if method in READS else self._write_limits
        is_throttled = fault_kind == "throttle" or self._is_active("slow_down")
        if is_throttled or not limits[location.bucket].try_acquire(self._loop.now):
            return 503
        return REFUSAL_STATUSES.get(fault_kind or "")

    def _execute_request(
        self, method: Method, location: Location, argument: Any, fault: Fault | None
    ) -> tuple[int, object]:
        kind = fault and fault.kind
        stored = self.objects.get(location)
        if method in WRITES:
            if method == "create" and stored is not None:
                return 412, None
            self.stored_bytes += self.get_simulated_size(argument, 0, len(argument))
            is_hidden = kind == "delayed_visibility" and stored is None
            self.write_object(location, argument, fault.seconds if fault and is_hidden else 0.0)
            return 200, None
        if method == "delete":
            for key in argument:
                self._delete_object(Location(location.bucket, key))
            return 200, None
        if method == "list":
            return 200, self._list_objects(location)
        if stored is None or not self.is_visible(stored):
            return 404, None
        if method == "head":
            return 200, stored.info
        byte_range, if_match = argument
        if if_match not in (None, stored.info.etag):
            return 412, None
        start, end = (byte_range.start, byte_range.stop) if byte_range else (0, len(stored.data))
        body: Buffer = memoryview(stored.data)[start:end]
        if kind == "truncated_body":
            body = body[: int(self._random.random() * len(body))]
        elif kind == "corrupt_body":
            body = self._corrupt_response(body)
        return 200, (body, self.get_simulated_size(stored.data, start, end))

    def _delete_object(self, location: Location) -> None:
        if (stored := self.objects.pop(location, None)) is None or "/rounds/" not in location.key:
            return
        if EPOCH_SECONDS + self._loop.now - stored.info.modified_time < SHORT_LIFETIME_SECONDS:
            self.short_lived_bytes += self.get_simulated_size(stored.data, 0, len(stored.data))

    def _list_objects(self, prefix: Location) -> list[ObjectInfo]:
        return sorted(
            stored.info
            for (bucket, key), stored in self.objects.items()
            if bucket == prefix.bucket and key.startswith(prefix.key)
            if self.is_visible(stored)
        )

    def _corrupt_response(self, body: Buffer) -> Buffer:
        """Never return the same wrong bytes twice, which no number of reads could detect."""
        changed = flip_bit(body, self._random)
        body_hash = xxhash.xxh3_64_intdigest(changed)
        if body_hash in self._corrupt_body_hashes:
            return body
        self._corrupt_body_hashes.add(body_hash)
        return changed


async def _send_body(link: Link, size: int) -> None:
    """Report progress during a download from a slow bucket, as a real client does every 64 KB."""
    part_count = min(MAX_BODY_PART_COUNT, math.ceil(size / 2**16))
    for _ in range(part_count):
        await link.transfer(size // part_count)
        ON_TRANSFER_PROGRESS.get()()


class StoreConnection:
    """The `Store` of one agent."""

    def __init__(self, server: SimulatedStore, agent: SimulatedRuntime) -> None:
        self._server = server
        self._agent = agent
        self._idle_connections: dict[str, list[ConnectionState]] = defaultdict(list)

    def needs_confirmation(self, bucket: str) -> bool:
        return self._server.corrupts_bodies

    async def get(
        self, location: Location, byte_range: range | None = None, if_match: str | None = None
    ) -> Buffer:
        body, size = await self._send("get", location, (byte_range, if_match))
        if self._agent.world.scenario.bucket_bytes_per_second:
            links = self._server.bucket_links[location.bucket], self._agent.downlink
            await gather([_send_body(links[0], size), links[1].transfer(size)])
        else:
            await self._agent.downlink.transfer(size)
        return cast(Buffer, body)

    async def head(self, location: Location) -> ObjectInfo:
        return cast(ObjectInfo, await self._send("head", location))

    async def create(self, location: Location, data: Body) -> None:
        await self._write_object("create", location, data)

    async def put(self, location: Location, data: Buffer) -> None:
        await self._write_object("put", location, data)

    async def list_objects(self, prefix: Location) -> list[ObjectInfo]:
        return cast(list[ObjectInfo], await self._send("list", prefix))

    async def delete(self, bucket: str, keys: Sequence[str]) -> None:
        await self._send("delete", Location(bucket, keys[0]), list(keys))

    async def _send(self, method: Method, location: Location, argument: Any = None) -> Any:
        """Use the most recent idle connection. A cancelled request closes its connection."""
        agent = self._agent
        if not (handshake_seconds := agent.world.scenario.new_connection_seconds):
            return await self._server.send_request(agent, method, location, argument)
        idle_connections = self._idle_connections[location.bucket]
        connection = idle_connections.pop() if idle_connections else ConnectionState()
        if connection.start_request(agent.loop.now):
            await asyncio.sleep(handshake_seconds)
        is_cancelled = False
        try:
            return await self._server.send_request(agent, method, location, argument)
        except asyncio.CancelledError:
            is_cancelled = True
            raise
        finally:
            if not is_cancelled:
                connection.finish_request(agent.loop.now)
                idle_connections.append(connection)

    async def _write_object(self, method: Method, location: Location, data: Body) -> None:
        """Only a cancelled upload may lose its buffers: a real retry would store the new bytes."""
        sent = b"".join(list_body_parts(data))

        def check_buffers() -> None:
            if b"".join(list_body_parts(data)) != sent:
                self._agent.world.history.errors.append(f"{location.key} changed during its upload")

        try:
            await self._send(method, location, data)
        except StoreError:
            check_buffers()
            raise
        check_buffers()
