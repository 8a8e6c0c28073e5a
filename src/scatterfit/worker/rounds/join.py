"""The round of the label join."""

from scatterfit.preparation.keyed_exchange import KeyedExchange
from scatterfit.worker.rounds.keyed_exchange import KeyedExchangeRound


class JoinRound(KeyedExchangeRound):
    def estimate_task_size(self) -> float:
        join = self._worker.run.get_inputs(self._stage).join
        assert join is not None
        return join.max_exchange_size / len(self._stage.graph.shards)

    def create_exchange(self) -> KeyedExchange:
        from scatterfit.preparation.join.exchange import JoinExchange  # Loads Numba.

        inputs = self._worker.run.get_inputs(self._stage)
        assert inputs.join is not None
        return JoinExchange(inputs.join, inputs.train, len(self._stage.graph.shards))
