"""One simulated history: `simulate(scenario)`."""

import gc
import sys
from collections import Counter
from contextlib import ExitStack
from random import Random
from typing import NamedTuple
from unittest.mock import patch

from scatterfit.core.billing import RequestCounts, Usage
from scatterfit.storage.interface import Location
from simulation.clients import Clients
from simulation.damage import ObjectDamage
from simulation.faults import LATE_FAULTS, FaultInjector
from simulation.functions import FunctionPlatform
from simulation.history import History, Request
from simulation.inputs import InputFiles
from simulation.limits import LimitMonitor
from simulation.loop import VirtualLoop
from simulation.models import compute_reference_digest
from simulation.real_job import RealJob
from simulation.runtime import track_row_tasks
from simulation.scenario import Scenario
from simulation.stages import install_stages
from simulation.store import SimulatedStore, get_object_kind

RUN_ID = "run"
EXIT_TIMEOUT_SECONDS = 60.0
"""How long a worker may run after the end of the run and of all faults."""
SCALED_CONSTANTS = (
    ("scatterfit.storage.hedging", "WORKER_BYTES_PER_SECOND"),
    ("scatterfit.storage.download_queue", "MIN_QUEUED_SIZE"),
    ("scatterfit.storage.download_queue", "PENDING_SIZE"),
    ("scatterfit.worker.rounds.section_reader", "MIN_LARGE_SIZE"),
    ("scatterfit.worker.replica", "DELTA_LATENCY_BYTES"),
    ("scatterfit.protocol.outputs", "MIN_SLOT_SIZE"),
    ("scatterfit.worker.liveness.supervisor", "MIN_PROGRESS_BYTES"),
    ("scatterfit.worker.liveness.utilization", "WORKER_BYTES_PER_SECOND"),
)
"""The constants that production code compares with the length of a real buffer."""


class Snapshot(NamedTuple):
    """The totals since submission."""

    time: float
    usage: Usage
    request_counts: Counter[tuple[str, str, int]]


class World:
    def __init__(self, scenario: Scenario) -> None:
        self.scenario = scenario
        self.loop = VirtualLoop()
        self.buckets = tuple(f"bucket-{index}" for index in range(scenario.bucket_count))
        delays = [fault.seconds for fault in scenario.faults if fault.kind == "delayed_visibility"]
        self.history = History(
            run_id=RUN_ID,
            has_trace_model=scenario.has_trace_model,
            has_toy_model=scenario.real_job is None,
            visibility_delay_seconds=max(delays, default=0.0),
            expected_states=scenario.expected_states,
            may_stall=scenario.may_stall,
        )
        self.commit_snapshots: list[Snapshot] = []
        """One for each manifest, from version 0 to the result."""
        self.limits: LimitMonitor = LimitMonitor(self)
        self.store: SimulatedStore = SimulatedStore(self)
        for bucket, key, body in scenario.initial_objects:
            self.store.write_object(Location(bucket, key), body)
            write = Request(
                agent="", method="put", bucket=bucket, key=key, time=0.0, status=200, body=body
            )
            self.record_request(write)
        self.inputs: InputFiles = InputFiles(self)
        self.history.expected_answers = self.inputs.expected_answers
        self.functions: FunctionPlatform = FunctionPlatform(self)
        self.faults: FaultInjector = FaultInjector(self)
        self.damage: ObjectDamage = ObjectDamage(self)
        self.clients = Clients(self)
        self.real_job: RealJob | None = None
        if scenario.real_job is not None:
            self.real_job = RealJob(self, scenario.real_job)
            self.history.reference_digest = self.real_job.reference_digest
            if self.real_job.reference_digest is None:
                self.history.expected_states = ("failed",)
        elif scenario.model == "sum":
            self.history.reference_digest = compute_reference_digest(
                scenario.shard_count, scenario.round_count, self.inputs.list_reference_batches
            )

    def create_random(self, name: str) -> Random:
        return Random(f"{self.scenario.seed}/{name}")

    def record_request(self, request: Request) -> None:
        self.limits.observe_request(request)
        if self.scenario.model != "sized":
            self.history.requests.append(request)
        if request.body and get_object_kind(request.key) in ("manifest", "result"):
            self.commit_snapshots.append(self.take_snapshot())

    def take_snapshot(self) -> Snapshot:
        requests = RequestCounts()
        for (_, method, status), count in self.store.request_counts.items():
            name = {"create": "put", "head": "get"}.get(method, method)
            if status < 500 or status == 503:
                name = "throttled" if status == 503 else name
                setattr(requests, name, getattr(requests, name) + count)
        started = self.functions.started
        usage = Usage(
            requests=requests,
            stored_bytes=self.store.stored_bytes,
            short_lived_bytes=self.store.short_lived_bytes,
            downloaded_bytes=int(sum(runtime.downlink.total_amount for runtime in started)),
            invocation_count=len(started),
            gb_seconds=self.functions.get_gb_seconds(),
        )
        return Snapshot(self.loop.now, usage, self.store.request_counts.copy())

    def run_to_end(self) -> None:
        loop = self.loop
        functions = self.functions
        scenario = self.scenario
        submitter = self.clients.start_all()
        loop.run_until(submitter.done, scenario.timeout_seconds)
        for agent in self.clients.agents:
            agent.kill()
        fault_seconds = 2 * scenario.get_max_fault_seconds()
        loop.run_until(functions.is_idle, loop.now + fault_seconds + EXIT_TIMEOUT_SECONDS)
        self.history.running_agents = [worker.name for worker in functions.list_running_workers()]
        late_seconds = max(
            (f.seconds for f in scenario.faults if f.kind in LATE_FAULTS),
            default=0,
        )
        loop.run_until(lambda: False, loop.now + late_seconds)
        functions.is_stopped = True
        processes = [*functions.started, *self.clients.agents]
        for process in processes:
            process.kill()
        loop.run_until(lambda: not any(process.tasks for process in processes), loop.now + 10)
        self.history.limit_violations = self.limits.list_violations()
        for runtime in functions.started:
            error = runtime.report and runtime.report.error
            if error and not _is_expected_error(error):
                self.history.errors.append(error)


def _is_expected_error(traceback: str) -> bool:
    return traceback.strip().splitlines()[-1].startswith(("scatterfit.errors.", "TimeoutError"))


def simulate(scenario: Scenario) -> World:
    """Return the `World` after the run has ended and its workers have exited."""
    with ExitStack() as stack:
        stack.callback(gc.set_threshold, *gc.get_threshold())
        gc.set_threshold(500_000, 100)  # With the defaults, collections dominate a large run.
        if (scale := scenario.workload.byte_scale) > 1:
            for module_name, name in SCALED_CONSTANTS:
                module = sys.modules[module_name]
                stack.enter_context(patch.object(module, name, getattr(module, name) // scale))
        for path, value in scenario.constants.items():
            stack.enter_context(patch(path, value))
        stack.enter_context(track_row_tasks())
        stack.enter_context(install_stages(scenario))
        world = World(scenario)
        world.run_to_end()
    return world
