"""Chooses the time by which the intercept's fit orders the training labels."""

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from scatterfit.core.input_files import FileSource
from scatterfit.data.dataset import Dataset
from scatterfit.data.date_notations import is_time_name
from scatterfit.data.order.times import get_time_kind
from scatterfit.data.sampling.sampler import Sampler

SAMPLE_EFFORT = 0.25


def request_times(train: Dataset, holdout: Dataset | None, source: FileSource) -> Dataset:
    """Return `train` with the instants of `data.time`, or else those of a timestamp feature.

    A feature can also be a sign-up time, so the holdout must follow it unless its name tells.
    """
    if get_time_kind(train.files) == "instant":
        return replace(train, has_times=True)
    for index, field in enumerate(train.columns.features.fields):
        if field.is_looked_up:  # Such a time is that of an item or a user, and not the row's.
            continue
        if field.cycle_hour_count and (
            is_time_name(field.name) or (holdout and _is_later(holdout, train, index, source))
        ):
            return replace(train, has_times=True, time_field_index=index)
    return train


def _is_later(holdout: Dataset, train: Dataset, field_index: int, source: FileSource) -> bool:
    def sample_times(dataset: Dataset) -> NDArray[np.float64]:
        request = replace(dataset, has_times=True, time_field_index=field_index).request
        samples = Sampler(dataset.files, source, SAMPLE_EFFORT).read_samples(request)
        arrays = [sample.rows.times for sample in samples if sample.rows.times is not None]
        return np.nan_to_num(np.concatenate(arrays))

    return bool(np.median(sample_times(holdout)) > np.quantile(sample_times(train), 0.99))
