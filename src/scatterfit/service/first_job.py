"""Proposes a job file from the schema of an input. The user reviews it before any run."""

import re
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from itertools import chain

import pyarrow as pa
import tomli_w

from scatterfit.config.data import CRITEO_FIELD_COUNTS, MAX_FIELD_COUNT
from scatterfit.data.arrow.columns import STRING_TYPES
from scatterfit.data.date_notations import find_time_unit, is_date_value, is_time_name
from scatterfit.data.formats.stored_schema import SERIALIZED_LIST_TYPE
from scatterfit.data.schema import ColumnFinder, fold_name, format_names, parse_partitions
from scatterfit.errors import InvalidInputError

HEADER = (
    "# Review the columns. Remove each one that is only known after the click,\n"
    "# and list a number under numeric only if its magnitude matters.\n"
)
FEATURE_ROLES = ("numeric", "categorical")

_WORD = re.compile(r"[A-Z]?[a-z0-9]+|[A-Z0-9]+(?![a-z])")
_ROW_ID = re.compile(r"((row|impression|request|event|auction) )?(uu)?id|index level 0|")
_WEIGHT = re.compile(r"((row|sample|sampling|importance) )?weight")
_QUANTITY = re.compile(
    r"i[0-9]+|(n|num) .*|(.* )?(count|cnt|price|amount|cost|bid|age|duration|seconds|score|rating)"
)


def format_first_job(
    pattern: str, label: str, file_name: str, schemas: Mapping[str, pa.Schema]
) -> str:
    """Return the TOML of a job on `pattern`, with the columns of its file `file_name`.

    `schemas` describes that file and others by name. A column that one of them lacks is optional.
    """
    schema = schemas[file_name]
    if not schema:
        raise InvalidInputError(f"{file_name}: the input is empty (no columns)")
    fields = _collect_fields(file_name, schema)
    data: dict[str, object] = {"train": pattern, "holdout_fraction": 0.1}
    if (label_index := ColumnFinder(list(fields), file_name).find_index(label)) is None:
        if len(schema) == 1 + sum(CRITEO_FIELD_COUNTS) and schema.names[0] in ("0", "1"):
            return "# Criteo text needs no column names.\n" + tomli_w.dumps({"data": data})
        raise InvalidInputError(
            f"{file_name}: no column is named {label!r}: pass --label with one of "
            f"{format_names([field.name for field in fields.values()])}. Text without a header "
            "needs a job file with data.column_names"
        )
    data["label"] = fields.pop(list(fields)[label_index]).name
    roles: dict[str, list[str]] = defaultdict(list)
    for field in fields.values():
        role = _choose_role(field)
        roles[role if len(roles[role]) < MAX_FIELD_COUNT else "too many"].append(field.name)
    features = {role: roles.pop(role) for role in FEATURE_ROLES if role in roles}
    if not features:
        raise InvalidInputError(f"{file_name}: no column besides {label!r} can be a feature")
    names = features.get("categorical", ())
    if versions := [name for name in names if _is_version(fields[name])]:
        data["spellings"] = dict.fromkeys(versions, "distinct")
    shared_names = set(fields).intersection(
        *(_collect_fields(name, other) for name, other in schemas.items() if any(other.names))
    )
    if optional_names := [name for name in chain(*features.values()) if name not in shared_names]:
        data["optional_columns"] = optional_names
    notes = (f"# Left out as {role}: {', '.join(map(ascii, roles[role]))}\n" for role in roles)
    return HEADER + "".join(notes) + tomli_w.dumps({"data": data | features})


def _collect_fields(file_name: str, schema: pa.Schema) -> dict[str, pa.Field]:
    """Return the partitions and the stored columns by exact name."""
    fields = list(_flatten_fields(schema))
    stored_names = {fold_name(field.name) for field in fields}
    partitions = parse_partitions(file_name)
    keys = [pa.field(key, pa.string()) for key in partitions if fold_name(key) not in stored_names]
    # Without a unit in the key, digits such as 202603 may be an identifier.
    date_names = {
        fold_name(key)
        for key, value in partitions.items()
        if is_date_value(value) and (find_time_unit(key) or value.count("-") > 1)
    }
    return {
        field.name: field.with_type(pa.date32()) if fold_name(field.name) in date_names else field
        for field in [*keys, *fields]
    }


def _flatten_fields(fields: Iterable[pa.Field]) -> Iterator[pa.Field]:
    for field in fields:
        yield from _flatten_fields(field.flatten()) if pa.types.is_struct(field.type) else [field]


def _is_fraction_type(kind: pa.DataType) -> bool:
    return bool(pa.types.is_floating(kind) or pa.types.is_decimal(kind))


def _split_words(name: str) -> str:
    return " ".join(_WORD.findall(name)).lower() or name


def _is_version(field: pa.Field) -> bool:
    """The strings `2.1` and `2.10` of such a column are two values, even in separate files."""
    kind = field.type.value_type if pa.types.is_dictionary(field.type) else field.type
    return kind in STRING_TYPES and "version" in _split_words(field.name).split()


def _choose_role(field: pa.Field) -> str:
    """An integer is categorical by default, because binning an identifier loses all of it."""
    words = _split_words(field.name)
    kind = field.type
    if kind == SERIALIZED_LIST_TYPE:
        return "serialized lists (split them in data.derived)"
    if pa.types.is_nested(kind):
        is_plain_list = hasattr(kind, "value_type") and not pa.types.is_nested(kind.value_type)
        is_category_list = is_plain_list and not _is_fraction_type(kind.value_type)
        return "categorical" if is_category_list else "unsupported types"
    if pa.types.is_null(kind):
        return "unsupported types"
    if pa.types.is_decimal(kind) and kind.scale == 0:
        kind = pa.int64()
    is_cyclic = find_time_unit(field.name) in (None, "hour", "weekday")
    is_time = pa.types.is_timestamp(kind) or pa.types.is_date(kind)
    is_epoch = pa.types.is_integer(kind) and words.endswith((" at", " timestamp"))
    if is_time or is_epoch or (is_time_name(field.name) and not is_cyclic):
        return "times (see data.time)"
    if _ROW_ID.fullmatch(words):
        return "row ids (see data.row_id)"
    if _WEIGHT.fullmatch(words):  # A sampling weight often depends on the label.
        return "weights (see data.weight)"
    is_quantity = pa.types.is_integer(kind) and _QUANTITY.fullmatch(words)
    is_numeric = _is_fraction_type(kind) or is_quantity or pa.types.is_temporal(kind)
    return "numeric" if is_numeric and words.split()[-1:] != ["id"] else "categorical"
