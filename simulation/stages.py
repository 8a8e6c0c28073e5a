"""What the stages around a toy model's training compute."""

from contextlib import ExitStack
from typing import cast
from unittest.mock import patch

from scatterfit.core.buffers import Buffer
from scatterfit.data.order.revision import InputRevision
from scatterfit.preparation.keyed_exchange import KeyedExchange
from scatterfit.protocol.stages import StageKind
from scatterfit.worker.rounds.evaluation import EvaluationRound
from scatterfit.worker.rounds.keyed_exchange import KeyedExchangeRound
from scatterfit.worker.rounds.loop import ROUND_CLASSES
from simulation.duplicates import DuplicateSearch
from simulation.runtime import SimulatedRuntime
from simulation.scenario import Scenario


def _revise_first_training(self: EvaluationRound, payloads: list[Buffer]) -> InputRevision | None:
    train = self._worker.run.get_inputs(self._stage).train
    is_first = self._stage.base_round_index == 0
    return InputRevision(train.summary, train.order) if is_first else None


class DuplicateSearchRound(KeyedExchangeRound):
    def create_exchange(self) -> KeyedExchange:
        train = self._worker.run.get_inputs(self._stage).train
        scenario = cast(SimulatedRuntime, self._worker.runtime).world.scenario
        revised = train if scenario.exchanges[self._index].revises_input else None
        # The protocol passes batches through unread, so the toy takes `Batch` for `RowBatch`.
        return cast(KeyedExchange, DuplicateSearch(len(self._stage.graph.shards), revised))


def install_stages(scenario: Scenario) -> ExitStack:
    """Let workers serve the toy stages of `scenario` until the result is closed."""
    stack = ExitStack()
    stack.enter_context(patch.dict(ROUND_CLASSES))
    if scenario.exchange_shard_count:
        ROUND_CLASSES[StageKind.KEYED_EXCHANGE] = DuplicateSearchRound
    if scenario.restarts_training:
        stack.enter_context(patch.object(EvaluationRound, "_find_revision", _revise_first_training))
    return stack
