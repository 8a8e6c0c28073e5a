"""Manifests: the commit points of a run. They are written once and never deleted."""

from typing import Any, NamedTuple

import msgspec
import xxhash
from msgspec.structs import replace

from scatterfit.core.intercept import InterceptFit
from scatterfit.core.labels import HeadEvaluation
from scatterfit.core.level_history import LevelHistory
from scatterfit.core.metrics import Metrics, ReliabilityBin
from scatterfit.core.profile import InputProfile
from scatterfit.core.segments import SegmentMetrics
from scatterfit.core.statistics import Statistics
from scatterfit.data.order.revision import InputRevision
from scatterfit.protocol.records import encode_body
from scatterfit.protocol.sections import PayloadSizes

_ADDED_FIELDS = {
    "summary": (
        *("conditional_label_indices", "has_gate", "overlap", "has_version_7_evaluation"),
        *("has_version_8_merges", "rate_model", "delayed_indices", "open_fractions"),
        *("base_delayed_indices", "has_changed_windows"),
        "vector_fields",
    ),
    "order": ("interleaves_further_labels",),
}
"""By member of a revision. The digests of earlier kernels lack them, so defaults are omitted."""


class Evaluation(msgspec.Struct, frozen=True):
    model_digest: str
    metrics: Metrics
    reliability: tuple[ReliabilityBin, ...] = ()
    skipped_row_count: int = 0
    segments: tuple[SegmentMetrics, ...] = ()
    intercept: InterceptFit | None = None
    """The digest and all metrics are those of the last version with this offset."""
    present_counts: dict[str, int] = {}
    """Only in what earlier releases stored, where it replaces that member of `profile`."""
    profile: InputProfile = {}
    """Of the training input."""
    further_heads: tuple[HeadEvaluation, ...] = ()
    level_history: LevelHistory | None = None

    @property
    def heads(self) -> tuple[HeadEvaluation, ...]:
        """One per label."""
        first = HeadEvaluation(self.metrics, self.reliability, self.intercept, self.level_history)
        return first, *self.further_heads


class Manifest(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """The outcome of a round. The index of a training round is its version."""

    run_id: str
    round_index: int
    parent_digest: str
    """The digest of the previous manifest, or of the spec in the first round."""
    commit_time: float
    generation: int = 0
    """The generation in the keys of the round's objects."""
    slice_digests: tuple[str, ...] = ()
    update_digests: tuple[str, ...] = ()
    """The digests of the bundles. With one level, the slices take their role."""
    answer_digests: tuple[str, ...] = ()
    """Of each source in a keyed exchange."""
    contribution_hash: int = 0
    history: tuple[Statistics, ...] = ()
    """The totals of each round of the last training stage so far."""
    payload_sizes: PayloadSizes = PayloadSizes()
    """Predicted for the next round."""
    measured_sizes: PayloadSizes = PayloadSizes()
    slot_reductions: tuple[tuple[int, int], ...] = ()
    """With working sets on one level: by how many bytes each slice's sections of the contributions,
    and its responses, were smaller than the largest. A few slices hold all dense layers."""
    staged: tuple[bytes, ...] = ()
    """Only in version 0 of a run with a `kernel_version` below 4. Its digest covers this."""
    evaluation: Evaluation | None = None
    """Only in the final manifest, the run's result."""
    revision: InputRevision | None = None
    """What this stage or an earlier one has counted in the input. Later manifests repeat it, so
    each version names its own model."""
    digest: str | None = msgspec.field(default=None, name="original_digest")
    """See `add_digest`. Without it, as in earlier releases, the record's checksum is the digest."""


class Commit(NamedTuple):
    """A manifest that the store holds, or that a worker assumes: see `Run.assume_commit`."""

    manifest: Manifest
    digest: str

    @property
    def round_index(self) -> int:
        return self.manifest.round_index


def add_digest(manifest: Manifest) -> Manifest:
    """Return `manifest` with the digest by which the chain knows it.

    The digest covers what the round computed, and neither when nor in which generation. A late
    writer and a replay thus produce the digest that the next round has built on.
    """
    content = replace(manifest, commit_time=0.0, generation=0, digest=None)
    return replace(manifest, digest=xxhash.xxh3_128_hexdigest(encode_body(content)))


@encode_body.register
def _encode_manifest(manifest: Manifest) -> bytes:
    revision = manifest.revision and _omit_new_defaults(manifest.revision)
    return msgspec.json.encode(replace(manifest, revision=revision))


def _omit_new_defaults(revision: InputRevision) -> Any:
    content = msgspec.to_builtins(revision)
    for member, names in _ADDED_FIELDS.items():
        for name in names:
            if content.get(member) and not content[member][name]:
                del content[member][name]
    return content


def create_commit(manifest: Manifest, checksum: str) -> Commit:
    """Return the commit of a stored manifest whose record has `checksum`."""
    return Commit(manifest, manifest.digest or checksum)
