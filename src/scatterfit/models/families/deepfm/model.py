"""Creates the model of a `deepfm` job."""

from collections.abc import Sequence

import numpy as np

from scatterfit.config.model import ResolvedTraining
from scatterfit.core.grid import Grid
from scatterfit.core.rows import InputSummary
from scatterfit.exchange.columns import EncodingSettings
from scatterfit.exchange.dense import DenseExchange, OuterStep
from scatterfit.exchange.sparse_table import SparseTableExchange
from scatterfit.kernels.arrays import Floats
from scatterfit.models.embeddings.table_model import TableModel
from scatterfit.models.evaluation.metrics import combine_evaluations, compute_reliability
from scatterfit.models.families.deepfm.layers import initialize_layers
from scatterfit.models.families.deepfm.learner import DeepFmLearner, DeepFmSpec
from scatterfit.models.families.deepfm.merge_rule import ConvergenceRule
from scatterfit.models.families.deepfm.rounds import RoundPlan, list_round_plans
from scatterfit.models.families.fm.settings import derive_encoding_settings
from scatterfit.models.families.fm.shape import FM_SHAPE
from scatterfit.models.families.fm.step_sizes import derive_step_settings
from scatterfit.models.families.fm.working_table import create_table_spec


class _LayerExchange(DenseExchange):
    """The mean of the shards' changes, with the momentum of each round."""

    def __init__(self, initial_values: Floats, plans: Sequence[RoundPlan], grid: Grid) -> None:
        super().__init__("the dense layers", initial_values, OuterStep(), grid)
        self._plans = plans

    def get_outer_step(self, round_index: int) -> OuterStep:
        return OuterStep(momentum=self._plans[round_index - 1].momentum)


def create_deepfm_model(
    widths: Sequence[int],
    hash_bucket_count: int,
    training: ResolvedTraining,
    summary: InputSummary,
    grid: Grid,
    encoding: EncodingSettings | None,
) -> TableModel:
    """`encoding` overrides the settings that follow from `training.encoding`."""
    # Every shard descends the log loss itself, as the pilot round of type `fm` does.
    step_settings = derive_step_settings(training, summary, is_pilot=True)
    plans = list_round_plans(training, summary)
    rule = ConvergenceRule(step_settings, plans, summary.total_field_count)
    encoding = encoding or derive_encoding_settings(training, summary, hash_bucket_count)
    network = initialize_layers(widths, training.seed)
    moments = np.zeros_like(network.parameters)
    spec = DeepFmSpec(
        training=training,
        table=create_table_spec(
            FM_SHAPE, hash_bucket_count, training, grid, rule, encoding, SparseTableExchange
        ),
        rule=rule,
        step_settings=step_settings,
        plans=plans,
        widths=widths,
        initial_network=network,
        parameter_exchange=_LayerExchange(network.parameters, plans, grid),
        moment_exchange=DenseExchange("RMSProp's second moments", moments, OuterStep(), grid),
    )
    return TableModel(
        exchanges=[spec.table.exchange, spec.parameter_exchange, spec.moment_exchange],
        create_learner=lambda: DeepFmLearner(spec),
        combine_evaluations=combine_evaluations,
        combine_bins=compute_reliability,
        intercept_name="bias",
        requests=spec.table.requests,
        create_compact_learner=lambda responses: DeepFmLearner(spec, responses),
        exported_column_count=FM_SHAPE.parameter_count,
        has_row_checksum=spec.table.has_row_checksum,
    )
