"""A trained model on disk.

`model.safetensors` holds the tensors and, in its metadata, the description. It is complete by
itself, so replacing it is atomic. `model.json` is a readable copy of the description.
"""

import os
import signal
import threading
import uuid
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import TYPE_CHECKING, Any, Protocol, cast, runtime_checkable

import msgspec
import numpy as np
import safetensors.numpy
import xxhash
from numpy.typing import NDArray
from safetensors import SafetensorError, safe_open

from scatterfit.config.data import DataConfig, Quoting
from scatterfit.config.features import FEATURE_VERSION
from scatterfit.config.model import ModelConfig, TrainingConfig
from scatterfit.config.sql.program import check_expressions
from scatterfit.core.model import Replica
from scatterfit.core.profile import InputProfile
from scatterfit.core.rows import InputSummary, RowBatch
from scatterfit.data.features.columns import get_features
from scatterfit.data.features.profile_checks import ShiftDetector
from scatterfit.data.profile.observed_values import apply_profile
from scatterfit.errors import InvalidInputError, InvalidJobError
from scatterfit.kernels.arrays import Floats, compute_tensor_digest
from scatterfit.models.interface.composite import CompositeReplica
from scatterfit.models.interface.family import Predictor, Tensors, get_row_options, load_family
from scatterfit.models.serving.export_files import (
    DESCRIPTION_FILE_NAME,
    METADATA_KEY,
    TENSOR_FILE_NAME,
    ExportHeader,
    check_export_directory,
    get_description,
)
from scatterfit.models.serving.serving_input import PathLike, PredictionInput, iterate_input_batches

if TYPE_CHECKING:
    from scatterfit.models.families.pytorch.network import Network

FORMAT_VERSION = FEATURE_VERSION
"""A model is written with its feature version, so that a reader without those rules refuses it."""
BLANK_CHECKSUM = "0" * 32


class ModelDescription(ExportHeader, frozen=True):
    model_digest: str
    model: ModelConfig
    training: TrainingConfig
    summary: InputSummary
    data: DataConfig
    """The input format, without paths."""
    metadata: dict[str, Any]
    extra_tensor_names: tuple[str, ...] = ()
    """The tensors that `model_digest` does not cover."""
    checksum: str | None = None
    """Covers this text and what `model_digest` omits. None in the exports of earlier releases."""
    profile: InputProfile = msgspec.field(default_factory=dict)
    """What the workers counted in all training rows. Empty in the exports of earlier releases."""


@runtime_checkable
class ExportCompleter(Protocol):
    """A replica whose export needs more than the job and the result of `export_tensors`."""

    def complete_export(self, model: ModelConfig) -> tuple[ModelConfig, Tensors]:
        """Return the exported `[model]` table, and the extra tensors."""


@dataclass(frozen=True)
class TrainedModel:
    """An exported model."""

    description: ModelDescription
    tensors: dict[str, NDArray[Any]]
    """`bias`, `parameters` and any `layers.*`, or for types `dcn` and `torch` a `state_dict`."""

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

    def iterate_predictions(
        self, source: PredictionInput, *, quoting: Quoting | None = None
    ) -> Iterator[NDArray[np.float64]]:
        """Yield the predictions for the rows of `source`, in batches, in input order.

        After the last batch, logs one note if fields have mostly unseen or missing values.
        """
        options = get_row_options(self.description.model)
        batches = iterate_input_batches(source, self.description.data, options, quoting)
        return self._predict_batches(self._shift_detector.observe_batches(batches))

    def predict(
        self, source: PredictionInput, *, quoting: Quoting | None = None
    ) -> NDArray[np.float64]:
        """Return one prediction per row of local files, an Arrow table or a data frame, in order.

        It is a probability, for task `regression` a value, and for task `multiclass` a row of
        probabilities. `quoting` declares for CSV and TSV files what `data.quoting` does in a job.
        """
        return np.concatenate(
            list(self.iterate_predictions(source, quoting=quoting)) or [np.empty(0)]
        )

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
    profile: InputProfile | None = None,
) -> None:
    """Write `replica` to `directory`, replacing an earlier export and keeping all other files."""
    check_export_directory(directory)
    data_config = apply_profile(data_config, profile or {})
    data = msgspec.structs.replace(
        data_config,
        train=(),
        holdout=(),
        holdout_fraction=None,
        table_schemas={},
        path_templates={},
    )
    assert isinstance(replica, CompositeReplica)
    extras: Tensors = {}
    if isinstance(replica, ExportCompleter):
        model, extras = replica.complete_export(model)
    version = get_features(data).version
    description = ModelDescription(
        version, replica.compute_digest(), model, training, summary, data, metadata, tuple(extras)
    )
    description = msgspec.structs.replace(description, profile=profile or {})
    tensors = replica.export_tensors() | extras
    tensors = {name: np.require(array, requirements="C") for name, array in tensors.items()}
    text = _encode_description(description, tensors)
    content = safetensors.numpy.save(tensors, {METADATA_KEY: text.decode()})
    try:
        Path(directory).mkdir(parents=True, exist_ok=True)
        with _defer_termination():
            _replace_export(Path(directory), content, text)
    except OSError as error:
        raise InvalidJobError(f"cannot export to {directory}: {error}") from error


def load_model(path: PathLike, *, trust_code: bool = False) -> TrainedModel:
    """Load the export in directory `path`. Raises `InvalidInputError` if missing or damaged.

    A model of type `torch` imports and calls the builder that its file names, so it is refused
    unless `trust_code` is true.
    """
    file = Path(path) if Path(path).is_file() else Path(path, TENSOR_FILE_NAME)
    try:
        trained = _read_export(file)
    except FileNotFoundError as error:
        raise InvalidInputError(f"{path} is not an exported model: {file} is missing") from error
    except InvalidJobError as error:
        raise InvalidInputError(f"cannot load {file}: {error}") from error
    except (OSError, KeyError, ValueError, SafetensorError, msgspec.DecodeError) as error:
        raise InvalidInputError(f"{file} is not a valid exported model: {error}") from error
    model = trained.description.model
    if model.type == "torch" and not trust_code:
        raise InvalidInputError(
            f"{file} imports and calls model.builder {model.builder!r}, with "
            f"model.import_directory {model.import_directory!r}. If you trust this code, use "
            "`predict --trust-code` or `load_model(..., trust_code=True)`"
        )
    return trained


def _read_export(file: Path) -> TrainedModel:
    """Open `file` once, because an export may replace it at any time."""
    with safe_open(file, framework="numpy") as content:
        text = get_description(content)
        names = content.keys()
        tensors = {name: content.get_tensor(name) for name in names}
    description = _decode_description(text)
    check_expressions(description.data)
    if checksum := description.checksum:
        blank_text = text.replace(checksum.encode(), BLANK_CHECKSUM.encode())
        if checksum != _compute_checksum(blank_text, tensors, description.extra_tensor_names):
            raise ValueError("the description does not match its checksum")
    _check_parameters(description, tensors)
    return TrainedModel(description, tensors)


def _encode_description(description: ModelDescription, tensors: Tensors) -> bytes:
    def encode_with(checksum: str) -> bytes:
        text = msgspec.json.encode(msgspec.structs.replace(description, checksum=checksum))
        return msgspec.json.format(text) + b"\n"

    extra_names = description.extra_tensor_names
    return encode_with(_compute_checksum(encode_with(BLANK_CHECKSUM), tensors, extra_names))


def _compute_checksum(blank_text: bytes, tensors: Tensors, extra_names: Iterable[str]) -> str:
    layout = sorted((name, array.dtype.name, array.shape) for name, array in tensors.items())
    extra_digest = compute_tensor_digest({name: tensors[name] for name in extra_names})
    return xxhash.xxh3_128_hexdigest(blank_text + msgspec.json.encode((layout, extra_digest)))


def _decode_description(text: bytes) -> ModelDescription:
    version = msgspec.json.decode(text, type=ExportHeader).scatterfit_format_version
    if not 1 <= version <= FORMAT_VERSION:
        raise ValueError(f"the format version is {version}, expected 1 to {FORMAT_VERSION}")
    return msgspec.json.decode(text, type=ModelDescription)


def _check_parameters(description: ModelDescription, tensors: Tensors) -> None:
    names = tensors.keys() - description.extra_tensor_names
    if compute_tensor_digest({name: tensors[name] for name in names}) != description.model_digest:
        raise ValueError("the parameters do not match model_digest")
    load_family(description.model).check_tensors(description.model, tensors)


@contextmanager
def _defer_termination() -> Iterator[None]:
    """Deliver terminating signals after the block. Only the main thread can do that."""
    is_main_thread = threading.current_thread() is threading.main_thread()
    received: list[int] = []
    handlers = {
        number: signal.signal(number, lambda number, _: received.append(number))
        for number in (signal.SIGHUP, signal.SIGINT, signal.SIGTERM)
        if is_main_thread and signal.getsignal(number) is not None
    }
    try:
        yield
    finally:
        for number, handler in handlers.items():
            signal.signal(number, handler)
        for received_number in received:
            signal.raise_signal(received_number)


def _replace_export(directory: Path, tensor_content: bytes, description_text: bytes) -> None:
    """No system call replaces two files, so the description is absent in between, and not stale."""
    tensor_path = directory / TENSOR_FILE_NAME
    description_path = directory / DESCRIPTION_FILE_NAME
    with (
        _stage_file(tensor_path, tensor_content) as staged_tensors,
        _stage_file(description_path, description_text) as staged_description,
        ExitStack() as stack,
    ):
        with suppress(FileNotFoundError):  # Otherwise the rename waits until the old file is freed.
            stack.callback(os.close, os.open(tensor_path, os.O_PATH))
        description_path.unlink(missing_ok=True)
        staged_tensors.replace(tensor_path)
        staged_description.replace(description_path)


@contextmanager
def _stage_file(path: Path, content: bytes) -> Iterator[Path]:
    temporary_path = path.with_name(f".{path.name}.{uuid.uuid4().hex}.tmp")
    try:
        with temporary_path.open("xb") as file:
            file.write(content)
            file.flush()
            os.fsync(file.fileno())
        yield temporary_path
    finally:
        temporary_path.unlink(missing_ok=True)
