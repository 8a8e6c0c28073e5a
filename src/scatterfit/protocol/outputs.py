"""Reading and encoding the task outputs of one round."""

import math
from contextlib import suppress
from functools import cached_property
from itertools import accumulate
from typing import NamedTuple

from msgspec.structs import replace

from scatterfit.config.model import ResolvedTraining
from scatterfit.core.buffers import PART_HEADER_SIZE, Buffer
from scatterfit.core.concurrency import map_concurrently
from scatterfit.core.schedule import get_round_fraction, is_pilot_round
from scatterfit.errors import CorruptObjectError
from scatterfit.kernels.pages import map_pages
from scatterfit.protocol.coverage import get_max_payload_sizes
from scatterfit.protocol.manifest import Commit, Manifest
from scatterfit.protocol.records import retry_corrupt_read
from scatterfit.protocol.run import Run
from scatterfit.protocol.sections import (
    HEADER_SIZE,
    Header,
    Identity,
    PayloadSizes,
    Section,
    decode_header,
    decode_object,
    decode_section,
    get_overflow_range,
    get_slot_range,
    verify_section,
)
from scatterfit.protocol.spec import RunSpec
from scatterfit.protocol.topology import DELTA_SECTION, Step, Task
from scatterfit.protocol.working_set_graphs import PULL_PATH, WorkingSetGraph
from scatterfit.storage.interface import Location

DIGEST_SIZE = 32
MIN_SLOT_SIZE = 1024
DEFAULT_GROWTH_EXPONENT = 0.8
MAX_READ_SIZE = 8 * 2**20
"""A larger payload is read in ranges of this size, which bounds the memory that a hedge takes."""
RANGE_CONCURRENCY = 2


class Deltas(NamedTuple):
    """What a bundle or a slice contributes to the update phase, in slice order."""

    header: Header
    slice_digests: list[str]
    payloads: list[Buffer]


class RoundOutputs:
    """One generation of the round after `parent`. Every section that it returns is verified."""

    def __init__(self, run: Run, parent: Commit | None, generation: int) -> None:
        self.run = run
        self.generation = generation
        self.round_index = parent.round_index + 1 if parent else run.topology.first_round_index
        self.stage = run.topology.get_stage(self.round_index)
        # Rows are sent ahead only within a stage and a generation. So they are part of no version:
        # if they are damaged or collected, the next generation pulls them again.
        if isinstance(self.stage.graph, WorkingSetGraph) and parent is not None:
            is_first_round = self.round_index == self.stage.rounds.start
            if is_first_round or generation != parent.manifest.generation:
                self.stage = self.stage._replace(graph=self.stage.graph.with_pull)
        self.graph = self.stage.graph
        self.parent_digest = run.spec_digest if parent is None else parent.digest
        self._sizes = PayloadSizes() if parent is None else parent.manifest.payload_sizes
        self._slot_reductions = dict(enumerate(parent.manifest.slot_reductions if parent else ()))

    def get_location(self, task: Task) -> Location:
        if task.step is Step.MANIFEST:
            return self.run.get_manifest_location(task.round_index)
        flags = self.stage.is_retained_input(task), self.stage.has_transient_answers
        return self.run.keys.get_output(task, self.generation, *flags)

    def get_identity(self, task: Task) -> Identity:
        return Identity(self.run.spec.run_id, task, self.generation, self.parent_digest)

    def get_slot_sizes(self, task: Task) -> list[int]:
        """Return the payload capacities. A section that is not read alone gets none."""
        if task.step is Step.SLICE:
            return [_add_margin(self._sizes.delta), 0, 0]
        section_count = self.graph.get_node(task).section_count
        if task.step is Step.CONTRIBUTION:
            return self._contribution_slot_sizes[:section_count]
        if task.step is Step.PARTIAL_SUM:
            return [_add_margin(self._sizes.partial_sum)] * section_count
        if task.step is Step.NEXT_ROWS:
            _, reduction = self._slot_reductions.get(task.shard_index, (0, 0))
            return [_add_margin(max(self._sizes.delta - reduction, 0))] * section_count
        if task.step is Step.RELAYED_NEXT_ROWS:
            digest_size = DIGEST_SIZE * len(self.graph.get_node(task).input_shards)
            return [_add_margin(self._sizes.response + digest_size)] * section_count
        if task.step in PULL_PATH:
            return [MIN_SLOT_SIZE] * section_count
        if task.step is Step.BUNDLE:
            return [DIGEST_SIZE * (section_count - 1)] + [0] * (section_count - 1)
        if task.step is Step.ANSWER:
            return [MIN_SLOT_SIZE] + [0] * (section_count - 1)
        if section_count == 1:
            return [0]
        # In a keyed exchange, each source has a part of about equal size for each target.
        node = self.graph.get_node(task)
        is_relay = task.step in (Step.RELAYED_KEYS, Step.RELAYED_REPLIES)
        output_size = self.stage.spec.output_sizes.get(
            node.input_step if is_relay else task.step, 0
        )
        part_size = PART_HEADER_SIZE + math.ceil(output_size / len(self.graph.shards))
        slice_groups = self.graph.get_grid(task.step).slice_groups
        groups = [node.input_shards] * section_count if is_relay else slice_groups
        sizes = {length: _add_margin(part_size * length) for length in set(map(len, groups))}
        retained_sizes = [MIN_SLOT_SIZE] if task.step is Step.KEYS else []
        return [sizes[len(group)] for group in groups] + retained_sizes

    @cached_property
    def _contribution_slot_sizes(self) -> list[int]:
        size = self._sizes.contribution
        reductions = (self._slot_reductions.get(index, (0, 0))[0] for index in self.graph.shards)
        return [_add_margin(max(size - reduction, 0)) for reduction in reductions]

    async def has_output(self, task: Task) -> bool:
        """Return whether the output of `task` exists, without reading or verifying it."""
        return await self.run.client.head(self.get_location(task)) is not None

    async def read_section(self, task: Task, section_index: int) -> Section | None:
        """Return one section of the output of `task`, or None if the output does not exist."""
        client = self.run.client
        location = self.get_location(task)
        slot_sizes = self.get_slot_sizes(task)

        async def read_once() -> Section | None:
            slot_range = get_slot_range(slot_sizes, section_index)
            slot = await client.get(location, slot_range[: HEADER_SIZE + MAX_READ_SIZE])
            if slot is None:
                return None
            header = decode_header(slot, self.get_identity(task), section_index)
            overflow_range = get_overflow_range(header, slot_sizes[section_index])
            if header.payload_size > MAX_READ_SIZE:
                remainder = slot_range[len(slot) : HEADER_SIZE + header.payload_size]
                return await self._read_large_section(header, slot, [remainder, overflow_range])
            overflow = await client.get(location, overflow_range) if overflow_range else b""
            return None if overflow is None else decode_section(header, slot, overflow)

        if len(slot_sizes) == 1 and task.step is not Step.CONTRIBUTION:
            sections = await self.read_object(task)
            return None if sections is None else sections[0]
        return await retry_corrupt_read(read_once)

    async def read_object(self, task: Task, expected_size: int = 0) -> list[Section] | None:
        """Return all sections of the output of `task`, or None if the output does not exist.

        `expected_size` only delays the hedge. Its default suits a bundle.
        """
        slot_sizes = self.get_slot_sizes(task)
        expected_size = expected_size or self._sizes.delta * (len(slot_sizes) - 1)

        async def read_once() -> list[Section] | None:
            data = await self.run.client.get(self.get_location(task), expected_size=expected_size)
            if data is None:
                return None
            return decode_object(data, self.get_identity(task), slot_sizes)

        return await retry_corrupt_read(read_once)

    async def read_deltas(self, task: Task) -> Deltas | None:
        """Return the deltas in a bundle or a slice."""
        if task.step is not Step.BUNDLE:
            section = await self.read_section(task, DELTA_SECTION)
            return section and Deltas(
                section.header, [section.header.object_digest], [section.payload]
            )
        if (sections := await self.read_object(task)) is None:
            return None
        digests, *payloads = (section.payload for section in sections)
        return Deltas(sections[0].header, split_digests(digests), payloads)

    async def _read_large_section(
        self, header: Header, slot: Buffer, remainders: list[range]
    ) -> Section | None:
        """Return a writable payload: the part in `slot`, then the bytes in `remainders`.

        A checksum does not tell which range was corrupted in transit, and a new pass over many
        ranges may fail again. So after a mismatch, each range is read until two reads agree.
        """
        location = self.get_location(header.identity.task)
        offset = len(slot) - HEADER_SIZE
        payload = memoryview(map_pages(header.payload_size))[: header.payload_size]
        payload[:offset] = memoryview(slot)[HEADER_SIZE:]
        ranges = [
            remainder[start : start + MAX_READ_SIZE]
            for remainder in remainders
            for start in range(0, len(remainder), MAX_READ_SIZE)
        ]
        offsets = dict(zip(ranges, accumulate(map(len, ranges), initial=offset), strict=False))

        async def read_range(byte_range: range, must_confirm: bool) -> bool:
            if (data := await self.run.client.get(location, byte_range)) is None:
                return False
            if len(data) != len(byte_range):
                raise CorruptObjectError(f"{header.identity.task} is truncated")
            part = payload[offsets[byte_range] :][: len(data)]
            is_unconfirmed = must_confirm and bytes(part) != bytes(data)
            part[:] = data
            if is_unconfirmed:
                raise CorruptObjectError(f"reads of {header.identity.task} return different bytes")
            return True

        async def read_ranges(must_confirm: bool) -> Section | None:
            results = await map_concurrently(
                lambda part: retry_corrupt_read(lambda: read_range(part, must_confirm)),
                ranges,
                RANGE_CONCURRENCY,
            )
            return verify_section(header, payload) if all(results) else None

        with suppress(CorruptObjectError):
            return await read_ranges(must_confirm=False)
        return await read_ranges(must_confirm=True)


def join_digests(digests: list[str]) -> bytes:
    """Return the first section of a bundle: the digests of its slices."""
    return "".join(digests).encode()


def split_digests(payload: Buffer) -> list[str]:
    text = str(payload, "ascii")
    return [text[start : start + DIGEST_SIZE] for start in range(0, len(text), DIGEST_SIZE)]


def check_digest(section: Section, expected_digest: str) -> Section:
    """Return `section`, provided that it is part of the object that a manifest names."""
    if section.header.object_digest != expected_digest:
        raise CorruptObjectError(f"{section.header.identity.task} does not match its manifest")
    return section


def predict_payload_sizes(
    sizes: PayloadSizes, spec: RunSpec, parent: Manifest, base_round_index: int = 0
) -> PayloadSizes:
    """Return the sizes for the next round, given the `sizes` of the round after `parent`.

    A slot that is too large is transferred with its padding, and one that is too small takes a
    second request. More rows repeat more features, so each size follows a power of the rows, with
    the exponent that it had between the last two rounds.
    """
    round_index = parent.round_index + 1 - base_round_index
    if round_index == spec.job.training.round_count:
        return sizes
    if is_pilot_round(spec.job.training, round_index):  # One shard's rows predict no other round.
        return PayloadSizes(delta=sizes.delta, parameters=sizes.parameters)
    previous, current, following = (
        get_round_fraction(spec.job.training, max(round_index + step, 1)) for step in (-1, 0, 1)
    )
    # A round that predicted no contribution is no reference either.
    has_reference = parent.payload_sizes.contribution > 0 and previous != current

    def predict_size(size: int, previous_size: int) -> int:
        exponent = DEFAULT_GROWTH_EXPONENT
        if has_reference and size and previous_size:
            exponent = math.log(size / previous_size, current / previous)
        return int(size * float(following / current) ** min(max(exponent, 0.0), 1.0))

    previous_sizes = parent.measured_sizes
    return PayloadSizes(
        contribution=predict_size(sizes.contribution, previous_sizes.contribution),
        partial_sum=predict_size(sizes.partial_sum, previous_sizes.partial_sum),
        # The residuals keep a delta from shrinking.
        delta=max(sizes.delta, predict_size(sizes.delta, previous_sizes.delta)),
        parameters=sizes.parameters,
    )


def predict_response_sizes(
    predicted: PayloadSizes, sizes: PayloadSizes, training: ResolvedTraining, round_index: int
) -> PayloadSizes:
    """Return `predicted` with the responses of the next round, given the `sizes` of a round.

    Those responses are for the rows of the round after the next one.
    """
    if round_index + 2 > training.round_count:
        return replace(predicted, delta=0, response=0)
    consumed, sent, following = (get_round_fraction(training, round_index + i) for i in range(3))
    if is_pilot_round(training, round_index):
        consumed *= training.shard_count
    return replace(
        predicted,
        delta=int(sizes.delta * float(following / sent) ** DEFAULT_GROWTH_EXPONENT),
        response=int(sizes.response * float(following / consumed) ** DEFAULT_GROWTH_EXPONENT),
    )


def compute_slot_reductions(headers: list[Header]) -> tuple[tuple[int, int], ...]:
    """Return `Manifest.slot_reductions`, given the header of a response from each owner."""
    largest = get_max_payload_sizes(headers)
    return tuple(
        (largest.contribution - sizes.contribution, largest.delta - sizes.delta)
        for sizes in (header.payload_sizes for header in headers)
    )


def _add_margin(previous_size: int) -> int:
    return previous_size + previous_size // 50 + MIN_SLOT_SIZE
