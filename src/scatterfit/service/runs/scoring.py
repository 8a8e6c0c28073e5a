"""Scores one model on the gate's rows."""

import asyncio
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from pickle import PickleBuffer
from typing import NamedTuple, cast

import numpy as np

from scatterfit.config.model import ModelConfig
from scatterfit.core.buffers import Buffer
from scatterfit.core.intercept import InterceptFit
from scatterfit.core.metrics import Metrics
from scatterfit.core.model import Model, Replica
from scatterfit.core.rows import RowBatch
from scatterfit.core.subprocesses import call_in_subprocess
from scatterfit.data.batches import select_rows
from scatterfit.errors import ModelError
from scatterfit.models.embeddings.table_model import TableModel
from scatterfit.models.evaluation.intercept import solve_holdout_offset
from scatterfit.models.evaluation.logit_sums import select_head_sums, sum_totals
from scatterfit.models.evaluation.metrics import derive_metrics
from scatterfit.models.families.pytorch.family import NetworkFamily
from scatterfit.models.families.pytorch.user_code import get_search_path, has_imported_builder
from scatterfit.models.interface.composite import get_intercept_learner
from scatterfit.models.interface.family import load_family
from scatterfit.protocol.manifest import Evaluation
from scatterfit.protocol.outcome import read_evaluation
from scatterfit.protocol.run import Run
from scatterfit.service.runs.export import (
    check_model_digest,
    finish_replica,
    load_final_replica,
    read_final_slices,
    visit_final_slices,
)
from scatterfit.service.runs.replicas import get_model_factory

GROUP_COUNT = 16
"""The variation between this many groups of rows gives the standard error of a loss ratio."""
MAX_TABLE_ROW_BYTES = 1 << 30
"""For the stored table rows that a sample uses, and the working set of one of its groups."""


class Scores(NamedTuple):
    metrics: Metrics
    refitted_loss: float | None
    """The log loss at the best intercept, if the model has one."""
    group_losses: list[float | None]


async def score_run(run: Run, batches: list[RowBatch]) -> list[Scores]:
    """Return the scores of each head of the final model, which no other model's code can change."""
    evaluation = await read_evaluation(run)
    create_model = get_model_factory(run)
    if load_family(run.spec.job.model).has_hashed_table:
        sums = await _evaluate_working_sets(
            run, cast(TableModel, create_model()), evaluation, batches
        )
        heads = enumerate(evaluation.heads)
        return [_score_logits(sums, index, head.intercept) for index, head in heads]
    if not _needs_own_process(run.spec.job.model):
        return _score_replica(create_model, await load_final_replica(run), evaluation, batches)
    slices = [cast(Buffer, PickleBuffer(data)) for data in await read_final_slices(run)]
    score_slices = partial(
        _score_slices, create_model, slices, evaluation, run.spec.run_id, batches
    )
    try:
        return await asyncio.to_thread(call_in_subprocess, score_slices, get_search_path(None))
    except ChildProcessError as error:
        raise ModelError(f"cannot score the model of run {run.spec.run_id}: {error}") from None


async def _evaluate_working_sets(
    run: Run, model: TableModel, evaluation: Evaluation, batches: list[RowBatch]
) -> list[Buffer]:
    """Return the sums of each group. Each table row that `batches` use is kept once."""
    requests = model.split_by_slice(model.list_keys(batches))
    responses: list[Buffer] = []
    summaries: list[Buffer] = []

    def gather_rows(index: int, parameters: Buffer) -> None:
        responses.extend(model.gather_rows(index, parameters, [requests[index]]))
        summaries.append(model.summarize_slice(index, parameters))

    def evaluate_group(group_index: int) -> Buffer:
        group_requests = model.list_keys(_select_group(batches, group_index))
        parts: list[Buffer] = []
        for index, slices in enumerate(model.requests.grid.slice_groups):
            union = responses[slices.start : slices.stop]
            parts += model.split_responses(index, union, [group_requests[index]])
        return model.create_working_set(parts).evaluate_shard(_select_group(batches, group_index))

    await visit_final_slices(run, gather_rows)
    digest = model.compute_digest(summaries, evaluation.intercept)
    check_model_digest(digest, evaluation, run.spec.run_id)
    return list(map(evaluate_group, range(GROUP_COUNT)))


def has_oversized_working_set(run: Run, batches: list[RowBatch]) -> bool:
    """Return whether `score_run` would hold more than `MAX_TABLE_ROW_BYTES` of the run's table."""
    job = run.spec.job
    family = load_family(job.model)
    if not family.has_hashed_table:
        return False
    sizes = family.estimate_sizes(job.model, job.training)
    row_size = sizes.response_size + sizes.resident_size
    if sizes.hash_bucket_count * (sizes.response_size + row_size) <= MAX_TABLE_ROW_BYTES:
        return False
    requests = cast(TableModel, get_model_factory(run)()).requests
    union_bytes = len(requests.collect_keys(batches)) * sizes.response_size
    group_bytes = len(requests.collect_keys(_select_group(batches, 0))) * row_size
    return union_bytes + group_bytes > MAX_TABLE_ROW_BYTES


def _select_group(batches: list[RowBatch], index: int) -> Iterator[RowBatch]:
    return (select_rows(batch, np.arange(index, batch.row_count, GROUP_COUNT)) for batch in batches)


def _needs_own_process(model: ModelConfig) -> bool:
    """A builder can patch PyTorch or register global hooks, which no process can undo."""
    uses_pytorch = isinstance(load_family(model), NetworkFamily)
    return uses_pytorch and (model.builder is not None or has_imported_builder())


def _score_slices(
    create_model: Callable[[], Model],
    slices: Sequence[Buffer],
    evaluation: Evaluation,
    run_id: str,
    batches: list[RowBatch],
) -> list[Scores]:
    replica = create_model().create_replica()
    for index, parameters in enumerate(slices):
        replica.load_slice(index, parameters)
    replica = finish_replica(replica, evaluation, run_id)
    return _score_replica(create_model, replica, evaluation, batches)


def _score_replica(
    create_model: Callable[[], Model],
    replica: Replica,
    evaluation: Evaluation,
    batches: list[RowBatch],
) -> list[Scores]:
    sums = [replica.evaluate_shard(_select_group(batches, index)) for index in range(GROUP_COUNT)]
    if get_intercept_learner(replica) is None:
        model = create_model()
        losses = [model.compute_metrics([part]).log_loss for part in sums]
        return [Scores(model.compute_metrics(sums), None, losses)]
    return [_score_logits(sums, 0, evaluation.intercept)]


def _score_logits(sums: list[Buffer], label_index: int, intercept: InterceptFit | None) -> Scores:
    sums = list(select_head_sums(sums, label_index))
    totals = sum_totals(sums)
    metrics = derive_metrics(totals.shift_logits(intercept.offset if intercept else 0))
    offset = solve_holdout_offset(totals)
    refitted_loss, *losses = (
        derive_metrics(part.shift_logits(offset)).log_loss
        for part in (totals, *(sum_totals([part]) for part in sums))
    )
    return Scores(metrics, refitted_loss, losses)
