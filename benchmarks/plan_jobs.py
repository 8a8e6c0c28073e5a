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
    "c11": PlanJob("tsv", 14, 700_000, "fm", 25, 6, 6, 896, 7, {"skew": 1.15}),
    "c12": PlanJob("tsv.gz", 9, 250_000, "fm", 16),
    "c13": PlanJob("parquet", 10, 1_000_000, "fm", 12, 2, 2, 2560, 6, {"click_rate": 0.06}),
    "c14": PlanJob("small-groups.parquet", 7, 150_000, "linear", 10, 16, 4, 1536, 5),
    "c15": PlanJob("csv", 5, 5000, "fm", 6, 5, 5, 1024, 8, {"skew": 0.95}),
    "c16": PlanJob("csv.zst", 8, 2_000_000, "fm", 9, 36, 3, 2304, 4),
    "c17": PlanJob("jsonl.gz", 2.5, 10_000, "linear", 5, 3, 3, 1769, 5),
    "c18": PlanJob("wide.parquet", 2.4, 300_000, "fm", 5, 4, 2, 2048, 6),
    "c19": PlanJob("sorted.parquet", 4, 1_000_000, "fm", 14, 4, 4, 1769, 4),
    "c20": PlanJob("tsv.gz", 1.2, 1_200_000, "fm", 7),
}
VALIDATION_JOBS = {
    "v1": PlanJob("tsv", 13, 300_000, "fm", 18, 7, 7, 832, 9, {"skew": 1.05}),
    "v2": PlanJob("tsv.gz", 11, 1_100_000, "fm", 22),
    "v3": PlanJob("parquet", 9, 600_000, "fm", 15, 3, 3, 2048, 8, {"click_rate": 0.02}),
    "v4": PlanJob("small-groups.parquet", 8, 250_000, "fm", 7, 10, 5, 1280, 6),
    "v5": PlanJob("csv", 7, 12_000, "linear", 9, 4, 4, 1280, 7, {"skew": 1.2}),
    "v6": PlanJob("csv.zst", 7, 500_000, "fm", 11, 20, 4, 2048, 5),
    "v7": PlanJob("jsonl.gz", 3, 5000, "fm", 8, 2, 2, 2304, 6),
    "v8": PlanJob("wide.parquet", 3.5, 350_000, "fm", 10, 3, 3, 1536, 8),
    "v9": PlanJob("sorted.parquet", 4.5, 1_500_000, "fm", 9, 2, 2, 2560, 7),
    "v10": PlanJob("parquet", 2, 2_000_000, "fm", 13),
}
"""Defined after the model was fixed. A job that leads to a change becomes a calibration job."""
