"""Refuses a data frame whose reader has converted text that the model tells apart."""

from collections.abc import Iterable, Iterator

import pyarrow as pa
import pyarrow.compute as pc

from scatterfit.config.data import DataConfig
from scatterfit.config.features import ValueRules
from scatterfit.data.arrow.columns import STRING_TYPES, get_plain_values
from scatterfit.data.features.columns import get_features
from scatterfit.data.schema import fold_name
from scatterfit.errors import InvalidInputError


def check_lossy_types(
    batches: Iterable[pa.RecordBatch], config: DataConfig, library: str
) -> Iterator[pa.RecordBatch]:
    """Yield `batches`, unless a column has one of its `ValueRules.lossy_types`."""
    column_rules = {
        fold_name(name): rules
        for name, rules in get_features(config).value_rules.items()
        if rules.lossy_types and name not in config.derived
    }
    for batch in batches:
        for name in batch.schema.names if column_rules else ():
            rules = column_rules.get(fold_name(name))
            if rules and (problem := _describe_loss(batch[name], rules, library)):
                raise InvalidInputError(f"the table: column {name!r} {problem}")
        yield batch


def _describe_loss(array: pa.Array, rules: ValueRules, library: str) -> str | None:
    values = get_plain_values(array)
    kind = values.type
    is_number = pa.types.is_integer(kind) or pa.types.is_floating(kind)
    name = "number" if is_number else "boolean" if pa.types.is_boolean(kind) else None
    if name in rules.lossy_types and values.null_count < len(values):
        return (
            f"has type {kind}, which loses spellings that the training text distinguishes, such as "
            "007 and 7, True and true, or 0x1a and 26; read it as strings"
        )
    if "null" not in rules.lossy_types or not values.null_count or library == "polars":
        return None  # Polars reads no word as null.
    is_pandas = library == "pandas"
    markers = pa.array(rules.kept_notations, pa.string())
    if kind in STRING_TYPES and (not is_pandas or pc.is_in(values, markers.cast(kind)).true_count):
        return None  # Only pandas converts the markers among strings, and then all of them.
    remedy = "read it as strings with keep_default_na=False"
    if not is_pandas:
        remedy = f"read it as strings, create it with the type string instead of {kind}"
    return (
        "has missing values, but the training text distinguishes a word such as NA from a missing "
        f"value; {remedy}, or write a missing value as ''"
    )
