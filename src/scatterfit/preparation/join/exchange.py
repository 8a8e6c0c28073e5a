"""The label join as a `KeyedExchange`."""

from collections.abc import Iterable, Iterator, Sequence
from itertools import pairwise

import msgspec
import numpy as np
from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.core.buffers import Buffer
from scatterfit.core.input_files import InputFile
from scatterfit.core.join_counts import JoinCounts
from scatterfit.core.rows import RowBatch
from scatterfit.data.dataset import Dataset
from scatterfit.data.order.revision import InputRevision
from scatterfit.preparation.join.counting import count_results
from scatterfit.preparation.join.entries import FLAG_BIT_COUNT
from scatterfit.preparation.join.messages import OwnerSummary, Reply, join_integers
from scatterfit.preparation.join.owner import Owner
from scatterfit.preparation.join.record_kernels import encode_entries
from scatterfit.preparation.join.revision import create_join_revision
from scatterfit.preparation.join.source import Source
from scatterfit.preparation.join.spec import LabelJoin
from scatterfit.preparation.keyed_exchange import Answer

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

    def split_rows(self, source_index: int, batches: Iterable[RowBatch]) -> Iterator[bytes]:
        source = Source(self._join, self._config, self._train_files, self._shard_count)
        return source.split_rows(source_index, batches)

    def reply_to_sources(self, owner_index: int, records: Sequence[Buffer]) -> list[bytes]:
        return Owner(self._join, self._config, records).reply_to_sources(owner_index)

    def combine_replies(self, source_index: int, replies: Sequence[Buffer]) -> Answer:
        """The answer maps the index of each file to its encoded entries."""
        decoded = list(map(_REPLY_DECODER.decode, replies))
        entries = join_integers(reply.entries for reply in decoded)
        entries.sort()
        shift = self._join.file_shift
        file_indices = entries >> (FLAG_BIT_COUNT + shift)
        starts = np.flatnonzero(np.diff(file_indices, prepend=-1)).tolist()
        flag_count = 1 + len(self._config.label_names)
        content = {}
        for start, end in pairwise([*starts, len(entries)]):
            index = int(file_indices[start])
            content[index] = encode_entries(entries[start:end], index << shift, flag_count).data
        return Answer(decoded[source_index].summary, msgspec.msgpack.encode(content))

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
