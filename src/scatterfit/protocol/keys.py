"""The key layout. Every key has exactly one bucket."""

import re
import zlib
from collections.abc import Sequence
from typing import NamedTuple

import xxhash

from scatterfit.errors import InvalidJobError
from scatterfit.protocol.topology import Step, Task
from scatterfit.storage.interface import Location

RUN_INDEX_PREFIX = "index/"
ACTIVE_RUN_PREFIX = "active/"
WATCHDOG_MARKER_KEY = f"{ACTIVE_RUN_PREFIX}watchdog"
"""Exists while the watchdog checks the active runs, and so occupies the concurrency quota."""
UPLOAD_MARKER_PREFIX = "score-uploads/"
RUN_ROOT = "runs/"
MODEL_ROOT = "models/"
FRAME_COPY_PREFIX = "frame-"
"""Begins the name of an uploaded input that has no local file to upload again."""
REPLAY_INPUT_INFIX = ".replays/"
RUN_ID_PATTERN = r"[A-Za-z0-9][A-Za-z0-9_.-]*-[0-9]{8}-[0-9]{6}-[0-9a-f]{8}"
"""The ids that submissions create. A bucket may also have a user's objects under these prefixes."""


def count_striped_buckets(shard_count: int, bucket_count: int) -> int:
    """Return how many buckets a run uses. Each costs a write probe and listings.

    One worker cannot reach the rate limit of a bucket.
    """
    return min(shard_count, bucket_count)


def get_replay_input(first_copy: Location, generation: int) -> Location:
    """Return the key under which a local file is uploaded again for the replay of `generation`."""
    return Location(first_copy.bucket, f"{first_copy.key}{REPLAY_INPUT_INFIX}{generation:04}")


def parse_input_generation(key: str) -> int:
    """Return the generation of a key under `inputs/`. That of the submission's copies is 0."""
    match = re.search(rf"{re.escape(REPLAY_INPUT_INFIX)}([0-9]+)", key)
    return int(match[1]) if match else 0


class RecordCopies(NamedTuple):
    """The two keys of a record that has a backup."""

    primary: Location
    backup: Location

    def get_spare(self, copy: Location, index: int) -> Location:
        """Return a substitute key for a corrupt `copy` or, if `index` > 0, for a corrupt spare."""
        suffix = "spare" if copy == self.primary else "backup-spare"
        return Location(self.backup.bucket, f"{self.backup.key}.{suffix}{index or ''}")


class KeyLayout:
    """The keys of one run. Records are in the first bucket, and task outputs are striped."""

    def __init__(
        self, run_id: str, buckets: Sequence[str], shard_count: int = 1, root: str = RUN_ROOT
    ) -> None:
        if not re.fullmatch(r"[A-Za-z0-9][A-Za-z0-9_.-]{0,79}", run_id):
            raise InvalidJobError(f"{run_id!r} is not a run id")
        self.buckets = buckets
        self._shard_count = shard_count
        self.prefix = f"{root}{run_id}/"
        self.spec = self._get_record("spec.json")
        self.result = self._get_record("result.json")
        self.spec_copies = RecordCopies(self.spec, self._get_record("backups/run"))
        self.manifest_prefix = self._get_record("manifests/")
        self.prune_prefix = self._get_record("pruned/")
        self.read_marker_prefix = self._get_record("read/")
        self.control_prefix = self._get_record("control/")
        self.liveness_prefix = self._get_record("liveness/")
        self.report_prefix = self._get_record("reports/")
        self.usage_prefix = self._get_record("usage/")
        self.failure_prefix = self._get_record("failures/")
        self.clock = self._get_record("clock")
        self.silent_worker_marker = self._get_record("silent-worker")
        self.queue_marker = self._get_record("queued")
        self.delivery_marker = self._get_record("delivered")
        self.promotion = self._get_record("promotion/outcome.json")
        self.promotion_copies = RecordCopies(self.promotion, self._get_record("backups/promotion"))
        self.manual_promotion = self._get_record("promotion/manual.json")
        self.preceding_entries = self._get_record("promotion/preceding-entries.json")
        self.chain_copies = RecordCopies(
            self._get_record("chain.json"), self._get_record("backups/chain")
        )
        self.manual_request = Location(buckets[0], f"backups/manual-requests/{run_id}")
        self.open_verdict = self._get_record("promotion/open-verdict.json")
        self.promotion_attempt_prefix = self._get_record("promotion/attempts/")
        self.slice_check_prefix = self._get_record("rounds/slice-checks/")
        self.index_marker = Location(buckets[0], RUN_INDEX_PREFIX + run_id)
        self.active_prefix = Location(buckets[0], f"{ACTIVE_RUN_PREFIX}{run_id}/")

    def get_active_marker(self, epoch: int) -> Location:
        """Return the key that lists the run for the watchdog, from the control record `epoch`."""
        return Location(self.buckets[0], f"{self.active_prefix.key}{epoch:04}")

    def get_manifest(self, version: int) -> Location:
        return self._get_record(f"manifests/{version:04}.json")

    def get_commit_backup(self, round_index: int) -> Location:
        return self._get_record(f"backups/commit-{round_index:04}")

    def get_replay_prefix(self, round_index: int) -> Location:
        return self._get_record(f"replays/{round_index:04}/")

    def get_replay_copies(self, round_index: int, generation: int) -> RecordCopies:
        return RecordCopies(
            self._get_record(f"replays/{round_index:04}/{generation:04}.json"),
            self._get_record(f"replays/{round_index:04}/{generation:04}.backup"),
        )

    def get_read_marker(self, version: int) -> Location:
        """Return the key which shows that the manifest of `version` was committed."""
        return self._get_record(f"read/{version:04}")

    def get_prune_marker(self, version: int) -> Location:
        return self._get_record(f"pruned/{version:04}")

    def get_control(self, epoch: int) -> Location:
        return self._get_record(f"control/{epoch:04}.json")

    def get_control_copies(self, epoch: int) -> RecordCopies:
        return RecordCopies(self.get_control(epoch), self._get_record(f"backups/epoch-{epoch:04}"))

    def get_restart_marker(self, launch_epoch: int) -> Location:
        """Return the key which shows that a restart has sent its invocations."""
        return self._get_record(f"restarted/{launch_epoch:04}")

    def get_liveness_prefix(self, launch_epoch: int) -> Location:
        return self._get_record(f"liveness/{launch_epoch}/")

    def get_claim(self, launch_epoch: int, worker_index: int, attempt: int) -> Location:
        return self._get_record(f"liveness/{launch_epoch}/{worker_index}/claim-{attempt}.json")

    def get_heartbeat(self, launch_epoch: int, worker_index: int) -> Location:
        return self._get_record(f"liveness/{launch_epoch}/{worker_index}/heartbeat.json")

    def get_lease(self, launch_epoch: int, worker_index: int) -> Location:
        return self._get_striped(f"leases/{launch_epoch}/{worker_index:04}.json")

    def get_churn(self, launch_epoch: int) -> Location:
        return self._get_striped(f"leases/{launch_epoch}/churn.json")

    def get_speed_prefix(self, group: str) -> Location:
        return self._get_record(f"speeds/{group}/")

    def get_task_attempt(
        self, start_epoch: int, generation: int, task: Task, attempt_index: int
    ) -> Location:
        name = f"{task.round_index:04}-{task.shard_index:04}-{attempt_index}.json"
        return self._get_record(f"attempts/{start_epoch}/{generation}/{name}")

    def get_verdict(self, index: int) -> Location:
        return self._get_record(f"promotion/verdict-{index:04}.json")

    def get_failure(self, kind: str) -> Location:
        return self._get_record(f"failures/{kind}.json")

    def get_report(self, invocation_id: str) -> Location:
        return self._get_record(f"reports/{invocation_id}.json")

    def get_output(
        self,
        task: Task,
        generation: int,
        is_retained_input: bool = False,
        is_transient: bool = False,
    ) -> Location:
        """Return the key of any task's output except a manifest. See `Stage` for both flags."""
        is_kept_answer = task.step is Step.ANSWER and not is_transient
        is_version_part = is_retained_input or is_kept_answer or task.step is Step.SLICE
        directory = "versions" if is_version_part else "rounds"
        key = f"{directory}/{task.round_index:04}/{generation}/{task.step}-{task.shard_index:04}"
        if task.step is Step.BUNDLE:
            # Many workers read each bundle, so they spread evenly, away from the records.
            index = -1 - task.shard_index * max(1, len(self.buckets) - 1) // self._shard_count
            return Location(self.buckets[index], self.prefix + key)
        return self._get_striped(key)

    def get_set_aside(self, round_index: int, shard_index: int) -> Location:
        """Return the key of the rows that a training task set aside for the evaluation round."""
        return self._get_striped(f"rounds/set-aside/{round_index:04}-{shard_index:04}")

    def get_steal_marker(self, task: Task, generation: int) -> Location:
        """Return the key which shows that an idle worker has begun another worker's task."""
        name = f"{task.round_index:04}-{generation}-{task.shard_index:04}.{task.step}"
        return self._get_striped(f"rounds/stolen/{name}")

    def get_uploaded_input(self, name: str) -> Location:
        """Return the key of the run's copy of a local input file."""
        return self._get_striped(f"inputs/{name}")

    def get_log_marker(self, name: str, etag: str) -> Location:
        """Return the key which shows that the log `name` has its original bytes under `etag`."""
        return self._get_record(f"etags/{xxhash.xxh3_128_hexdigest((name + etag).encode())}")

    def list_striped_prefixes(self, directory: str) -> list[Location]:
        return [Location(bucket, f"{self.prefix}{directory}/") for bucket in self.buckets]

    def _get_record(self, key: str) -> Location:
        return Location(self.buckets[0], self.prefix + key)

    def _get_striped(self, key: str) -> Location:
        bucket = self.buckets[zlib.crc32(key.encode()) % len(self.buckets)]
        return Location(bucket, self.prefix + key)
