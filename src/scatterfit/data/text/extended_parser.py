"""Parses delimited text with weights, crosses and segments in one pass, without Arrow.

Their columns are further fields of a `TextParser`. journal/text-decoding.md has the gain.
"""

from collections.abc import Callable

import numpy as np
from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.config.features import Field
from scatterfit.core.buffers import Buffer
from scatterfit.core.rows import Columns, RowBatch
from scatterfit.data.features.lists import SHARED_HASH_KEY, cross_hashes, sort_members
from scatterfit.data.features.weights import convert_weights
from scatterfit.data.schema import Schema, resolve_sources
from scatterfit.data.text.parser import Parser, TextParser


class ExtendedParser:
    """A `Parser` for jobs without expressions or lists. Used by one thread at a time.

    Text with an invalid weight goes to `create_fallback()`, which knows the position of each row.
    """

    def __init__(
        self,
        name: str,
        schema: Schema,
        config: DataConfig,
        columns: Columns,
        create_fallback: Callable[[], Parser],
    ) -> None:
        has_label = schema.label is not None
        weight_names = [config.weight] if config.weight and has_label else []
        segment_names = config.segments if has_label else ()
        plain_fields = [field for field in columns.features.fields if field.kind != "cross"]
        crosses = [field for field in columns.features.fields if field.kind == "cross"]
        numeric_names = [field.name for field in plain_fields[: columns.numeric_count]]
        members = [key for cross in crosses for key in cross.members if key not in numeric_names]
        shared_names = list(dict.fromkeys([*members, *segment_names]))
        fields = (
            *(Field(name=key, kind="numeric", hash_key=SHARED_HASH_KEY) for key in weight_names),
            *plain_fields,
            *(
                Field(name=key, kind="categorical", hash_key=SHARED_HASH_KEY)
                for key in shared_names
            ),
        )
        first = len(weight_names)
        plain_end = first + len(plain_fields)
        shared_indices = {key: index for index, key in enumerate(shared_names, plain_end)}
        indices = shared_indices | {key: index for index, key in enumerate(numeric_names, first)}
        self._columns = columns
        self._create_fallback = create_fallback
        self._weight_count = len(weight_names)
        self._plain_count = len(plain_fields)
        self._crosses = [(c.hash_key, [indices[key] for key in sort_members(c)]) for c in crosses]
        self._segment_indices = [shared_indices[key] for key in segment_names]
        self._parser = _create_field_parser(name, schema, config, columns, fields)

    def parse_text(
        self, text: Buffer, stop: int, is_final: bool, max_skipped_count: int = 0
    ) -> tuple[RowBatch, int]:
        """See `Parser`."""
        rows, size = self._parser.parse_text(text, stop, is_final, max_skipped_count)
        assert rows.numeric_values is not None
        first = self._weight_count
        weights = None
        if first:
            weights, is_valid = convert_weights(rows.numeric_values[:, 0])
            if not is_valid.all():
                return self._create_fallback().parse_text(text, stop, is_final, max_skipped_count)
        hashes = np.empty((rows.row_count, self._columns.field_count), np.uint32)
        hashes[:, : self._plain_count] = rows.hashes[:, first : first + self._plain_count]
        for index, (hash_key, member_indices) in enumerate(self._crosses, self._plain_count):
            members = [rows.hashes[:, member_index].copy() for member_index in member_indices]
            hashes[:, index] = cross_hashes(hash_key, members)
        values = np.ascontiguousarray(rows.numeric_values[:, first:])
        segment_hashes = rows.hashes.take(self._segment_indices, axis=1)
        batch = RowBatch(
            rows.labels,
            hashes,
            values if self._columns.options.has_numeric_values else None,
            rows.skipped_row_count,
            weights=weights,
            segment_hashes=segment_hashes if self._segment_indices else None,
            value_samples=rows.value_samples,
        )
        return batch, size


def _create_field_parser(
    name: str, schema: Schema, config: DataConfig, columns: Columns, fields: tuple[Field, ...]
) -> TextParser:
    """Return a parser of `fields` that keeps the value of a weight, which is the first of them."""
    names = [field.name for field in fields]
    sources = resolve_sources(schema.column_names, names, config, name, has_structs=False)
    tokens = tuple(
        source if isinstance(source, str) else source.column_index
        for source in map(sources.__getitem__, names)
    )
    numeric_count = sum(field.kind == "numeric" for field in fields)
    field_columns = Columns(
        len(fields),
        numeric_count,
        replace(columns.options, has_numeric_values=True),
        declared_features=replace(columns.features, fields=fields),
    )
    value_count = numeric_count - columns.numeric_count + columns.value_count
    return TextParser(replace(schema, fields=tokens), field_columns, value_count, name)
