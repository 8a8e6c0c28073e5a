"""The jobs of `plan_accuracy`. None needs more than 5 cores."""

import secrets
from typing import NamedTuple

import scatterfit
from benchmarks.log_layouts import list_columns, write_logs


class PlanJob(NamedTuple):
    """Rows and parameters are in millions. The planner chooses the settings that are None."""

    layout: str
    row_millions: float
    file_row_count: int
    model_type: str
    parameter_millions: int
    shard_count: int | None = None
    worker_count: int | None = None
    memory_mb: int | None = None
    round_count: int | None = None
    workload: dict | None = None
    emulator: dict | None = None

    def generate_logs(self, directory):
        workload = scatterfit.Workload(seed=secrets.randbelow(2**32), **self.workload or {})
        row_count = round(self.row_millions * 10**6)
        write_logs(directory, self.layout, workload, row_count, self.file_row_count, 100_000)

    def create_tables(self):
        return {
            "data": list_columns(self.layout),
            "model": {"type": self.model_type, "parameter_count": self.parameter_millions * 10**6},
            "training": {"shard_count": self.shard_count, "round_count": self.round_count},
            "workers": {"count": self.worker_count, "memory_mb": self.memory_mb},
            "emulator": self.emulator or {},
        }


CALIBRATION_JOBS = {
    "c1": PlanJob("tsv", 12, 400_000, "fm", 20, 8, 8, 768, 8),
    "c2": PlanJob("tsv.gz", 10, 400_000, "fm", 10, 3, 3, 1769, 6),
    "c3": PlanJob("parquet", 12, 400_000, "fm", 30, 4, 4, 1536, 5),
    "c4": PlanJob("csv.zst", 6, 20_000, "linear", 4, 12, 4, 1024, 6),
    "c5": PlanJob("jsonl.gz", 2, 7000, "fm", 4, 2, 2, 2048, 4),
    "c6": PlanJob("tsv", 0.4, 400_000, "fm", 8),
    "c7": PlanJob("wide.parquet", 4, 400_000, "fm", 6, 2, 2, 1769, 5),
    "c8": PlanJob("sorted.parquet", 6, 2_000_000, "fm", 8, 3, 3, 1769, 6),
    "c9": PlanJob("csv", 1, 250_000, "dcn", 4, 3, 3, 1769, 5),
    "c10": PlanJob("tsv.gz", 5, 5_000_000, "fm", 12),
}
VALIDATION_JOBS = {}
"""Defined after the model was fixed. A job that leads to a change becomes a calibration job."""
