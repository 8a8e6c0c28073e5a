"""Leaves out the rows whose label window is open at `data.label_cutoff`. Imports no kernel."""

import dataclasses

from scatterfit.config.data import DataConfig
from scatterfit.config.times import parse_instant
from scatterfit.core.labels import OpenRows
from scatterfit.core.rows import RowBatch


def get_open_start(config: DataConfig) -> int | None:
    """Return the first time whose window is open, or None. Inspection sets the default cutoff."""
    if config.label_cutoff is None or config.label_delay_seconds is None:
        return None
    return parse_instant(config.label_cutoff) - round(1e6 * config.label_delay_seconds) + 1


def drop_open_rows(batch: RowBatch, open_start: int) -> RowBatch:
    """Return the closed rows, with the others as an observation. A row without a time is open."""
    from scatterfit.data.batches import select_rows

    if batch.times is None or (is_closed := batch.times < open_start).all():
        return batch
    labels = batch.labels[~is_closed]
    return dataclasses.replace(
        select_rows(batch, is_closed, batch.skipped_row_count),
        excluded_row_count=batch.excluded_row_count + len(labels),
        observations=(*batch.observations, OpenRows(len(labels), int((labels > 0).sum()))),
    )
