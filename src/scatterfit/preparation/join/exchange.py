"""The label join as a `KeyedExchange`."""

from collections.abc import Iterable, Sequence

import msgspec
from msgspec.structs import astuple, replace

from scatterfit.config.data import DataConfig
from scatterfit.core.buffers import Buffer
from scatterfit.core.input_files import InputFile
from scatterfit.core.join_counts import JoinCounts
from scatterfit.core.rows import RowBatch
from scatterfit.data.dataset import Dataset
from scatterfit.data.order.revision import InputRevision
from scatterfit.preparation.join.counting import count_results
from scatterfit.preparation.join.delays import split_delays_by_file
from scatterfit.preparation.join.entries import FLAG_BIT_COUNT
from scatterfit.preparation.join.frequent_keys import count_retained_events
from scatterfit.preparation.join.integer_codes import Integers, decode_integers
from scatterfit.preparation.join.messages import OwnerSummary, Reply, RetainedRecords, join_integers
from scatterfit.preparation.join.owner import Owner
from scatterfit.preparation.join.record_kernels import encode_entries
from scatterfit.preparation.join.revision import create_join_revision
from scatterfit.preparation.join.source import Source
from scatterfit.preparation.join.spec import LabelJoin
from scatterfit.preparation.keyed_exchange import Answer, Split

_REPLY_DECODER = msgspec.msgpack.Decoder(Reply)


class JoinTasks:
    """The steps of a `KeyedExchange` up to its answers. Thread-safe."""

    def __init__(
        self,
        join: LabelJoin,
        config: DataConfig,
        train_files: Sequence[InputFile],
        shard_count: int,
    ) -> None:
        self._join = join
        # Inspection may have given `config` the default cutoff of its label columns.
        self._config = replace(config, label_cutoff=join.rows.config.label_cutoff)
        self._train_files = train_files
        self._shard_count = shard_count

    def split_rows(self, source_index: int, batches: Iterable[RowBatch]) -> Split:
        source = Source(self._join, self._config, self._train_files, self._shard_count)
        return source.split_rows(source_index, batches)

    def reply_to_sources(self, owner_index: int, records: Sequence[Buffer]) -> list[bytes]:
        return Owner(self._join, self._config, records).reply_to_sources(owner_index)

    def combine_replies(
        self, source_index: int, retained: Buffer, replies: Sequence[Buffer]
    ) -> Answer:
        """The answer maps the index of each file to its encoded entries, and has any delays."""
        decoded = list(map(_REPLY_DECODER.decode, replies))
        duplicates, events = astuple(msgspec.msgpack.decode(retained, type=RetainedRecords))
        summary = msgspec.msgpack.decode(decoded[source_index].summary, type=OwnerSummary)
        for index, (name, blocks) in enumerate(zip(self._join.events, events, strict=True)):
            row_times = join_integers(reply.row_times[index] for reply in decoded)
            window = self._config.events[name].window_microseconds
            count_retained_events(summary.labels[name], blocks, row_times, window)
        entries = decode_integers([*duplicates, *(part for r in decoded for part in r.entries)])
        entries.sort()
        delays = split_delays_by_file([p for r in decoded for p in r.delays], self._join.file_shift)
        content = msgspec.msgpack.encode(self._split_by_file(entries) | delays)
        return Answer(msgspec.msgpack.encode(summary), content)

    def _split_by_file(self, entries: Integers) -> dict[int, memoryview]:
        shift = self._join.file_shift
        flag_count = 1 + len(self._config.label_names)
        content = {}
        while len(entries):
            index = int(entries[0]) >> (FLAG_BIT_COUNT + shift)
            end = entries.searchsorted((index + 1) << (FLAG_BIT_COUNT + shift))
            content[index] = encode_entries(entries[:end], index << shift, flag_count).data
            entries = entries[end:]
        return content

    def count_results(self, summaries: Sequence[Buffer]) -> JoinCounts:
        """Raises `InvalidInputError` if the counts show that the streams do not fit together."""
        decoded = [msgspec.msgpack.decode(summary, type=OwnerSummary) for summary in summaries]
        return count_results(self._join, self._config, decoded)


class JoinExchange(JoinTasks):
    """The `KeyedExchange` of a run whose training input is `train`."""

    def __init__(self, join: LabelJoin, train: Dataset, shard_count: int) -> None:
        super().__init__(join, train.config, train.files, shard_count)
        self._train = train

    def revise_input(self, summaries: Sequence[Buffer]) -> InputRevision:
        return create_join_revision(self._train, self.count_results(summaries))
