"""Creates the model of a `deepfm` job."""

import dataclasses
import math
from collections.abc import Iterable, Sequence

import numpy as np
from msgspec.structs import replace

from scatterfit.config.model import ResolvedTraining
from scatterfit.core.buffers import Buffer
from scatterfit.core.grid import Grid
from scatterfit.core.rows import InputSummary, RowBatch
from scatterfit.core.schedule import count_rounds
from scatterfit.exchange.columns import EncodingSettings
from scatterfit.exchange.dense import DenseExchange, OuterStep
from scatterfit.exchange.sparse_table import SparseTableExchange
from scatterfit.models.delays.counts import DelayExchange
from scatterfit.models.delays.shape import create_delay_shape
from scatterfit.models.embeddings.head_rows import iterate_table_batches
from scatterfit.models.embeddings.table_model import TableModel
from scatterfit.models.evaluation.metrics import combine_evaluations, compute_reliability
from scatterfit.models.families.deepfm.heads import HeadSpec, RowDistribution, derive_head_settings
from scatterfit.models.families.deepfm.layers import Network, initialize_layers
from scatterfit.models.families.deepfm.learner import DeepFmLearner, DeepFmSpec
from scatterfit.models.families.deepfm.merge_rule import DeepFmRule
from scatterfit.models.families.deepfm.settings import select_head_training
from scatterfit.models.families.fm.model import HashedModel
from scatterfit.models.families.fm.settings import derive_encoding_settings
from scatterfit.models.families.fm.shape import RowShape
from scatterfit.models.families.fm.step_sizes import derive_step_settings
from scatterfit.models.families.fm.working_table import create_table_spec
from scatterfit.models.network.defaults import has_large_shards
from scatterfit.models.network.layer_exchange import LayerExchange, WeightMatrix
from scatterfit.models.network.rounds import RoundPlan, list_round_plans, move_decay_to_owners

MIN_FACTOR_RATE_RATIO = 0.65
"""Many large shards take shorter factor steps. See journal/network-schedule.md."""


class _HeadsModel(HashedModel):
    def list_keys(self, batches: Iterable[RowBatch]) -> Sequence[Buffer]:
        return super().list_keys(iterate_table_batches(batches))


def create_deepfm_model(
    shape: RowShape,
    widths: Sequence[int],
    hash_bucket_count: int,
    training: ResolvedTraining,
    summary: InputSummary,
    grid: Grid,
    encoding: EncodingSettings | None,
) -> TableModel:
    """`encoding` overrides the settings that follow from `training.encoding`."""
    job_training = training
    if is_large := has_large_shards(summary, training.shard_count):
        training = _lower_factor_rate(training)
    # Every shard descends the log loss itself, as the pilot round of type `fm` does.
    step_settings = derive_step_settings(training, summary, is_pilot=True)
    plans = _shorten_decay(_list_plans(training, summary), summary)
    has_owner_decay = is_large and summary.has_version_8_merges
    plans = move_decay_to_owners(plans) if has_owner_decay else plans
    rule = DeepFmRule(shape, step_settings, plans, summary, is_large)
    encoding = encoding or derive_encoding_settings(training, summary, hash_bucket_count)
    if summary.has_version_8_merges:
        encoding = dataclasses.replace(encoding, last_round_index=len(plans))
    network = initialize_layers(widths, training.seed)
    moments = np.zeros_like(network.parameters)
    dense_exchanges = (
        LayerExchange(network.parameters, _list_matrices(network), plans, grid),
        DenseExchange("RMSProp's second moments", moments, OuterStep(), grid),
    )
    delay_exchange = None
    if summary.delayed_indices:
        delay_shape = create_delay_shape(summary.field_count, hash_bucket_count)
        delay_exchange = DelayExchange(delay_shape, grid)
    heads = []
    for index, rows in enumerate(map(summary.select_head, range(len(summary.heads) or 1))):
        head_training = select_head_training(job_training, summary, index)
        head_training = _lower_factor_rate(head_training) if is_large else head_training
        distribution = _describe_distribution(summary, index)
        head_plans = _list_head_plans(head_training, summary, index)
        # The owners know only the run's schedule, so a head that may end earlier decays locally.
        if has_owner_decay and distribution == "spread" and len(head_plans) == len(plans):
            head_plans = move_decay_to_owners(head_plans)
        heads.append(
            HeadSpec(
                derive_head_settings(head_training, summary, index),
                shape.parameter_count,
                distribution,
                head_plans,
                *dense_exchanges,
                rows,
                delay_exchange if index in summary.delayed_indices else None,
                has_closed_rows=not summary.heads or summary.heads[index].row_fraction > 0,
            )
        )
    spec = DeepFmSpec(
        training=training,
        table=create_table_spec(
            shape, hash_bucket_count, training, summary, grid, rule, encoding, SparseTableExchange
        ),
        rule=rule,
        plans=plans,
        widths=widths,
        initial_network=network,
        heads=heads,
        unit_weight=summary.unit_weight,
    )
    return _HeadsModel(
        exchanges=[
            spec.table.exchange,
            *dense_exchanges * len(heads),
            *(head.delay_exchange for head in heads if head.delay_exchange),
        ],
        create_learner=lambda: DeepFmLearner(spec),
        combine_evaluations=combine_evaluations,
        combine_bins=compute_reliability,
        intercept_name="bias",
        requests=spec.table.requests,
        vectors=spec.table.vectors,
        create_compact_learner=lambda responses: DeepFmLearner(spec, responses),
        exported_column_count=shape.parameter_count,
        has_row_checksum=spec.table.has_row_checksum,
    )


def _lower_factor_rate(training: ResolvedTraining) -> ResolvedTraining:
    assert training.factor_learning_rate
    ratio = MIN_FACTOR_RATE_RATIO + (1 - MIN_FACTOR_RATE_RATIO) / math.sqrt(training.shard_count)
    return replace(training, factor_learning_rate=ratio * training.factor_learning_rate)


def _revisits_open_rows(summary: InputSummary) -> bool:
    """Such a run has the whole window's rows, but only its last ones are new."""
    return summary.is_warm_start and any(summary.open_fractions)


def _describe_distribution(summary: InputSummary, label_index: int) -> RowDistribution:
    has_all_rows = summary.select_head(label_index).row_count == summary.row_count
    if has_all_rows or summary.count_open_rows(label_index):
        return "spread"
    return "last" if _revisits_open_rows(summary) else "unknown"


def _list_head_plans(
    training: ResolvedTraining, summary: InputSummary, label_index: int
) -> list[RoundPlan]:
    rows = summary.select_head(label_index)
    if not (open_count := summary.count_open_rows(label_index)):
        return _list_plans(training, rows)
    row_count = min(rows.row_count + open_count, summary.row_count)
    return _shorten_decay(_list_plans(training, replace(rows, row_count=row_count)), summary)


def _shorten_decay(plans: list[RoundPlan], summary: InputSummary) -> list[RoundPlan]:
    """Decay over the usual share of the new rows, which also have most of the new events."""
    if not _revisits_open_rows(summary):
        return plans
    fraction = max(head.row_fraction for head in summary.heads) or 1
    return [plan._replace(decay_step_count=fraction * plan.decay_step_count) for plan in plans]


def _list_plans(training: ResolvedTraining, summary: InputSummary) -> list[RoundPlan]:
    """The dense layers train in the first epoch only.

    The embedding of a rare value encodes the labels of its rows, which they would learn to read.
    Later epochs have no momentum, with which the table alone overshoots each round's click rate.
    """
    plans = list_round_plans(training, summary)
    count = count_rounds(training, 1)
    later_plans = [plan._replace(dense_step_size=0.0) for plan in plans[count:]]
    if summary.overlap is not None:  # A run of kernel version 6 must keep its merges.
        later_plans = [plan._replace(momentum=0.0) for plan in later_plans]
    return plans[:count] + later_plans


def _list_matrices(network: Network) -> list[WeightMatrix]:
    """Return the hidden layers, each with its row of biases."""
    widths = np.diff(network.unit_offsets).tolist()
    layers = zip(network.parameter_offsets.tolist(), widths, widths[1:-1], strict=False)
    return [WeightMatrix(start, input_width + 1, width) for start, input_width, width in layers]
