"""The messages of the Open Inference Protocol, with its extension for binary tensors."""

import json
import math
import re
from collections.abc import Collection, Iterator, Mapping
from itertools import chain
from typing import Annotated, Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from scatterfit.config.sql.program import list_vector_columns
from scatterfit.data.features.columns import get_features, is_list_column
from scatterfit.data.formats.frames.members import is_missing
from scatterfit.data.formats.frames.object_columns import resolve_object_paths
from scatterfit.data.schema import fold_name, list_job_inputs, list_source_names
from scatterfit.errors import InvalidInputError
from scatterfit.models.serving.export import ModelDescription
from scatterfit.models.serving.serving_input import select_latest_versions

HEADER_LENGTH = "Inference-Header-Content-Length"
"""The bytes of JSON that precede the binary tensors of a body."""
MAX_VALUE_COUNT = 1 << 22
"""Of a request, after the tensors with one row are repeated."""
VALUE_SIZE = 16
MAX_DEPTH = 32
"""Of the lists and objects in one element. Arrow's limit for a type is twice as high."""
CONTENT_TYPES = ("str", "np", "pd", "datetime")
"""Those of MLServer's content types that leave each value as it is."""

_DTYPES = {
    "BOOL": "?",
    **{f"INT{8 * size}": f"<i{size}" for size in (1, 2, 4, 8)},
    **{f"UINT{8 * size}": f"<u{size}" for size in (1, 2, 4, 8)},
    **{f"FP{8 * size}": f"<f{size}" for size in (2, 4, 8)},
    "BYTES": "O",
}
_JSON_TYPES: dict[str, Any] = {
    "b": list[bool | None],
    "i": list[int | None],
    "u": list[int | None],
    "f": list[float | None],
    "O": list[Any],
}
_SERIALIZED_LIST = re.compile(rb"""[\[{]([\d\s.+-]*|[^"',]*["',].*)[\]}]""", re.DOTALL)
"""Numbers, quotes or commas in brackets. A value such as `[red shoes]` has none of them."""


class _Parameters(msgspec.Struct, frozen=True):
    binary_data_size: Annotated[int, msgspec.Meta(ge=0)] | None = None
    binary_data: bool | None = None
    binary_data_output: bool = False
    content_type: str | None = None
    classification: int = 0
    shared_memory_region: str | None = None


class _Input(msgspec.Struct):
    name: str
    shape: Annotated[list[Annotated[int, msgspec.Meta(ge=0)]], msgspec.Meta(max_length=2)]
    datatype: str
    data: list[Any] | None = None
    parameters: _Parameters | None = None


class _Output(msgspec.Struct):
    name: str
    parameters: _Parameters | None = None


class InferenceRequest(msgspec.Struct):
    inputs: list[_Input]
    id: str | None = None
    outputs: list[_Output] | None = None
    parameters: _Parameters | None = None


class _Column(NamedTuple):
    """What an input held in training."""

    is_list: bool = False
    has_nan: bool = False
    """Whether an expression tells its NaN from null."""
    is_category: bool = False
    is_vector: bool = False
    """Whether an expression needs lists of one length, so that no row is an empty list."""
    has_fixed_length: bool = False
    """Whether it is in `data.vectors`, so that a missing element is no padding."""


class Signature(NamedTuple):
    """The metadata of a model's tensors, by name."""

    inputs: dict[str, dict[str, Any]]
    outputs: dict[str, dict[str, Any]]
    columns: dict[str, _Column]
    """By the name of each input, and by its folded name."""

    def get_column(self, name: str) -> _Column:
        """Match `name` as `predict` does."""
        return self.columns.get(name) or self.columns.get(fold_name(name), _Column())


_NO_PARAMETERS = _Parameters()
_decoder = msgspec.json.Decoder(InferenceRequest)


def describe_signature(
    description: ModelDescription, table_names: Collection[str] = ()
) -> Signature:
    """The datatype of an input is a suggestion, but expressions read a time only from text.

    Of the lookups `table_names`, the inputs have the keys instead of the columns.
    """
    config = description.data
    features = get_features(config)
    numeric_names = {field.name for field in features.fields if field.kind == "numeric"}
    category_names = {*config.list_feature_columns()} - {
        *numeric_names,
        *config.vectors,
        *config.derived,
    }

    def describe_tensor(name: str, is_float: bool, is_list: bool) -> dict[str, Any]:
        datatype = "FP64" if is_float else "BYTES"
        return {"name": name, "datatype": datatype, "shape": [-1] * (1 + is_list)}

    vector_names = list_vector_columns(config)
    inputs = {}
    columns = {}
    input_names = list_source_names(select_latest_versions(config, table_names), has_label=False)
    for name in dict.fromkeys([*input_names, *list_job_inputs(config, has_label=False)]):
        kind = features.column_types.get(name, "").upper()
        is_time = kind.startswith(("DATE", "TIME", "INTERVAL"))
        is_float = (name in config.numeric and not is_time) or kind.startswith(("FLOAT", "DOUBLE"))
        is_float |= name in config.vectors
        has_nan = not {"NaN", "[].NaN"}.isdisjoint(resolve_object_paths(features, name)[0])
        is_list = is_list_column(features, name) or name in config.vectors
        columns[name] = _Column(
            is_list, has_nan, name in category_names, name in vector_names, name in config.vectors
        )
        columns.setdefault(fold_name(name), columns[name])
        if name in input_names:
            inputs[name] = describe_tensor(name, is_float, is_list)
    has_classes = description.model.task == "multiclass"
    names = description.list_prediction_names()
    outputs = {name: describe_tensor(name, True, has_classes) for name in names}
    return Signature(inputs, outputs, columns)


def decode_request(
    body: bytes, header_length: str | None, signature: Signature
) -> tuple[InferenceRequest, dict[str, Any]]:
    """Return the request and its columns for `predict`. Raises `InvalidInputError`."""
    try:
        offset = len(body) if header_length is None else int(header_length)
        if offset < 0:
            raise ValueError(f"{HEADER_LENGTH} is {offset}")
        request = _decode_header(body[:offset])
        _check_parameters(request.parameters)
        for output in request.outputs or ():
            _check_parameters(output.parameters)
    except (ValueError, RecursionError) as error:
        raise InvalidInputError(f"the body is not an inference request: {error}") from None
    row_count = _count_rows(request.inputs)
    columns = {}
    for tensor in request.inputs:
        size = (tensor.parameters or _NO_PARAMETERS).binary_data_size
        column = signature.get_column(tensor.name)
        try:
            _check_parameters(tensor.parameters)
            content = None if size is None else body[offset : offset + size]
            values = _decode_values(tensor, content, column)
            if tensor.datatype == "FP16" and column.is_category:
                _check_exact_categories(values)
            columns[tensor.name] = _arrange_rows(values, tensor, row_count, column)
        except (ValueError, TypeError, OverflowError) as error:
            raise InvalidInputError(f"input {tensor.name!r}: {error}") from None
        offset += size or 0
    if offset != len(body):
        raise InvalidInputError(f"the body has {len(body)} bytes, but its header declares {offset}")
    if len(columns) < len(request.inputs):
        raise InvalidInputError("two inputs have the same name")
    return request, columns


def _decode_header(text: bytes) -> InferenceRequest:
    try:
        return _decoder.decode(text)
    except msgspec.DecodeError:
        if b"NaN" not in text and b"Infinity" not in text:
            raise
    message = json.loads(text.decode())  # Triton's client writes those tokens, unlike msgspec.
    msgspec.json.encode(message)  # Raises a `ValueError` for a lone surrogate, as the decoder does.
    return msgspec.convert(message, InferenceRequest)


def _check_parameters(parameters: _Parameters | None) -> None:
    """Refuse those that would give the data of a tensor another meaning."""
    if parameters is None:
        return
    if (content_type := parameters.content_type) and content_type not in CONTENT_TYPES:
        raise ValueError(f"content_type is {content_type!r:.40}, expected one of {CONTENT_TYPES}")
    if parameters.classification or parameters.shared_memory_region:
        raise ValueError("classification and shared_memory_region are not supported")


def _count_rows(tensors: list[_Input]) -> int:
    counts = {tensor.shape[0] for tensor in tensors if tensor.shape} - {1}
    if len(counts) > 1:
        raise InvalidInputError(f"the inputs have {sorted(counts)} rows, expected one count or 1")
    row_count = max(counts, default=1)
    value_count = sum(_count_values(tensor, max(row_count, 1)) for tensor in tensors)
    if value_count > MAX_VALUE_COUNT:
        raise InvalidInputError(
            f"the request has {value_count} values, more than the limit of {MAX_VALUE_COUNT}"
        )
    return row_count


def _count_values(tensor: _Input, row_count: int) -> int:
    """A long string that is repeated counts as several values."""
    count = _count_elements(tensor) if tensor.datatype == "BYTES" else 0
    if tensor.shape[:1] in ([], [1]):
        size = (tensor.parameters or _NO_PARAMETERS).binary_data_size or 0
        size += len(msgspec.json.encode(tensor.data))
        count = row_count * max(count, size // VALUE_SIZE)
    return max(count, row_count * max([1, *tensor.shape[1:]]))


def _count_elements(tensor: _Input) -> int:
    """Return the number of values in the JSON data, without the containers that have any."""
    values = tensor.data or []
    count = 0
    for _ in range(MAX_DEPTH):
        if {list, dict}.isdisjoint(map(type, values)):
            return count + len(values)
        containers = [value for value in values if value and isinstance(value, list | dict)]
        count += len(values) - len(containers)
        members = (item.values() if isinstance(item, dict) else item for item in containers)
        values = list(chain.from_iterable(members))
    raise InvalidInputError(f"input {tensor.name!r} has more than {MAX_DEPTH} levels of nesting")


def _decode_values(tensor: _Input, content: bytes | None, column: _Column) -> Any:
    """Return a flat list or array."""
    if tensor.datatype not in _DTYPES:
        raise ValueError(f"the datatype is {tensor.datatype!r}, expected one of {list(_DTYPES)}")
    dtype = np.dtype(_DTYPES[tensor.datatype])
    values: Any = tensor.data
    if content is not None:
        values = list(_split_strings(content)) if dtype.hasobject else np.frombuffer(content, dtype)
    else:
        if len(tensor.shape) == 2 and values and isinstance(values[0], list):
            if any(not isinstance(row, list) or len(row) != tensor.shape[1] for row in values):
                raise ValueError(f"the rows of its data do not have the shape {tensor.shape}")
            values = list(chain.from_iterable(values))
        values = msgspec.convert(values, _JSON_TYPES[dtype.kind])
        if tensor.datatype in ("FP16", "FP32"):
            values = _round_floats(values, dtype, column)
    if len(values) != math.prod(tensor.shape):
        raise ValueError(f"it has {len(values)} values, but the shape {tensor.shape}")
    return values


def _round_floats(values: list[float | None], dtype: np.dtype[Any], column: _Column) -> Any:
    """Return an array, or a list of its scalars if the model tells a null from NaN."""
    array = np.array(values, dtype)
    if not column.has_nan:
        return array
    return [None if value is None else number for value, number in zip(values, array, strict=True)]


def _check_exact_categories(values: Any) -> None:
    """Float16 has too few digits to tell which decimal a rounded value stands for."""
    numbers = np.unique(np.array(values, np.float16))
    for number in numbers[np.isfinite(numbers)]:
        if float(str(number)) != float(number) and not float(number).is_integer():
            raise ValueError(
                f"the category {number!s} is inexact in FP16; send FP32, FP64 or BYTES"
            )


def _split_strings(content: bytes) -> Iterator[str | bytes]:
    """Each element follows its length in 4 bytes."""
    end = 0
    while end < len(content):
        start = end + 4
        end = start + int.from_bytes(content[end:start], "little")
        if end > len(content):
            raise ValueError("its last element is truncated")
        try:
            yield content[start:end].decode()
        except UnicodeDecodeError:
            yield content[start:end]


def _arrange_rows(values: Any, tensor: _Input, row_count: int, column: _Column) -> Any:
    shape = tensor.shape
    if len(shape) < 2 or (shape[1] == 1 and not column.is_list):
        if len(values) == row_count:
            return values
        return values * row_count if isinstance(values, list) else values.repeat(row_count)
    count, width = shape
    if (
        width == 1
        and tensor.datatype == "BYTES"
        and (text := next(filter(_is_serialized_list, values), None))
    ):
        raise ValueError(
            f"{text!r:.40} may be a serialized list. Send the elements of each list, and pad "
            "them to a length of 2 if this text is one"
        )
    if isinstance(values, list):
        rows = (values[row * width : (row + 1) * width] for row in range(count))
    elif values.dtype.kind == "f" and np.isnan(values).any():
        rows = values.reshape(shape)
    else:
        return values.reshape(shape)
    return [_remove_padding(row, column) for row in rows]


def _is_serialized_list(value: Any) -> bool:
    text = value.encode(errors="replace") if isinstance(value, str) else value
    return isinstance(text, bytes) and _SERIALIZED_LIST.fullmatch(text.strip()) is not None


def _remove_padding(row: Any, column: _Column) -> Any:
    """Expressions would read the trailing nulls and empty strings as elements."""
    end = len(row)
    is_nan_null = not column.has_nan
    while end and (
        is_missing(last := row[end - 1], is_nan_null) or (type(last) is str and not last)
    ):
        end -= 1
    if column.is_vector and len(row) and not end:
        return None
    return row if column.has_fixed_length and end else row[:end]


def encode_response(
    request: InferenceRequest, fields: dict[str, Any], outputs: Mapping[str, NDArray[np.float64]]
) -> tuple[bytes, dict[str, str]]:
    """Return the body and the headers of a response with `fields` and the requested outputs."""
    tensors = []
    contents = []
    for output in {item.name: item for item in request.outputs or map(_Output, outputs)}.values():
        if (values := outputs.get(output.name)) is None:
            raise InvalidInputError(f"an output is {output.name!r}, expected {list(outputs)}")
        tensor: dict[str, Any] = {"name": output.name, "datatype": "FP64", "shape": values.shape}
        is_binary = (output.parameters or _NO_PARAMETERS).binary_data
        if is_binary is None:
            is_binary = (request.parameters or _NO_PARAMETERS).binary_data_output
        if is_binary:
            tensor["parameters"] = {"binary_data_size": values.nbytes}
            contents.append(values.tobytes())
        else:
            tensor["data"] = values.ravel().tolist()
        tensors.append(tensor)
    identity = {} if request.id is None else {"id": request.id}
    header = msgspec.json.encode(fields | identity | {"outputs": tensors})
    if not contents:
        return header, {"Content-Type": "application/json"}
    headers = {"Content-Type": "application/octet-stream", HEADER_LENGTH: str(len(header))}
    return b"".join([header, *contents]), headers
