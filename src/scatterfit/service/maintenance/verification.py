"""Checks the committed versions of a run, from the store alone."""

import logging
from collections.abc import Sequence

import msgspec

from scatterfit.core.concurrency import map_concurrently
from scatterfit.errors import (
    CorruptObjectError,
    DamagedVersionError,
    StoreError,
    StoreUnavailableError,
    VersionPrunedError,
)
from scatterfit.nightly.registry import DamagedEntry, RegistryEntry
from scatterfit.nightly.registry_keys import list_registry_keys
from scatterfit.nightly.verdicts import (
    find_model_number,
    open_registry,
    read_stored_promotion,
    read_unregistered_promotion,
)
from scatterfit.protocol.backups import (
    StoredRecord,
    find_spare,
    read_copy,
    read_either_copy,
)
from scatterfit.protocol.control import Control, find_last_control_record
from scatterfit.protocol.coverage import check_complete
from scatterfit.protocol.keys import RecordCopies
from scatterfit.protocol.manifest import Commit, Manifest, create_commit
from scatterfit.protocol.model_copies import get_slice_concurrency, list_model_copies, open_model
from scatterfit.protocol.records import Record
from scatterfit.protocol.run import Run
from scatterfit.protocol.sections import Header, Payloads, Section
from scatterfit.protocol.topology import Step, Task
from scatterfit.protocol.versions import Version, open_version
from scatterfit.service.maintenance.records import list_records
from scatterfit.service.maintenance.staged_scores import verify_staged_output
from scatterfit.storage.interface import Location

ANSWER_CONCURRENCY = 16
RESUME_REMEDY = "; `resume` restores it from its other copy"

_logger = logging.getLogger(__name__)


class Verification(msgspec.Struct, kw_only=True):
    run_id: str
    is_valid: bool = False
    manifest_count: int = 0
    verified_versions: list[int] = []
    """The versions whose objects are all intact, from their checkpoint on."""
    pruned_versions: list[int] = []
    """The versions of which only the manifest is left to check."""
    problems: list[str] = []


async def verify_run(run: Run) -> Verification:
    """Check the manifest chain, and each slice's checksums, digest and shard coverage.

    Every manifest is read anew. Damage is reported in `problems`, and does not end the check.
    """
    result = Verification(run_id=run.spec.run_id)
    parent: Commit | None = None
    control = await find_last_control_record(run)
    for round_index in run.topology.list_rounds(await find_last_round_index(run, control) + 1):
        commit = None
        try:
            commit = await _read_commit(run, round_index, result.problems)
            result.manifest_count += 1
            if parent is not None or round_index == run.topology.first_round_index:
                _check_manifest(run, round_index, parent, commit.manifest)
                if not run.topology.get_stage(round_index).has_transient_answers:
                    result.problems += await verify_answers(Version(run, parent, commit))
            if parent is not None and run.topology.has_version(round_index):
                problems = await verify_version(run, Version(run, parent, commit))
                result.problems += problems
                has_base = round_index - 1 in result.verified_versions[-1:]
                has_base |= run.topology.get_checkpoint(round_index) == round_index
                result.verified_versions += [round_index] if has_base and not problems else []
        except VersionPrunedError:
            result.pruned_versions.append(round_index)
        except CorruptObjectError as error:
            result.problems.append(f"round {round_index}: {error}")
        parent = commit
    await _verify_records(run, control, result.problems)
    if not result.problems:  # The result confirms the scores.
        result.problems += await verify_staged_output(run)
    if await lacks_index_marker(run, control):
        result.problems.append(f"{run.keys.index_marker.key} is missing; `resume` creates it again")
    if await has_model_copy(run):
        result.problems += (await verify_model_copy(await open_copied_model(run))).problems
    if outcome := await read_unregistered_promotion(run):
        result.problems.append(
            f"the run was promoted as model {outcome.model_number}, but no entry of the registry "
            "names it; `resume` restores the entry unless that number is taken"
        )
    result.is_valid = not result.problems
    return result


async def has_model_copy(run: Run) -> bool:
    """Return whether the registry has made a copy of the model, which may be damaged since."""
    registry = run.spec.job.registry
    if registry is None:
        return False
    if (outcome := await read_stored_promotion(run)) is None:
        return await find_model_number(run) is not None  # The first bucket may be older.
    if not outcome.is_promoted and (outcome.failures or not registry.promote):
        return False
    prefix = Location(run.spec.buckets[0], list_model_copies(run)[0].keys.prefix)
    return run.spec.has_all_copies or bool(await run.client.list_objects(prefix))


async def open_copied_model(run: Run) -> Run:
    """Return `run`, or a copy of its model if the run may lack its last rounds."""
    if run.is_copy or await read_stored_promotion(run):
        return run
    return await open_model(run.client, run.spec.buckets, run.spec.run_id)


async def lacks_index_marker(run: Run, control: Control) -> bool:
    """Return whether `list` omits `run`. The marker may follow the first control record."""
    return control.epoch > 0 and await run.client.head(run.keys.index_marker) is None


async def verify_model_copy(run: Run) -> Verification:
    """Check the registry's copy of the model of `run`, its entries, and the mirrors of both."""
    result = Verification(run_id=run.spec.run_id)
    copy, *mirrors = list_model_copies(run)
    await _verify_copy(copy, "the registry's copy", result)
    for mirror in mirrors:
        if run.spec.has_mirrors or await run.client.head(mirror.keys.spec):
            mirror_result = Verification(run_id=run.spec.run_id)
            await _verify_copy(mirror, "the registry's mirror", mirror_result)
            result.problems += mirror_result.problems
    registry = open_registry(run)
    numbers = await registry.list_run_numbers(run.spec.run_id)
    for keys in list_registry_keys(run.spec.buckets, run.spec.job.name):
        if run.spec.has_mirrors and numbers:
            markers = await keys.list_markers(run.client)
            result.problems += (
                f"the marker of model {number} is missing in bucket {keys.bucket}{RESUME_REMEDY}"
                for number in numbers
                if number not in markers
            )
    for number in numbers:
        if isinstance(entry := await registry.read_entry(number), DamagedEntry):
            result.problems.append(f"the entry of model {number} is damaged: {entry.error}")
            continue
        for copies in registry.list_copies(number)[: 1 + run.spec.has_mirrors]:
            try:
                await _read_record(run, copies, RegistryEntry, result.problems)
            except CorruptObjectError as error:
                result.problems.append(f"{error}{RESUME_REMEDY}")
    result.is_valid = not result.problems
    return result


async def _verify_copy(copy: Run, description: str, result: Verification) -> None:
    version = copy.spec.round_count
    record_problems: list[str] = []
    await _verify_records(copy, None, record_problems)
    result.problems += (f"{description}: {problem}" for problem in record_problems)
    try:
        for round_index in range(version - 1, copy.topology.result_round_index + 1):
            await _read_commit(copy, round_index, result.problems)
            result.manifest_count += 1
        problems = await verify_version(copy, await open_version(copy, version))
    except CorruptObjectError as error:
        problems = [str(error)]
    result.problems += (f"{description}: {problem}" for problem in problems)
    result.verified_versions = [] if problems else [version]


async def find_last_round_index(run: Run, control: Control) -> int:
    """Return the last round that is committed, even if its manifest is damaged."""
    round_index = await run.list_last_round_index()
    while await run.client.head(run.keys.get_commit_backup(round_index + 1)):
        round_index += 1
    run.include_round(round_index)
    if control.state == "succeeded" or control.follows_success:
        return run.topology.result_round_index
    return round_index


async def _read_commit(run: Run, round_index: int, problems: list[str]) -> Commit:
    stored = await _read_record(run, run.get_manifest_copies(round_index), Manifest, problems)
    return create_commit(stored.record, stored.checksum)


async def _verify_records(holder: Run, control: Control | None, problems: list[str]) -> None:
    for copies, record_type, remedy in await list_records(holder, control):
        try:
            await _read_record(holder, copies, record_type, problems)
        except CorruptObjectError as error:
            if remedy is not None:
                problems.append(f"{error}{remedy}")


async def _read_record(
    run: Run, copies: RecordCopies, record_type: type[Record], problems: list[str]
) -> StoredRecord[Record]:
    """Return the copy that counts, as every reader does. Report each copy that is not restored."""
    stored = await read_either_copy(run.client, copies, record_type)
    if stored is None:
        raise CorruptObjectError(f"{copies.primary.key} is missing")
    for location in copies:
        problem = f"{location.key} is missing"
        try:
            if await read_copy(run.client, location, record_type):
                continue
            if location == copies.backup and await _create_backup(run, location, stored.data):
                continue
        except CorruptObjectError as error:
            problem = str(error)
        _, spare = await find_spare(run.client, copies, location, record_type)
        if spare is None:
            problems.append(problem + RESUME_REMEDY)
    return stored


async def _create_backup(run: Run, location: Location, data: bytes) -> bool:
    """Return False if the store refuses the write of a backup that the run should have.

    A missing backup need not be damage: its writer may have exited between the two copies.
    """
    try:
        if run.spec.has_all_copies and await run.client.create(location, data):
            _logger.warning("note: %s was missing, and is created again", location.key)
    except StoreUnavailableError:
        raise
    except StoreError:
        return False
    return True


def _check_manifest(run: Run, round_index: int, parent: Commit | None, manifest: Manifest) -> None:
    expected = (run.spec.run_id, round_index, parent.digest if parent else run.spec_digest)
    if (manifest.run_id, manifest.round_index, manifest.parent_digest) != expected:
        raise CorruptObjectError("the manifest does not chain to its parent")
    is_version = run.topology.has_version(round_index)
    earlier_history = manifest.history[:-1] if is_version else manifest.history
    has_history = is_version or manifest.evaluation is not None
    if earlier_history != (parent.manifest.history if parent and has_history else ()):
        raise CorruptObjectError("the manifest's history differs from that of its parent")
    if is_version and len(manifest.slice_digests) != run.spec.shard_count:
        raise CorruptObjectError(f"the manifest names {len(manifest.slice_digests)} slices")


async def verify_answers(version: Version, section_indices: Sequence[int] = ()) -> list[str]:
    """Return a problem for each answer of a keyed exchange with no intact copy.

    `section_indices` selects some sections of large answers, which are then read one at a time.
    """

    async def verify_answer(index: int) -> str | None:
        try:
            for section_index in section_indices:
                await version.read_section(index, section_index)
            if not section_indices:
                await version.read_slice(index)
        except DamagedVersionError as error:
            return f"version {version.manifest.round_index}, {Step.ANSWER} {index}: {error.cause}"
        return None

    indices = range(len(version.manifest.answer_digests))
    return list(filter(None, await map_concurrently(verify_answer, indices, ANSWER_CONCURRENCY)))


async def verify_version(run: Run, version: Version) -> list[str]:
    """Return a problem for each object of a round with no intact copy.

    Raises `VersionPrunedError`.
    """
    number = version.manifest.round_index
    stage = version.outputs.stage
    graph = run.topology.get_training_graph(number)
    input_headers: dict[Task, Header] = {}

    async def verify_object(task: Task) -> str | None:
        index = task.shard_index
        try:
            if task.step is Step.SLICE:
                _check_slice(await version.read_slice(index), version.manifest, index)
            else:
                input_headers[task] = (await version.read_retained_input(task))[0].header
        except CorruptObjectError as error:
            cause = error.cause if isinstance(error, DamagedVersionError) else error
            return f"version {number}, {task.step} {index}: {cause}"
        return None

    if await run.is_pruned(number):
        raise VersionPrunedError
    tasks = stage.list_retained_inputs(number)
    if stage.is_checkpoint(number) or graph.merge_step is Step.SLICE:
        tasks += (Task(number, Step.SLICE, index) for index in run.list_unconfirmed_slices())
    results = await map_concurrently(verify_object, tasks, get_slice_concurrency(version))
    problems = list(filter(None, results))
    if input_headers and not problems:
        for slices in graph.grid.slice_groups:
            inputs = graph.list_inputs(Task(number, graph.merge_step, slices.start))
            version.check_merge_inputs([input_headers[task] for task in inputs])
    return problems


def _check_slice(sections: list[Section], manifest: Manifest, index: int) -> None:
    """Reading has already checked each section's identity and checksum."""
    if Payloads([section.payload for section in sections]).digest != manifest.slice_digests[index]:
        raise CorruptObjectError("the slice does not match the digest in its manifest")
    for section in sections:
        coverage = check_complete(section.header.coverage, len(manifest.slice_digests))
        expected = (manifest.contribution_hash, manifest.history[-1])
        if (coverage.contribution_hash, coverage.statistics) != expected:
            raise CorruptObjectError("the slice sums other contributions than its manifest names")
