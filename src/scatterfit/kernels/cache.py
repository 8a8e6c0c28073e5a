# mypy: allow-subclassing-any
"""The disk cache of kernels. It differs from Numba's own in four ways.

- An entry depends on every module of the package that the kernel's module imports at its top
  level, directly or not, so an edit to an inlined function or to a constant invalidates it.
- A cache that was built beforehand is usable on a read-only file system.
- Loading does not import Numba's compiler registries, or its implementations of NumPy.
- Saving holds a lock, without which two processes can give two signatures the same file.
"""

import os
import time
from contextlib import suppress
from pathlib import Path
from typing import Any

from numba.core import caching, config
from numba.core.runtime import rtsys

from scatterfit.core.directory_locks import lock_directory
from scatterfit.kernels.sources import collect_sources

_START_TIME = time.time()


class _Locator(caching.InTreeCacheLocator):
    """Names the files after the digest of the sources, so that two versions never share one."""

    def __init__(self, function: Any, file: str) -> None:
        super().__init__(function, file)
        self.sources, self._digest = collect_sources(function.__module__, file)
        self.prefix = f"{Path(file).stem}.{function.__qualname__}-"
        if config.CACHE_DIR:
            self._cache_path = caching.UserProvidedCacheLocator(function, file).get_cache_path()
        elif not self._is_usable(Path(self._cache_path)):
            self._cache_path = caching.UserWideCacheLocator(function, file).get_cache_path()

    @classmethod
    def from_function(cls, function: Any, file: str) -> "_Locator":
        return cls(function, file)

    def get_source_stamp(self) -> str:
        return self._digest

    def get_disambiguator(self) -> str:
        return self._digest

    def _is_usable(self, directory: Path) -> bool:
        is_writable = os.access(directory if directory.exists() else directory.parent, os.W_OK)
        return is_writable or any(directory.glob(f"{self.prefix}{self._digest}.*"))


class _CalleeEnvironment:
    """Unpickles as a callee's environment without its globals, which only object mode reads."""

    def __init__(self, environment: Any) -> None:
        self._environment = environment

    def __reduce__(self) -> tuple[Any, ...]:
        rebuild, (_module_name, *arguments) = self._environment.__reduce__()
        return rebuild, ("builtins", *arguments)


class _Implementation(caching.CompileResultCacheImpl):
    _locator_classes = (_Locator,)

    def reduce(self, result: Any) -> tuple[Any, ...]:
        *fields, environments = super().reduce(result)
        return *fields, tuple(map(_CalleeEnvironment, environments))


class KernelCache(caching.FunctionCache):
    _impl_class = _Implementation

    def load_overload(self, signature: Any, context: Any) -> Any:
        rtsys.initialize(context)
        return self._load_overload(signature, context)

    def save_overload(self, signature: Any, result: Any) -> None:
        """Replace older versions of the kernel. If that is impossible, it stays in memory only."""
        locator = self._impl.locator
        with suppress(OSError):
            # After an edit, the imported code may be older than the source in the digest.
            if any(_START_TIME < path.stat().st_mtime <= time.time() for path in locator.sources):
                return
            locator.ensure_cache_path()
            with lock_directory(self.cache_path):
                self._save_overload(signature, result)
            for path in Path(self.cache_path).glob(f"{locator.prefix}*.nb[ic]"):
                if locator.get_source_stamp() not in path.name:
                    path.unlink()
