"""CPU microseconds per row of scatterfit and Vowpal Wabbit, alternately, on the same rows.

    python -m benchmarks.peers.speed [--row-count 5000000] [--learner sequential shard]

scatterfit starts from raw text and creates its table of 50M parameters. `sequential` is a whole
run, with every merge and commit. `shard` trains and encodes the contributions of one of 300 shards.
Vowpal Wabbit reads rows that are already hashed, and does not save its model.
"""

import argparse
import time
from concurrent.futures import ThreadPoolExecutor
from fractions import Fraction
from functools import partial

from benchmarks.peers import one_machine, sample, vowpal_wabbit

SHARD_COUNT = 300
CONTRIBUTION_ROW_COUNT = 460_000


def create_arguments(row_count: int, *options: str) -> argparse.Namespace:
    common = [f"--row-count={row_count}", "--thread-count=1", "--validation"]
    return one_machine.create_parser().parse_args([*common, *options])


def measure_sequential(model_type: str, row_count: int) -> dict:
    figures = one_machine.measure_run(create_arguments(row_count, f"--type={model_type}"))
    return {name: figures[name] for name in ("cpu_seconds", "parse_seconds")}


def measure_shard(model_type: str, row_count: int) -> dict:
    arguments = create_arguments(row_count, f"--type={model_type}", f"--shard-count={SHARD_COUNT}")
    model = one_machine.prepare_model(arguments, sample.TOTAL_ROW_COUNT)[0]
    count = max(1, round(row_count / CONTRIBUTION_ROW_COUNT))
    start_time = time.process_time()
    replica = model.create_replica()
    assert replica.learner.arrays  # Fills the table, as in every round after the first.
    with ThreadPoolExecutor(1) as executor:
        reader = one_machine.SampleReader(arguments, executor)
        for index in range(count):
            interval = Fraction(index, count), Fraction(index + 1, count)
            replica.train_shard(reader.read_train(interval), 0, [])
    cpu_seconds = time.process_time() - start_time - reader.totals["generate_seconds"]
    return {"cpu_seconds": cpu_seconds, "parse_seconds": reader.totals["parse_seconds"]}


def measure_peer(options: str, row_count: int) -> dict:
    arguments = ["--loss_function", "logistic", *options.split()]
    batches = sample.iterate_batches(range(row_count))
    namespaces = "f" * sample.COLUMNS.field_count
    return {"cpu_seconds": vowpal_wabbit.run_process(arguments, batches, namespaces)["cpu_seconds"]}


LEARNERS = {
    "sequential": partial(measure_sequential, "fm"),
    "shard": partial(measure_shard, "fm"),
    "linear-shard": partial(measure_shard, "linear"),
    "peer-linear": partial(measure_peer, "-b 24 -l 0.1"),
    "peer-rank": partial(measure_peer, "-b 22 -l 0.3 --power_t 0.25 --rank 4 -q ff"),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--row-count", type=int, default=5_000_000)
    parser.add_argument("--repeat-count", type=int, default=3)
    parser.add_argument("--learner", nargs="+", choices=LEARNERS, default=LEARNERS)
    arguments = parser.parse_args()
    for _ in range(arguments.repeat_count):
        for name in arguments.learner:
            cells = (
                f"{part.removesuffix('_seconds')} {1e6 * seconds / arguments.row_count:.3f}"
                for part, seconds in LEARNERS[name](arguments.row_count).items()
            )
            print(f"{name}, microseconds per row: {', '.join(cells)}", flush=True)


if __name__ == "__main__":
    main()
