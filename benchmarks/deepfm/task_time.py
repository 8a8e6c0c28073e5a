"""The CPU time per row of one task on a working set: key lookup, training and encoding.

    export NUMBA_CPU_NAME=x86-64-v3 NUMBA_CPU_FEATURES=+avx2
    python -m benchmarks.deepfm.task_time --type deepfm --workload wide --baseline CHECKOUT

The rows are those of a stream of 1 billion impressions, and the table has 1 billion parameters.
`fortnight` has the stream's 20 fields. `wide` adds 66 crosses and 3 lists of about five elements.
A pilot run on other rows first trains the model, since the time depends on the share of active
units. The script uses only the interface of a model, so it also runs with the package of an
earlier release. The digest must not depend on the CPU.
"""

import argparse
import os
import subprocess
import sys
import time
from dataclasses import replace
from pathlib import Path

import numpy as np
import xxhash

from benchmarks.deepfm import labelled_stream
from scatterfit.config.data import DataConfig
from scatterfit.config.model import ModelConfig, TrainingConfig
from scatterfit.core.grid import create_grid
from scatterfit.core.memory import retain_freed_memory
from scatterfit.core.rows import HeadSummary, InputSummary, RowBatch
from scatterfit.data.inspection.profiling import subsample_rows
from scatterfit.data.inspection.row_overlap import measure_overlap
from scatterfit.data.labels.flags import finish_labels
from scatterfit.models.embeddings.sliced_version import SlicedVersion
from scatterfit.models.factory import create_model
from scatterfit.models.interface.defaults import resolve_model
from scatterfit.synthetic.streams import row_kernels
from scatterfit.synthetic.streams.timeline import compute_times
from scatterfit.synthetic.streams.workload import StreamWorkload

STREAM_ROW_COUNT = 1_000_000_000
BATCH_ROW_COUNT = 8192
SHARD_COUNT = 16
ROUND_COUNT = 96
WIDE_FIELD_COUNT = 86
LIST_COUNT = 3
TWO_HEADS = DataConfig(
    train=(),
    numeric_field_count=0,
    categorical_field_count=row_kernels.FEATURE_COUNT,
    label=("clicked", "converted"),
    conditional_labels={"converted": "clicked"},
)


def generate_batches(indices: np.ndarray, arguments: argparse.Namespace) -> list[RowBatch]:
    workload = StreamWorkload(row_count=STREAM_ROW_COUNT, seed=arguments.seed)

    def sample_features(part: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        times = compute_times(workload, part)
        return times, row_kernels.sample_features(workload.seed, STREAM_ROW_COUNT, part, times)

    columns = sample_features(np.arange(100_000))[1][:, labelled_stream.NUMERIC_FIELDS]
    boundaries = np.quantile(columns, np.arange(1, 32) / 32, axis=0).T
    bins = np.uint8([row.searchsorted(range(50_000)) for row in boundaries])
    batches = []
    for start in range(0, len(indices), BATCH_ROW_COUNT):
        part = indices[start : start + BATCH_ROW_COUNT]
        times, values = sample_features(part)
        outcomes = row_kernels.sample_outcomes(workload.seed, part, times, values)[1]
        flags = outcomes.T.astype(np.uint8, "C")
        batch = RowBatch(np.float32(flags[:, 0]), labelled_stream.hash_values(values, bins))
        if arguments.type == "deepfm":
            batch = finish_labels(replace(batch, label_flags=flags), TWO_HEADS, None)
        batches.append(widen_batch(batch, part[0]) if arguments.workload == "wide" else batch)
    return batches


def widen_batch(batch: RowBatch, seed: int) -> RowBatch:
    """Add fields of 16 to 65,536 values, each derived from two others, and lists of Zipf ids."""
    field_count = batch.hashes.shape[1]
    fields = np.arange(field_count, WIDE_FIELD_COUNT, dtype=np.uint32)
    first = batch.hashes[:, fields % field_count]
    second = batch.hashes[:, (fields + fields // field_count) % field_count]
    values = (first + (second & 1)) * (2 * fields + 1) >> 28 - fields % 13
    hashes = np.hstack([batch.hashes, (values + (fields << 16)) * np.uint32(0x9E3779B1)])
    random = np.random.default_rng(seed)
    lengths = random.poisson(5, (batch.row_count, LIST_COUNT)).astype(np.int32)
    elements = np.uint32(random.zipf(1.2, lengths.sum()) % 2**22) * np.uint32(0x85EBCA6B)
    hashes = np.ascontiguousarray(hashes)
    return replace(batch, hashes=hashes, list_lengths=lengths, list_hashes=elements)


def summarize_batches(batches: list[RowBatch]) -> InputSummary:
    first = batches[0]
    rate = float(np.mean([batch.labels.mean() for batch in batches]))
    list_count = 0 if first.list_lengths is None else LIST_COUNT
    heads = (HeadSummary(rate, 1.0), HeadSummary(0.1, rate))
    has_heads = first.label_flags is not None
    return InputSummary(
        first.hashes.shape[1],
        numeric_count=0,
        row_count=STREAM_ROW_COUNT,
        positive_rate=rate,
        list_count=list_count,
        mean_list_value_count=5.0 * list_count,
        heads=heads if has_heads else (),
        conditional_label_indices=(1,) if has_heads else (),
        overlap=measure_overlap(subsample_rows(first)),
    )


def train_pilot(arguments: argparse.Namespace) -> tuple[SlicedVersion, list]:
    """Return version 1 and its history."""
    count = arguments.pilot_row_count
    indices = STREAM_ROW_COUNT // count * np.random.default_rng(0).permutation(count)
    batches = generate_batches(indices, arguments)
    summary = summarize_batches(batches)
    configs = resolve_model(
        ModelConfig(type=arguments.type, parameter_count=arguments.parameter_count),
        TrainingConfig(
            shard_count=SHARD_COUNT, round_count=ROUND_COUNT, negative_sampling_rate=1.0
        ),
        summary,
    )
    model = create_model(*configs, summary, create_grid(SHARD_COUNT))
    contribution = SlicedVersion(model, []).create_working_set(batches).train_shard(batches, 0, [])
    history = [contribution.statistics]
    slices = []
    for index, section in enumerate(contribution.sections):
        state, _ = model.merge_slice(index, None, [section], history)
        slices.append(bytes(model.pack_state(index, state).parameters))
    return SlicedVersion(model, slices), history


def time_task(version: SlicedVersion, history: list, batches: list[RowBatch]) -> tuple[float, str]:
    """Return the CPU seconds of all threads, and the digest of the contribution."""
    working_set = version.create_working_set(batches)
    start_time = time.process_time()
    contribution = working_set.train_shard(batches, 1, history)
    seconds = time.process_time() - start_time
    return seconds, xxhash.xxh3_64_hexdigest(b"".join(map(bytes, contribution.sections)))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--type", choices=["deepfm", "fm"], default="deepfm")
    parser.add_argument("--workload", choices=["fortnight", "wide"], default="fortnight")
    parser.add_argument("--row-count", type=int, default=1_440_000)
    parser.add_argument("--pilot-row-count", type=int, default=3_000_000)
    parser.add_argument("--parameter-count", type=int, default=1_000_000_000)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--repeat-count", type=int, default=5)
    parser.add_argument("--baseline", type=Path, help="a checkout with a .venv to alternate with")
    parser.add_argument("--is-baseline", action="store_true", help=argparse.SUPPRESS)
    return parser.parse_args()


def start_baseline(checkout: Path) -> subprocess.Popen:
    """Return a process that prints the result of one task for each line of its input."""
    return subprocess.Popen(
        [checkout / ".venv/bin/python", __file__, *sys.argv[1:], "--is-baseline"],
        env=os.environ | {"PYTHONPATH": f"{checkout}/src:{Path.cwd()}"},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
        bufsize=1,
    )


def main() -> None:
    arguments = parse_arguments()
    retain_freed_memory()  # As in a worker.
    version, history = train_pilot(arguments)
    batches = generate_batches(STREAM_ROW_COUNT // 2 + np.arange(arguments.row_count), arguments)
    time_task(version, history, batches[:1])  # Loads the remaining kernels.
    if arguments.is_baseline:
        for _ in sys.stdin:
            print(time_task(version, history, batches)[0], flush=True)
        return
    baseline = start_baseline(arguments.baseline) if arguments.baseline else None
    times, baseline_times, digests = [], [], set()
    for _ in range(arguments.repeat_count):
        if baseline:
            print(file=baseline.stdin)
            baseline_times.append(1e9 * float(baseline.stdout.readline()) / arguments.row_count)
        seconds, digest = time_task(version, history, batches)
        times.append(1e9 * seconds / arguments.row_count)
        digests.add(digest)
    print("digest", *digests)
    print(f"median {np.median(times):.0f} ns per row of", *map(round, times))
    if baseline:
        baseline.communicate()
        print(f"baseline {np.median(baseline_times):.0f} of", *map(round, baseline_times))
        low, median, high = np.quantile(np.divide(times, baseline_times), [0, 0.5, 1])
        print(f"ratio {median:.2f} ({low:.2f} to {high:.2f})")


if __name__ == "__main__":
    main()
