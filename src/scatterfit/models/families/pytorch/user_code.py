"""Imports the code that a job names, and reports its exceptions. Does not import PyTorch."""

import importlib
import importlib.util
import pkgutil
import sys
import threading
import traceback
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, NamedTuple

from scatterfit.config.model import ModelConfig, PinnedModule
from scatterfit.errors import IncomparableModelsError, InvalidJobError, ModelError, WorkerImageError
from scatterfit.models.families.pytorch.source_files import (
    compute_source_digests,
    find_builder_sources,
    find_source_file,
)

MAX_TRACEBACK_LENGTH = 8000

_added_directories: dict[str, frozenset[str]] = {}
"""The entry that was added to `sys.path`, with the modules that were imported before it."""
_imported_digests: dict[str, str] = {}
"""The source digest of each module when a builder that uses it was last imported."""
_imported_paths: set[str] = set()
_import_lock = threading.RLock()


class ModuleSource(NamedTuple):
    """A builder, and what is known about its module."""

    builder: Callable[..., Any]
    has_portable_tables: bool = False
    """Whether the initial embedding tables have the same bits on every CPU."""
    draws_random_numbers: bool = True
    """Whether training uses the global generators, which one thread at a time may do."""
    intercept_name: str | None = None
    """See `CompositeModel`. That of a user's module is the result of `find_intercept_name`."""
    source_digests: Mapping[str, str] = {}
    import_settings: dict[str, Any] | None = None
    """The settings of PyTorch after the import of a user's builder. None for a built-in module."""

    @property
    def is_user_code(self) -> bool:
        return self.import_settings is not None


def check_torch_installed() -> None:
    """Raise `InvalidJobError` unless PyTorch can be imported."""
    if importlib.util.find_spec("torch") is None:
        raise InvalidJobError(
            "model.type 'dcn' and 'torch' require PyTorch: pip install 'scatterfit[torch]'"
        )


@contextmanager
def translate_errors(activity: str) -> Iterator[None]:
    """Turn any exception into a `ModelError` with its traceback, which ends the run at once.

    A failed import is a `WorkerImageError`, since another image can repair it.
    """
    try:
        yield
    except (ModelError, WorkerImageError):
        raise
    except (Exception, SystemExit) as error:
        text = traceback.format_exc().rstrip()[-MAX_TRACEBACK_LENGTH:]
        text = text.encode(errors="backslashreplace").decode()
        error_type = WorkerImageError if isinstance(error, ImportError) else ModelError
        raise error_type(f"{activity} raised {type(error).__name__}\n{text}") from error


def compute_builder_digests(import_path: str, directory: str | None) -> dict[str, str]:
    """Return the `PinnedModule.source_digests` of the files that `import_builder` would import."""
    return compute_source_digests(find_builder_sources(import_path, get_search_path(directory)))


def check_pinned_sources(model: ModelConfig) -> None:
    """Raise `WorkerImageError` if a source file differs from the one that was submitted."""
    search_path = get_search_path(model.import_directory)
    expected = model.get_pinned().source_digests
    sources = {name: file for name in expected if (file := find_source_file(name, search_path))}
    for name, digest in compute_source_digests(sources).items():
        if digest != expected[name]:
            raise WorkerImageError(
                f"the code of model.builder {model.builder!r} differs from the code that the run "
                f"was submitted with: restore module {name} in {sources[name]}"
            )


def list_edited_modules(first: PinnedModule, second: PinnedModule) -> list[str]:
    """Return the modules for which both have a source digest, but not the same one."""
    digests = second.source_digests
    return [name for name, own in first.source_digests.items() if digests.get(name, own) != own]


def check_comparable_sources(candidate: ModelConfig, incumbent: ModelConfig) -> None:
    """Check that this process has the code of both models."""
    if names := list_edited_modules(candidate.get_pinned(), incumbent.get_pinned()):
        raise IncomparableModelsError(
            f"that model was trained with other code in module {', '.join(names)}, and cannot be "
            "scored with the current code"
        )
    check_pinned_sources(candidate)
    check_pinned_sources(incumbent)


def import_builder(import_path: str, directory: str | None) -> Callable[..., Any]:
    """Return `module:function`, searching `directory` after the rest of `sys.path`.

    A process may serve several runs, so modules are imported again if they are in `directory` or
    were edited. Those from the directory of an earlier call may have the same names.
    """
    with _import_lock:
        _imported_paths.add(import_path)
        _unload_directories()
        if directory is not None and directory not in sys.path:
            _added_directories[directory] = frozenset(sys.modules)
            sys.path.append(directory)
        importlib.invalidate_caches()
        with (
            _hide_stale_modules(find_builder_sources(import_path, sys.path), directory),
            translate_errors(f"importing model.builder {import_path!r}"),
        ):
            builder: Callable[..., Any] = pkgutil.resolve_name(import_path)
    return builder


def has_imported_builder() -> bool:
    """Return whether `import_builder` may have run user code in this interpreter."""
    return bool(_imported_paths)


def get_search_path(directory: str | None) -> list[str]:
    """Return `sys.path` with `directory` in place of that of an earlier builder."""
    importlib.invalidate_caches()
    with _import_lock:
        entries = [entry for entry in sys.path if entry not in _added_directories]
    return entries if directory is None else [*entries, directory]


@contextmanager
def _hide_stale_modules(sources: Mapping[str, Path], directory: str | None) -> Iterator[None]:
    """Make an import run `sources` again. The caller keeps its modules unless they were edited."""
    digests = compute_source_digests(sources)
    is_edited = any(_imported_digests.get(name, value) != value for name, value in digests.items())
    _imported_digests.update(digests)
    hidden_modules = {}
    for name, file in sources.items():
        if is_edited or (directory and _get_import_root(name, file) == Path(directory).resolve()):
            # Cached bytecode counts as current if the file has the same size and second.
            with suppress(OSError):
                Path(importlib.util.cache_from_source(str(file))).unlink()
            if name in sys.modules:
                hidden_modules[name] = sys.modules.pop(name)
    try:
        yield
    finally:
        if not is_edited:
            sys.modules.update(hidden_modules)


def _get_import_root(module_name: str, file: Path) -> Path:
    return file.parents[module_name.count(".") + (file.name == "__init__.py")].resolve()


def _unload_directories() -> None:
    while _added_directories:
        directory, earlier_names = _added_directories.popitem()
        new_names = sys.modules.keys() - earlier_names
        roots = {name for name in new_names if "." not in name and _is_from(name, directory)}
        for name in new_names:
            if name.partition(".")[0] in roots:
                del sys.modules[name]
        if directory in sys.path:
            sys.path.remove(directory)


def _is_from(top_level_name: str, directory: str) -> bool:
    spec = getattr(sys.modules[top_level_name], "__spec__", None)
    locations = spec.submodule_search_locations or [spec.origin] if spec else []
    return any(location and Path(location).parent == Path(directory) for location in locations)
