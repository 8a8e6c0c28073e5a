"""The sizes and CPU times of each model type. Times are measured on the calibration machine."""

import math
from dataclasses import dataclass
from itertools import pairwise

from scatterfit.config.job import Job, convert_table
from scatterfit.config.model import TORCH_TYPES
from scatterfit.core.rows import InputSummary
from scatterfit.exchange.columns import EncodingSettings
from scatterfit.models.factory import derive_encoding_settings
from scatterfit.models.fm.shape import ROW_SHAPES
from scatterfit.models.pytorch.defaults import DcnArguments

MB = 2**20
ASSUMED_TORCH_PARAMETER_COUNT = 1_000_000
"""The planner never runs a builder. It treats type `torch` as a default `dcn` of this size."""
TRAINING_SECONDS_PER_FIELD = {"fm": 10e-9, "linear": 7e-9}
CACHE_MISS_SECONDS = 7e-9
"""What remains of a miss after prefetching. Only a table larger than `CACHE_SIZE` has misses."""
CACHE_SIZE = 32 * MB
EVALUATION_SECONDS_PER_FIELD = 5e-9
TORCH_SECONDS_PER_STEP = 1.3e-3
TORCH_SECONDS_PER_MULTIPLY_ADD = 0.11e-9
"""Forward and backward."""
TORCH_SECONDS_PER_FIELD = 80e-9
TORCH_RELOAD_SECONDS_PER_PARAMETER = 1e-9


@dataclass(frozen=True)
class ModelProfile:
    """One sparse table, and dense parameters."""

    hash_bucket_count: int
    value_count: int
    """The float32 values of a hash bucket in a version."""
    report_count: int
    """The values that a shard reports for a hash bucket."""
    quantized_report_size: int
    quantized_delta_size: int
    state_count: int
    """The values of a hash bucket that only its owner keeps, without residuals."""
    resident_size: int
    """A worker's bytes per hash bucket."""
    touched_size: int
    """A worker's bytes per hash bucket that a task touches."""
    encoding: EncodingSettings
    train_seconds_per_row: float
    evaluation_seconds_per_row: float
    import_seconds: float = 0.45
    runtime_bytes: int = 175 * MB
    dense_bytes: int = 0
    task_overhead_seconds: float = 0.0
    """To copy the version into a module, before every task."""

    @property
    def report_size(self) -> int:
        """The bytes of one entry of a contribution or a partial sum, with its index."""
        is_quantized = self.encoding.is_quantized
        return 1 + (self.quantized_report_size if is_quantized else 4 * self.report_count)

    @property
    def delta_size(self) -> int:
        is_quantized = self.encoding.is_quantized
        return 1 + (self.quantized_delta_size if is_quantized else 4 * self.value_count)

    @property
    def stored_value_size(self) -> int:
        is_bfloat16 = self.encoding.is_quantized and self.encoding.has_bfloat16_values
        return self.value_count * (2 if is_bfloat16 else 4)

    @property
    def version_size(self) -> int:
        """The stored bytes of one hash bucket: its values and its owner's state."""
        if self.encoding.is_quantized:
            return self.stored_value_size + 2 * (self.value_count + self.state_count)
        return self.stored_value_size + 4 * self.state_count


def profile_model(
    job: Job, summary: InputSummary, has_cuda_libraries: bool = False
) -> ModelProfile:
    """Describe the model of a job whose `[model]` and `[training]` tables are resolved."""
    if job.model.type in TORCH_TYPES:
        return _profile_network(job, summary, has_cuda_libraries)
    assert job.model.parameter_count
    shape = ROW_SHAPES[job.model.type]
    is_fm = job.model.type == "fm"
    hash_bucket_count = job.model.parameter_count // shape.parameter_count
    is_merged = job.training.shard_count != 1
    rate = summary.positive_rate
    encoding = derive_encoding_settings(job.training, summary, hash_bucket_count)
    is_log_inline = encoding.is_quantized and encoding.has_bfloat16_values
    column_count = shape.get_column_count(is_log_inline, not is_merged)
    miss_fraction = max(0.0, 1 - CACHE_SIZE / (4 * column_count * hash_bucket_count))
    field_seconds = TRAINING_SECONDS_PER_FIELD[job.model.type] + miss_fraction * CACHE_MISS_SECONDS
    trained_fraction = rate + (1 - rate) * job.training.negative_sampling_rate
    return ModelProfile(
        hash_bucket_count=hash_bucket_count,
        value_count=shape.value_count,
        report_count=shape.value_count,
        quantized_report_size=8 if is_fm else 2,
        quantized_delta_size=8 if is_fm else 2,
        state_count=shape.parameter_count * is_merged,
        resident_size=4 * column_count,
        touched_size=0 if is_log_inline else 4 * shape.value_count,
        encoding=encoding,
        train_seconds_per_row=summary.field_count * trained_fraction * field_seconds,
        evaluation_seconds_per_row=summary.field_count * EVALUATION_SECONDS_PER_FIELD,
    )


def _profile_network(job: Job, summary: InputSummary, has_cuda_libraries: bool) -> ModelProfile:
    assert job.training.batch_size
    arguments = job.model.arguments if job.model.type == "dcn" else {}
    sizes = convert_table(arguments, DcnArguments, "model.arguments")
    width = sizes.embedding_width
    is_merged = job.training.shard_count != 1
    input_width = width * summary.field_count
    weight_count = sum(a * b for a, b in pairwise((input_width, *sizes.hidden_widths, 1)))
    weight_count += 2 * sizes.cross_layer_count * sizes.cross_rank * input_width
    row_seconds = weight_count * TORCH_SECONDS_PER_MULTIPLY_ADD
    row_seconds += summary.field_count * TORCH_SECONDS_PER_FIELD
    vector_size = 1 + math.ceil(width / 2)
    parameter_count = job.model.parameter_count or ASSUMED_TORCH_PARAMETER_COUNT
    return ModelProfile(
        hash_bucket_count=max(1, parameter_count // width),
        value_count=width + 1,
        report_count=width + 3,
        quantized_report_size=vector_size + 3,
        quantized_delta_size=vector_size + 1,
        state_count=width * is_merged,
        resident_size=4 * (3 * width + 3),
        touched_size=4 * (width + 3),
        encoding=EncodingSettings(job.training.encoding == "quantized" and is_merged),
        train_seconds_per_row=row_seconds + TORCH_SECONDS_PER_STEP / job.training.batch_size,
        evaluation_seconds_per_row=row_seconds / 3,
        import_seconds=3.8 if has_cuda_libraries else 2.4,
        runtime_bytes=(820 if has_cuda_libraries else 380) * MB,
        dense_bytes=8 * weight_count,
        task_overhead_seconds=parameter_count * TORCH_RELOAD_SECONDS_PER_PARAMETER,
    )
