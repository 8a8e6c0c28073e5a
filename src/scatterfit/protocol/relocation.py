"""Opens a run in a copy of its store, whose buckets have other names than those in its spec."""

from collections.abc import Mapping, Sequence

import msgspec
from msgspec.structs import replace

from scatterfit.data.dataset import Dataset
from scatterfit.errors import CorruptObjectError
from scatterfit.protocol.inputs import Inputs
from scatterfit.protocol.spec import RunSpec


def relocate_spec(spec: RunSpec, buckets: Sequence[str]) -> RunSpec:
    """Return `spec`, which was found in `buckets[0]`, with the bucket names of that store.

    The first bucket identifies a store, in which a run keeps the buckets that it was written to.
    The buckets of a copy correspond to those of the original by their indices.
    """
    if buckets[0] == spec.buckets[0]:
        return spec
    if len(buckets) < len(spec.buckets):
        raise CorruptObjectError(
            f"run {spec.run_id} was written to {len(spec.buckets)} buckets, and store.buckets has "
            f"{len(buckets)}: list a copy of each of {', '.join(spec.buckets)}, in that order"
        )
    new_names = dict(zip(spec.buckets, buckets, strict=False))
    inputs = msgspec.json.decode(spec.inputs, type=Inputs)
    inputs = replace(
        inputs,
        train=_relocate_dataset(inputs.train, new_names),
        holdout=inputs.holdout and _relocate_dataset(inputs.holdout, new_names),
    )
    return replace(
        spec,
        buckets=tuple(new_names[bucket] for bucket in spec.buckets),
        inputs=msgspec.Raw(msgspec.json.encode(inputs)),
    )


def _relocate_dataset(dataset: Dataset, new_names: Mapping[str, str]) -> Dataset:
    files = (
        replace(file, bucket=new_names[file.bucket], key=file.path)
        if file.bucket in new_names
        else file
        for file in dataset.files
    )
    return replace(dataset, files=tuple(files))
