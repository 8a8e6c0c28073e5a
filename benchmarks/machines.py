"""What the full-size jobs share: a platform of several machines, and the record of a run."""

import argparse
import json
import os
import secrets
import statistics
import sys
import time
from collections import Counter
from functools import partial
from pathlib import Path

import msgspec
import numpy as np
import tomli_w
from isal import igzip
from msgspec.structs import replace

import scatterfit
from benchmarks.cold_start import list_start_seconds
from benchmarks.main_job import print_figures, read_round_seconds
from scatterfit.config.platform import FunctionConfig, PlatformConfig, StoreConfig
from scatterfit.core.concurrency import gather, run_coroutine
from scatterfit.emulator.auth import generate_credentials
from scatterfit.emulator.client import fetch_function_usage, get_run_usage
from scatterfit.emulator.daemon import write_platform_file
from scatterfit.platforms.selection import load_platform
from scatterfit.protocol.inputs import Inputs
from scatterfit.protocol.reports import read_reports
from scatterfit.service.connection import Connection
from scatterfit.service.operations import operate_on_run
from scatterfit.service.report.steps import compute_step_table, format_step_table
from scatterfit.service.submission.inspection_cache import CACHE_VARIABLE
from scatterfit.storage.interface import Location

HOST_TIMEOUT_SECONDS = 60


def create_parser(description, create_job):
    """Return a parser, the function that adds a command, and the two parsers that need a job."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("directory", type=Path, help="of the files that `configure` writes")
    parser.set_defaults(create_job=create_job)
    add_command = partial(_add_command, parser.add_subparsers(required=True))
    job_parsers = [add_command("job", print_job), add_command("run", run_job)]
    for job_parser in job_parsers:
        add = job_parser.add_argument
        for option in ("shard-count", "round-count", "worker-count", "memory-mb"):
            add(f"--{option}", type=int, help="default: the planner's choice")
        add("--lifetime-seconds", type=int, default=900)
        add("--tables", type=json.loads, default={}, help="further job tables as JSON")
    add("--results", type=Path, required=True, help="a JSON list, to which the result is added")
    add("--reports", type=Path, help="a gzip file for the time spans of all invocations")
    add("--host-count", type=int, default=1, help="wait for this many live function hosts")
    add("--warm", action="store_true", help="reuse the environments of the last such run")
    add_command("prune", delete_runs)
    return parser, add_command, job_parsers


def _add_command(commands, name, function):
    command = commands.add_parser(name, help=function.__doc__, description=function.__doc__)
    command.set_defaults(function=function)
    return command


def add_platform_options(parser):
    add = parser.add_argument
    add("--invoke-host", required=True)
    add("--run-hosts", nargs="+", required=True, help="one bucket for each mention")
    add("--log-hosts", nargs="+", required=True)
    add("--store-port", type=int, default=9000)
    add("--function-port", type=int, default=9001)
    add("--seed", type=int, required=True, help="of the logs")


def add_host_options(parser):
    parser.add_argument("--host", required=True)
    parser.add_argument("--emulator-directory", type=Path, required=True)


def write_platform(arguments):
    """Write platform.toml, and return the names of the log buckets. Existing credentials stay."""
    path = arguments.directory / "platform.toml"
    run_hosts, log_hosts = (
        {f"{prefix}-{index}": host for index, host in enumerate(hosts)}
        for prefix, hosts in (("run", arguments.run_hosts), ("log", arguments.log_hosts))
    )
    hosts = run_hosts | log_hosts
    endpoints = {bucket: f"http://{host}:{arguments.store_port}" for bucket, host in hosts.items()}
    platform = PlatformConfig(
        store=StoreConfig(
            buckets=tuple(run_hosts), endpoint=endpoints["run-0"], bucket_endpoints=endpoints
        ),
        function=FunctionConfig(
            endpoint=f"http://{arguments.invoke_host}:{arguments.function_port}"
        ),
        credentials=load_platform(path).credentials if path.exists() else generate_credentials(),
        is_emulated=True,
    )
    arguments.directory.mkdir(parents=True, exist_ok=True)
    write_platform_file(path, platform)
    return list(log_hosts)


def select_host_buckets(arguments, buckets):
    endpoints = load_platform(arguments.directory / "platform.toml").store.bucket_endpoints
    return [name for name in buckets if endpoints[name].startswith(f"http://{arguments.host}:")]


def complete_job(arguments):
    """Return the job with the options applied. A null in `--tables` removes its key."""
    job = arguments.create_job(arguments)
    options = {
        "training": {"shard_count": arguments.shard_count, "round_count": arguments.round_count},
        "workers": {
            "count": arguments.worker_count,
            "memory_mb": arguments.memory_mb,
            "lifetime_seconds": arguments.lifetime_seconds,
        },
    }
    for name in options | arguments.tables:
        table = job.get(name, {}) | _omit_none_values(options.get(name, {}))
        job[name] = _omit_none_values(table | arguments.tables.get(name, {}))
    return job


def _omit_none_values(table):
    return {key: value for key, value in table.items() if value is not None}


def print_job(arguments):
    """Print the job file, for `scatterfit reference` and `scatterfit train`."""
    print(tomli_w.dumps(complete_job(arguments)))


def wait_for_hosts(platform, host_count):
    deadline = time.monotonic() + HOST_TIMEOUT_SECONDS
    while True:
        usage = fetch_function_usage(platform.function.endpoint, platform.credentials, "none")
        if len(usage.host_utilizations) >= host_count:
            return usage.host_utilizations
        if time.monotonic() > deadline:
            sys.exit(f"expected {host_count} live hosts, got {sorted(usage.host_utilizations)}")
        time.sleep(0.5)


async def read_measurements(connection, run):
    round_seconds = []
    await run.find_latest_commit()
    if run.is_finished():
        round_seconds = await read_round_seconds(connection, run)
    return run.spec, await read_reports(run), round_seconds


def print_progress(start_time, printed_versions, status):
    if status.version not in printed_versions:
        printed_versions.add(status.version)
        print(f"{time.time() - start_time:.1f} s: version {status.version}", file=sys.stderr)


def run_job(arguments):
    """Run the job, print where its time went, and append its result to a file."""
    platform = load_platform(arguments.directory / "platform.toml")
    if not arguments.warm:  # A new function has no warm environment.
        name = f"calder-{secrets.token_hex(4)}"
        platform = replace(platform, function=replace(platform.function, name=name))
    wait_for_hosts(platform, arguments.host_count)
    os.environ[CACHE_VARIABLE] = ""  # Every run includes its inspection.
    start_time = time.time()
    on_progress = partial(print_progress, start_time, set())
    result = scatterfit.train(complete_job(arguments), platform=platform, on_progress=on_progress)
    spec, reports, round_seconds = operate_on_run(result.run_id, platform, read_measurements)
    files = msgspec.json.decode(spec.inputs, type=Inputs).train.files
    usage = get_run_usage(platform, result.run_id)
    first_rows, _ = list_start_seconds(reports, usage.invocations, spec.job.workers.count)
    fields = json.loads(result.encode_json()) | {
        "input_format": arguments.input_format,
        "parameter_count": spec.job.model.parameter_count,
        "fleet": str(arguments.worker_count or arguments.shard_count or arguments.fleet),
        "input_bytes": sum(file.size for file in files),
        "worker_count": spec.job.workers.count,
        "shard_count": spec.shard_count,
        "memory_mb": spec.job.workers.memory_mb,
        "lifetime_seconds": spec.job.workers.lifetime_seconds,
        "inspection_seconds": round(spec.submit_time - start_time, 3),
        "round_seconds": [round(seconds, 3) for seconds in round_seconds],
        # From the invocation, so with the platform's delay: the minimum, quartiles and maximum.
        "first_row_seconds": np.quantile(first_rows or [0], np.linspace(0, 1, 5)).round(2).tolist(),
        "invocation_outcomes": Counter(record.outcome for record in usage.invocations),
        "cpu_seconds": round(sum(record.cpu_seconds for record in usage.invocations), 1),
        "peak_memory_mb": max(record.peak_rss_bytes for record in usage.invocations) >> 20,
    }
    results = json.loads(arguments.results.read_text()) if arguments.results.exists() else []
    arguments.results.write_text(json.dumps([*results, fields], indent=2) + "\n")
    if arguments.reports:
        records = {"reports": reports, "invocations": usage.invocations}
        arguments.reports.write_bytes(igzip.compress(msgspec.json.encode(records)))
    print(format_step_table(compute_step_table(reports), fields["worker_count"]))
    print({key: value for key, value in fields.items() if key not in result.get_fields()})
    print_invocations(usage.invocations, spec.submit_time, wait_for_hosts(platform, 0))
    print_figures(result, usage, round_seconds)
    sys.exit(result.exit_status)


def print_invocations(records, submit_time, host_utilizations):
    cpu_seconds = [record.cpu_seconds for record in records]
    print(
        f"invocations: {dict(Counter(record.outcome for record in records))}, "
        f"{sum(record.is_cold_start for record in records)} cold, "
        f"the last started after {max(r.start_time for r in records) - submit_time:.1f} s; "
        f"CPU seconds: median {statistics.median(cpu_seconds):.1f}, max {max(cpu_seconds):.1f}; "
        f"busiest host server {max(host_utilizations.values(), default=0):.0%}"
    )


def delete_runs(arguments):
    """Delete every object in the run buckets. No run may be in progress."""
    platform = load_platform(arguments.directory / "platform.toml")
    if count := fetch_function_usage(
        platform.function.endpoint, platform.credentials
    ).running_count:
        sys.exit(f"{count} invocations are running: cancel their run or wait")
    client = Connection(platform).client

    async def empty_bucket(bucket):
        objects = await client.list_objects(Location(bucket, ""))
        await client.delete(Location(bucket, info.key) for info in objects)
        return sum(info.size for info in objects)

    sizes = run_coroutine(gather(map(empty_bucket, platform.store.buckets)))
    print(f"deleted {sum(sizes) / 1e9:.2f} GB")
