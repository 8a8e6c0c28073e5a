"""Reads all rows of a small input, or samples that represent a large one.

See journal/input-sampling.md.
"""

import math
import statistics
from bisect import bisect_right
from collections import deque
from collections.abc import Iterable, Sequence
from contextlib import suppress
from functools import partial
from heapq import nlargest
from itertools import accumulate, chain, compress
from operator import attrgetter, not_

from msgspec.structs import replace

from scatterfit.core.input_files import FileSource, InputFile
from scatterfit.data.dataset import describe_files, name_row_selection, scale_file_sizes
from scatterfit.data.features.columns import get_columns, remove_fields
from scatterfit.data.formats.interface import Layout, RowRequest, open_cursor
from scatterfit.data.formats.lookup_source import add_lookup_source
from scatterfit.data.order.plan import split_range
from scatterfit.data.reader import list_whole_ranges, mark_small_files
from scatterfit.data.sampling.file_scales import estimate_file_scales
from scatterfit.data.sampling.homogeneity import are_samples_alike
from scatterfit.data.sampling.sample_reads import (
    SizeLimit,
    SizeLimitError,
    UnitRead,
    list_parts,
    list_reads,
    read_parts,
)
from scatterfit.data.sampling.sample_scales import (
    RowSample,
    are_heads_typical,
    average_layouts,
    scale_samples,
)
from scatterfit.data.sampling.sample_units import (
    Unit,
    UnitLocator,
    discount_heads,
    draw_positions,
    estimate_head_size,
    weigh_units,
)
from scatterfit.data.sampling.strata import choose_probed_files, number_partitions, refine_strata
from scatterfit.data.sources.caching import CachingSource
from scatterfit.data.sources.content import PlainContent, open_content, read_head
from scatterfit.data.sources.reading import CONCURRENCY, FileReader, map_ahead
from scatterfit.data.sources.small_files import iterate_small_heads
from scatterfit.errors import InvalidInputError

SMALL_INPUT_SIZE = 64 << 20
"""An input of up to this uncompressed size is read whole."""
PARSED_SIZE_RATIO = 4
"""A field has at least one byte of text, and a hash of four. Only crosses and expressions, or a
format that is denser than text, give larger rows, and the input then is not small."""
DESCRIBED_FILE_COUNT = 16
SAMPLE_COUNT = 128
SAMPLE_ROW_COUNT = 512
MAX_SAMPLE_SIZE = 192 << 20
"""If the samples have more parsed bytes, they are read again with fewer rows each."""
SHORTENING_FACTOR = 4
MAX_DOWNLOAD_SIZE = 192 << 20
"""Limits the deep units, and the heads down to `MIN_DRAW_COUNT`."""
MIN_DRAW_COUNT = 32
ROW_GROUP_DIVISOR = 4
"""The first row of a row group needs a dictionary and a page of each column, and each batch takes
calls for each column. So a first attempt has this many times fewer draws, and fewer and longer
samples of each. It suffices if those are alike."""
MIN_KEPT_ROW_COUNT = 4096
MAX_EFFORT = 8
"""Applies if the first samples have too few rows, as under a selective filter."""
MIN_KEPT_FRACTION = 1 / 128
MAX_KEPT_SIZE = PARSED_SIZE_RATIO * SMALL_INPUT_SIZE
"""If a search finds more parsed bytes, it starts again with a larger row stride."""
SEARCH_STRIDE_FACTOR = 31
SEARCH_CONCURRENCY = 8
"""Each file that is read whole takes about 100 MB."""
ROW_GROUP_CONCURRENCY = 8
"""Each open row group holds a footer and a page of every column."""


class Sampler:
    """Decodes the same rows of `files` for each request."""

    def __init__(self, files: Sequence[InputFile], source: FileSource, effort: float = 1) -> None:
        """`effort` scales the samples and their download. Below 1, they are only drawn heads."""
        self.files = files
        self.source = CachingSource(source, 2 * MAX_DOWNLOAD_SIZE)
        self.layout = Layout()
        """That of a typical file, after the first call."""
        self._offsets = [0, *accumulate(file.size for file in files)]
        self.size = self._offsets[-1]
        self.is_exact = self.size <= SMALL_INPUT_SIZE
        """Whether the samples are all rows."""
        self.has_heads = False
        """Whether the samples are both heads and deep units, either of which may be one-sided."""
        self.is_reduced = False
        """Whether the samples come from the fewer draws of `ROW_GROUP_DIVISOR`."""
        self.file_scales: tuple[int, ...] = ()
        """See `Dataset.file_scales`. Empty for an exact sample, or an `effort` below 1."""
        self._efforts = [effort, MAX_EFFORT]
        self._file_layouts: dict[int, Layout] = {}
        self._has_estimated_scales = effort < 1
        self._head_size = 1.0
        self._are_heads_typical = True
        self._search_stride = 1
        self._sample_row_count = SAMPLE_ROW_COUNT
        self._divisor = ROW_GROUP_DIVISOR

    def read_samples(self, request: RowRequest, needs_rows: bool = True) -> list[RowSample]:
        """Return samples in input order. Raises `InvalidInputError` for what is invalid in them.

        With `needs_rows`, samples that keep too few rows are replaced by larger ones.
        """
        if request.config.time is not None:  # The choice of the order needs them.
            request = request._replace(columns=request.columns._replace(has_times=True))
        if request.config.row_id:  # Tuning drops duplicates and held-out rows by them.
            request = request._replace(columns=request.columns._replace(has_row_keys=True))
        is_first_call = self.size and self.layout == Layout()
        if is_first_call:
            self._set_layout(request)
        if self.is_exact:
            try:
                if is_first_call and self.layout.expansion != 1:
                    self._check_uncompressed_size()
                return self._read_all_rows(request)
            except SizeLimitError:
                self.is_exact = False
        if not self._has_estimated_scales:
            self._set_file_scales(request)
        while True:
            samples = self._sample_rows(request, self._efforts[0])
            row_count = sum(sample.rows.row_count for sample in samples if not sample.is_probe)
            scale = self._efforts[0] * self._sample_row_count / SAMPLE_ROW_COUNT
            if not needs_rows or row_count >= MIN_KEPT_ROW_COUNT * scale:
                return samples
            if len(self._efforts) == 1:
                return self._search_kept_rows(request, samples)
            del self._efforts[0]

    def read_longer_samples(
        self, request: RowRequest, row_count: float, are_units_sorted: bool
    ) -> list[RowSample]:
        """After `read_samples`, decode up to about `row_count` rows that all have one scale."""
        units = self._choose_units(request, 1, 2 * row_count / SAMPLE_COUNT)
        if are_units_sorted or not self._are_heads_typical:
            units = self._discount_heads(units)
        fraction = row_count * self.layout.row_size / self.size
        reads = []
        for index, unit in enumerate(unit for unit in units if unit.represented_size):
            count = math.ceil(SAMPLE_COUNT * unit.represented_size / self.size)
            size = math.ceil(fraction * unit.represented_size / count)
            parts = list_parts(unit, count, size, index)
            reads.append(
                UnitRead([(part, False) for part in parts], unit.is_deep, is_head=unit.is_head)
            )
        return list(chain.from_iterable(self._read_parts(reads, request, math.inf)))

    def require_all_draws(self) -> None:
        """Keep later calls of `read_samples` from returning a reduced sample."""
        self._divisor = 1

    def list_delimiters(self) -> tuple[str, ...]:
        """Return the delimiters of the files that `read_samples` has described."""
        delimiters = {layout.delimiter for layout in self._file_layouts.values()}
        return tuple(sorted(filter(None, delimiters)))

    def _describe_files(
        self, file_indices: Iterable[int], request: RowRequest
    ) -> dict[int, Layout]:
        """Check the columns of the files, and return their layouts."""

        def describe_file(file_index: int) -> Layout:
            if file_index not in self._file_layouts:
                content = open_content(read_head(self.files[file_index], self.source))
                cursor = open_cursor(content, add_lookup_source(request, self.source), 0, 0)
                self._file_layouts[file_index] = cursor.describe_layout()
            return self._file_layouts[file_index]

        indices = sorted(set(file_indices))
        layouts = map_ahead(describe_file, indices, self._limit_concurrency(CONCURRENCY))
        return dict(zip(indices, layouts, strict=True))

    @property
    def _concurrency(self) -> int:
        is_streamed = self.layout.is_streamed and not self.file_scales
        count = CONCURRENCY if self.is_exact or is_streamed else ROW_GROUP_CONCURRENCY
        return self._limit_concurrency(count)

    def _get_divisor(self, layout: Layout, effort: float) -> int:
        is_large = self.size * layout.read_fraction > 2 * MAX_DOWNLOAD_SIZE * effort
        return self._divisor if layout.footer_size and is_large and effort <= 1 else 1

    def _limit_concurrency(self, count: int) -> int:
        return min(
            (file.limit_concurrency(count) for file in self._file_layouts.values()), default=1
        )

    def _set_layout(self, request: RowRequest) -> None:
        """Describe evenly spaced files, which include the first and the last."""
        last_index = bisect_right(self._offsets, self.size - 1) - 1
        # Its footer limits the concurrency.
        last_layout = self._describe_files([last_index], request)[last_index]
        count = DESCRIBED_FILE_COUNT // self._get_divisor(last_layout, self._efforts[0])
        indices = [bisect_right(self._offsets, i) - 1 for i in select_evenly(self.size, count)]
        sizes = {index: file.size for index, file in enumerate(self.files) if file.size}
        largest = nlargest(count, sizes, sizes.__getitem__)  # A large footer makes its file large.
        self._describe_files(indices + largest * bool(last_layout.footer_size), request)
        layouts = [self._file_layouts[index] for index in indices]
        if any(layout.footer_size for layout in layouts):
            self._describe_files(largest, request)
        typical = sorted(layouts, key=lambda layout: layout.unit_size)[len(layouts) // 2]
        expansions = [layout.expansion for layout in layouts if layout.expansion != 1]
        typical = replace(typical, expansion=statistics.median(expansions or [1]), unit_offsets=())
        self.layout = typical.copy_memory_sizes(self._file_layouts.values())
        self._head_size = max(1, estimate_head_size(self.layout))

    def _set_file_scales(self, request: RowRequest) -> None:
        describe = partial(self._describe_files, request=request)
        self.file_scales = estimate_file_scales(self.files, describe)
        self._has_estimated_scales = True
        if self.file_scales:  # Most draws may have another format than most bytes.
            self._head_size = max(1, *map(estimate_head_size, self._file_layouts.values()))

    def _discount_heads(self, units: list[Unit]) -> list[Unit]:
        partitions = number_partitions(self.files, SAMPLE_COUNT)
        return discount_heads(units, refine_strata(partitions, self.file_scales))

    def _check_uncompressed_size(self) -> None:
        limit = SizeLimit(1.5 * SMALL_INPUT_SIZE)

        def measure_file(head: FileReader) -> None:
            file = head.file
            content = open_content(head)
            if isinstance(content, PlainContent):
                limit.add_size(file.size)
                return
            content.prefetch_until(file.size)
            for block in content.iterate_blocks():
                limit.add_size(len(block.data))

        are_small = mark_small_files(self.files, list_whole_ranges(self.files))
        small_heads = iterate_small_heads(list(compress(self.files, are_small)), self.source)
        deque(map(measure_file, small_heads), 0)
        others = compress(self.files, map(not_, are_small))
        deque(map_ahead(lambda file: measure_file(read_head(file, self.source)), others), 0)

    def _read_all_rows(self, request: RowRequest) -> list[RowSample]:
        reads = [
            UnitRead([(whole, False)], True)
            for whole in list_whole_ranges(self.files)
            if whole.size
        ]
        max_size = PARSED_SIZE_RATIO * SMALL_INPUT_SIZE
        samples = self._read_parts(reads, request, max_size, are_parts_short=False)
        return list(chain.from_iterable(samples))

    def _search_kept_rows(self, request: RowRequest, samples: list[RowSample]) -> list[RowSample]:
        """Read all rows if `samples` have almost none and `data.max_search_mb` allows it."""
        row_count = sum(sample.rows.row_count for sample in samples)
        excluded_count = sum(sample.rows.excluded_row_count for sample in samples)
        read_mb = math.ceil(self.size * self.layout.read_fraction / 2**20)
        is_affordable = read_mb <= request.config.max_search_mb
        if row_count >= MIN_KEPT_FRACTION * excluded_count or (row_count and not is_affordable):
            return samples
        wholes = list_whole_ranges(self.files)
        if not is_affordable:
            wholes = [wholes[index] for index in self._locate_kept_files(request)]
        if not wholes:
            selection = name_row_selection(self.files, request.config)
            raise InvalidInputError(
                f"{describe_files(self.files)}: {selection} keeps no row among {excluded_count:,} "
                "sampled ones. If it is right, select fewer files with data.train or "
                f"data.train_range, or set data.max_search_mb = {read_mb} to search all rows"
            )
        reads = []
        for whole in filter(attrgetter("size"), wholes):
            parts = split_range(whole, math.ceil(SAMPLE_COUNT * whole.size / self.size))
            reads.append(UnitRead([(part, False) for part in parts], True))
        count = min(self._concurrency, SEARCH_CONCURRENCY)
        while True:
            reads = [read._replace(row_stride=self._search_stride) for read in reads]
            with suppress(SizeLimitError):
                found = read_parts(
                    self.files,
                    self.source,
                    request,
                    reads,
                    count,
                    MAX_KEPT_SIZE,
                    are_parts_short=False,
                    file_scales=self.file_scales,
                )
                return list(chain.from_iterable(found))
            self._search_stride *= SEARCH_STRIDE_FACTOR

    def _locate_kept_files(self, request: RowRequest) -> list[int]:
        """Return the files around the kept rows of a denser sample, which decodes no feature."""
        if self.layout.is_streamed:  # Only in a columnar format are those heads cheaper.
            return []
        config = remove_fields(request.config)
        request = RowRequest(config, get_columns(config))
        sampler = Sampler(self.files, self.source)
        sampler._set_layout(request)
        samples = sampler._sample_rows(request, MAX_EFFORT)
        bounds = [0, *(sample.file_index for sample in samples), len(self.files) - 1]
        indices = [index for index, sample in enumerate(samples) if sample.rows.row_count]
        return sorted({file for i in indices for file in range(bounds[i], bounds[i + 2] + 1)})

    def _sample_rows(self, request: RowRequest, effort: float) -> list[RowSample]:
        divisor = self._get_divisor(self.layout, effort)
        self.is_reduced = divisor > 1
        growth = 2 * divisor if self.is_reduced else 1
        units = self._choose_units(request, effort, SAMPLE_ROW_COUNT, divisor)
        self.has_heads = any(unit.is_head and unit.draw_count for unit in units)
        unit_samples = self._read_units(units, request, effort, growth)
        self._are_heads_typical = are_heads_typical(units, unit_samples)
        samples = list(chain.from_iterable(unit_samples))
        if self.is_reduced and not (self._are_heads_typical and are_samples_alike(samples)):
            self.require_all_draws()
            return self._sample_rows(request, effort)
        if not self._are_heads_typical:
            units = self._discount_heads(units)
        unit_samples = scale_samples(units, unit_samples)
        typical = average_layouts(self.layout, units, unit_samples)
        self.layout = typical.copy_memory_sizes(self._file_layouts.values())
        return list(chain.from_iterable(unit_samples))

    def _read_units(
        self, units: list[Unit], request: RowRequest, effort: float, growth: int
    ) -> list[list[RowSample]]:
        """Return samples that are `growth` times fewer and longer, within `MAX_SAMPLE_SIZE`."""
        while True:
            row_count = self._sample_row_count * growth
            reads = list_reads(units, SAMPLE_COUNT * effort / growth, row_count, effort >= 1)
            max_size = MAX_SAMPLE_SIZE if self._sample_row_count > 1 else math.inf
            stored_size = sum(part.size for read in reads for part, _ in read.parts)
            min_size = stored_size / self.layout.row_size * request.columns.record_size
            # Only decoding tells the lengths of lists, and which rows are kept.
            if min_size <= max_size or request.config.filter is not None or effort > 1:
                with suppress(SizeLimitError):
                    return self._read_parts(reads, request, max_size)
            self._sample_row_count = max(1, self._sample_row_count // SHORTENING_FACTOR)

    def _choose_units(
        self, request: RowRequest, effort: float, row_count: float, divisor: int = 1
    ) -> list[Unit]:
        """`row_count` is that of one sample."""
        files = self.files
        sample_count = math.ceil(SAMPLE_COUNT * effort)
        affordable_count = MAX_DOWNLOAD_SIZE * effort / self._head_size
        count = int(min(sample_count, max(MIN_DRAW_COUNT * min(1, effort), affordable_count)))
        positions = draw_positions(
            scale_file_sizes(files, self.file_scales), math.ceil(count / divisor)
        )
        first_index, last_index = (bisect_right(self._offsets, i) - 1 for i in (0, self.size - 1))
        ends = [(first_index, 0.0), (last_index, 1.0)] if effort >= 1 else []
        if ends and divisor > 1:  # All units must be alike, so the ends can count as draws.
            positions = [ends[0], *positions[1:-1], ends[1]]
        indices = {file_index for file_index, _ in positions}
        strata: Sequence[int] = [0] * len(files)
        if effort >= 1:
            strata = range(len(files)) if len(files) <= count else number_partitions(files, count)
            strata = refine_strata(strata, self.file_scales)
            probe_count = 1 if divisor > 1 else count // 4
            indices.update(choose_probed_files(files, strata, indices, probe_count))
            indices.update((first_index, last_index))
        layouts = self._describe_files(indices, request)
        locator = UnitLocator(files, layouts, row_count * sample_count / len(positions))
        units = locator.choose_units(positions, ends, MAX_DOWNLOAD_SIZE * effort / divisor)
        return weigh_units(units, files, strata, self.file_scales)

    def _read_parts(
        self,
        reads: Sequence[UnitRead],
        request: RowRequest,
        max_size: float,
        are_parts_short: bool = True,
    ) -> list[list[RowSample]]:
        return read_parts(
            self.files,
            self.source,
            request,
            reads,
            self._concurrency,
            max_size,
            are_parts_short,
            self.file_scales,
        )


def select_evenly(item_count: int, max_count: int) -> list[int]:
    """Return up to `max_count` evenly spaced indices, which include the first and the last."""
    count = min(item_count, max_count)
    return [index * (item_count - 1) // max(count - 1, 1) for index in range(count)]
