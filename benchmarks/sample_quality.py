"""Compares the models that follow from the reduced and the full sample of uniform Parquet.

Usage: python -m benchmarks.sample_quality DIRECTORY

Each workload takes about 500 MB in DIRECTORY while it runs. See journal/input-sampling.md.
"""

import asyncio
import os
import sys
import tempfile
import tomllib
from functools import partial
from pathlib import Path

import pyarrow.compute as pc
import pyarrow.parquet as pq

import scatterfit
from benchmarks.log_layouts import write_logs
from scatterfit.data.sampling import sampler
from scatterfit.service.submission.freezing import freeze_inputs
from scatterfit.synthetic.retail_files import JOB_TEXT, write_retail_files

DIVISORS = {"reduced": sampler.ROW_GROUP_DIVISOR, "full": 1}


def write_criteo_input(workload, directory):
    write_logs(directory, "parquet", workload, 6_400_000, 400_000, 1_000_000)
    return {}


def write_scaled_input(directory):
    """The numbers are logarithms, which get quantile bins from the sample."""
    write_criteo_input(scatterfit.Workload(seed=13), directory)
    for path in directory.rglob("*.parquet"):
        table = pq.read_table(path)
        for index in range(1, 14):
            values = pc.log1p(pc.abs(table[index]).cast("double"))
            table = table.set_column(index, table.column_names[index], values)
        pq.write_table(table, path)
    return {}


def write_retail_input(directory):
    """Without the features of the time, which would require the full sample."""
    workload = scatterfit.RetailWorkload(seed=14, day_count=1)
    write_retail_files(workload, directory / "train", 12_000_000, directory / "holdout", 1_000_000)
    data = tomllib.loads(JOB_TEXT)["data"]
    del data["derived"]["weekday"]
    names = [name for name in data["categorical"] if name not in ("hour", "weekday")]
    return data | {"categorical": names}


WRITERS = {
    "criteo": partial(write_criteo_input, scatterfit.Workload(seed=11)),
    "rare": partial(write_criteo_input, scatterfit.Workload(seed=12, click_rate=0.003, drift=0.2)),
    "scaled": write_scaled_input,
    "retail": write_retail_input,
}


def measure_sample(data, divisor):
    """Tuning is off, as it is for inputs above a few hundred million rows."""
    sampler.ROW_GROUP_DIVISOR = divisor
    job = scatterfit.load_job({"data": data, "training": {"tune": False}})
    train = asyncio.run(freeze_inputs(job, None))[1].train
    bin_count = sum(len(field.boundaries) for field in train.config.features.fields)
    metrics = scatterfit.train_reference(job).metrics
    return (
        f"{train.summary.row_count:,} rows, rate {train.summary.positive_rate:.5f}, "
        f"{bin_count} boundaries, {metrics}"
    )


def main():
    os.environ["SCATTERFIT_CACHE"] = ""
    for name, write_input in WRITERS.items():
        with tempfile.TemporaryDirectory(dir=sys.argv[1]) as directory:
            data = write_input(Path(directory))
            data |= {role: f"{directory}/{role}" for role in ("train", "holdout")}
            for sample_name, divisor in DIVISORS.items():
                print(name, sample_name, measure_sample(data, divisor), flush=True)


if __name__ == "__main__":
    main()
