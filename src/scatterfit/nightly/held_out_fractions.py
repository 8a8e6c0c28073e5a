"""Which rows of its training files a stored run has not trained on."""

from scatterfit.core.input_files import InputFile
from scatterfit.data.dataset import Dataset
from scatterfit.data.features.columns import get_features
from scatterfit.protocol.spec import RunSpec


def list_held_out_fractions(spec: RunSpec, train: Dataset) -> list[tuple[InputFile, float]]:
    """Return each file of the run's `train`, and the fraction of split hashes that it held out.

    The fraction is 0 if this release cannot compute those hashes from the file.
    """
    key = get_features(train.config).holdout_key
    fraction = 0.0
    if key and spec.set_aside:
        is_mixed = train.order.is_mixed and not spec.set_aside.is_split_in_file_order
        fraction = 0.0 if is_mixed and key.has_context else train.config.holdout_fraction or 0.0
    return [(file, min(fraction, file.max_holdout_fraction)) for file in train.files]
