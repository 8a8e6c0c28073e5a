"""Imports the code that a job names, and reports its exceptions. Does not import PyTorch."""

import importlib
import importlib.util
import pkgutil
import sys
import traceback
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, NamedTuple

from scatterfit.errors import InvalidJobError, ModelError, WorkerImageError

MAX_TRACEBACK_LENGTH = 8000

_added_directories: dict[str, frozenset[str]] = {}
"""The entry that was added to `sys.path`, with the modules that were imported before it."""


class ModuleSource(NamedTuple):
    """A builder, and what is known about its module."""

    builder: Callable[..., Any]
    has_portable_tables: bool = False
    """Whether the initial embedding tables have the same bits on every CPU."""
    draws_random_numbers: bool = True
    """Whether training uses the global generators, which one thread at a time may do."""
    intercept_name: str | None = None
    """See `CompositeModel`. A user's loss need not be the log loss, so a user's module has none."""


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


def import_builder(import_path: str, directory: str | None) -> Callable[..., Any]:
    """Return `module:function`, searching `directory` after the rest of `sys.path`.

    A process may serve several runs, so modules from the directory of an earlier call are imported
    again: they may have been edited, or have the same name as a module in `directory`.
    """
    _unload_directories()
    if directory is not None and directory not in sys.path:
        _added_directories[directory] = frozenset(sys.modules)
        sys.path.append(directory)
    importlib.invalidate_caches()
    with translate_errors(f"importing model.builder {import_path!r}"):
        builder: Callable[..., Any] = pkgutil.resolve_name(import_path)
    return builder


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
