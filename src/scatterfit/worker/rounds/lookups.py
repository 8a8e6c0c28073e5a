"""The round that exchanges the large tables of `data.lookups`."""

from scatterfit.preparation.keyed_exchange import KeyedExchange
from scatterfit.preparation.lookups.row_selection import RowSelector, create_selections
from scatterfit.preparation.lookups.spec import select_exchanged
from scatterfit.worker.rounds.keyed_exchange import KeyedExchangeRound


class LookupRound(KeyedExchangeRound):
    def estimate_task_size(self) -> float:
        return self._stage.spec.task_size

    def create_exchange(self) -> KeyedExchange:
        from scatterfit.preparation.lookups.exchange import LookupExchange  # Loads Numba.

        spec = self._worker.run.spec
        inputs = self._worker.run.get_inputs(self._stage)
        tables = select_exchanged(inputs.lookups)
        (selection,) = create_selections([inputs.train], tables, spec.job.training)
        selector = None
        if selection.summary is not None:
            selector = RowSelector(selection, spec.job.training, spec.set_aside)
        counts = len(self._stage.graph.shards), sum(self._stage.spec.block_counts)
        return LookupExchange(inputs.train.config, tables, *counts, selector)
