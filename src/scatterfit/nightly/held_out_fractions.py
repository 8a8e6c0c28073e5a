"""Which rows of its training files a stored run has not trained on."""

from scatterfit.data.dataset import Dataset
from scatterfit.data.features.columns import get_features
from scatterfit.protocol.spec import RunSpec


def get_held_out_fraction(spec: RunSpec, train: Dataset) -> float:
    """Return the fraction of split hashes that the run held out, unless a file has a lower limit.

    The fraction is 0 if this release cannot compute those hashes from the files.
    """
    key = get_features(train.config).holdout_key
    fraction = 0.0
    if key and spec.set_aside:
        is_mixed = train.order.is_mixed and not spec.set_aside.is_split_in_file_order
        fraction = 0.0 if is_mixed and key.has_context else train.config.holdout_fraction or 0.0
    return fraction
