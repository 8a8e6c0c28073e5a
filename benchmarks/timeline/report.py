"""Formats a measurement in few characters. journal/where-the-time-goes.md explains the terms."""

from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping, Sequence

import numpy as np

from benchmarks.timeline.limit import CoreRates, compute_limits
from benchmarks.timeline.logs import LogSummary
from benchmarks.timeline.measurement import Measurement
from benchmarks.timeline.phases import Phase, find_tail_cause, list_phases, split_phase
from benchmarks.timeline.states import TRANSFER_STATES, CoreStates
from benchmarks.timeline.traces import Request

STATES = ("cpu", "steal", "disk", *TRANSFER_STATES, "poll", "peers")
LARGE_SUBJECTS = ("log", "keys", "contribution", "next-rows", "slice")


def format_values(values: Mapping[str, float], count: int | None = None) -> str:
    """Return the `count` largest values."""
    return " ".join(f"{name} {value:.1f}" for name, value in Counter(values).most_common(count))


def get_counts(measurement: Measurement) -> dict[str, int]:
    """Return the run's counterpart of `LogSummary.true_counts`."""
    result = measurement.result
    counts = {name: label["positive_count"] for name, label in result["labels"].items()}
    return counts | {name: result[name] for name in ("row_count", "duplicate_row_count")}


def format_result(measurement: Measurement, logs: LogSummary) -> Iterator[str]:
    result = measurement.result
    yield (
        f"{result['total_seconds']:.1f}s ${result['cost_usd']['total']:.3f} "
        f"digest {result['model_digest'][:8]} loss {result['metrics']['log_loss']:.6f} "
        f"counts {'ok' if get_counts(measurement) == logs.true_counts else 'WRONG'} "
        f"{result['invocation_outcomes']} {result['peak_memory_mb']}/{result['memory_mb']}MB "
        f"{result['round_count']} rounds, disk read {measurement.disk_read_bytes / 1e9:.1f}GB"
    )


def format_limit(logs: LogSummary, rates: Sequence[CoreRates]) -> Iterator[str]:
    limits = compute_limits(logs.sizes, logs.true_counts["row_count"], rates)
    flops, row_updates, byte_count = np.mean(rates, axis=0)
    yield (
        f"limit s: {format_values(limits)}; core: {flops / 1e9:.0f} GFLOP/s "
        f"(min {min(rates).flops / 1e9:.0f}) {row_updates / 1e6:.0f}M rows/s "
        f"{byte_count / 1e9:.1f}GB/s"
    )


def format_phases(
    measurement: Measurement, worker_cores: Sequence[int], service_cores: Sequence[int]
) -> Iterator[str]:
    """Each line sums the phases of its name. The client's two phases have one machine."""
    result, client, traces, samples, _ = measurement
    workers = [
        CoreStates(samples, core, [r for t in traces if t.worker_index == i for r in t.requests])
        for i, core in enumerate(worker_cores)
    ]
    submit_time = client.start_time + result["inspection_seconds"]
    phases = list_phases(traces, submit_time, len(workers))
    services = [CoreStates(samples, core, client.requests) for core in service_cores]

    def split_services(start_time: float, end_time: float) -> str:
        seconds = sum((core.count_seconds(start_time, end_time) for core in services), Counter())
        return format_values({s: 100 * n / seconds.total() for s, n in seconds.items()}, 4)

    yield f"inspection {result['inspection_seconds']:.1f} %: " + split_services(
        client.start_time, submit_time
    )
    yield f"phase 50% 90% last|% {' '.join(STATES)}|tail s"
    groups = defaultdict(list)
    for phase in phases:
        name = "pull" if phase.step in ("requests", "rows") else phase.step
        groups["evaluation" if phase.round_index == phases[-1].round_index else name].append(phase)
    for name, group in (groups | {"all": phases}).items():
        yield f"{name} {_format_group(group, workers)}"
    last_counts = Counter(phase.finish_times.argmax() for phase in groups["contribution"])
    yield (
        f"result {client.end_time - phases[-1].finish_times.max():.1f}; "
        f"most often last {[count for _, count in last_counts.most_common(3)]}; "
        f"store {split_services(submit_time, client.end_time)}"
    )


def _format_group(phases: Sequence[Phase], workers: Sequence[CoreStates]) -> str:
    seconds: Counter[str] = Counter()
    causes: Counter[str] = Counter()
    for phase in phases:
        seconds.update(split_phase(phase, workers))
        tail_seconds = phase.get_finish_time(1) - phase.get_finish_time(0.9)
        causes[find_tail_cause(phase, workers)] += tail_seconds
    times = (sum(p.get_finish_time(f) - p.start_time for p in phases) for f in (0.5, 0.9, 1))
    shares = (round(100 * seconds[state] / (seconds.total() or 1)) for state in STATES)
    return "|".join(
        [" ".join(f"{t:.1f}" for t in times), " ".join(map(str, shares)), format_values(causes, 3)]
    )


def format_cpu(measurement: Measurement) -> Iterator[str]:
    """`io` is what ran outside the thread pools: the event loop, HTTP and checksums."""
    result = measurement.result
    seconds: Counter[str] = Counter()
    for trace in measurement.workers:
        seconds["io"] += trace.cpu_seconds
        for _, activity, cpu_seconds in trace.computations:
            seconds[activity.removeprefix("compute ")] += cpu_seconds
            seconds["io"] -= cpu_seconds
    means = {name: total / result["worker_count"] for name, total in seconds.items()}
    yield f"cpu s/worker {sum(means.values()):.1f}: {format_values(means, 9)}"


def _get_kind(request: Request) -> str:
    if request.error == "ObjectNotFoundError":
        return "404"
    if request.method not in ("GET", "PUT") or request.error:
        return request.error or request.method
    return f"{request.method} {request.subject if request.subject in LARGE_SUBJECTS else 'other'}"


def format_requests(measurement: Measurement) -> Iterator[str]:
    """The workers' attempts. Hedging cancels the slower of two."""
    groups = defaultdict(list)
    for trace in measurement.workers:
        for request in trace.requests:
            groups[_get_kind(request)].append(request)
    yield "request count GB p50 p99 ms"
    for kind, requests in sorted(groups.items()):
        median, p99 = np.quantile(
            [1000 * (r.end_time - r.start_time) for r in requests], [0.5, 0.99]
        )
        gigabytes = sum(request.byte_count for request in requests) / 1e9
        yield f"{kind} {len(requests)} {gigabytes:.1f} {median:.0f} {p99:.0f}"
