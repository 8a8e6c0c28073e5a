"""A trained model on disk.

`model.safetensors` holds the tensors and, in its metadata, the description. Replacing it commits
an export. A large table is in the shards that it names. `model.json` is a copy of the description.
"""

from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field, fields, replace
from functools import cached_property
from pathlib import Path
from typing import TYPE_CHECKING, Any, Protocol, cast, runtime_checkable

import msgspec
import numpy as np
import safetensors.numpy
import xxhash
from numpy.typing import NDArray

from scatterfit.config.data import DataConfig, Quoting
from scatterfit.config.features import FEATURE_VERSION
from scatterfit.config.model import ModelConfig, TrainingConfig
from scatterfit.config.sql.program import check_expressions
from scatterfit.core.lookups import LookupRows
from scatterfit.core.model import Replica
from scatterfit.core.profile import InputProfile
from scatterfit.core.rows import InputSummary, RowBatch
from scatterfit.data.features.columns import get_features
from scatterfit.data.features.profile_checks import ShiftDetector
from scatterfit.data.profile.observed_values import apply_profile
from scatterfit.data.schema import list_source_names
from scatterfit.errors import InvalidInputError, InvalidJobError
from scatterfit.kernels.arrays import (
    Floats,
    compute_tensor_digest,
)
from scatterfit.kernels.digests import TABLE_NAME, compute_checksum_digest, sum_row_hashes
from scatterfit.models.embeddings.sliced_version import SlicedVersion
from scatterfit.models.families.fm.vectors import VectorEncoder, VectorPredictor
from scatterfit.models.interface.composite import CompositeReplica
from scatterfit.models.interface.family import Predictor, Tensors, get_row_options, load_family
from scatterfit.models.serving.export_files import (
    METADATA_KEY,
    TENSOR_FILE_NAME,
    ExportHeader,
)
from scatterfit.models.serving.heads import HeadsPredictor, select_head_tensors
from scatterfit.models.serving.lookup_tables import LookupInputs, load_tables
from scatterfit.models.serving.replacement import ExportWriter, open_export_writer
from scatterfit.models.serving.scorer_vectors import ScorerVector, create_vectors
from scatterfit.models.serving.serving_input import (
    FileOpener,
    PathLike,
    PredictionInput,
    convert_short_forms,
    is_table,
    iterate_input_batches,
    open_local_files,
    prepare_config,
    select_latest_versions,
)
from scatterfit.models.serving.table_shards import (
    MappedTable,
    ShardedPredictor,
    TablePredictor,
    TableShard,
    TableWriter,
    map_table,
)
from scatterfit.models.serving.tensor_files import read_local_tensors

if TYPE_CHECKING:
    from scatterfit.data.formats.requests.encoding import RequestEncoder
    from scatterfit.models.families.pytorch.network import Network
    from scatterfit.models.serving.request_predictor import Result

FORMAT_VERSION = FEATURE_VERSION
"""A model is written with its feature version, so that a reader without those rules refuses it."""
BLANK_CHECKSUM = "0" * 32
MAX_UNSHARDED_PARAMETER_COUNT = 300_000_000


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
    table_shards: tuple[TableShard, ...] = ()
    """If there are any, `checksum` covers all other tensors, and their names cover the table."""
    test_vectors: tuple[ScorerVector, ...] = ()
    """For users' own scorers. Empty in the exports of earlier releases."""

    def list_prediction_names(self) -> list[str]:
        """Return what `score` and `serve` call the prediction of each label."""
        labels = self.data.label_names
        return [f"prediction_{label}" for label in labels] if len(labels) > 1 else ["prediction"]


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
    mapped_table: MappedTable | None = None
    """The memory-mapped files of a large table, which `tensors` then lacks."""
    open_files: FileOpener = open_local_files
    """Lists and reads the files that `predict` is given."""
    lookup_tables: dict[str, LookupRows] = field(default_factory=dict)
    """By the name of a lookup, the table for rows that lack its columns."""

    @property
    def parameters(self) -> Floats:
        """Per hash bucket, the linear weight and then the factors. Copies a `mapped_table`."""
        return self.mapped_table.read_all_rows() if self.mapped_table else self.tensors[TABLE_NAME]

    @property
    def predictor(self) -> Predictor:
        """The first head in its family's form. For type `torch`, this calls `model.builder`."""
        return self._heads[0]

    @property
    def network(self) -> "Network":
        """For types `dcn` and `torch`: the loaded `module`."""
        return cast("Network", self.predictor)

    def attach_lookups(self, lookups: LookupInputs) -> "TrainedModel":
        """Return this model with the tables `lookups` in memory, as `load_model` describes."""
        if not lookups:
            return self
        tables = load_tables(self.description.data, lookups, self.open_files)
        return replace(self, lookup_tables={**self.lookup_tables, **tables})

    def iterate_predictions(
        self,
        source: PredictionInput,
        *,
        label: str | None = None,
        quoting: Quoting | None = None,
        lookups: LookupInputs | None = None,
    ) -> Iterator[NDArray[np.float64]]:
        """Yield the predictions for the rows of `source`, in batches, in input order.

        After the last batch, logs one note if fields have mostly unseen or missing values.
        """
        indices = self._list_label_indices(label)
        batches = self.attach_lookups(lookups or {})._read_batches(source, quoting)
        return self._predict_batches(batches, indices)

    def predict(
        self,
        source: PredictionInput,
        *,
        label: str | None = None,
        quoting: Quoting | None = None,
        lookups: LookupInputs | None = None,
    ) -> NDArray[np.float64]:
        """Return one prediction per row of files, URLs, an Arrow table or a data frame, in order.

        It is a probability, for task `regression` a value, and for task `multiclass` a row of
        probabilities. Several labels give one column each, unless `label` selects one. `quoting`
        declares for CSV and TSV files what `data.quoting` does in a job. `lookups` are read in
        each call, so pass them to `load_model` instead if there are many calls.
        """
        if lookups:
            return self.attach_lookups(lookups).predict(source, label=label, quoting=quoting)
        if type(source) is not dict:
            source = convert_short_forms(source, self.description.data, self.lookup_tables)
        if is_table(source) and (predictions := self._predict_request(source, label)) is not None:
            return predictions
        return predict_batches(self, self._read_batches(source, quoting), label)

    def __reduce__(self) -> tuple[Any, ...]:
        """A copy prepares its own kernels, which a pickle would compile again."""
        return TrainedModel, tuple(getattr(self, item.name) for item in fields(self))

    def _predict_request(self, source: Any, label: str | None) -> NDArray[np.float64] | None:
        """Return None for a request that only `_read_batches` can read or refuse."""
        if self._encoder is None or (request := self._encoder.encode_request(source)) is None:
            return None
        if self._request_predictor is None or label is not None:
            if (rows := request.hash_rows()) is None:
                return None
            if self._shift_detector.count_request(rows.row_count):
                list(self._shift_detector.observe_batches([rows]))
            return predict_batches(self, [rows], label)
        kinds, hashes, lengths, elements, predictions = self._request_predictor(*request.arguments)
        if not request.accepts_result(kinds, hashes):
            return None
        if self._shift_detector.count_request(len(hashes)):
            rows = request.create_batch(hashes, lengths, elements)
            list(self._shift_detector.observe_batches([rows]))
        return predictions

    @cached_property
    def _encoder(self) -> "RequestEncoder | None":
        from scatterfit.data.formats.requests.encoding import RequestEncoder  # Loads pyarrow.

        if get_row_options(self.description.model).has_numeric_values:
            return None
        return RequestEncoder(prepare_config(self.description.data), self.lookup_tables)

    @cached_property
    def _request_predictor(self) -> "Callable[..., Result] | None":
        from scatterfit.models.serving.request_predictor import create_request_predictor

        if len(self._heads) > 1:
            return None
        return create_request_predictor(self.predictor)

    def _read_batches(
        self,
        source: PredictionInput,
        quoting: Quoting | None,
        max_list_value_count: int | None = None,
    ) -> Iterator[RowBatch]:
        description = self.description
        options = get_row_options(description.model)
        batches = iterate_input_batches(
            source,
            description.data,
            options,
            quoting,
            self.open_files,
            max_list_value_count,
            self.lookup_tables,
        )
        return self._shift_detector.observe_batches(batches)

    @cached_property
    def _heads(self) -> list[Predictor]:
        return list(map(self._load_head, self._list_label_indices(None)))

    def _load_head(self, label_index: int) -> Predictor:
        description, table = self.description, self.mapped_table
        tensors = self.tensors | ({TABLE_NAME: np.empty((0, 0), np.float32)} if table else {})
        if len(description.data.label_names) > 1:
            tensors = select_head_tensors(tensors, label_index)
        family = load_family(description.model)
        predictor = family.load_predictor(
            description.model, description.summary, description.training.seed, tensors
        )
        if table:
            predictor = ShardedPredictor(table, cast(TablePredictor, predictor))
        if family.has_hashed_table and (vector_fields := description.summary.vector_fields):
            predictor = VectorPredictor(VectorEncoder(vector_fields), predictor)
        return predictor

    def _list_label_indices(self, label: str | None) -> list[int]:
        names = list(self.description.data.label_names)
        if label is not None and label not in names:
            raise InvalidInputError(f"label is {label!r}, but the model's labels are {names}")
        return list(range(len(names))) if label is None else [names.index(label)]

    @cached_property
    def _shift_detector(self) -> ShiftDetector:
        return ShiftDetector(get_features(self.description.data))

    def _predict_batches(
        self, batches: Iterable[RowBatch], label_indices: list[int]
    ) -> Iterator[NDArray[np.float64]]:
        heads = {index: self._heads[index] for index in label_indices}
        predictor = self.predictor if label_indices == [0] else HeadsPredictor(heads)
        yield from predictor.iterate_predictions(batches)


def predict_batches(
    model: TrainedModel, batches: Iterable[RowBatch], label: str | None = None
) -> NDArray[np.float64]:
    """Like `TrainedModel.predict`, for rows that are already hashed."""
    indices = model._list_label_indices(label)
    parts = list(model._predict_batches(batches, indices))
    if len(parts) == 1:
        return parts[0]
    return np.concatenate(parts or [np.empty((0, len(indices)) if len(indices) > 1 else 0)])


def predict_request(
    model: TrainedModel, columns: dict[str, Any], max_list_value_count: int
) -> NDArray[np.float64]:
    """Like `TrainedModel.predict`, with a limit on the values of all lists and their crosses.

    The kernel for small requests has a lower limit of its own.
    """
    if (predictions := model._predict_request(columns, None)) is not None:
        return predictions
    batches = model._read_batches(columns, None, max_list_value_count)
    return predict_batches(model, batches)


def warm_up_model(model: TrainedModel) -> None:
    """Build the predictors and load the kernels, which would delay the first requests."""
    assert model.predictor is not None
    config = select_latest_versions(model.description.data, model.lookup_tables)
    names = list_source_names(config, has_label=False)
    for value in (None, 1, "1"):
        with suppress(InvalidInputError):
            model.predict(dict.fromkeys(names, value))


def describe_model(
    model: ModelConfig,
    training: TrainingConfig,
    summary: InputSummary,
    data_config: DataConfig,
    metadata: dict[str, Any],
    profile: InputProfile | None = None,
) -> ModelDescription:
    """Return a description without the fields that depend on the tensors."""
    data = msgspec.structs.replace(
        apply_profile(data_config, profile or {}),
        train=(),
        holdout=(),
        holdout_fraction=None,
        events={
            name: msgspec.structs.replace(events, input=())
            for name, events in data_config.events.items()
        },
        lookups={
            name: msgspec.structs.replace(lookup, input=())
            for name, lookup in data_config.lookups.items()
        },
        table_schemas={},
        path_templates={},
    )
    version = get_features(data).version
    return ModelDescription(
        version, "", model, training, summary, data, metadata, profile=profile or {}
    )


def has_table_shards(model: ModelConfig) -> bool:
    """Return whether the table of `model` is too large for `model.safetensors`."""
    is_large = (model.parameter_count or 0) > MAX_UNSHARDED_PARAMETER_COUNT
    return is_large and load_family(model).has_hashed_table


def export_model(
    directory: PathLike, replica: Replica | SlicedVersion, description: ModelDescription
) -> None:
    """Write `replica` to `directory`, replacing an earlier export and keeping all other files."""
    assert isinstance(replica, CompositeReplica | SlicedVersion)
    model = description.model
    extras: Tensors = {}
    if isinstance(replica, ExportCompleter):
        model, extras = replica.complete_export(model)
    description = msgspec.structs.replace(
        description,
        model=model,
        model_digest=replica.compute_digest(),
        extra_tensor_names=tuple(extras),
    )
    tensors = replica.export_tensors() | extras
    with open_export_writer(directory) as writer, TableWriter(writer) as table:
        if isinstance(replica, SlicedVersion):
            for rows in replica.export_rows():
                table.append_rows(rows)
        elif has_table_shards(model):
            table.append_rows(tensors.pop(TABLE_NAME))
        commit_model(writer, description, tensors, table.finish_table())


def commit_model(
    writer: ExportWriter,
    description: ModelDescription,
    tensors: Tensors,
    shards: tuple[TableShard, ...],
) -> None:
    """Complete an export whose `shards`, if it has any, have been added to `writer`."""
    description = msgspec.structs.replace(description, table_shards=shards)
    tensors = {name: np.require(array, requirements="C") for name, array in tensors.items()}
    table = map_table(writer.directory, shards) if shards else None
    vectors = _compute_vectors(TrainedModel(description, tensors, table))
    text = _encode_description(msgspec.structs.replace(description, test_vectors=vectors), tensors)
    content = safetensors.numpy.save(tensors, {METADATA_KEY: text.decode()})
    writer.commit_export(content, text, {shard.file_name for shard in shards})


def _compute_vectors(model: TrainedModel) -> tuple[ScorerVector, ...]:
    vectors, batch = create_vectors(get_features(model.description.data))
    if not load_family(model.description.model).has_hashed_table:
        return tuple(vectors)
    rows = predict_batches(model, [batch]).reshape(len(vectors), -1).tolist()
    pairs = zip(vectors, rows, strict=True)
    return tuple(msgspec.structs.replace(vector, predictions=row) for vector, row in pairs)


def load_model(path: PathLike, *, trust_code: bool = False) -> TrainedModel:
    """Load the export in directory `path`. Raises `InvalidInputError` if missing or damaged.

    A model of type `torch` imports and calls the builder that its file names, so it is refused
    unless `trust_code` is true.
    """
    file = Path(path) if Path(path).is_file() else Path(path, TENSOR_FILE_NAME)
    with translate_load_errors(path, file):
        trained = _read_export(file)
    check_trust(trained.description.model, file, trust_code)
    return trained


@contextmanager
def translate_load_errors(path: PathLike, file: PathLike) -> Iterator[None]:
    """Raise any defect of the export `path`, whose tensor file is `file`, as an input error."""
    try:
        yield
    except FileNotFoundError as error:
        name = error.filename or file
        raise InvalidInputError(f"{path} is not an exported model: {name} is missing") from error
    except InvalidJobError as error:
        raise InvalidInputError(f"cannot load {file}: {error}") from error
    except (OSError, KeyError, ValueError, msgspec.DecodeError) as error:
        raise InvalidInputError(f"{file} is not a valid exported model: {error}") from error


def check_trust(model: ModelConfig, file: PathLike, trust_code: bool) -> None:
    """Raise `InvalidInputError` if `model` runs the user's code, unless `trust_code` is true."""
    if model.type == "torch" and not trust_code:
        raise InvalidInputError(
            f"{file} imports and calls model.builder {model.builder!r}, with "
            f"model.import_directory {model.import_directory!r}. If you trust this code, use "
            "`predict --trust-code` or `load_model(..., trust_code=True)`"
        )


def _read_export(file: Path) -> TrainedModel:
    """Another export may replace `file` at any time, and then deletes the shards of this one.

    A further export may restore both, so a missing shard is an error only in a second attempt.
    """
    incomplete_shards = None
    while True:
        description, tensors = _read_tensor_file(file)
        shards = description.table_shards
        try:
            table = map_table(file.parent, shards) if shards else None
        except FileNotFoundError:
            if shards == incomplete_shards:
                raise
            incomplete_shards = shards
        else:
            trained = TrainedModel(description, tensors, table)
            check_parameters(trained)
            return trained


def _read_tensor_file(file: Path) -> tuple[ModelDescription, Tensors]:
    text, tensors = read_local_tensors(file)
    return verify_description(text, tensors), tensors


def verify_description(text: bytes, tensors: Tensors) -> ModelDescription:
    """Return the description in the metadata of `tensors`, provided that its checksum matches."""
    description = decode_description(text)
    if checksum := description.checksum:
        blank_text = text.replace(checksum.encode(), BLANK_CHECKSUM.encode())
        if checksum != _compute_checksum(blank_text, tensors, description):
            raise ValueError("the description does not match its checksum")
    return description


def _encode_description(description: ModelDescription, tensors: Tensors) -> bytes:
    def encode_with(checksum: str) -> bytes:
        text = msgspec.json.encode(msgspec.structs.replace(description, checksum=checksum))
        return msgspec.json.format(text) + b"\n"

    return encode_with(_compute_checksum(encode_with(BLANK_CHECKSUM), tensors, description))


def _compute_checksum(blank_text: bytes, tensors: Tensors, description: ModelDescription) -> str:
    extra_names = tensors if description.table_shards else description.extra_tensor_names
    layout = sorted((name, array.dtype.name, array.shape) for name, array in tensors.items())
    extra_digest = compute_tensor_digest({name: tensors[name] for name in extra_names})
    return xxhash.xxh3_128_hexdigest(blank_text + msgspec.json.encode((layout, extra_digest)))


def decode_description(text: bytes) -> ModelDescription:
    version = msgspec.json.decode(text, type=ExportHeader).scatterfit_format_version
    if not 1 <= version <= FORMAT_VERSION:
        raise ValueError(f"the format version is {version}, expected 1 to {FORMAT_VERSION}")
    description = msgspec.json.decode(text, type=ModelDescription)
    check_expressions(description.data)
    return description


def check_parameters(trained: TrainedModel) -> None:
    description, tensors = trained.description, trained.tensors
    if not (shards := description.table_shards):
        names = tensors.keys() - description.extra_tensor_names
        if description.model_digest not in _iterate_digests({key: tensors[key] for key in names}):
            raise ValueError("the parameters do not match model_digest")
    else:
        shape = sum(shard.row_count for shard in shards), shards[0].column_count
        tensors = tensors | {TABLE_NAME: np.broadcast_to(np.float32(0), shape)}
    load_family(description.model).check_tensors(description.model, tensors)


def _iterate_digests(tensors: Tensors) -> Iterator[str]:
    """Yield both forms of `model_digest`. Earlier releases used the first one for every size."""
    yield compute_tensor_digest(tensors)
    if TABLE_NAME in tensors and tensors[TABLE_NAME].ndim == 2:
        yield compute_checksum_digest(tensors, sum_row_hashes(tensors[TABLE_NAME], 0))
