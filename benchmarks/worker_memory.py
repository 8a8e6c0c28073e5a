"""Peak memory of the workers in jobs on the emulator, for two sizes of the input.

    python -m benchmarks.worker_memory DIRECTORY [--type linear] [--shard-count 8]

DIRECTORY keeps the generated logs between runs. Each file has 1M rows, or about 250 MB. Beyond
40 files, the input repeats them as hard links, which a worker reads like new files.
"""

import argparse
import os
import tempfile
from pathlib import Path

import scatterfit
from benchmarks.main_job import place_logs
from scatterfit.config.emulator import EmulatorConfig
from scatterfit.emulator.client import get_run_usage
from scatterfit.emulator.launcher import open_local_emulator

MAX_GENERATED_FILE_COUNT = 40


def create_parser():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--file-counts", type=int, nargs="+", default=[4, 40])
    parser.add_argument("--type", default="fm")
    parser.add_argument("--parameter-count", type=int, default=50_000_000)
    parser.add_argument("--shard-count", type=int, default=8)
    parser.add_argument("--worker-count", type=int)
    parser.add_argument("--round-count", type=int, default=12)
    parser.add_argument("--memory-mb", type=int, default=3008)
    parser.add_argument("--lifetime-seconds", type=int, default=900)
    parser.add_argument("--encoding", default="quantized")
    parser.add_argument("--warm-start", action="store_true", help="from a first, unmeasured run")
    return parser


def link_logs(source_directory, output_directory, file_count):
    for role, count in (("train", file_count), ("holdout", None)):
        (output_directory / role).mkdir(parents=True)
        paths = sorted((source_directory / role).iterdir())
        for index in range(count or len(paths)):
            os.link(paths[index % len(paths)], output_directory / role / f"part-{index:05}.tsv")
    return output_directory


def measure_job(arguments, file_count):
    """Return the peak MB of the busiest worker, and the job's result."""
    with (
        tempfile.TemporaryDirectory(dir=arguments.directory) as name,
        open_local_emulator(Path(name), EmulatorConfig()) as platform,
    ):
        logs = link_logs(arguments.directory, Path(name, "logs"), file_count)
        shard_count = arguments.shard_count
        worker_count = arguments.worker_count or shard_count
        job = {
            "data": place_logs(logs, Path(name), platform.store.buckets),
            "model": {"type": arguments.type, "parameter_count": arguments.parameter_count},
            "training": {
                "shard_count": shard_count,
                "round_count": arguments.round_count,
                "encoding": arguments.encoding,
            },
            "workers": {
                "count": worker_count,
                "memory_mb": arguments.memory_mb,
                "lifetime_seconds": arguments.lifetime_seconds,
            },
        }
        if arguments.warm_start:
            job["warm_start_run"] = scatterfit.train(job, platform=platform).run_id
        result = scatterfit.train(job, platform=platform)
        records = get_run_usage(platform, result.run_id).invocations
    return max(record.peak_rss_bytes for record in records) / 2**20, result


def main():
    arguments = create_parser().parse_args()
    if not arguments.directory.exists():
        row_count = 1_000_000 * MAX_GENERATED_FILE_COUNT
        scatterfit.generate_logs(arguments.directory, row_count, holdout_row_count=400_000)
    for file_count in arguments.file_counts:
        peak_mb, result = measure_job(arguments, file_count)
        print(
            f"{arguments.type}, {arguments.shard_count} shards, {arguments.worker_count or 'all'} "
            f"workers, {file_count}M rows: {peak_mb:.0f} MB, {result.wall_seconds:.1f} s, "
            f"{result.invocation_count} invocations, digest {result.model_digest[:8]}"
        )


if __name__ == "__main__":
    main()
