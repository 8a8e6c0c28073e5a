"""The share of sequential `deepfm`'s gain over sequential `fm` that each shard count retains.

    python -m benchmarks.deepfm.retained_gain --truth cubic --shard-counts 8 32

A loss is the expected holdout log loss above that of the true probabilities, in millinats.
"""

import argparse

import numpy as np

from benchmarks.deepfm.rows import FIELD_COUNT, TRUTHS, RowGenerator
from scatterfit.config.model import ModelConfig, TrainingConfig
from scatterfit.core.grid import create_grid
from scatterfit.core.rows import InputSummary, RowBatch
from scatterfit.core.schedule import get_shard_interval
from scatterfit.core.statistics import sum_statistics
from scatterfit.data.batches import select_rows
from scatterfit.models.factory import create_model
from scatterfit.models.interface.composite import InterceptLearner
from scatterfit.models.interface.defaults import resolve_model

HOLDOUT_ROW_COUNT = 200_000


def train_model(config: ModelConfig, training: TrainingConfig, rows: RowBatch) -> InterceptLearner:
    """Run the rounds of a job on `rows`. The owners read the contributions without partial sums."""
    summary = InputSummary(FIELD_COUNT, 0, rows.row_count, float(rows.labels.mean()))
    config, training = resolve_model(config, training, summary)
    grid = create_grid(training.shard_count)
    if grid.is_two_level:
        raise SystemExit(f"{training.shard_count} shards need partial sums; use fewer shards")
    model = create_model(config, training, summary, grid)
    replica, states, history = model.create_replica(), [None] * training.shard_count, []
    for round_index in range(1, training.round_count + 1):
        contributions = []
        for shard_index in range(training.shard_count):
            interval = get_shard_interval(training, round_index, shard_index)
            batch = select_rows(rows, slice(*(int(bound * rows.row_count) for bound in interval)))
            contributions.append(replica.train_shard([batch], shard_index, history))
        history.append(sum_statistics(part.statistics for part in contributions))
        for index, parent in enumerate(states):
            sections = [part.sections[index] for part in contributions]
            states[index], delta = model.merge_slice(index, parent, sections, history)
            replica.apply_delta(index, delta)
    return replica.learner


def compute_excess_loss(logits: np.ndarray, true_logits: np.ndarray) -> float:
    probabilities = 1 / (1 + np.exp(-true_logits))
    losses = [np.mean(np.logaddexp(0, z) - probabilities * z) for z in (logits, true_logits)]
    return 1000 * (losses[0] - losses[1])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--truth", choices=TRUTHS, default="mlp")
    parser.add_argument("--row-count", type=int, default=8_000_000)
    parser.add_argument("--max-cardinality", type=int, default=11_000)
    parser.add_argument("--parameter-count", type=int, default=4_000_000)
    parser.add_argument("--shard-counts", nargs="*", type=int, default=[8, 32])
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    generator = RowGenerator(arguments.truth, arguments.max_cardinality)
    rows, _ = generator.generate_rows(arguments.row_count, 1)
    holdout, true_logits = generator.generate_rows(HOLDOUT_ROW_COUNT, 2)

    def measure_loss(model_type: str, shard_count: int) -> float:
        model = ModelConfig(type=model_type, parameter_count=arguments.parameter_count)
        training = TrainingConfig(shard_count=shard_count, seed=arguments.seed)
        logits = train_model(model, training, rows).compute_logits(holdout)
        return compute_excess_loss(logits, true_logits)

    baselines = None
    for shard_count in (1, *arguments.shard_counts):
        fm_loss, loss = (measure_loss(model_type, shard_count) for model_type in ("fm", "deepfm"))
        baselines = baselines or (fm_loss, loss)
        retained = (baselines[0] - loss) / (baselines[0] - baselines[1])
        print(f"{shard_count} shards: fm {fm_loss:.3f}, deepfm {loss:.3f}, retains {retained:.0%}")


if __name__ == "__main__":
    main()
