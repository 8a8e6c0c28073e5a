"""Creates the model of an `fm` or `linear` job."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass

from scatterfit.config.model import ResolvedTraining
from scatterfit.core.buffers import Buffer
from scatterfit.core.grid import Grid
from scatterfit.core.rows import InputSummary, RowBatch
from scatterfit.exchange.columns import EncodingSettings
from scatterfit.models.embeddings.table_model import TableModel
from scatterfit.models.evaluation.metrics import (
    combine_evaluations,
    compute_reliability,
)
from scatterfit.models.families.fm.gauss_newton import GaussNewtonRule
from scatterfit.models.families.fm.learner import HashedLearner, HashedSpec
from scatterfit.models.families.fm.merge_rule import MergeRule, SequentialRule
from scatterfit.models.families.fm.settings import derive_encoding_settings
from scatterfit.models.families.fm.shape import RowShape
from scatterfit.models.families.fm.step_sizes import derive_step_settings, list_round_step_settings
from scatterfit.models.families.fm.vectors import VectorEncoder
from scatterfit.models.families.fm.working_table import create_table_spec


@dataclass(frozen=True, kw_only=True)
class HashedModel(TableModel):
    """Its working sets also have the hash buckets of the vectors' dimensions."""

    vectors: VectorEncoder

    def list_keys(self, batches: Iterable[RowBatch]) -> Sequence[Buffer]:
        return super().list_keys(self.vectors.add_dimension_rows(batches))


def create_hashed_model(
    shape: RowShape,
    hash_bucket_count: int,
    training: ResolvedTraining,
    summary: InputSummary,
    grid: Grid,
    encoding: EncodingSettings | None,
) -> TableModel:
    """`encoding` overrides the settings that follow from `training.encoding`."""
    step_settings = derive_step_settings(training, summary)
    rule: MergeRule = SequentialRule(shape)
    if not step_settings.is_sequential:
        rule = GaussNewtonRule(shape, training, summary)
    encoding = encoding or derive_encoding_settings(training, summary, hash_bucket_count)
    table = create_table_spec(shape, hash_bucket_count, training, summary, grid, rule, encoding)
    spec = HashedSpec(
        table=table,
        step_settings=step_settings,
        round_step_settings=list_round_step_settings(training, summary),
        training=training,
        rule=rule,
    )
    return HashedModel(
        [table.exchange],
        lambda: HashedLearner(spec),
        combine_evaluations,
        compute_reliability,
        "bias",
        requests=table.requests,
        vectors=table.vectors,
        create_compact_learner=lambda responses: HashedLearner(spec, responses),
        exported_column_count=shape.parameter_count,
        has_row_checksum=table.has_row_checksum,
    )
