"""The jobs of `plan_accuracy`, and their logs."""

import secrets
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import pyarrow.parquet as pq
import zstandard

import scatterfit
from benchmarks.parse_throughput import NAMES, read_with_library

CONVERSION_THREAD_COUNT = 16


class PlanJob(NamedTuple):
    """Rows and parameters are in millions. The planner chooses the settings that are None."""

    row_millions: int
    model_type: str
    parameter_millions: int
    shard_count: int | None = None
    worker_count: int | None = None
    memory_mb: int | None = None
    round_count: int | None = None
    format: str = "tsv"
    """`tsv`, `tsv.gz`, `csv`, `csv.zst` or `parquet`, in files of a million rows."""
    row_group_size: int | None = None
    workload: dict | None = None
    emulator: dict | None = None

    def create_tables(self, urls):
        return {
            "data": urls,
            "model": {"type": self.model_type, "parameter_count": self.parameter_millions * 10**6},
            "training": {"shard_count": self.shard_count, "round_count": self.round_count},
            "workers": {"count": self.worker_count, "memory_mb": self.memory_mb},
            "emulator": self.emulator or {},
        }


CALIBRATION_JOBS = {
    "c1": PlanJob(4, "fm", 5, 8, 8, 3008, 12),
    "c2": PlanJob(48, "fm", 50, 12, 12, 1769, 6),
    "c3": PlanJob(16, "linear", 4, 16, 4, 1024, 8),
    "c4": PlanJob(4, "dcn", 16, 8, 8, 3008, 8),
    "c5": PlanJob(12, "fm", 16, 64, 16, 2048, 6, "tsv.gz"),
    "c6": PlanJob(12, "fm", 24, 2, 2, 3008, 4),
    "c7": PlanJob(80, "fm", 50),
    "c8": PlanJob(24, "linear", 10, 6, 6, 1536, 10, "tsv.gz"),
    "c9": PlanJob(20, "fm", 10, 20, 5, 2560, 16, workload={"skew": 1.3, "click_rate": 0.15}),
    "c10": PlanJob(8, "dcn", 8, 12, 6, 2048, 12),
    "c11": PlanJob(30, "fm", 30, 56, 14, 1280, 8, emulator={"worker_bytes_per_second": 50e6}),
    "c12": PlanJob(56, "fm", 40, workload={"skew": 1.0}),
    "c13": PlanJob(14, "fm", 8, 10, 10, 1769, 14, "tsv.gz"),
    "c14": PlanJob(26, "linear", 6, 24, 8, 1024, 10, workload={"skew": 1.2, "click_rate": 0.1}),
    "c15": PlanJob(6, "dcn", 24, 15, 5, 3008, 7),
    "c16": PlanJob(22, "fm", 20, 72, 18, 2560, 9, emulator={"latency": "express"}),
    "c17": PlanJob(16, "fm", 12, 8, 8, 1280, 10, "parquet", row_group_size=100_000),
    "c18": PlanJob(12, "linear", 8, 6, 6, 2048, 8, "parquet"),
    "c19": PlanJob(20, "fm", 20, 10, 10, 1024, 8, "csv"),
    "c20": PlanJob(18, "fm", 10, 12, 6, 1536, 6, "csv.zst"),
    "c21": PlanJob(6, "fm", 40, 6, 2, 1280, 4),
    "c22": PlanJob(16, "fm", 12, 36, 12, 1024, 7),
    "c23": PlanJob(3, "fm", 6, 1, 1, 1536, 6),
    "c24": PlanJob(24, "linear", 20, 24, 24, 1280, 8),
    "c25": PlanJob(3, "dcn", 6, 6, 6, 1280, 6, "csv"),
}
VALIDATION_JOBS = {
    "v1": PlanJob(60, "fm", 30, workload={"skew": 1.15}),
    "v2": PlanJob(21, "linear", 16, 28, 7, 1024, 7, "csv", workload={"click_rate": 0.06}),
    "v3": PlanJob(5, "dcn", 12, 9, 9, 2304, 10, "tsv.gz"),
    "v4": PlanJob(14, "fm", 25, 14, 14, 1536, 7, "parquet", row_group_size=50_000),
    "v5": PlanJob(26, "fm", 15, 60, 15, 3008, 5, "csv.zst", workload={"skew": 0.95}),
}
"""Defined after the model was fixed. A job that leads to a change becomes a calibration job."""


def generate_job_logs(job, directory):
    """Write new logs for `job` to `train` and `holdout` in `directory`."""
    workload = scatterfit.Workload(seed=secrets.randbelow(2**32), **job.workload or {})
    row_count = job.row_millions * 10**6
    is_gzip = job.format == "tsv.gz"
    scatterfit.generate_logs(directory, row_count, workload=workload, compress=is_gzip)
    if not job.format.startswith("tsv"):
        with ThreadPoolExecutor(CONVERSION_THREAD_COUNT) as executor:
            list(executor.map(lambda path: convert_file(job, path), directory.glob("*/*.tsv")))


def convert_file(job, path):
    """Replace the Criteo text at `path` with a file in the format of `job`."""
    output_path = path.with_suffix(f".{job.format}")
    if job.format == "parquet":
        pq.write_table(read_with_library(path, "criteo"), output_path, job.row_group_size)
    else:
        text = ",".join(NAMES).encode() + b"\n" + path.read_bytes().replace(b"\t", b",")
        output_path.write_bytes(zstandard.compress(text) if job.format == "csv.zst" else text)
    path.unlink()
