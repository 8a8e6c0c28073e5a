"""Loads an export from a directory or a URL. Only a URL imports the store's clients."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import replace
from functools import partial
from typing import TYPE_CHECKING

from scatterfit.config.local_paths import expand_local_path
from scatterfit.models.serving import export
from scatterfit.models.serving.export import TrainedModel, check_trust
from scatterfit.models.serving.lookup_tables import LookupInputs
from scatterfit.models.serving.serving_input import (
    ListedFiles,
    PathLike,
    is_url,
    open_local_files,
    resolve_patterns,
)

if TYPE_CHECKING:
    from scatterfit.platforms.selection import PlatformSource


def load_model(
    path: PathLike,
    *,
    lookups: LookupInputs | None = None,
    trust_code: bool = False,
    platform: "PlatformSource" = None,
) -> TrainedModel:
    """Load the export in a directory or at an s3:// URL.

    Raises `InvalidInputError` if it is missing or damaged. `platform` also has the URLs that the
    model predicts. A model of type `torch` imports and calls the builder that its file names, so
    it is refused unless `trust_code` is true.

    `lookups` has paths, URLs or a data frame by the name of a lookup. Those tables are read into
    memory, and joined as in training to the rows that lack their columns. Rows without the
    `data.time` column get the latest versions.
    """
    (name,) = resolve_patterns([path])
    if is_url(name):
        from scatterfit.service.serving.store_access import open_store_access

        with open_store_access(platform, [name]) as access:
            model, _ = access.load_export(name)
        check_trust(model.description.model, name, trust_code)
    else:
        model = export.load_model(expand_local_path(path), trust_code=trust_code)
    return replace(model, open_files=partial(open_files, platform)).attach_lookups(lookups or {})


@contextmanager
def open_files(platform: "PlatformSource", patterns: Sequence[str]) -> Iterator[ListedFiles]:
    """With a `platform`, this is the `FileOpener` for both local files and URLs."""
    if any(map(is_url, patterns)):
        from scatterfit.service.serving.store_access import open_store_access

        with open_store_access(platform, patterns) as access:
            yield access.list_files(patterns)
    else:
        with open_local_files(patterns) as files:
            yield files
