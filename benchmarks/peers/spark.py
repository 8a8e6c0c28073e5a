"""Log loss and CPU time of Spark MLlib on the sample, in local mode on loopback.

    python -m benchmarks.peers.spark --fit linear:1e-3:30 --fit fm:0.01:100

A fit is `linear:PENALTY:ITERATIONS` (L-BFGS) or `fm:STEP_SIZE:ITERATIONS` (AdamW, rank 4).
Spark reads Parquet files of hashed features, so its time excludes parsing text and hashing.
"""

import os
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import psutil
import pyarrow as pa
import pyarrow.parquet as pq
from pyspark.ml.classification import FMClassifier, LogisticRegression
from pyspark.ml.functions import vector_to_array
from pyspark.ml.linalg import VectorUDT
from pyspark.sql import SparkSession
from pyspark.sql.types import DoubleType, StructField, StructType

from benchmarks.peers import sample
from scatterfit.core.rows import RowBatch

SCHEMA = StructType([StructField("label", DoubleType()), StructField("features", VectorUDT())])


def create_table(batch: RowBatch, feature_count: int) -> pa.Table:
    """Return `batch` in the layout of `SCHEMA`. Fields that collide in a row become one feature."""
    indices = np.sort((batch.hashes.astype(np.int64) * feature_count >> 32).astype(np.int32))
    is_distinct = np.diff(indices, prepend=-1) != 0
    offsets = np.append(0, is_distinct.sum(axis=1).cumsum()).astype(np.int32)
    vector = {
        "type": np.zeros(len(indices), np.int8),
        "size": np.full(len(indices), feature_count, np.int32),
        "indices": pa.ListArray.from_arrays(offsets, indices[is_distinct]),
        "values": pa.ListArray.from_arrays(offsets, np.ones(offsets[-1])),
    }
    features = pa.StructArray.from_arrays(list(vector.values()), list(vector))
    return pa.table({"label": batch.labels.astype(np.float64), "features": features})


def write_parquet(path: Path, batches: Iterator[RowBatch], feature_count: int) -> str:
    tables = (create_table(batch, feature_count) for batch in batches)
    first_table = next(tables)
    with pq.ParquetWriter(path, first_table.schema) as writer:
        writer.write_table(first_table)
        for table in tables:
            writer.write_table(table)
    return str(path)


def create_session(arguments, directory: str) -> SparkSession:
    os.environ |= {"SPARK_LOCAL_IP": "127.0.0.1", "PYSPARK_PYTHON": sys.executable}
    settings = {
        "spark.driver.bindAddress": "127.0.0.1",
        "spark.driver.host": "127.0.0.1",
        "spark.ui.enabled": "false",
        "spark.ui.showConsoleProgress": "false",
        "spark.local.dir": directory,
        "spark.driver.memory": arguments.memory,
        "spark.driver.maxResultSize": "0",
        "spark.driver.extraJavaOptions": "-XX:+UseG1GC -XX:+UseTransparentHugePages "
        f"-XX:ActiveProcessorCount={arguments.thread_count}",
        "spark.memory.fraction": "0.9",
        "spark.sql.files.maxPartitionBytes": "16g",
    }
    builder = SparkSession.builder.master(f"local[{arguments.thread_count}]")
    return builder.config(map=settings).getOrCreate()


def create_estimator(kind: str, parameter: float, iteration_count: int):
    if kind == "linear":
        # Standardization would remove the penalty from rare features, which then overfit.
        return LogisticRegression(
            regParam=parameter, maxIter=iteration_count, standardization=False, tol=0
        )
    return FMClassifier(factorSize=4, stepSize=parameter, maxIter=iteration_count, tol=0, seed=0)


def get_java_cpu_seconds() -> float:
    return sum(sum(child.cpu_times()[:2]) for child in psutil.Process().children(recursive=True))


def measure_fit(arguments, fit: str, train, holdout) -> None:
    kind, parameter, iteration_count = fit.split(":")
    start_seconds = get_java_cpu_seconds()
    model = create_estimator(kind, float(parameter), int(iteration_count)).fit(train)
    cpu_seconds = get_java_cpu_seconds() - start_seconds
    predictions = model.transform(holdout).select(vector_to_array("probability")[1])
    probabilities = predictions.toArrow().column(0).to_numpy()
    log_loss = sample.compute_log_loss(probabilities, arguments.evaluation_rows)
    arguments.fit = fit
    sample.print_result("spark", arguments, log_loss, cpu_seconds=cpu_seconds)


def main() -> None:
    parser = sample.create_parser(__doc__)
    parser.add_argument("--fit", action="append", required=True)
    parser.add_argument("--bit-count", type=int, default=20)
    parser.add_argument("--thread-count", type=int, default=2)
    parser.add_argument("--memory", default="12g")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        inputs = {
            "train": sample.iterate_batches(range(arguments.row_count)),
            "holdout": sample.iterate_batches(arguments.evaluation_rows, is_holdout=True),
        }
        paths = [
            write_parquet(Path(directory, f"{name}.parquet"), batches, 2**arguments.bit_count)
            for name, batches in inputs.items()
        ]
        session = create_session(arguments, directory)
        train, holdout = (session.read.schema(SCHEMA).parquet(path) for path in paths)
        for fit in arguments.fit:
            measure_fit(arguments, fit, train, holdout)
        session.stop()


if __name__ == "__main__":
    main()
