"""Row counts and samples of an input. Counts are exact for a small one, and else estimated."""

import math
import re
import threading
from bisect import bisect_right
from collections.abc import Collection, Iterable, Iterator, Sequence
from itertools import accumulate
from random import Random
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from scatterfit.config.data import DataConfig
from scatterfit.config.features import FeatureSpec
from scatterfit.core.input_files import FileSource, InputFile
from scatterfit.core.rows import Columns, RowBatch
from scatterfit.data.batches import collect_batches, get_batch_size
from scatterfit.data.files.compression import decompress_prefix, iterate_blocks
from scatterfit.data.files.reading import create_reader, map_ahead
from scatterfit.data.inspection.copies import RowSample, create_row_sample
from scatterfit.data.inspection.detection import read_schema
from scatterfit.data.inspection.samples import (
    MAX_RUN_COUNT,
    RUN_ROW_COUNT,
    Run,
    RunReservoir,
    Samples,
    cut_runs,
    sample_whole_input,
    select_evenly,
)
from scatterfit.data.inspection.weights import WeightProfile, profile_weights
from scatterfit.data.schema import fold_name
from scatterfit.data.stream import StreamParser, iterate_stored_batches
from scatterfit.data.text.ranges import read_text_range

SAMPLE_COUNT = 16
SAMPLE_SIZE = 256 << 10
SAMPLE_ROW_COUNT = 4096
PARSER_COUNT = 4
SURVEY_SAMPLE_COUNT = 256
"""The samples of an input that looks sorted."""
MIN_KEPT_ROW_COUNT = 2000
"""If the filter keeps fewer sampled rows, or none of some sample, there are as many samples."""
SURVEY_CONCURRENCY = 32
SCANNED_UNIT_COUNT = 4
"""A compressed file or a row group can be sampled only at its head. A survey scans this many."""
MAX_SCANNED_ROW_COUNT = 4_000_000
"""Of each unit, unless the labels are sorted: then its last rows decide the positive rate."""

_MAX_SAMPLE_TEXT_SIZE = 64 * SAMPLE_SIZE
_NUMBER = re.compile(r"[0-9a-f]*[0-9][0-9a-f]*")


class Counts(NamedTuple):
    """The totals of some rows."""

    row_count: int = 0
    label_sum: float = 0.0
    """Weighted."""
    text_size: int = 0
    """For Parquet, the size of the parsed rows."""
    skipped_row_count: int = 0
    excluded_row_count: int = 0
    weight_sum: float = 0.0
    list_value_count: float = 0.0

    @property
    def positive_rate(self) -> float:
        """The weighted mean label."""
        return self.label_sum / (self.weight_sum or 1)


class _Location(NamedTuple):
    file_index: int
    start: int
    """A byte offset of text, or a row index of Parquet."""


class _Sample(NamedTuple):
    counts: Counts
    stored_size: float
    """The stored bytes that `counts` stands for."""
    labels: NDArray[np.float32]
    runs: list[Run]

    @property
    def positive_rate(self) -> float:
        return self.counts.positive_rate


class _SizeLimitError(Exception):
    """The uncompressed input is not small."""


class Inspection:
    """Reads the schema of every file, concurrently. A small input is downloaded only once."""

    def __init__(
        self,
        files: Sequence[InputFile],
        config: DataConfig,
        columns: Columns,
        storage: FileSource,
        size_limit: int,
    ) -> None:
        self.files = files
        self.config = config
        self.columns = columns
        self.is_exact = False
        """Whether `count_small_input` has read every row."""
        self.samples = Samples(np.empty(0, np.float32), [])
        """The rows that `count_small_input` or `estimate_large_input` has seen."""
        self.row_samples: dict[_Location, RowSample] = {}
        """The fingerprints of each file of a small input, or of each sample of a large one."""
        self._weighted_labels: dict[_Location, list[NDArray[np.float32]]] = {}
        self._storage = storage
        self._size_limit = size_limit
        self._offsets = [0, *accumulate(file.size for file in files)]
        self._may_be_small = sum(file.size for file in files) <= size_limit
        prefetch_size = size_limit if self._may_be_small else 0
        map_files = map_ahead if self._may_be_small else map
        self._readers = list(map_files(lambda f: create_reader(f, storage, prefetch_size), files))
        map_readers = map if self._may_be_small else map_ahead
        self.schemas = list(map_readers(lambda reader: read_schema(reader, config), self._readers))
        self._lock = threading.Lock()
        self._text_size = 0
        self._sampled_file_indices: set[int] = set()
        self._numeric_values: dict[_Location, list[NDArray[np.float32]]] | None = None
        """Collected only during `sample_numeric_values`."""

    def inspect_other_files(self, files: Sequence[InputFile]) -> "Inspection":
        """Return an inspection of `files` with the same settings and storage."""
        return Inspection(files, self.config, self.columns, self._storage, self._size_limit)

    def replace_features(self, features: FeatureSpec) -> None:
        """Hash all further rows with `features`, which has the same fields with other bins."""
        self.config = replace(self.config, features=features)
        self.columns = self.columns._replace(declared_features=features)

    def count_rows(self) -> Counts:
        """Read all of a small input, or the first samples of a large one."""
        return self.count_small_input() or self.estimate_large_input()

    def sample_numeric_values(self) -> tuple[Counts, NDArray[np.float32]]:
        """Like `count_rows`, and return the numeric values of those rows in input order."""
        self._numeric_values = {}
        counts = self.count_rows()
        arrays = [array for _, arrays in sorted(self._numeric_values.items()) for array in arrays]
        self._numeric_values = None
        empty = np.empty((0, self.columns.numeric_count), np.float32)
        return counts, np.concatenate([empty, *arrays])

    def count_small_input(self) -> Counts | None:
        """Parse every row, or return None if the uncompressed size exceeds the limit."""
        if not self._may_be_small:
            return None
        self._text_size = 0
        try:
            contents = list(map_ahead(self._read_file, range(len(self._readers)), PARSER_COUNT))
        except _SizeLimitError:
            self._may_be_small = False
            return None
        self.is_exact = True
        for index, batches in enumerate(contents):
            self._record_rows(_Location(index, 0), batches)
        self.samples = sample_whole_input(
            collect_batches([batch for batches in contents for batch in batches], self.columns),
            [sum(batch.row_count for batch in batches) for batches in contents],
        )
        return _add_counts(list(map(_count_rows, contents)))._replace(text_size=self._text_size)

    def estimate_large_input(self) -> Counts:
        """Extrapolate from samples at evenly spaced offsets of the stored bytes."""
        size = self._offsets[-1]
        for sample_count in (SAMPLE_COUNT, SURVEY_SAMPLE_COUNT):
            offsets = [size * index // sample_count for index in range(sample_count)]
            locations = self._locate_samples(range(len(self.files)), offsets, is_aligned=False)
            samples = self._read_samples(locations)
            row_counts = [sample.counts.row_count for sample in samples.values()]
            is_representative = all(row_counts) and sum(row_counts) >= MIN_KEPT_ROW_COUNT
            if self.config.filter is None or is_representative:
                break
        self.samples = _join_samples(samples.values())
        self._sampled_file_indices = {location.file_index for location in locations}
        return self._correct_row_count(_extrapolate([samples[key] for key in locations], size))

    def survey_large_input(self, is_label_sorted: bool) -> tuple[Counts, Samples]:
        """Like `estimate_large_input`, with many more reads, for an input that may be sorted.

        The offsets are jittered, because evenly spaced ones alias with files that are sorted alike.
        The files of each label directory are estimated separately, however few they are.
        """
        totals = []
        samples: list[_Sample] = []
        generator = Random(0)
        for file_indices in self._group_by_label_directory():
            size = sum(self.files[index].size for index in file_indices)
            offsets = [
                int(size * (index + generator.random())) // SURVEY_SAMPLE_COUNT
                for index in range(SURVEY_SAMPLE_COUNT)
            ]
            locations = self._locate_samples(file_indices, offsets, is_aligned=True)
            group = self._scan_units(self._read_samples(locations), is_label_sorted)
            totals.append(_extrapolate([group[location] for location in locations], size))
            samples += group.values()
        samples += self._read_samples([self._locate_tail()]).values()
        return self._correct_row_count(_add_counts(totals)), _join_samples(samples)

    def read_appended_labels(self) -> NDArray[np.float32]:
        """Sample the last file if `estimate_large_input` has missed it and it is unlike the others.

        A file of late clicks is small or has a name of its own. Other inputs cost no request.
        """
        tail = self._locate_tail()
        file = self.files[tail.file_index]
        sampled = [self.files[index] for index in self._sampled_file_indices]
        is_small = 2 * file.size < min(other.size for other in sampled)
        names = {_NUMBER.sub("", other.name) for other in sampled}
        is_unusual = is_small or _NUMBER.sub("", file.name) not in names
        if tail.file_index in self._sampled_file_indices or not is_unusual:
            return np.empty(0, np.float32)
        return collect_batches(self._read_sample_rows(tail)[0], self.columns).labels

    def profile_weights(self) -> WeightProfile:
        """Return the profile of the weights of all rows that were sampled."""
        pairs = [pair for _, pairs in sorted(self._weighted_labels.items()) for pair in pairs]
        return profile_weights(*np.concatenate(pairs, axis=1)) if pairs else WeightProfile()

    def _record_rows(self, location: _Location, batches: Sequence[RowBatch]) -> None:
        self._weighted_labels[location] = [
            np.stack((batch.labels, batch.weights))
            for batch in batches
            if batch.weights is not None
        ]
        self.row_samples[location] = create_row_sample(self.files[location.file_index], batches)
        if self._numeric_values is not None:
            arrays = (batch.numeric_values for batch in batches)
            self._numeric_values[location] = [array for array in arrays if array is not None]

    def _get_parsed_columns(self) -> Columns:
        """Sizes always follow from `columns`, which has only what the model reads."""
        if self._numeric_values is None:
            return self.columns
        options = replace(self.columns.options, has_numeric_values=True)
        return self.columns._replace(options=options)

    def _locate_tail(self) -> _Location:
        """Return the last location that can be sampled. A model depends most on its last rows."""
        index = max(index for index, file in enumerate(self.files) if file.size)
        schema = self.schemas[index]
        if not schema.is_text and not schema.is_compressed:
            return _Location(index, max(0, sum(schema.row_group_sizes) - SAMPLE_ROW_COUNT))
        start = self._locate_sample(index, self.files[index].size - 1, is_aligned=False)
        return _Location(index, start)

    def _group_by_label_directory(self) -> list[list[int]]:
        """Return the indices of the non-empty files, by the label's partition directory."""
        prefix = f"{fold_name(self.config.label)}="
        groups: dict[tuple[str, ...], list[int]] = {}
        for index, file in enumerate(self.files):
            directories = map(fold_name, file.name.split("/")[:-1])
            key = tuple(name for name in directories if name.startswith(prefix))
            if file.size:
                groups.setdefault(() if self.columns.options.has_real_labels else key, []).append(
                    index
                )
        return list(groups.values())

    def _locate_samples(
        self, file_indices: Sequence[int], offsets: Sequence[int], is_aligned: bool
    ) -> list[_Location]:
        """Return a location for each offset into the concatenation of the files."""
        starts = [0, *accumulate(self.files[index].size for index in file_indices)]
        locations = []
        for offset in offsets:
            rank = bisect_right(starts, offset) - 1
            index = file_indices[rank]
            start = self._locate_sample(index, offset - starts[rank], is_aligned)
            locations.append(_Location(index, start))
        return locations

    def _read_samples(self, locations: Sequence[_Location]) -> dict[_Location, _Sample]:
        distinct = sorted(set(locations))
        run_count = -(-MAX_RUN_COUNT // len(distinct))

        def read_sample(location: _Location) -> _Sample:
            batches, text_size, stored_size = self._read_sample_rows(location)
            self._record_rows(location, batches)
            rows = collect_batches(batches, self.columns)
            position = self._get_position(location.file_index, location.start)
            runs = cut_runs(rows, run_count, location.file_index, position)
            counts = _count_rows(batches)._replace(text_size=text_size)
            return _Sample(counts, stored_size, rows.labels, runs)

        return dict(
            zip(distinct, map_ahead(read_sample, distinct, SURVEY_CONCURRENCY), strict=True)
        )

    def _scan_units(
        self, heads: dict[_Location, _Sample], is_label_sorted: bool
    ) -> dict[_Location, _Sample]:
        """Return `heads` with a few replaced by samples of their whole file or row group.

        A head of one label says little about its unit. So the other units are assumed to have the
        median positive rate of the scanned ones that begin with the same label.
        """
        schemas = {location: self.schemas[location.file_index] for location in heads}
        units = [key for key, s in schemas.items() if s.is_compressed or not s.is_text]
        chosen = [units[index] for index in select_evenly(len(units), SCANNED_UNIT_COUNT)]
        max_row_count = math.inf if is_label_sorted else MAX_SCANNED_ROW_COUNT

        def scan_unit(location: _Location) -> _Sample:
            return self._scan_unit(location, heads[location], max_row_count)

        scans = dict(zip(chosen, map_ahead(scan_unit, chosen), strict=True))
        samples = dict(heads)
        for location in units if is_label_sorted else ():
            head = heads[location]
            similar = [
                scan.counts
                for key, scan in scans.items()
                if heads[key].positive_rate == head.positive_rate
            ]
            if similar:
                similar.sort(key=lambda counts: counts.positive_rate)
                samples[location] = _adopt_means(head, similar[(len(similar) - 1) // 2])
        return samples | scans

    def _scan_unit(self, location: _Location, head: _Sample, max_row_count: float) -> _Sample:
        """Decode a compressed file or a row group, in bounded memory."""
        index, start = location
        ends = [end for end in accumulate(self.schemas[index].row_group_sizes) if end > start]
        end = ends[0] if ends else None
        reservoir = RunReservoir(MAX_RUN_COUNT // SCANNED_UNIT_COUNT)
        counts = Counts()
        last_labels = head.labels[:0]
        for batch in self._iterate_rows(index, slice(start, end)):
            reservoir.add_rows(batch)
            last_labels = np.concatenate([last_labels, batch.labels])[-RUN_ROW_COUNT:]
            counts = _add_counts([counts, _count_rows([batch])])
            if counts.row_count >= max_row_count:
                break
        first = self._get_position(index, start)
        runs = reservoir.list_runs(index, first, self._get_position(index, end))
        labels = np.concatenate([head.labels, *(run.labels for run in runs), last_labels])
        scan = head._replace(labels=labels, runs=runs)
        return _adopt_means(scan, counts)

    def _get_position(self, index: int, start: int | None) -> float:
        """Return the position in the input of a location's `start`, or of the file's end."""
        size = self.files[index].size
        unit_count = sum(self.schemas[index].row_group_sizes) or size
        offset = size if start is None else size * start // unit_count
        return (self._offsets[index] + offset) / self._offsets[-1]

    def _correct_row_count(self, total: Counts) -> Counts:
        """Scale `total` to the row count of the Parquet footers, if all files have one."""
        is_declared = all(
            (not schema.is_text and not schema.is_compressed) or not reader.file.size
            for reader, schema in zip(self._readers, self.schemas, strict=True)
        )
        if is_declared and total.row_count:
            row_count = sum(sum(schema.row_group_sizes) for schema in self.schemas)
            return _scale_counts(total, row_count / (total.row_count + total.excluded_row_count))
        return total

    def _read_file(self, index: int) -> list[RowBatch]:
        reader = self._readers[index]
        schema = self.schemas[index]

        def iterate_counted_blocks() -> Iterator[bytes]:
            for block in iterate_blocks(reader.open_stream(), reader.file.name):
                self._add_text_size(len(block))
                yield block

        def iterate_counted_batches() -> Iterator[RowBatch]:
            for batch in self._iterate_rows(index, slice(None)):
                self._add_text_size(get_batch_size(batch, self.columns))
                yield batch

        if not schema.is_text:
            return list(iterate_counted_batches())
        return list(self._create_parser(index).parse_blocks(iterate_counted_blocks()))

    def _add_text_size(self, size: int) -> None:
        with self._lock:
            self._text_size += size
            if self._text_size > self._size_limit:
                raise _SizeLimitError

    def _locate_sample(self, index: int, offset: int, is_aligned: bool) -> int:
        """Return the row index or byte offset near `offset` from which a file is cheap to read.

        Aligned samples of text cover the head and the tail of a file as often as its middle.
        """
        size = self._readers[index].file.size
        schema = self.schemas[index]
        if not schema.is_text:
            row_offsets = [0, *accumulate(schema.row_group_sizes)]
            return row_offsets[bisect_right(row_offsets, row_offsets[-1] * offset // size) - 1]
        if schema.is_compressed:
            return 0
        return (
            offset - offset % SAMPLE_SIZE if is_aligned else min(offset, max(0, size - SAMPLE_SIZE))
        )

    def _read_sample_rows(self, location: _Location) -> tuple[list[RowBatch], int, float]:
        """Return the rows of a sample, their text size, and the stored bytes they stand for."""
        index, start = location
        reader = self._readers[index]
        schema = self.schemas[index]
        file = reader.file
        if not schema.is_text:
            rows = slice(start, None if schema.is_compressed else start + SAMPLE_ROW_COUNT)
            batches = list(self._iterate_rows(index, rows))
            counts = _count_rows(batches)
            read_count = counts.row_count + counts.skipped_row_count + counts.excluded_row_count
            total_count = sum(schema.row_group_sizes)
            stored_size = file.size * (read_count / total_count if total_count else 1)
            size = sum(get_batch_size(batch, self.columns) for batch in batches)
            return batches, size, stored_size
        end = min(start + SAMPLE_SIZE, file.size)
        if schema.is_compressed:
            prefix = reader.read_range(0, end)
            text, read_size = decompress_prefix(prefix, file.name, _MAX_SAMPLE_TEXT_SIZE)
            if end == file.size and len(text) <= _MAX_SAMPLE_TEXT_SIZE:
                batches = list(self._iterate_rows(index, slice(None)))
            else:
                batches = [self._create_parser(index).parse_block(text)]
            return batches, len(text), read_size
        columns = self._get_parsed_columns()
        batch = read_text_range(file, schema, start, end, self.config, columns, reader)
        return [batch], end - start, end - start

    def _create_parser(self, index: int) -> StreamParser:
        name = self._readers[index].file.name
        limit = self.config.max_skipped_row_count
        return StreamParser(
            name, self.schemas[index], self.config, self._get_parsed_columns(), limit
        )

    def _iterate_rows(self, index: int, rows: slice) -> Iterator[RowBatch]:
        reader = self._readers[index]
        schema = self.schemas[index]
        config = self.config
        limit = config.max_skipped_row_count
        return iterate_stored_batches(
            reader, schema, config, self._get_parsed_columns(), limit, rows
        )


def _extrapolate(samples: Sequence[_Sample], size: int) -> Counts:
    """Return the totals of `size` stored bytes, of which each sample represents an equal share."""
    return _add_counts(
        [_scale_counts(s.counts, size / len(samples) / s.stored_size) for s in samples]
    )


def _join_samples(samples: Collection[_Sample]) -> Samples:
    runs = sorted((run for sample in samples for run in sample.runs), key=lambda run: run.position)
    return Samples(np.concatenate([sample.labels for sample in samples]), runs)


def _adopt_means(sample: _Sample, counts: Counts) -> _Sample:
    """Return `sample` with the mean label, weight and list length of `counts`."""
    row_count = sample.counts.row_count
    divisor = max(counts.row_count, 1)
    return sample._replace(
        counts=sample.counts._replace(
            label_sum=counts.label_sum / divisor * row_count,
            weight_sum=counts.weight_sum / divisor * row_count,
            list_value_count=counts.list_value_count / divisor * row_count,
        )
    )


def _count_rows(batches: Iterable[RowBatch]) -> Counts:
    return _add_counts(list(map(_count_batch, batches)))


def _count_batch(batch: RowBatch) -> Counts:
    labels: NDArray[np.floating[Any]] = batch.labels
    weight_sum = float(batch.row_count)
    if batch.weights is not None:
        labels = labels.astype(np.float64) * batch.weights
        weight_sum = math.fsum(batch.weights.tolist())
    return Counts(
        row_count=batch.row_count,
        label_sum=math.fsum(labels.tolist()),
        skipped_row_count=batch.skipped_row_count,
        excluded_row_count=batch.excluded_row_count,
        weight_sum=weight_sum,
        list_value_count=batch.list_value_count,
    )


def _add_counts(counts: Sequence[Counts]) -> Counts:
    return Counts(*map(sum, zip(Counts(), *counts, strict=True)))


def _scale_counts(counts: Counts, factor: float) -> Counts:
    """Scale the row count and the text size, and keep the means."""
    # If a sample's rows were rounded to none, an input that has rows could be refused as empty.
    row_count = max(round(counts.row_count * factor), min(counts.row_count, 1))
    divisor = max(counts.row_count, 1)
    return counts._replace(
        row_count=row_count,
        label_sum=counts.label_sum * row_count / divisor,
        text_size=round(counts.text_size * factor),
        excluded_row_count=round(counts.excluded_row_count * factor),
        weight_sum=counts.weight_sum * row_count / divisor,
        list_value_count=counts.list_value_count * row_count / divisor,
    )
