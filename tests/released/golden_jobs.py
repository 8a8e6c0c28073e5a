"""The jobs whose results `golden_results.json` pins. Run as a script, it prints their results.

The results are those of kernel version 8. A deliberate change of the bits raises `KERNEL_VERSION`.
"""

import json
import tempfile
from pathlib import Path
from random import Random
from typing import NamedTuple
from unittest import mock

from msgspec.structs import replace

import scatterfit
from scatterfit import reference
from scatterfit.data.features.columns import get_features
from scatterfit.service.submission import freezing

ROW_COUNT = 6000
NUMERIC_FIELD_COUNT = 2
CARDINALITIES = {
    "default": (3, 10, 40, 200, 5000, 10**6),
    # A round changes more hash buckets than a delta may hold.
    "wide": (3, 10, *[10**9] * 100),
    # The click rate jumps in the last rows, so the last round's logit shift reaches its limit.
    "jumping": (3, 10, 40),
}
# A quarter of the rows are clicks, so these lie between and above the merge rule's click counts.
MEDIUM_ROW_COUNT = 4_000_000
LARGE_ROW_COUNT = 1_680_000_000
# Above 2**17 hash buckets, payloads omit rows and values are bfloat16.
SPARSIFIED_FM = {"type": "fm", "parameter_count": 2_000_000}
SPARSIFIED_LINEAR = {"type": "linear", "parameter_count": 250_000}
FM = {"type": "fm", "parameter_count": 40_000}
LINEAR = {"type": "linear", "parameter_count": 5000}
DEEPFM = {"type": "deepfm", "parameter_count": 40_000}
DCN = {"type": "dcn", "parameter_count": 40_000}


class GoldenJob(NamedTuple):
    model: dict
    training: dict
    reported_row_count: int | None = None
    """Replaces the row count in the model's input summary, which selects the merge constants."""
    log_name: str = "default"


HASHED_JOBS = {
    f"{model['type']}-{encoding}-{scale}": GoldenJob(
        model, {"shard_count": 4, "encoding": encoding}, row_count
    )
    for model in (FM, LINEAR)
    for encoding in ("quantized", "float32")
    for scale, row_count in (
        ("small", None),
        ("medium", MEDIUM_ROW_COUNT),
        ("large", LARGE_ROW_COUNT),
    )
} | {
    "fm-sequential": GoldenJob(FM, {"shard_count": 1}),
    "linear-sequential": GoldenJob(LINEAR, {"shard_count": 1}),
    "fm-sequential-sparsified": GoldenJob(SPARSIFIED_FM, {"shard_count": 1, "round_count": 3}),
    "fm-sparsified": GoldenJob(SPARSIFIED_FM, {"shard_count": 3}, LARGE_ROW_COUNT),
    "fm-sparsified-float32": GoldenJob(SPARSIFIED_FM, {"shard_count": 3, "encoding": "float32"}),
    "linear-sparsified": GoldenJob(SPARSIFIED_LINEAR, {"shard_count": 3}, LARGE_ROW_COUNT),
    "fm-two-levels": GoldenJob(FM, {"shard_count": 49, "round_count": 6}, LARGE_ROW_COUNT),
    "linear-two-levels": GoldenJob(
        LINEAR, {"shard_count": 49, "round_count": 6, "encoding": "float32"}
    ),
    "linear-limited-delta": GoldenJob(
        {"type": "linear", "parameter_count": 700_000},
        {"shard_count": 2, "round_count": 2},
        LARGE_ROW_COUNT,
        "wide",
    ),
    "linear-limited-shift": GoldenJob(
        LINEAR, {"shard_count": 4, "divergence_check_fraction": 0}, log_name="jumping"
    ),
    "fm-few-rounds": GoldenJob(FM, {"shard_count": 4, "round_count": 3}),
    "fm-equal-schedule": GoldenJob(FM, {"shard_count": 4, "schedule": "equal", "seed": 7}),
    "fm-epochs": GoldenJob(FM, {"shard_count": 4, "epoch_count": 2}),
    "fm-regularized": GoldenJob(FM, {"shard_count": 4, "l2_regularization": 0.001}),
    "fm-negative-sampling": GoldenJob(FM, {"shard_count": 4, "negative_sampling_rate": 0.5}),
    "linear-sequential-negative-sampling": GoldenJob(
        LINEAR, {"shard_count": 1, "negative_sampling_rate": 0.5, "epoch_count": 2}
    ),
    "deepfm-sequential": GoldenJob(DEEPFM, {"shard_count": 1}),
    "deepfm-float32": GoldenJob(DEEPFM, {"shard_count": 4, "encoding": "float32"}),
    "deepfm-sparsified": GoldenJob(
        SPARSIFIED_FM | {"type": "deepfm"}, {"shard_count": 3, "pilot_fraction": 0.1}
    ),
}
TORCH_JOBS = {
    "dcn-sequential": GoldenJob(DCN, {"shard_count": 1, "round_count": 4}),
    "dcn-quantized": GoldenJob(DCN, {"shard_count": 4, "round_count": 12}),
    "dcn-float32": GoldenJob(DCN, {"shard_count": 4, "round_count": 20, "encoding": "float32"}),
    "torch-float32": GoldenJob(
        {"type": "torch", "builder": "tests.released.builder:build_model"},
        {"shard_count": 4, "round_count": 12, "encoding": "float32"},
    ),
}


def write_logs(directory):
    for log_name in CARDINALITIES:
        (directory / log_name).mkdir()
        write_log(directory / log_name, log_name)


def write_log(directory, log_name):
    """Write rows that depend only on `Random.random`, whose sequence Python guarantees."""
    draw = Random(0).random
    for name, row_count in (("train.tsv", ROW_COUNT), ("holdout.tsv", 1000)):
        lines = []
        for row_index in range(row_count):
            numbers = [int(1000 * draw() * draw()) for _ in range(NUMERIC_FIELD_COUNT)]
            keys = [int(cardinality * draw() * draw()) for cardinality in CARDINALITIES[log_name]]
            probability = 0.03 + 0.2 * (numbers[0] > 300) + 0.3 * (keys[0] % 2 == keys[1] % 2)
            probability += 0.4 * (log_name == "jumping" and row_index > 0.85 * ROW_COUNT)
            cells = [int(draw() < probability), *numbers, *(f"{key:08x}" for key in keys)]
            lines.append("\t".join(map(str, cells)) + "\n")
        (directory / name).write_text("".join(lines))


def pin_feature_version_1():
    """Return a context in which jobs have the feature spec of release 0.1.0."""
    inspect_inputs = freezing.inspect_inputs

    def inspect_version_1_inputs(job, *arguments):
        data = replace(job.data, features=get_features(job.data))
        return inspect_inputs(replace(job, data=data), *arguments)

    return mock.patch.object(freezing, "inspect_inputs", inspect_version_1_inputs)


def train_golden_job(directory, golden_job):
    """Return the result of the reference run on the logs that `write_logs` wrote."""
    create_model = reference.create_model

    def create_model_for_reported_rows(model, training, summary, *arguments):
        summary = replace(summary, row_count=golden_job.reported_row_count or summary.row_count)
        return create_model(model, training, summary, *arguments)

    data = {
        "train": str(directory / golden_job.log_name / "train.tsv"),
        "holdout": str(directory / golden_job.log_name / "holdout.tsv"),
        "numeric_field_count": NUMERIC_FIELD_COUNT,
        "categorical_field_count": len(CARDINALITIES[golden_job.log_name]),
        "shuffle": False,
    }
    job = {"data": data, "model": golden_job.model, "training": golden_job.training}
    with (
        mock.patch.object(reference, "create_model", create_model_for_reported_rows),
        pin_feature_version_1(),
    ):
        return scatterfit.train_reference(job)


def compute_golden_result(directory, name):
    """Return a digest, or for a PyTorch model, whose bits depend on the CPU, its metrics."""
    if name in HASHED_JOBS:
        return train_golden_job(directory, HASHED_JOBS[name]).model_digest
    metrics = train_golden_job(directory, TORCH_JOBS[name]).metrics
    return {"log_loss": metrics.log_loss, "calibration": metrics.calibration}


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        write_logs(Path(temporary_directory))
        results = {
            name: compute_golden_result(Path(temporary_directory), name)
            for name in HASHED_JOBS | TORCH_JOBS
        }
    print(json.dumps(results, indent=2))
