"""Opens a run in a copy of its store, or in one that has other buckets than its spec names."""

from collections.abc import Awaitable, Callable, Mapping, Sequence
from contextlib import suppress

import msgspec
from msgspec.structs import replace

from scatterfit.core.input_files import InputFile
from scatterfit.core.output_paths import parse_output_url
from scatterfit.errors import (
    BucketNotFoundError,
    CorruptObjectError,
    StoreError,
    StoreUnavailableError,
)
from scatterfit.protocol.inputs import Inputs
from scatterfit.protocol.scoring import ScoringSpec
from scatterfit.protocol.spec import RunSpec
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location


async def relocate_spec(
    client: StoreClient, spec: RunSpec, buckets: Sequence[str], prefix: str
) -> RunSpec:
    """Return `spec`, which is under `prefix` in `buckets[0]`, with the bucket names of that store.

    The buckets of a copy correspond to those of the original by their indices. If the first bucket
    has kept its name, another name may also be a new bucket, which earlier runs do not use.
    Only a run of one bucket gains a second, for its mirror.
    """
    new_names = dict(zip(spec.buckets, buckets, strict=False))
    if buckets[0] == spec.buckets[0]:
        new_names = {
            old: new
            for old, new in new_names.items()
            if old not in buckets
            and new not in spec.buckets
            and await _is_copy(client, old, new, prefix, _list_log_keys(spec, old)[:1])
        }
    elif len(buckets) < len(spec.buckets):
        raise CorruptObjectError(
            f"run {spec.run_id} was written to {len(spec.buckets)} buckets, and store.buckets has "
            f"{len(buckets)}: list a copy of each of {', '.join(spec.buckets)}, in that order"
        )
    spec = _rename_buckets(spec, new_names) if new_names else spec
    if len(spec.buckets) == 1 < len(buckets):  # The registry's mirrors need the second bucket.
        return replace(
            spec, buckets=tuple(buckets[:2]), striped_bucket_count=1, has_added_bucket=True
        )
    return spec


def remove_added_bucket(spec: RunSpec) -> RunSpec:
    """Return a result of `relocate_spec` in the form that may be stored."""
    if not spec.has_added_bucket:
        return spec
    return replace(spec, buckets=spec.buckets[:1], has_added_bucket=False)


async def _is_copy(
    client: StoreClient, old: str, new: str, prefix: str, log_keys: Sequence[str]
) -> bool:
    """Return whether the bucket `new` replaces `old`: unless only `old` has objects of the run."""
    lookups: list[tuple[Callable[[Location], Awaitable[object]], str]]
    lookups = [(client.list_objects, prefix), *((client.head, key) for key in log_keys)]
    for find_objects, key in lookups:
        with suppress(BucketNotFoundError):
            if await find_objects(Location(new, key)):
                return True
        try:
            if await find_objects(Location(old, key)):
                return False
        except StoreUnavailableError:
            raise
        except StoreError:  # `old` is deleted, or the credentials cover only `store.buckets`.
            break
    return True


def _list_log_keys(spec: RunSpec, bucket: str) -> list[str]:
    files = msgspec.json.decode(spec.inputs, type=Inputs).list_files()
    return [file.path for file in files if file.name.startswith(f"s3://{bucket}/")]


def _rename_buckets(spec: RunSpec, new_names: Mapping[str, str]) -> RunSpec:
    def relocate_file(file: InputFile) -> InputFile:
        if file.bucket not in new_names:
            return file
        return replace(file, bucket=new_names[file.bucket], key=file.path)

    inputs = msgspec.json.decode(spec.inputs, type=Inputs).replace_files(relocate_file)
    return replace(
        spec,
        buckets=tuple(new_names.get(bucket, bucket) for bucket in spec.buckets),
        inputs=msgspec.Raw(msgspec.json.encode(inputs)),
        scoring=spec.scoring and _relocate_output(spec.scoring, new_names, spec.buckets[0]),
    )


def _relocate_output(
    scoring: ScoringSpec, new_names: Mapping[str, str], first_bucket: str
) -> ScoringSpec:
    """With the same first bucket, the store is the original, in which a bucket was replaced."""
    old, key = scoring.prefix
    if old not in new_names:
        return replace(scoring, is_outside_copy=first_bucket in new_names)
    new = new_names[old]
    output = f"s3://{new}/{key}".rstrip("/") if parse_output_url(scoring.output) else scoring.output
    return replace(scoring, output=output, prefix=Location(new, key))
