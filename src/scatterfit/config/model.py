"""The `[model]` and `[training]` tables."""

from typing import Annotated, Any, Literal

import msgspec

from scatterfit.config.section import ConfigSection, PositiveInt, Seed, extend_section

DEFAULT_RANK = 7
MAX_SHARD_COUNT = 4096
LearningRate = Annotated[float, msgspec.Meta(ge=1e-9, le=100)]
SamplingRate = Annotated[float, msgspec.Meta(ge=0.001, le=1)]
ImportPath = Annotated[str, msgspec.Meta(pattern=r"\A\w+(\.\w+)*:\w+(\.\w+)*\Z")]


class PinnedModule(msgspec.Struct, frozen=True, kw_only=True):
    """What the submission of a PyTorch job fixes. The defaults describe a run without a pin."""

    source_digests: dict[str, str] = {}
    """By name, the digest of the builder's Python module and of the local ones that it imports."""
    has_sorted_tensors: bool = False
    """Whether slices hold tensors in the order of their names instead of their registration. It
    stays along a warm-start chain."""
    has_whole_matrices: bool = False
    """Whether no slice ends within a weight matrix. It stays along a warm-start chain too."""
    chain_index: int = 0
    """Higher than that of the warm start's base, so that a run recognizes its own slices."""
    base_digest: str | None = None
    """The `model_digest` of the warm start's base, if its slices do not name their tensors."""
    probe_outputs: tuple[float, ...] = ()
    """Not in a spec: the result of `compute_probe_outputs` on the workers."""


class ModelConfig(ConfigSection, frozen=True, kw_only=True):
    """The model's type and size."""

    type: str = "fm"
    """`fm` (a factorization machine), `linear` (logistic regression), `deepfm` (`fm` plus a
    network), `dcn` (a deep and cross network), `torch` (the module of `builder`), or a type that an
    installed package adds."""
    parameter_count: PositiveInt | None = None
    """The number of parameters, up to 10 billion. The default follows from the rows and ids."""
    rank: Annotated[int, msgspec.Meta(ge=1, le=64)] = DEFAULT_RANK
    """For types `fm` and `deepfm`: the factors of each hash bucket. The default is the fastest."""
    builder: ImportPath | None = None
    """For type `torch`: `module:function`, which returns an `nn.Module` and its loss."""
    arguments: dict[str, Any] = msgspec.field(default_factory=dict)
    """The keyword arguments of `builder`, or the layer sizes of types `deepfm` and `dcn`."""
    task: Literal["binary", "multiclass", "regression"] = "binary"
    """For type `torch`: what the labels and the module's outputs mean."""
    import_directory: str | None = None
    """Searched for `builder` after `sys.path`. The default is the job file's directory."""
    pinned: PinnedModule | msgspec.UnsetType = msgspec.UNSET
    """For types `dcn` and `torch`: set at submission, never by a job file."""

    def __post_init__(self) -> None:
        if msgspec.json.decode(msgspec.json.encode(self.arguments)) != self.arguments:
            raise ValueError("arguments must be strings, finite numbers, Booleans, lists or tables")

    def get_pinned(self) -> PinnedModule:
        """Return `pinned`, or the defaults for a run without it."""
        return PinnedModule() if self.pinned is msgspec.UNSET else self.pinned


class TunedHead(msgspec.Struct, frozen=True):
    """The settings that tuning has chosen for one of several labels."""

    linear_learning_rate: LearningRate
    factor_learning_rate: LearningRate
    epoch_count: PositiveInt


class TunedSettings(msgspec.Struct, frozen=True, kw_only=True):
    """What tuning has chosen. None stands for the default or for the job's own value."""

    row_count: int
    """The training rows that the trials ran on."""
    crosses: tuple[tuple[str, ...], ...] = ()
    linear_learning_rate: float | None = None
    factor_learning_rate: float | None = None
    epoch_count: int | None = None
    max_count_epoch_count: int | None = None
    """Limits the default epochs of counts, also in a warm start, if more have overfitted them."""
    heads: tuple[TunedHead, ...] = ()
    """One per label, if there are several. Each preceding value is then the largest of these."""
    unreduced: "TunedSettings | None" = None
    """What a warm start inherits, if the rates were reduced for rows with too little signal."""

    @property
    def has_different_heads(self) -> bool:
        """Whether two heads have different values, which the keys of a job cannot express."""
        keys = self.get_training_values()
        return any(len({getattr(head, key) for head in self.heads}) > 1 for key in keys)

    def get_training_values(self) -> dict[str, Any]:
        """Return the chosen keys of `[training]`."""
        keys = TunedHead.__struct_fields__
        return {key: value for key in keys if (value := getattr(self, key)) is not None}

    def get_head_values(self, label_index: int) -> dict[str, Any]:
        """Like `get_training_values`, for the head of one label."""
        source = self.heads[label_index] if self.heads else self
        limits = self.get_training_values()
        return {key: min(getattr(source, key), limit) for key, limit in limits.items()}

    def describe(self, is_inherited: bool = False) -> str:
        """Return the choices in one line, with the keys of the job file.

        A warm start does not tune, so its settings are inherited from the chain's first run.
        """
        items = []
        for key, value in self.get_training_values().items():
            values = [getattr(head, key) for head in self.heads]
            items.append(f"{key} = {value}" + f" (by label: {values})" * (len(set(values)) > 1))
        if self.max_count_epoch_count and self.epoch_count is None:
            items.append(f"epoch_count <= {self.max_count_epoch_count}")
        if self.crosses:
            items.append(f"crosses = {msgspec.json.encode(self.crosses).decode()}")
        origin = "inherited from the base" if is_inherited else f"on {self.row_count:,} rows"
        return f"{', '.join(items) or 'no change'} ({origin})"


class TrainingConfig(ConfigSection, frozen=True, kw_only=True):
    """The computation. Every key here can change the model's bits."""

    shard_count: Annotated[int, msgspec.Meta(ge=1, le=MAX_SHARD_COUNT)] | None = None
    """The number of data shards. With 1, this is the sequential learner."""
    round_count: Annotated[int, msgspec.Meta(ge=1, le=1000)] | None = None
    """The number of merges."""
    linear_learning_rate: LearningRate | None = None
    """For types `fm`, `linear` and `deepfm`: AdaGrad's step size for the linear weights."""
    factor_learning_rate: LearningRate | None = None
    """For types `fm` and `deepfm`: AdaGrad's step size for the factors."""
    epoch_count: Annotated[int, msgspec.Meta(ge=1, le=1000)] | None = None
    """The number of passes over the input. They share the `round_count` rounds. The default is 1,
    unless tuning finds that a small input gains from more."""
    l2_regularization: Annotated[float, msgspec.Meta(ge=0, le=1)] = 0.0
    """For types `fm`, `linear` and `deepfm`: each row's loss gains this times half the squared
    parameters of its hash buckets."""
    negative_sampling_rate: SamplingRate | None = None
    """For types `fm`, `linear` and `deepfm`: the fraction of rows without a click that are trained
    on. The default is chosen for the input, and 1 trains on every row."""
    schedule: Literal["equal", "strided", "ramped"] | None = None
    """How rounds divide the input: equal segments in order, growing samples of it, or samples that
    grow only in the first rounds."""
    pilot_fraction: Annotated[float, msgspec.Meta(ge=0, le=0.5)] | None = None
    """The first part of the input, which shard 0 trains on alone in round 1. 0 disables this pilot
    round, and a job of one shard, one round or several epochs has none."""
    divergence_check_fraction: Annotated[float, msgspec.Meta(ge=0, le=1)] | None = None
    """The last part of the input, on which the final model's loss may be at most 1.05 times that
    of a constant, plus noise. 0 disables the divergence guard."""
    batch_size: Annotated[int, msgspec.Meta(ge=1, le=2**20)] | None = None
    """For types `deepfm`, `dcn` and `torch`: the rows of one local step."""
    dense_learning_rate: LearningRate | None = None
    """For types `deepfm`, `dcn` and `torch`: the initial step size for the dense parameters."""
    embedding_learning_rate: LearningRate | None = None
    """For types `dcn` and `torch`: AdaGrad's step size for the embedding tables."""
    encoding: Literal["quantized", "float32"] = "quantized"
    """How updates are exchanged. `float32` is exact and moves about ten times the bytes."""
    seed: Seed = 0
    """The seed of the initial parameters."""
    tune: bool = True
    """Whether trials on a sample of the training rows choose the learning rates, the epoch count
    and the crosses that the job leaves open. Types `dcn` and `torch` are not tuned."""
    tuned: TunedSettings | None = None
    """Set by tuning: what it has chosen, here or in the warm start's base. A job has it only as a
    copy from a result's `settings`."""


class ResolvedTraining(TrainingConfig, frozen=True, kw_only=True):
    """`[training]` with its defaults filled in. `TypeSettings.read` gives a type's own keys."""

    shard_count: Annotated[int, msgspec.Meta(ge=1, le=MAX_SHARD_COUNT)]
    round_count: Annotated[int, msgspec.Meta(ge=1, le=1000)]
    epoch_count: Annotated[int, msgspec.Meta(ge=1, le=1000)] = 1
    negative_sampling_rate: SamplingRate = 1.0

    @property
    def is_quantized(self) -> bool:
        """A single shard is never quantized."""
        return self.encoding == "quantized" and self.shard_count > 1


def resolve_training(training: TrainingConfig, **values: Any) -> ResolvedTraining:
    """Return `training` with `values` for the keys that it leaves open."""
    values = {"epoch_count": 1, "negative_sampling_rate": 1.0} | values
    defaults = {key: value for key, value in values.items() if getattr(training, key) is None}
    return extend_section(training, ResolvedTraining, **defaults)
