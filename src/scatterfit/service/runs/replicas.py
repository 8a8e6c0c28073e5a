"""Builds the model of a run in the client. Unlike the modules that read a run, it loads kernels."""

from collections.abc import Callable, Sequence
from dataclasses import replace
from functools import partial

import msgspec

from scatterfit.core.buffers import Buffer
from scatterfit.core.intercept import InterceptFit
from scatterfit.core.model import Model, Replica
from scatterfit.core.rows import InputSummary
from scatterfit.models.embeddings.table_model import TableModel
from scatterfit.models.factory import create_model
from scatterfit.models.interface.composite import apply_intercept
from scatterfit.protocol.inputs import Inputs
from scatterfit.protocol.run import Run

ROW_CHECKSUM_KERNEL_VERSION = 6


def get_input_summary(run: Run) -> InputSummary:
    return msgspec.json.decode(run.spec.inputs, type=Inputs).train.summary


def get_model_factory(run: Run) -> Callable[[], Model]:
    """An export needs only the tensors of a user's module, so its code may have been edited."""
    job = run.spec.job
    pinned = msgspec.structs.replace(job.model.get_pinned(), source_digests={})
    model = msgspec.structs.replace(job.model, pinned=pinned)
    factory = partial(create_model, model, job.training, get_input_summary(run), run.topology.grid)
    has_serial_digest = run.spec.kernel_version < ROW_CHECKSUM_KERNEL_VERSION
    return partial(_create_with_serial_digest, factory) if has_serial_digest else factory


def _create_with_serial_digest(factory: Callable[[], Model]) -> Model:
    model = factory()
    return replace(model, has_row_checksum=False) if isinstance(model, TableModel) else model


def create_replica(run: Run, slices: Sequence[Buffer], intercept: InterceptFit | None) -> Replica:
    replica = get_model_factory(run)().create_replica()
    for index, parameters in enumerate(slices):
        replica.load_slice(index, parameters)
    return apply_intercept(replica, intercept)
