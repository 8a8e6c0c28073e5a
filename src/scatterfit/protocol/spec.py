"""The spec: everything that the bits of a run depend on, written once at submission."""

import msgspec

from scatterfit.config.job import PlannedJob
from scatterfit.core.set_aside import SetAsidePlan
from scatterfit.core.versions import LAYOUT_VERSION
from scatterfit.protocol.scoring import ScoringSpec
from scatterfit.protocol.stages import StageKind, StageSpec, list_training_stages


class RunSpec(msgspec.Struct, frozen=True, kw_only=True):
    run_id: str
    submit_time: float
    kernel_version: int
    """The arithmetic that computes the versions. Only the workers of this run must match it."""
    layout_version: int = 1
    """The meaning of the stored slices. Whoever reads the model must match it."""
    buckets: tuple[str, ...]
    striped_bucket_count: int | None = None
    """How many of the first `buckets` hold the run's objects. None means all."""
    has_added_bucket: bool = False
    """Never stored. Whether the run had one bucket, and the second of `buckets` is a later one."""
    job: PlannedJob
    """The job with every default filled in."""
    shard_count: int
    round_count: int
    """The number of the final version."""
    max_one_level_shard_count: int
    inputs: msgspec.Raw
    """The frozen listing of the input files, which only the row source decodes."""
    stages: tuple[StageSpec, ...] = ()
    """Empty in the specs of earlier releases, whose runs train, evaluate and never restart."""
    set_aside: SetAsidePlan | None = None
    """None if training sets no rows aside, as in kernel version 3 and earlier."""
    listing_time: float | None = None
    """When the submission began to list the input. Specs of earlier releases lack it."""
    last_model_number: int | None = None
    """That of the registry before the submission chose its base."""
    traffic_ratios: dict[int, float] = {}
    """By model number, the bytes of this run's interval over those of that model's interval on the
    days before. Only for an hourly job with dated paths, until its hour has a model."""
    larger_memory_sizes_mb: tuple[int, ...] = ()
    """What the run may raise a planned `workers.memory_mb` to, in ascending order."""
    scoring: ScoringSpec | None = None
    """Only for a run that predicts with an export, instead of training."""

    def list_stages(self) -> tuple[StageSpec, ...]:
        return self.stages or list_training_stages(self.round_count)

    def list_model_buckets(self, copy_index: int = 0) -> tuple[str, ...]:
        """Return the buckets of the registry's copy of the model, or for index 1 of its mirror."""
        buckets = self.buckets[copy_index:] + self.buckets[:copy_index]
        return buckets[:1] if self.has_added_bucket else buckets

    @property
    def is_restarted(self) -> bool:
        """Whether an evaluation has discarded the first training: see `Run.spec`."""
        return sum(stage.kind is StageKind.TRAINING for stage in self.stages) > 1

    @property
    def has_all_copies(self) -> bool:
        """Whether the run's release backs up every record, and copies every promoted model."""
        return self.kernel_version >= 4

    @property
    def has_mirrors(self) -> bool:
        """Whether the run's release mirrors a promoted model and its entry in other buckets."""
        return self.kernel_version >= 6

    @property
    def has_chain_record(self) -> bool:
        """Whether the submission has stored what the run's ancestors have trained on."""
        return self.kernel_version >= 6 and self.job.warm_start_run is not None


def describe_layout_conflict(spec: RunSpec) -> str | None:
    """Return why this release cannot interpret the slices of a run, or None if it can."""
    if spec.scoring is not None:
        return "it only scores rows with an export"
    if spec.layout_version == LAYOUT_VERSION:
        return None
    return f"it has layout version {spec.layout_version}, and this release reads {LAYOUT_VERSION}"
