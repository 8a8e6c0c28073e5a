"""The interface between a model type and everything else.

A family is one directory. Its `family` module imports neither Numba nor PyTorch: the methods that
need them import them when they are called.
"""

from abc import ABC, abstractmethod
from collections.abc import Iterable, Iterator
from typing import TYPE_CHECKING, Any, Protocol, cast

from scatterfit.config.model import ModelConfig, ResolvedTraining, TrainingConfig
from scatterfit.config.model_types import ModelType, load_model_type
from scatterfit.core.grid import Grid
from scatterfit.core.model import Model
from scatterfit.core.rows import InputSummary, RowBatch, RowOptions
from scatterfit.exchange.columns import EncodingSettings
from scatterfit.models.interface.sizes import ModelProfile, ModelSizes

if TYPE_CHECKING:
    import numpy as np
    from numpy.typing import NDArray

Tensors = dict[str, "NDArray[Any]"]


class Predictor(Protocol):
    def iterate_predictions(self, batches: Iterable[RowBatch]) -> Iterator["NDArray[np.float64]"]:
        """Yield the predictions for the rows of `batches`, in order."""


class ModelFamily(ModelType, ABC):
    """A model type. The methods after `resolve_defaults` get the tables that it returned."""

    has_known_size = True
    """False if the model is the user's code, which the client does not run to plan a job."""
    has_positional_fields = True
    """Whether parameters belong to a field's position. If not, a warm start may change fields."""
    has_hashed_table = False
    """Whether the tensor `parameters` has one row per hash bucket, so that it can be sharded."""
    has_fast_import = True
    """Whether a child process may compile the kernels without delaying a run."""

    def get_row_options(self, model: ModelConfig) -> RowOptions:
        """Return the options that the input is read with, in training and prediction."""
        return RowOptions()

    def inherit_settings(self, model: ModelConfig, base: ModelConfig) -> ModelConfig:
        """Return `model` with what a warm start takes from `base` besides the open keys."""
        return model

    def inherit_training(
        self, training: TrainingConfig, base: TrainingConfig, summary: InputSummary
    ) -> TrainingConfig:
        """Like `inherit_settings`, for the table `[training]`."""
        return training

    def get_warmup_model(self, model: ModelConfig) -> ModelConfig:
        """Return a tiny model that calls the same kernels as `model`."""
        return ModelConfig(type=model.type, parameter_count=64)

    @abstractmethod
    def resolve_defaults(
        self, model: ModelConfig, training: TrainingConfig, summary: InputSummary, shard_count: int
    ) -> tuple[ModelConfig, ResolvedTraining]:
        """Fill in both tables. Raises `InvalidJobError` for a setting that is out of range."""

    @abstractmethod
    def estimate_sizes(self, model: ModelConfig, training: ResolvedTraining) -> ModelSizes:
        """Return the sizes by which a worker divides its memory."""

    @abstractmethod
    def profile_model(
        self,
        model: ModelConfig,
        training: ResolvedTraining,
        summary: InputSummary,
        has_cuda_libraries: bool = False,
    ) -> ModelProfile:
        """Return the payload sizes and CPU times from which the planner predicts a run."""

    def estimate_retained_gain(self, training: ResolvedTraining) -> float:
        """Return the share of one shard's gain that the planner should expect from `training`."""
        return 1.0

    @abstractmethod
    def create_model(
        self,
        model: ModelConfig,
        training: ResolvedTraining,
        summary: InputSummary,
        grid: Grid,
        encoding: EncodingSettings | None,
    ) -> Model:
        """Return a `CompositeModel`. `encoding` is for experiments, and a family may ignore it."""

    def check_tensors(self, model: ModelConfig, tensors: Tensors) -> None:
        """Raise `ValueError` or `KeyError` if the `tensors` of an export do not fit `model`."""
        return

    @abstractmethod
    def load_predictor(
        self, model: ModelConfig, summary: InputSummary, seed: int, tensors: Tensors
    ) -> Predictor:
        """Return the predictor for the result of `Learner.export_tensors`."""


def load_family(model: ModelConfig) -> ModelFamily:
    """Return the family of `model.type`. Raises `InvalidJobError` if it is not installed."""
    return cast(ModelFamily, load_model_type(model.type))


def get_row_options(model: ModelConfig) -> RowOptions:
    """Return the options that the input of `model` is read with."""
    return load_family(model).get_row_options(model)
