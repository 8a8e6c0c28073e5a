"""The messages of the Open Inference Protocol, with its extension for binary tensors."""

import math
from collections.abc import Iterator, Mapping
from itertools import chain
from typing import Annotated, Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from scatterfit.data.features.columns import get_features
from scatterfit.data.schema import list_source_names
from scatterfit.errors import InvalidInputError
from scatterfit.models.serving.export import ModelDescription

HEADER_LENGTH = "Inference-Header-Content-Length"
"""The bytes of JSON that precede the binary tensors of a body."""
MAX_VALUE_COUNT = 1 << 22
"""Of a request, after the tensors with one row are repeated."""
VALUE_SIZE = 16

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


class _Parameters(msgspec.Struct, frozen=True):
    binary_data_size: Annotated[int, msgspec.Meta(ge=0)] | None = None
    binary_data: bool | None = None
    binary_data_output: bool = False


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


class Signature(NamedTuple):
    """The metadata of a model's tensors, by name."""

    inputs: dict[str, dict[str, Any]]
    outputs: dict[str, dict[str, Any]]


_NO_PARAMETERS = _Parameters()
_decoder = msgspec.json.Decoder(InferenceRequest)


def describe_signature(description: ModelDescription) -> Signature:
    """The datatype of an input is a suggestion, because a value means the same in each."""
    config = description.data
    features = get_features(config)
    list_names = {field.name for field in features.list_fields}

    def describe_tensor(name: str, is_float: bool, is_list: bool) -> dict[str, Any]:
        datatype = "FP64" if is_float else "BYTES"
        return {"name": name, "datatype": datatype, "shape": [-1] * (1 + is_list)}

    inputs = {}
    for name in list_source_names(config, has_label=False):
        kind = features.column_types.get(name, "").upper()
        is_float = name in config.numeric or kind.startswith(("FLOAT", "DOUBLE"))
        inputs[name] = describe_tensor(name, is_float, name in list_names or kind.endswith("]"))
    has_classes = description.model.task == "multiclass"
    names = description.list_prediction_names()
    return Signature(inputs, {name: describe_tensor(name, True, has_classes) for name in names})


def decode_request(
    body: bytes, header_length: str | None, signature: Signature
) -> tuple[InferenceRequest, dict[str, Any]]:
    """Return the request and its columns for `predict`. Raises `InvalidInputError`."""
    try:
        offset = len(body) if header_length is None else int(header_length)
        request = _decoder.decode(body[:offset])
    except (ValueError, RecursionError) as error:
        raise InvalidInputError(f"the body is not an inference request: {error}") from None
    row_count = _count_rows(request.inputs)
    columns = {}
    for tensor in request.inputs:
        size = (tensor.parameters or _NO_PARAMETERS).binary_data_size
        try:
            values = _decode_values(tensor, None if size is None else body[offset : offset + size])
        except (ValueError, TypeError) as error:
            raise InvalidInputError(f"input {tensor.name!r}: {error}") from None
        offset += size or 0
        is_list = len(signature.inputs.get(tensor.name, {}).get("shape", ())) == 2
        columns[tensor.name] = _arrange_rows(values, tensor.shape, row_count, is_list)
    if offset != len(body):
        raise InvalidInputError(f"the body has {len(body)} bytes, but its header declares {offset}")
    if len(columns) < len(request.inputs):
        raise InvalidInputError("two inputs have the same name")
    return request, columns


def _count_rows(tensors: list[_Input]) -> int:
    counts = {tensor.shape[0] for tensor in tensors if tensor.shape} - {1}
    if len(counts) > 1:
        raise InvalidInputError(f"the inputs have {sorted(counts)} rows, expected one count or 1")
    row_count = max(counts, default=1)
    value_count = row_count * sum(map(_count_row_values, tensors))
    if value_count > MAX_VALUE_COUNT:
        raise InvalidInputError(
            f"the request has {value_count} values, more than the limit of {MAX_VALUE_COUNT}"
        )
    return row_count


def _count_row_values(tensor: _Input) -> int:
    """A long string or nested value that is repeated counts as several values."""
    size = 0
    if tensor.shape[:1] in ([], [1]):
        size = (tensor.parameters or _NO_PARAMETERS).binary_data_size or 0
        size += len(msgspec.json.encode(tensor.data))
    return max(1, size // VALUE_SIZE, *tensor.shape[1:])


def _decode_values(tensor: _Input, content: bytes | None) -> Any:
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
        values = np.array(values, dtype) if tensor.datatype in ("FP16", "FP32") else values
    if len(values) != math.prod(tensor.shape):
        raise ValueError(f"it has {len(values)} values, but the shape {tensor.shape}")
    return values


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


def _arrange_rows(values: Any, shape: list[int], row_count: int, is_list: bool) -> Any:
    if len(shape) < 2 or (shape[1] == 1 and not is_list):
        if len(values) == row_count:
            return values
        return values * row_count if isinstance(values, list) else values.repeat(row_count)
    count, width = shape
    if isinstance(values, list):
        return [values[row * width : (row + 1) * width] for row in range(count)]
    return values.reshape(shape)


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
