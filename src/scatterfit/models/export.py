"""A trained model on disk.

`model.safetensors` holds the tensors and, in its metadata, the description. It is complete by
itself, so replacing it is atomic. `model.json` is a readable copy of the description.
"""

import os
import uuid
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import TYPE_CHECKING, Any, cast

import msgspec
import numpy as np
import safetensors.numpy
from numpy.typing import NDArray
from safetensors import SafetensorError

from scatterfit.config.data import DataConfig
from scatterfit.config.model import ModelConfig, TrainingConfig
from scatterfit.config.sql.program import check_expressions
from scatterfit.core.model import Replica
from scatterfit.core.rows import InputSummary, RowBatch
from scatterfit.data.features.columns import get_features
from scatterfit.data.features.profile_checks import ShiftDetector
from scatterfit.errors import InvalidInputError, InvalidJobError
from scatterfit.kernels.arrays import Floats, compute_tensor_digest
from scatterfit.models.composite import CompositeReplica
from scatterfit.models.export_files import (
    DESCRIPTION_FILE_NAME,
    METADATA_KEY,
    TENSOR_FILE_NAME,
    ExportHeader,
    check_export_directory,
    read_description,
)
from scatterfit.models.family import Predictor, get_row_options, load_family
from scatterfit.models.serving_input import PathLike, PredictionInput, iterate_input_batches

if TYPE_CHECKING:
    from scatterfit.models.pytorch.network import Network

FORMAT_VERSION = 3
"""A model is written with its feature version, so that a reader without those rules refuses it."""


class ModelDescription(ExportHeader, frozen=True):
    model_digest: str
    model: ModelConfig
    training: TrainingConfig
    summary: InputSummary
    data: DataConfig
    """The input format, without paths."""
    metadata: dict[str, Any]


@dataclass(frozen=True)
class TrainedModel:
    """An exported model."""

    description: ModelDescription
    tensors: dict[str, NDArray[Any]]
    """`bias` and `parameters`, or for types `dcn` and `torch` the module's `state_dict`."""

    @property
    def parameters(self) -> Floats:
        """For types `fm` and `linear`: per hash bucket, the linear weight and then the factors."""
        return self.tensors["parameters"]

    @cached_property
    def predictor(self) -> Predictor:
        """The model in its family's form. For type `torch`, this calls `model.builder`."""
        description = self.description
        return load_family(description.model).load_predictor(
            description.model, description.summary, description.training.seed, self.tensors
        )

    @property
    def network(self) -> "Network":
        """For types `dcn` and `torch`: the loaded `module`."""
        return cast("Network", self.predictor)

    def iterate_predictions(self, source: PredictionInput) -> Iterator[NDArray[np.float64]]:
        """Yield the predictions for the rows of `source`, in batches, in input order.

        After the last batch, logs one note if fields have mostly unseen or missing values.
        """
        options = get_row_options(self.description.model)
        batches = iterate_input_batches(source, self.description.data, options)
        return self._predict_batches(self._shift_detector.observe_batches(batches))

    def predict(self, source: PredictionInput) -> NDArray[np.float64]:
        """Return one prediction per row of local files, an Arrow table or a data frame, in order.

        It is a probability, for task `regression` a value, and for task `multiclass` a row of
        probabilities.
        """
        return np.concatenate(list(self.iterate_predictions(source)) or [np.empty(0)])

    @cached_property
    def _shift_detector(self) -> ShiftDetector:
        return ShiftDetector(get_features(self.description.data))

    def _predict_batches(self, batches: Iterable[RowBatch]) -> Iterator[NDArray[np.float64]]:
        yield from self.predictor.iterate_predictions(batches)


def export_model(
    directory: PathLike,
    replica: Replica,
    model: ModelConfig,
    training: TrainingConfig,
    summary: InputSummary,
    data_config: DataConfig,
    metadata: dict[str, Any],
) -> None:
    """Write `replica` to `directory`, replacing an earlier export and keeping all other files."""
    check_export_directory(directory)
    data = msgspec.structs.replace(
        data_config, train=(), holdout=(), holdout_fraction=None, table_schemas={}
    )
    version = get_features(data).version
    description = ModelDescription(
        version, replica.compute_digest(), model, training, summary, data, metadata
    )
    text = msgspec.json.format(msgspec.json.encode(description)) + b"\n"
    assert isinstance(replica, CompositeReplica)
    tensors = replica.export_tensors()
    tensors = {name: np.require(array, requirements="C") for name, array in tensors.items()}
    content = safetensors.numpy.save(tensors, {METADATA_KEY: text.decode()})
    try:
        Path(directory).mkdir(parents=True, exist_ok=True)
        _replace_file(Path(directory, TENSOR_FILE_NAME), content)
        _replace_file(Path(directory, DESCRIPTION_FILE_NAME), text)
    except OSError as error:
        raise InvalidJobError(f"cannot export to {directory}: {error}") from error


def load_model(path: PathLike) -> TrainedModel:
    """Load the export in directory `path`. Raises `InvalidInputError` if missing or damaged."""
    file = Path(path) if Path(path).is_file() else Path(path, TENSOR_FILE_NAME)
    try:
        description = _decode_description(read_description(file))
        check_expressions(description.data)
        trained = TrainedModel(description, safetensors.numpy.load_file(file))
        _check_parameters(trained)
    except FileNotFoundError as error:
        raise InvalidInputError(f"{path} is not an exported model: {file} is missing") from error
    except InvalidJobError as error:
        raise InvalidInputError(f"cannot load {file}: {error}") from error
    except (OSError, KeyError, ValueError, SafetensorError, msgspec.DecodeError) as error:
        raise InvalidInputError(f"{file} is not a valid exported model: {error}") from error
    return trained


def _decode_description(text: bytes) -> ModelDescription:
    version = msgspec.json.decode(text, type=ExportHeader).scatterfit_format_version
    if not 1 <= version <= FORMAT_VERSION:
        raise ValueError(f"the format version is {version}, expected 1 to {FORMAT_VERSION}")
    return msgspec.json.decode(text, type=ModelDescription)


def _check_parameters(trained: TrainedModel) -> None:
    model = trained.description.model
    if compute_tensor_digest(trained.tensors) != trained.description.model_digest:
        raise ValueError("the parameters do not match model_digest")
    load_family(model).check_tensors(model, trained.tensors)


def _replace_file(path: Path, content: bytes) -> None:
    temporary_path = path.with_name(f".{path.name}.{uuid.uuid4().hex}.tmp")
    try:
        with temporary_path.open("xb") as file:
            file.write(content)
            file.flush()
            os.fsync(file.fileno())
        temporary_path.replace(path)
    finally:
        temporary_path.unlink(missing_ok=True)
