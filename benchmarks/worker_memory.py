"""Peak memory of the workers in jobs on the emulator, for two sizes of the input.

    python -m benchmarks.worker_memory DIRECTORY [--type linear] [--shard-count 8]

DIRECTORY keeps the generated logs between runs. Each file has 1M rows, or about 250 MB.
"""

import argparse
import tempfile
from pathlib import Path

import scatterfit
from benchmarks.main_job import place_logs
from scatterfit.config.emulator import EmulatorConfig
from scatterfit.emulator.client import get_run_usage
from scatterfit.emulator.launcher import open_local_emulator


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
    return parser


def measure_job(arguments, file_count):
    """Return the peak MB of the busiest worker, and the job's result."""
    with (
        tempfile.TemporaryDirectory() as name,
        open_local_emulator(Path(name), EmulatorConfig()) as platform,
    ):
        urls = place_logs(arguments.directory, Path(name), platform.store.buckets)
        shard_count = arguments.shard_count
        worker_count = arguments.worker_count or shard_count
        job = {
            "data": {**urls, "train": urls["train"][:file_count]},
            "model": {"type": arguments.type, "parameter_count": arguments.parameter_count},
            "training": {"shard_count": shard_count, "round_count": arguments.round_count},
            "workers": {"count": worker_count, "memory_mb": arguments.memory_mb},
        }
        result = scatterfit.train(job, platform=platform)
        records = get_run_usage(platform, result.run_id).invocations
    return max(record.peak_rss_bytes for record in records) / 2**20, result


def main():
    arguments = create_parser().parse_args()
    if not arguments.directory.exists():
        row_count = 1_000_000 * max(arguments.file_counts)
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
