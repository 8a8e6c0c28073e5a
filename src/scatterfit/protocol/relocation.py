"""Opens a run in a copy of its store, whose buckets have other names than those in its spec."""

from collections.abc import Mapping, Sequence
from contextlib import suppress

import msgspec
from msgspec.structs import replace

from scatterfit.data.dataset import Dataset
from scatterfit.errors import BucketNotFoundError, CorruptObjectError
from scatterfit.protocol.inputs import Inputs
from scatterfit.protocol.spec import RunSpec
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location


async def relocate_spec(
    client: StoreClient, spec: RunSpec, buckets: Sequence[str], prefix: str
) -> RunSpec:
    """Return `spec`, which is under `prefix` in `buckets[0]`, with the bucket names of that store.

    The buckets of a copy correspond to those of the original by their indices. If the first bucket
    has kept its name, another name may also be a new bucket, which earlier runs do not use.
    """
    new_names = dict(zip(spec.buckets, buckets, strict=False))
    if buckets[0] == spec.buckets[0]:
        new_names = {
            old: new
            for old, new in new_names.items()
            if old not in buckets
            and new not in spec.buckets
            and await _is_copy(client, Location(old, prefix), Location(new, prefix))
        }
    elif len(buckets) < len(spec.buckets):
        raise CorruptObjectError(
            f"run {spec.run_id} was written to {len(spec.buckets)} buckets, and store.buckets has "
            f"{len(buckets)}: list a copy of each of {', '.join(spec.buckets)}, in that order"
        )
    return _rename_buckets(spec, new_names) if new_names else spec


async def _is_copy(client: StoreClient, original: Location, prefix: Location) -> bool:
    """Return whether `prefix` has objects of the run, or the bucket of `original` is gone."""
    with suppress(BucketNotFoundError):
        if await client.list_objects(prefix):
            return True
    try:
        await client.list_objects(original)
    except BucketNotFoundError:
        return True
    return False


def _rename_buckets(spec: RunSpec, new_names: Mapping[str, str]) -> RunSpec:
    inputs = msgspec.json.decode(spec.inputs, type=Inputs)
    inputs = replace(
        inputs,
        train=_relocate_dataset(inputs.train, new_names),
        holdout=inputs.holdout and _relocate_dataset(inputs.holdout, new_names),
    )
    return replace(
        spec,
        buckets=tuple(new_names.get(bucket, bucket) for bucket in spec.buckets),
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
