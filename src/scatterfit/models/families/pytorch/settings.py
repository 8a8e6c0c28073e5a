"""The merge settings that follow from a job. journal/deep-model-merge.md has the evidence."""

from scatterfit.config.model import ResolvedTraining
from scatterfit.core.rows import InputSummary
from scatterfit.core.schedule import count_rounds
from scatterfit.exchange.dense import OuterStep
from scatterfit.models.embeddings.embedding_rule import EmbeddingSettings
from scatterfit.models.families.pytorch.type_settings import NetworkSettings

EMBEDDING_MOMENTUM = 0.75
DENSE_MOMENTUM = 0.6
SETTLING_ROUND_COUNT = 4
"""A run of this many rounds ends before an overshoot decays, so it gets no momentum."""
CONVERGENCE_RATE = 300
"""Per unit of learning rate. On 39 correlated fields, 100 oscillates and 30 diverges."""
MAX_SCALE_RATIO = 3.2
"""A row moves at most this many times as far as the mean over all shards."""
INITIAL_ACCUMULATOR = 0.1
SHRINKAGE_PRIOR = 10
"""Of one shard after the first epoch. A lower one lets more epochs memorize rare values."""


def derive_embedding_settings(training: ResolvedTraining) -> EmbeddingSettings:
    return EmbeddingSettings(
        convergence_rate=CONVERGENCE_RATE * NetworkSettings.read(training).embedding_learning_rate,
        momentum=_limit_momentum(EMBEDDING_MOMENTUM, training),
        max_scale=min(1.0, MAX_SCALE_RATIO / training.shard_count),
        initial_accumulator=INITIAL_ACCUMULATOR,
    )


def derive_shrinkage_priors(training: ResolvedTraining, summary: InputSummary) -> dict[int, float]:
    """Return `EmbeddingSettings.shrinkage_priors` for the end of each epoch but the last.

    The embedding of a rare value encodes the labels of its rows. In the next epoch, the dense
    layers would learn to read those. See journal/bugs/dcn-overfits-in-several-epochs.md.
    """
    weight = min(summary.mean_weight / summary.unit_weight, 1.0)
    prior = SHRINKAGE_PRIOR * weight * weight / training.shard_count
    counts = range(1, training.epoch_count)
    return {count_rounds(training, count): prior * count * count for count in counts}


def derive_outer_step(training: ResolvedTraining) -> OuterStep:
    return OuterStep(momentum=_limit_momentum(DENSE_MOMENTUM, training))


def _limit_momentum(momentum: float, training: ResolvedTraining) -> float:
    """Momentum makes up for the progress that averaging loses, so one shard gets none."""
    limit = max(0.0, 1 - SETTLING_ROUND_COUNT / training.round_count)
    return min(momentum * (1 - 1 / training.shard_count), limit)
