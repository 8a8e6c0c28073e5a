"""Times predictions from memory-mapped shards beside those from a table in private memory."""

import argparse
import tempfile
import time
from pathlib import Path

import numpy as np

from scatterfit.core.rows import RowBatch
from scatterfit.models.families.fm.predictor import HashedPredictor
from scatterfit.models.families.fm.shape import FM_SHAPE, FM_WIDTH
from scatterfit.models.serving.replacement import open_export_writer
from scatterfit.models.serving.table_shards import ShardedPredictor, TableWriter, map_table

BLOCK_ROW_COUNT = 1_000_000
FIELD_COUNT = 20


def create_batch(random: np.random.Generator, row_count: int) -> RowBatch:
    ids = random.zipf(1.1, (row_count, FIELD_COUNT)).astype(np.uint32)
    return RowBatch(np.zeros(row_count, np.float32), ids * np.uint32(0x9E3779B1))


def run_benchmark() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--parameter-count", type=int, default=1_000_000_000)
    block_count = parser.parse_args().parameter_count // FM_WIDTH // BLOCK_ROW_COUNT
    random = np.random.default_rng(0)
    with tempfile.TemporaryDirectory() as directory, open_export_writer(directory) as writer:
        with TableWriter(writer) as table_writer:
            for _ in range(block_count):
                levels = random.integers(-100, 100, (BLOCK_ROW_COUNT, FM_WIDTH), np.int8)
                table_writer.append_rows(levels / np.float32(1024))
            shards = table_writer.finish_table()
        start_time = time.perf_counter()
        table = map_table(Path(directory), shards)
        print(f"map and verify: {time.perf_counter() - start_time:.2f} s")
    whole = HashedPredictor(table.read_all_rows(), FM_SHAPE, 0.0)
    predictors = {"private": whole, "mapped": ShardedPredictor(table, whole)}
    for row_count in (100, 50_000) * 4:
        batches = [create_batch(random, row_count) for _ in range(500_000 // row_count)]
        results = []
        for name, predictor in predictors.items():
            start_time = time.process_time()
            results.append(np.concatenate(list(predictor.iterate_predictions(batches))))
            microseconds = 1e6 * (time.process_time() - start_time) / len(results[-1])
            print(f"{name}, batches of {row_count}: {microseconds:.2f} µs per row")
        assert np.array_equal(*results)


if __name__ == "__main__":
    run_benchmark()
