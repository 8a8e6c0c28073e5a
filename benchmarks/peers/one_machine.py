"""Log loss and CPU time of scatterfit's kernels on the sample, without a store.

    python -m benchmarks.peers.one_machine [--shard-count 8] [--type linear]

One shard is the sequential learner, and more are the computation of `scatterfit reference`.
`cpu_seconds` runs from raw text to the trained model, without generation and evaluation.
"""

import argparse
import threading
import time
from collections import Counter, deque
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from benchmarks.peers import sample
from benchmarks.quality.workloads import create_round_reader
from scatterfit.config.data import DataConfig
from scatterfit.config.model import ModelConfig, TrainingConfig
from scatterfit.core.grid import create_grid
from scatterfit.core.rows import InputSummary, RowBatch
from scatterfit.core.schedule import Interval
from scatterfit.data.formats.delimited.criteo import parse_lines
from scatterfit.models.factory import compile_kernels, create_model
from scatterfit.models.interface.defaults import resolve_model
from scatterfit.reference import run_rounds

PREFETCH_COUNT = 4


class SampleReader:
    """Generates and parses rows on the threads of `executor`, and times both steps."""

    def __init__(self, arguments, executor: ThreadPoolExecutor) -> None:
        self._arguments = arguments
        self._executor = executor
        self._lock = threading.Lock()
        self.totals = Counter()
        self.evaluation_start_time = None

    def read_train(self, interval: Interval) -> Iterator[RowBatch]:
        pending = deque()
        rows = select_rows(range(self._arguments.row_count), interval)
        for offset in range(0, len(rows), sample.BATCH_ROW_COUNT):
            batch_rows = rows[offset : offset + sample.BATCH_ROW_COUNT]
            pending.append(self._executor.submit(self._create_batch, batch_rows))
            if len(pending) == PREFETCH_COUNT:
                yield pending.popleft().result()
        yield from (future.result() for future in pending)

    def read_holdout(self, interval: Interval) -> Iterator[RowBatch]:
        self.evaluation_start_time = self.evaluation_start_time or time.process_time()
        rows = select_rows(self._arguments.evaluation_rows, interval)
        yield from sample.iterate_batches(rows, is_holdout=True)

    def _create_batch(self, rows: range) -> RowBatch:
        start_time = time.thread_time()
        (text,) = sample.iterate_texts(rows)
        parse_time = time.thread_time()
        batch = parse_lines(text, sample.COLUMNS)
        parse_seconds = time.thread_time() - parse_time
        with self._lock:
            self.totals.update(
                generate_seconds=parse_time - start_time,
                parse_seconds=parse_seconds,
                text_mb=len(text) / 1e6,
            )
        return batch


def select_rows(rows: range, interval: Interval) -> range:
    return rows[int(interval[0] * len(rows)) : int(interval[1] * len(rows))]


def create_parser() -> argparse.ArgumentParser:
    parser = sample.create_parser(__doc__)
    parser.add_argument("--type", default="fm")
    parser.add_argument("--parameter-count", type=int, default=50_000_000)
    parser.add_argument("--shard-count", type=int, default=1)
    parser.add_argument("--thread-count", type=int, default=2)
    parser.add_argument("--linear-learning-rate", type=float)
    parser.add_argument("--factor-learning-rate", type=float)
    return parser


def prepare_model(arguments: argparse.Namespace, total_row_count: int) -> tuple:
    """Load the kernels. Return the model, its training settings and its grid."""
    summary = InputSummary(*sample.COLUMNS[:2], total_row_count, sample.WORKLOAD.click_rate)
    config, training = resolve_model(
        ModelConfig(type=arguments.type, parameter_count=arguments.parameter_count),
        TrainingConfig(
            shard_count=arguments.shard_count,
            linear_learning_rate=arguments.linear_learning_rate,
            factor_learning_rate=arguments.factor_learning_rate,
        ),
        summary,
    )
    compile_kernels(config)
    next(sample.iterate_batches(range(1)))
    grid = create_grid(arguments.shard_count)
    return create_model(config, training, summary, grid), training, grid


def measure_run(arguments: argparse.Namespace) -> dict:
    """Return the log loss and the CPU seconds of all rounds."""
    model, training, grid = prepare_model(arguments, arguments.row_count)
    start_time = time.process_time()
    with ThreadPoolExecutor(arguments.thread_count) as executor:
        reader = SampleReader(arguments, executor)
        readers = create_round_reader(reader.read_train, training), reader.read_holdout
        data = DataConfig(train=())
        result = run_rounds(model, training, grid, *readers, arguments.thread_count, data)
    cpu_seconds = reader.evaluation_start_time - start_time - reader.totals.pop("generate_seconds")
    return {"log_loss": result.metrics.log_loss, "cpu_seconds": cpu_seconds, **reader.totals}


def main() -> None:
    arguments = create_parser().parse_args()
    sample.print_result("scatterfit", arguments, **measure_run(arguments))


if __name__ == "__main__":
    main()
