"""Compilation of the data kernels ahead of the first read. Each has exactly one signature."""

from scatterfit.core.rows import Columns
from scatterfit.data.formats.delimited.parser import TextParser
from scatterfit.data.profile.presence import PresenceCounter
from scatterfit.data.schema import create_criteo_schema

_COLUMNS = Columns(field_count=2, numeric_count=1)


def compile_kernels() -> None:
    """Compile the kernels that Criteo text needs, or load them from the cache."""
    rows, _ = TextParser(create_criteo_schema(2), _COLUMNS).parse_text(b"\n", 1, is_final=True)
    PresenceCounter(_COLUMNS.features).add_rows(rows)


def compile_other_kernels() -> None:
    """Compile the kernels of the other formats, which a worker loads when it first needs them."""
    import numpy as np
    import pyarrow as pa
    from msgspec.structs import replace

    from scatterfit.config.data import DataConfig
    from scatterfit.config.features import FeatureSpec, HoldoutKey
    from scatterfit.config.model import ResolvedTraining
    from scatterfit.core.rate_model import RateField
    from scatterfit.core.rows import InputSummary
    from scatterfit.data import hash_columns
    from scatterfit.data.arrow.columns import hash_categories
    from scatterfit.data.features import column_kernels, lists
    from scatterfit.data.features.fractions import observe_fractions
    from scatterfit.data.features.invalid_values import describe_invalid_text
    from scatterfit.data.features.profiles import create_string_column
    from scatterfit.data.features.spellings import SpellingObserver
    from scatterfit.data.formats.delimited.boundaries import RowSearch
    from scatterfit.data.formats.jsonl.json_lines import JsonDecoder
    from scatterfit.data.formats.parquet import parquet_kernels
    from scatterfit.data.formats.parquet.page_runs import decode_pages
    from scatterfit.data.formats.tables import TableConverter
    from scatterfit.data.holdout.split import SplitHasher
    from scatterfit.data.negatives.rates import multiply_by_field
    from scatterfit.data.negatives.sampler import NegativeSampler
    from scatterfit.data.profile.period_labels import compile_period_kernels
    from scatterfit.data.profile.row_counts import count_untimed_rows

    parser = TextParser(create_criteo_schema(2), _COLUMNS)
    RowSearch(create_criteo_schema(2), 0, True, 0).advance_to(0, b"")
    rows, _ = parser.parse_text(b"\n", 1, is_final=True)
    for key in (HoldoutKey((), False), HoldoutKey((), False, copy_count=2)):
        SplitHasher(replace(_COLUMNS.features, holdout_key=key)).add_hashes(rows)
    training = ResolvedTraining(shard_count=1, round_count=1)
    NegativeSampler(training, InputSummary(2, 1, 1, 0.5)).sample_batch(rows)
    multiply_by_field(np.ones(rows.row_count, np.float32), RateField(0, (), ()), rows.hashes[:, 0])
    compile_period_kernels()
    count_untimed_rows(rows, _COLUMNS.features)
    json_parser = TextParser(replace(create_criteo_schema(2), fields=(0, 0)), _COLUMNS)
    decoder = JsonDecoder("", ["a.b"], {}, (), ["c"], json_parser, lists_keys=True)
    decoder.decode_text(b'{"a": {"b": 1}}', 1, True, 0)
    features = FeatureSpec(fields=_COLUMNS.features.fields, is_provisional=True)
    sampling_parser = TextParser(
        create_criteo_schema(2), _COLUMNS._replace(declared_features=features)
    )
    sampling_parser.parse_text(b"\n", 1, is_final=True)
    batch = pa.record_batch({"label": ["1"], "I1": [0.5], "C1": [1.5]})
    config = DataConfig(train=(), numeric_field_count=1, categorical_field_count=1)
    converter = TableConverter(batch.schema.names, "", config, _COLUMNS, has_label=True)
    list(converter.convert_batches([batch], 0, 0))
    hash_categories(0, batch["label"])
    page = np.frombuffer(b"", np.uint8)
    parquet_kernels.parse_header(page, np.zeros((2, parquet_kernels.FIELD_COUNT), np.int64))
    indices = np.zeros(0, np.uint32)
    state = np.zeros(4, np.int64)
    parquet_kernels.decode_indices(page, page, True, 0, 1, state, indices)
    decode_pages(page, False, False, page, 0, 1, indices)
    parquet_kernels.split_strings(page, 0)
    parquet_kernels.measure_snappy_elements(page, 0)
    hash_columns.compile_column_kernels()
    observe_fractions("", *create_string_column(b"2.10"))
    observer = SpellingObserver(replace(features, watched_notations={"": 0}), "", ())
    observer.observe_strings("", *create_string_column(b"007"))
    describe_invalid_text(b"[1, 2]", "")
    column_kernels.check_time_units(np.zeros(1), 1)
    column_kernels.hash_bins(
        0, np.zeros(1, np.float32), np.zeros(2, np.int64), 0, 0, np.zeros(1), np.zeros(1, np.uint32)
    )
    members = [lists.wrap_in_lists(np.zeros(1, np.uint32))]
    lists.cross_hashes(0, [members[0].hashes])
    lists.interleave_lists([lists.cross_lists(0, members, 1)])
