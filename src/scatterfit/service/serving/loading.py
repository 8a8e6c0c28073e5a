"""Loads an export from a directory or a URL. Only a URL imports the store's clients."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import replace
from functools import partial
from typing import TYPE_CHECKING

from scatterfit.config.local_paths import expand_local_path
from scatterfit.models.serving import export
from scatterfit.models.serving.export import TrainedModel, check_trust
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
    path: PathLike, *, trust_code: bool = False, platform: "PlatformSource" = None
) -> TrainedModel:
    """Load the export in a directory or at an s3:// URL.

    Raises `InvalidInputError` if it is missing or damaged. `platform` also has the URLs that the
    model predicts. A model of type `torch` imports and calls the builder that its file names, so
    it is refused unless `trust_code` is true.
    """
    (name,) = resolve_patterns([path])
    if is_url(name):
        from scatterfit.service.serving.store_access import open_store_access

        with open_store_access(platform, [name]) as access:
            model, _ = access.load_export(name)
        check_trust(model.description.model, name, trust_code)
    else:
        model = export.load_model(expand_local_path(path), trust_code=trust_code)
    return replace(model, open_files=partial(_open_files, platform))


@contextmanager
def _open_files(platform: "PlatformSource", patterns: Sequence[str]) -> Iterator[ListedFiles]:
    if any(map(is_url, patterns)):
        from scatterfit.service.serving.store_access import open_store_access

        with open_store_access(platform, patterns) as access:
            yield access.list_files(patterns)
    else:
        with open_local_files(patterns) as files:
            yield files
