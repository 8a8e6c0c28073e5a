"""What a model family tells the worker's budget and the planner."""

from dataclasses import dataclass

from scatterfit.exchange.columns import NARROW_ROW_SIZE, NARROW_VALUE_COUNT, EncodingSettings

MB = 2**20
PACKED_FRACTION = 0.7
"""What entropy coding leaves of quantized values, with the padding of their slots."""
IMPORT_SECONDS = 0.45
RUNTIME_BYTES = 190 * MB
"""Both for a worker without PyTorch."""
KEY_SIZE = 1.5
"""The bytes of a key in a request or a response, if at least 1 of 500 hash buckets has one."""
KEY_INDEX_SIZE = 0.25
"""The bytes per hash bucket of the whole table that `list_keys` or a working set needs."""


@dataclass(frozen=True)
class ModelSizes:
    """One sparse table. These sizes do not depend on the input."""

    hash_bucket_count: int
    value_count: int
    """The float32 values of a hash bucket in a version."""
    state_count: int
    """The values of a hash bucket that only its owner keeps, without residuals."""
    resident_size: int
    """A worker's bytes per hash bucket."""
    is_quantized: bool = False
    is_bfloat16: bool = False
    """Whether a version stores its values as bfloat16."""
    has_copying_merge: bool = False
    """Whether a merge copies its slice instead of overwriting it."""
    has_working_sets: bool = False
    """Whether the model is a `WorkingSetModel`."""
    has_sparse_merge: bool = False
    """If so, a merge visits only the updated rows, and its delta has their new values."""

    @property
    def stored_value_size(self) -> int:
        return self.value_count * (2 if self.is_bfloat16 else 4)

    @property
    def response_size(self) -> float:
        """The bytes of one key in a response. A key whose row is initial takes `KEY_SIZE`."""
        is_narrow = self.has_sparse_merge and self.is_bfloat16
        is_narrow &= self.value_count == NARROW_VALUE_COUNT
        return KEY_SIZE + (NARROW_ROW_SIZE if is_narrow else self.stored_value_size)

    @property
    def version_size(self) -> int:
        """The stored bytes of one hash bucket: its values and its owner's state."""
        if self.is_quantized:
            return self.stored_value_size + 2 * (self.value_count + self.state_count)
        return self.stored_value_size + 4 * self.state_count


@dataclass(frozen=True, kw_only=True)
class ModelProfile(ModelSizes):
    """The sizes with the payloads and times. Times are measured on the calibration machine."""

    update_count: int
    """The values of a hash bucket in a local update."""
    quantized_update_size: int
    quantized_delta_size: int
    touched_size: int
    """A worker's bytes per hash bucket that a task touches."""
    encoding: EncodingSettings
    train_seconds_per_row: float
    """For each row that negative sampling keeps."""
    evaluation_seconds_per_row: float
    import_seconds: float = IMPORT_SECONDS
    runtime_bytes: int = RUNTIME_BYTES
    dense_bytes: int = 0
    task_overhead_seconds: float = 0.0
    """To copy the version into a module, before every task."""
    assumptions: tuple[str, ...] = ()
    """Notes for the plan."""

    @property
    def update_size(self) -> float:
        """The bytes of one entry of a contribution or a partial sum, with its index."""
        return self._get_entry_size(self.quantized_update_size, self.update_count)

    @property
    def delta_size(self) -> float:
        if self.has_sparse_merge:
            return self.response_size
        return self._get_entry_size(self.quantized_delta_size, self.value_count)

    def _get_entry_size(self, quantized_size: int, value_count: int) -> float:
        return 1 + (PACKED_FRACTION * quantized_size if self.is_quantized else 4 * value_count)
