"""The Calder job on several machines. docs/guides/several-machines.md has the commands."""

import argparse
import json
import secrets
import statistics
import sys
import time
from collections import Counter
from pathlib import Path

import msgspec
import numpy as np
import tomli_w
from msgspec.structs import replace

import scatterfit
from benchmarks.calder_logs import SUFFIXES, LogLayout, estimate_row_count, generate_bucket
from benchmarks.cold_start import list_start_seconds
from benchmarks.main_job import print_figures, read_round_seconds
from scatterfit.config.platform import FunctionConfig, PlatformConfig, StoreConfig
from scatterfit.core.concurrency import gather, run_coroutine
from scatterfit.emulator.auth import generate_credentials
from scatterfit.emulator.client import fetch_function_usage, get_run_usage
from scatterfit.emulator.daemon import STORE_DIRECTORY_NAME, write_platform_file
from scatterfit.platforms.selection import load_platform
from scatterfit.protocol.inputs import Inputs
from scatterfit.protocol.reports import read_reports
from scatterfit.service.connection import Connection
from scatterfit.service.operations import operate_on_run
from scatterfit.service.report.steps import compute_step_table, format_step_table
from scatterfit.storage.interface import Location

HOST_TIMEOUT_SECONDS = 60


def create_parser():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="of the files that `configure` writes")
    commands = parser.add_subparsers(required=True)

    def add_command(name, function):
        command = commands.add_parser(name, help=function.__doc__, description=function.__doc__)
        command.set_defaults(function=function)
        return command.add_argument

    add = add_command("configure", write_configuration)
    add("--invoke-host", required=True)
    add("--run-hosts", nargs="+", required=True, help="one bucket for each mention")
    add("--log-hosts", nargs="+", required=True)
    add("--store-port", type=int, default=9000)
    add("--function-port", type=int, default=9001)
    add("--seed", type=int, required=True, help="of the logs")
    add("--input-gb", type=float, default=400)
    add("--holdout-row-count", type=int, default=2_000_000)
    add("--file-row-count", type=int, default=400_000)
    add = add_command("generate", generate_share)
    add("--host", required=True)
    add("--emulator-directory", type=Path, required=True)
    for name, function in (("job", print_job), ("run", run_job)):
        add = add_command(name, function)
        add("--input-format", choices=SUFFIXES, default="parquet")
        add("--parameter-count", type=int, default=50_000_000)
        for option in ("shard-count", "round-count", "worker-count", "memory-mb"):
            add(f"--{option}", type=int, help="default: the planner's choice")
        add("--lifetime-seconds", type=int, default=900)
        add("--input-fraction", type=float, default=1.0, help="use only the first files")
        add("--tables", type=json.loads, default={}, help="further job tables as JSON")
    add("--results", type=Path, required=True, help="a JSON list, to which the result is added")
    add("--host-count", type=int, default=1, help="wait for this many live function hosts")
    add("--warm", action="store_true", help="reuse the environments of the last such run")
    add_command("prune", delete_runs)
    return parser


def load_layout(directory):
    return msgspec.json.decode((directory / "logs.json").read_bytes(), type=LogLayout)


def write_configuration(arguments):
    """Write platform.toml and logs.json. Existing credentials stay."""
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
    layout = LogLayout(
        seed=arguments.seed,
        row_count=estimate_row_count(arguments.seed, arguments.input_gb * 1e9),
        holdout_row_count=arguments.holdout_row_count,
        file_row_count=arguments.file_row_count,
        buckets=list(log_hosts),
    )
    arguments.directory.mkdir(parents=True, exist_ok=True)
    write_platform_file(path, platform)
    (arguments.directory / "logs.json").write_bytes(msgspec.json.encode(layout))
    print(f"{layout.row_count:,} rows in {len(layout.list_files(False)):,} files")


def generate_share(arguments):
    """Write this machine's missing logs into its buckets, and load them into the page cache."""
    layout = load_layout(arguments.directory)
    endpoints = load_platform(arguments.directory / "platform.toml").store.bucket_endpoints
    for bucket in layout.buckets:
        if endpoints[bucket].startswith(f"http://{arguments.host}:"):
            start_time = time.monotonic()
            directory = arguments.emulator_directory / STORE_DIRECTORY_NAME
            byte_count = generate_bucket(layout, directory, bucket)
            print(f"{bucket}: {byte_count / 1e9:.2f} GB in {time.monotonic() - start_time:.0f} s")


def create_job(arguments):
    layout = load_layout(arguments.directory)
    suffix = SUFFIXES[arguments.input_format]
    train, holdout = (
        [f"s3://{file.bucket}/{file.stem}{suffix}" for file in layout.list_files(is_holdout)]
        for is_holdout in (False, True)
    )
    tables = {
        "data": {"train": train[: round(len(train) * arguments.input_fraction)]},
        "model": {"parameter_count": arguments.parameter_count},
        "training": {"shard_count": arguments.shard_count, "round_count": arguments.round_count},
        "workers": {
            "count": arguments.worker_count,
            "memory_mb": arguments.memory_mb,
            "lifetime_seconds": arguments.lifetime_seconds,
        },
    }
    tables["data"]["holdout"] = holdout
    job = {"name": "calder"}
    for name in {**tables, **arguments.tables}:
        table = tables.get(name, {}) | arguments.tables.get(name, {})
        job[name] = {key: value for key, value in table.items() if value is not None}
    return job


def print_job(arguments):
    """Print the job file, for `scatterfit reference` and `scatterfit train`."""
    print(tomli_w.dumps(create_job(arguments)))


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


def run_job(arguments):
    """Run the job, print where its time went, and append its result to a file."""
    platform = load_platform(arguments.directory / "platform.toml")
    if not arguments.warm:  # A new function has no warm environment.
        name = f"calder-{secrets.token_hex(4)}"
        platform = replace(platform, function=replace(platform.function, name=name))
    wait_for_hosts(platform, arguments.host_count)
    start_time = time.time()
    result = scatterfit.train(create_job(arguments), platform=platform)
    spec, reports, round_seconds = operate_on_run(result.run_id, platform, read_measurements)
    files = msgspec.json.decode(spec.inputs, type=Inputs).train.files
    usage = get_run_usage(platform, result.run_id)
    first_rows, _ = list_start_seconds(reports, usage.invocations, spec.job.workers.count)
    fields = json.loads(result.encode_json()) | {
        "input_format": arguments.input_format,
        "fleet": str(arguments.worker_count or "planned"),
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


if __name__ == "__main__":
    parsed_arguments = create_parser().parse_args()
    parsed_arguments.function(parsed_arguments)
