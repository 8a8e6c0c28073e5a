"""Generated inputs of any size with known probabilities, for `benchmarks.quality.bar`.

A row's features are a function of its index, so only the labels are stored, in one byte a row.
"""

from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numba import njit
from numpy.lib.format import open_memmap

from benchmarks.deepfm import labelled_stream
from benchmarks.deepfm.click_stream import NORMAL_QUANTILES, TRUTHS, ClickModel
from scatterfit.core.labels import OPEN
from scatterfit.core.rows import RowBatch
from scatterfit.kernels.arithmetic import mix_bits
from scatterfit.synthetic import rows as criteo_rows
from scatterfit.synthetic.streams import row_kernels
from scatterfit.synthetic.streams.tables import list_holdout_indices
from scatterfit.synthetic.streams.timeline import compute_times
from scatterfit.synthetic.streams.workload import DAY_MS, FIRST_DAY, StreamWorkload
from scatterfit.synthetic.workload import Workload

HOLDOUT_ROW_COUNT = 1_000_000
CHUNK_ROW_COUNT = 8000
CALIBRATION_ROW_COUNT = 400_000
CONVERSION_BIAS = -2.8
SURFACE_RATES = (0.0005, 0.003, 0.01, 0.025, 0.06, 0.15, 0.3)
SURFACE_SHARES = (0.43, 0.18, 0.14, 0.12, 0.08, 0.035, 0.015)
NULL_USER_SHARE = 0.4
RARE_ID_DEVIATION = 0.6
MEAN_DELAYS = (0.035, 0.35)
"""Of truncated exponential distributions: 6 hours and 2.5 days of a week."""


class Holdout(NamedTuple):
    hashes: np.ndarray
    logits: np.ndarray
    """The true ones, with one row for each label."""


def compute_sigmoid(logits):
    return 1 / (1 + np.exp(-logits))


class Source:
    """A subclass implements `draw_hashes`, `compute_logits` and `create_holdout`."""

    label_count = 2
    """The second label is a conversion after a click. It is open in the later half of the rows."""
    numeric_count = 0
    segment_fields: tuple[int, ...]

    def __init__(self, name: str, row_count: int, seed: int) -> None:
        self.name = name
        self.row_count = row_count
        self.seed = seed

    def load_labels(self, directory: Path, thread_count: int = 1) -> None:
        path = directory / f"{self.name}-{self.row_count}-{self.seed}.npy"
        if not path.exists():
            partial_path = path.with_suffix(".part")
            labels = open_memmap(partial_path, "w+", np.uint8, (self.row_count,))

            def fill_share(index: int) -> None:
                for start in range(0, self.row_count, CHUNK_ROW_COUNT)[index::thread_count]:
                    labels[start : start + CHUNK_ROW_COUNT] = self._draw_labels(start)

            with ThreadPoolExecutor(thread_count) as executor:
                list(executor.map(fill_share, range(thread_count)))
            partial_path.rename(path)
        self._labels = np.asarray(np.load(path, mmap_mode="r"))

    def read_rows(self, start: int, end: int, label_count: int) -> RowBatch:
        bits = self._labels[start:end]
        flags = None
        if label_count > 1:
            flags = np.stack([bits & 1, bits >> 1], axis=1)
            flags[max(self.row_count // 2 - start, 0) :, 1] |= OPEN
        return RowBatch(np.float32(bits & 1), self.draw_hashes(start, end), label_flags=flags)

    def compute_ages(self, indices: np.ndarray) -> np.ndarray:
        """Return the time from each row to the cutoff, in conversion windows."""
        return 2 - 2 * indices / self.row_count

    def draw_delays(self, indices: np.ndarray, hashes: np.ndarray) -> np.ndarray:
        """Return the delays of converted rows, in windows. They depend on the third field."""
        means = np.where(hashes[:, 2] >> 8 & 1, MEAN_DELAYS[0], MEAN_DELAYS[1])
        return -means * np.log1p(_draw_fractions(indices) * np.expm1(-1 / means))

    def create_job_holdout(self, label_count: int) -> RowBatch | None:
        """Return the labelled rows of `data.holdout`, if the job has one. None are scored."""
        return None

    def _draw_labels(self, start: int) -> np.ndarray:
        end = min(start + CHUNK_ROW_COUNT, self.row_count)
        random = np.random.default_rng([self.seed, start])
        probabilities = compute_sigmoid(self.compute_logits(start, end)).cumprod(axis=0)
        has_events = np.uint8(random.random(end - start) < probabilities)
        return has_events[0] | has_events[-1] << 1


class StreamSource(Source):
    """The generator of the fortnight job, which also has `data.time` and a holdout."""

    segment_fields = (row_kernels.COUNTRY, row_kernels.PAGE_TYPE, row_kernels.POSITION)

    def __init__(self, name: str, row_count: int, seed: int) -> None:
        super().__init__(name, row_count, seed)
        self._workload = StreamWorkload(row_count=row_count, seed=seed)
        columns = self._sample_features(np.arange(100_000))[1][:, labelled_stream.NUMERIC_FIELDS]
        levels = np.arange(1, labelled_stream.BIN_COUNT) / labelled_stream.BIN_COUNT
        values = range(labelled_stream.MAX_NUMERIC_VALUE)
        self._bins = np.uint8([b.searchsorted(values) for b in np.quantile(columns, levels, 0).T])

    def draw_hashes(self, start: int, end: int) -> np.ndarray:
        values = self._sample_features(np.arange(start, end))[1]
        return labelled_stream.hash_values(values, self._bins)

    def read_rows(self, start: int, end: int, label_count: int) -> RowBatch:
        times = FIRST_DAY.timestamp() * 1e6 + 1e3 * compute_times(self._workload, np.r_[start:end])
        return replace(super().read_rows(start, end, label_count), times=times)

    def compute_ages(self, indices: np.ndarray) -> np.ndarray:
        return 2 - compute_times(self._workload, indices) / (7 * DAY_MS)

    def draw_delays(self, indices: np.ndarray, hashes: np.ndarray) -> np.ndarray:
        return _draw_fractions(indices) ** 3

    def create_job_holdout(self, label_count: int) -> RowBatch:
        indices = 1 + list_holdout_indices(self._workload, HOLDOUT_ROW_COUNT)[:-1]
        times, values = self._sample_features(indices)
        flags = np.uint8(row_kernels.sample_outcomes(self.seed, indices, times, values)[1].T.copy())
        hashes = labelled_stream.hash_values(values, self._bins)
        labels = np.float32(flags[:, 0])
        return RowBatch(labels, hashes, label_flags=flags if label_count > 1 else None)

    def compute_logits(self, start: int, end: int) -> np.ndarray:
        return self._compute_logits(np.arange(start, end))

    def create_holdout(self) -> Holdout:
        indices = list_holdout_indices(self._workload, HOLDOUT_ROW_COUNT)
        hashes = labelled_stream.hash_values(self._sample_features(indices)[1], self._bins)
        return Holdout(hashes, self._compute_logits(indices))

    def _sample_features(self, indices):
        times = compute_times(self._workload, indices)
        return times, row_kernels.sample_features(self.seed, self.row_count, indices, times)

    def _compute_logits(self, indices):
        rates = row_kernels.sample_outcomes(self.seed, indices, *self._sample_features(indices))[0]
        return np.log(rates / (1 - rates))


class CubicSource(Source):
    """Zipf ids that are replaced over time, three-way products, and 2.2% clicks."""

    segment_fields = (0, 2, 4)
    truth_name = "cubic"

    def __init__(self, name: str, row_count: int, seed: int) -> None:
        super().__init__(name, row_count, seed)
        truth = TRUTHS[self.truth_name]
        truth = truth._replace(seed=10 * (seed + 1) + truth.seed, max_cardinality=row_count // 50)
        self._model = ClickModel(self.truth_name, truth, row_count)
        # Conversions share the parameters of every other field with clicks.
        self._multipliers = np.uint32(np.where(np.arange(truth.field_count) % 2, 1, 0x9E3779B1))
        self._bias = 0.0
        self._calibrate_bias()

    def draw_hashes(self, start: int, end: int) -> np.ndarray:
        return self._model.draw_hashes(start, end)

    def compute_logits(self, start: int, end: int) -> np.ndarray:
        hashes = self.draw_hashes(start, end)
        time = min(start / self.row_count, 1)
        clicks = self._model.compute_logits(hashes, time) + self._compute_offsets(hashes)
        conversions = self._model.compute_logits(hashes * self._multipliers, time)
        return np.float64([clicks, conversions + CONVERSION_BIAS - self._model.truth.bias])

    def create_holdout(self) -> Holdout:
        rows = self.row_count, self.row_count + HOLDOUT_ROW_COUNT
        return Holdout(self.draw_hashes(*rows), self.compute_logits(*rows))

    def _compute_offsets(self, hashes):
        return self._bias

    def _calibrate_bias(self) -> None:
        logits = self.compute_logits(0, CALIBRATION_ROW_COUNT)[0]
        self._bias = solve_bias(logits, 0.022)


class SegmentSource(CubicSource):
    """Trees, surfaces with click rates from 0.05% to 30%, null users, and strong rare ids.

    The first field is the surface, and the last two are the item and the user.
    """

    truth_name = "trees"

    def draw_hashes(self, start: int, end: int) -> np.ndarray:
        hashes = super().draw_hashes(start, end)
        _add_surfaces(hashes, start, self.seed, np.cumsum(SURFACE_SHARES))
        return hashes

    def _compute_offsets(self, hashes):
        # The truth's own parameters of an id come from other bits of another hash.
        effects = NORMAL_QUANTILES[hashes[:, -2:] & 255].sum(axis=1)
        return np.take(self._bias, hashes[:, 0] >> 29, mode="clip") + RARE_ID_DEVIATION * effects

    def _calibrate_bias(self) -> None:
        surfaces = self.draw_hashes(0, CALIBRATION_ROW_COUNT)[:, 0] >> 29
        logits = self.compute_logits(0, CALIBRATION_ROW_COUNT)[0]
        self._bias = [solve_bias(logits[surfaces == i], r) for i, r in enumerate(SURFACE_RATES)]


class CalderSource(Source):
    """The generator of the Calder job, with one label."""

    label_count = 1
    numeric_count = 13
    segment_fields = (0, 1, 13, 14, 15, 16)

    def __init__(self, name: str, row_count: int, seed: int) -> None:
        super().__init__(name, row_count, seed)
        self._workload = Workload(seed=seed)
        self._bias = criteo_rows.calibrate_bias(self._workload)

    def draw_hashes(self, start: int, end: int) -> np.ndarray:
        return self._sample_rows(range(start, end), "train")[0]

    def compute_logits(self, start: int, end: int) -> np.ndarray:
        return self._sample_rows(range(start, end), "train")[1]

    def create_holdout(self) -> Holdout:
        return Holdout(*self._sample_rows(range(HOLDOUT_ROW_COUNT), "holdout"))

    def _sample_rows(self, rows, stream):
        blocks = list(criteo_rows._sample_blocks(self._workload, rows, self.row_count, stream))
        hashes = [_hash_columns(block.values, self.numeric_count) for block in blocks]
        logits = np.concatenate([block.logits for block in blocks]) + self._bias
        return np.concatenate(hashes), logits[None]


SOURCES = {
    "streams": StreamSource,
    "cubic": CubicSource,
    "segments": SegmentSource,
    "calder": CalderSource,
}


def _draw_fractions(indices: np.ndarray) -> np.ndarray:
    return indices * 0.6180339887498949 % 1


def solve_bias(logits, rate: float) -> float:
    bias = 0.0
    for _ in range(40):
        bias += np.log(rate / compute_sigmoid(logits + bias).mean())
    return round(float(bias), 4)


@njit(nogil=True, cache=True)
def _add_surfaces(hashes, start, seed, cumulative_shares):
    for row in range(len(hashes)):
        bits = np.int64(mix_bits(np.uint64((seed + 1 << 44) + start + row)) >> np.uint64(1))
        surface = (cumulative_shares[:-1] < (bits & 2**30 - 1) / 2**30).sum()
        hashes[row, 0] = (surface << 29) + 12345
        if (bits >> 33) / 2**30 < NULL_USER_SHARE:
            hashes[row, -1] = 0x5BD1E980


@njit(nogil=True, cache=True)
def _hash_columns(values, numeric_count):
    """A numeric value keeps its three leading bits, which stand for the product's bins."""
    hashes = np.empty(values.shape[::-1], np.uint32)
    for field in range(len(values)):
        for row in range(values.shape[1]):
            value = values[field, row]
            if field < numeric_count:
                value = np.uint64(np.float32(value).view(np.uint32) >> 21)
            key = value + np.uint64(field + 1) * np.uint64(0x9E3779B97F4A7C15)
            hashes[row, field] = mix_bits(key) >> np.uint64(32)
    return hashes
