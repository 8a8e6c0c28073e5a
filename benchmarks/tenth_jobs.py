"""The fortnight job and the Calder job at a tenth of their size, on one machine's emulator.

    python -m benchmarks.tenth_jobs write DIRECTORY --seed 1
    python -m benchmarks.tenth_jobs fortnight DIRECTORY
    python -m benchmarks.tenth_jobs calder DIRECTORY

The logs take about 50 GB, and should be in memory. Each job has default settings, and prints one
line. The script also runs in a checkout of release 4f0fb5a4, so that both can train alternately.
"""

import argparse
import json
import tempfile
import tomllib
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import scatterfit
from benchmarks.calder_logs import encode_text
from benchmarks.fortnight_logs import write_share
from scatterfit.config.emulator import EmulatorConfig
from scatterfit.core.concurrency import get_core_count
from scatterfit.emulator.launcher import open_local_emulator
from scatterfit.emulator.store import link_file
from scatterfit.storage.interface import Location
from scatterfit.synthetic.logs import CHUNK_ROW_COUNT, Workload, generate_text
from scatterfit.synthetic.streams.example_job import JOB_TEXT
from scatterfit.synthetic.streams.workload import StreamWorkload

FORTNIGHT_ROW_COUNT = 5_000_000_000
CALDER_ROW_COUNT = 1_680_000_000
CALDER_FILE_ROW_COUNT = 400_000
HOLDOUT_ROW_COUNT = 2_000_000
WRITER_PROCESS_COUNT = 8


def write_calder_file(directory, seed, total_row_count, is_holdout, first_row):
    end = min(first_row + CALDER_FILE_ROW_COUNT, total_row_count)
    text = b"".join(
        generate_text(
            Workload(seed=seed), row, min(CHUNK_ROW_COUNT, end - row), total_row_count, is_holdout
        )
        for row in range(first_row, end, CHUNK_ROW_COUNT)
    )
    path = directory / ("holdout" if is_holdout else "train") / f"{first_row:011}.parquet"
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(encode_text(text, "parquet"))


def write_stream_share(directory, workload, holdout_row_count, index):
    return write_share(workload, directory, holdout_row_count, index, WRITER_PROCESS_COUNT)


def write_logs(arguments):
    """Also store the generator's counts of the fortnight job."""
    holdout_row_count = min(HOLDOUT_ROW_COUNT, round(arguments.scale * FORTNIGHT_ROW_COUNT / 10))
    row_count = round(arguments.scale * FORTNIGHT_ROW_COUNT)
    directory = arguments.directory / "fortnight"
    directory.mkdir(parents=True)
    workload = StreamWorkload(row_count=row_count, seed=arguments.seed)
    with ProcessPoolExecutor(WRITER_PROCESS_COUNT) as executor:
        write_part = partial(write_stream_share, directory, workload, holdout_row_count)
        shares = list(executor.map(write_part, range(WRITER_PROCESS_COUNT)))
    counts = {name: sum(share[name] for share in shares) for name in shares[0]}
    (arguments.directory / "counts.json").write_text(json.dumps(counts))
    sizes = {False: round(arguments.scale * CALDER_ROW_COUNT), True: holdout_row_count}
    with ProcessPoolExecutor(get_core_count()) as executor:
        for is_holdout, size in sizes.items():
            calder = arguments.directory / "calder"
            write_file = partial(write_calder_file, calder, arguments.seed, size, is_holdout)
            list(executor.map(write_file, range(0, size, CALDER_FILE_ROW_COUNT)))


def place_files(directory, name, store_directory, buckets):
    """Link the file or the files `name` into alternating buckets, and return their URLs."""
    source = directory / name
    paths = [source] if source.is_file() else sorted(filter(Path.is_file, source.rglob("*")))
    for index, path in enumerate(paths):
        key = f"logs/{path.relative_to(directory)}"
        link_file(store_directory, Location(buckets[index % len(buckets)], key), path)
    return [f"s3://{bucket}/logs/{name}" for bucket in buckets[: len(paths)]]


def create_job(arguments, place_input):
    if arguments.command == "calder":
        data = {role: place_input(role) for role in ("train", "holdout")}
        return {"data": data, "model": {"parameter_count": 50_000_000}}
    job = tomllib.loads(JOB_TEXT)
    job["data"] |= {"train": place_input("impressions"), "holdout": place_input("holdout.parquet")}
    for events in job["data"]["events"].values():
        events["input"] = place_input(Path(events["input"]).name)
    job["model"]["parameter_count"] = round(arguments.scale * 1_000_000_000)
    return job


def compare_counts(result, directory):
    counts = {name: label.positive_count for name, label in result.labels.items()}
    counts |= {"row_count": result.row_count, "duplicate_row_count": result.duplicate_row_count}
    expected = json.loads((directory / "counts.json").read_text())
    return "exact counts" if counts == expected else f"counts {counts} instead of {expected}"


def describe_result(result):
    training, workers, cost = (
        result.settings["training"],
        result.settings["workers"],
        result.cost_usd,
    )
    metrics = [label.metrics for label in (result.labels or {}).values()]
    return (
        f"{result.state}, {result.total_seconds:.1f} s (run {result.wall_seconds:.1f}), "
        f"${cost.total:.4f} (functions {cost.functions:.4f}, requests {cost.requests:.4f}), "
        f"{training['shard_count']} shards, {training['round_count']} rounds, "
        f"rate {training['negative_sampling_rate']}, {workers['count']} workers of "
        f"{workers['memory_mb']} MB, peak {result.peak_memory_mb:.0f} MB, "
        f"{result.invocation_count} invocations, {result.row_count} rows, loss/NE/calibration "
        + " ".join(
            f"{m.log_loss:.6f}/{m.normalized_entropy:.5f}/{m.calibration:.4f}" for m in metrics
        )
        + f", digest {result.model_digest[:8]}"
    )


def train_job(arguments):
    logs = arguments.directory / arguments.command
    with (
        tempfile.TemporaryDirectory(dir=arguments.directory) as name,
        open_local_emulator(Path(name), EmulatorConfig()) as platform,
    ):
        buckets = list(platform.store.buckets)
        place_input = partial(
            place_files, logs, store_directory=Path(name, "store"), buckets=buckets
        )
        job = create_job(arguments, place_input)
        if arguments.rate:
            job["training"] = {"negative_sampling_rate": arguments.rate}
        result = scatterfit.train(job, platform=platform)
    line = f"{arguments.command}: {describe_result(result)}"
    is_fortnight = arguments.command == "fortnight"
    print(f"{line}, {compare_counts(result, arguments.directory)}" if is_fortnight else line)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", choices=("write", "fortnight", "calder"))
    parser.add_argument("directory", type=lambda text: Path(text).resolve())
    parser.add_argument("--scale", type=float, default=0.1)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--rate", type=float, help="training.negative_sampling_rate")
    arguments = parser.parse_args()
    (write_logs if arguments.command == "write" else train_job)(arguments)


if __name__ == "__main__":
    main()
