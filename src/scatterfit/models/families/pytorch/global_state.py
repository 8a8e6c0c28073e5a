"""Keeps the process-wide state of one module from reaching another module or the caller."""

import random
import sys
import threading
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from operator import attrgetter
from typing import Any

import numpy as np
import torch

from scatterfit.models.families.pytorch.patches import PatchRegistry

Settings = dict[str, Any]

_patch_registry = PatchRegistry()

DEFAULT_BACKEND_SETTINGS = {
    "backends.mkldnn.enabled": True,
    "backends.mkldnn.deterministic": False,
    # Only later versions of PyTorch have these.
    "backends.fp32_precision": "none",
    "backends.mkldnn.fp32_precision": "none",
    "backends.mkldnn.matmul.fp32_precision": "none",
    "backends.mkldnn.conv.fp32_precision": "none",
    "backends.mkldnn.rnn.fp32_precision": "none",
    "backends.cuda.matmul.fp32_precision": "none",
}
FUNCTION_SETTINGS: dict[str, tuple[Any, Any, Any]] = {
    "dtype": (torch.get_default_dtype, torch.set_default_dtype, torch.float32),
    "matmul": (torch.get_float32_matmul_precision, torch.set_float32_matmul_precision, "highest"),
    "deterministic": (torch.get_deterministic_debug_mode, torch.set_deterministic_debug_mode, 2),
    "anomaly": (torch.is_anomaly_enabled, torch.set_anomaly_enabled, False),
    "mha": (torch.backends.mha.get_fastpath_enabled, torch.backends.mha.set_fastpath_enabled, True),
    "flash": (torch.backends.cuda.flash_sdp_enabled, torch.backends.cuda.enable_flash_sdp, True),
    "math": (torch.backends.cuda.math_sdp_enabled, torch.backends.cuda.enable_math_sdp, True),
    "patches": (_patch_registry.read_patches, _patch_registry.write_patches, {}),
}
"""The getter, the setter and the default. The deterministic mode 2 is "error". The attention
switches of `cuda` apply to CPUs too."""

_random_state_lock = threading.RLock()


def read_settings() -> Settings:
    """Return the process-wide settings of PyTorch that affect a computation on a CPU."""
    settings = {name: default for name, (_, _, default) in FUNCTION_SETTINGS.items()}
    for name, (get_value, _, _) in FUNCTION_SETTINGS.items():
        with suppress(RuntimeError):  # "matmul" has no value if a backend has its own precision.
            settings[name] = get_value()
    for name in DEFAULT_BACKEND_SETTINGS:
        with suppress(AttributeError):
            settings[name] = attrgetter(name)(torch)
    return settings


def _write_settings(settings: Settings) -> None:
    if settings == read_settings():
        return
    for name, value in settings.items():
        if name in FUNCTION_SETTINGS:
            FUNCTION_SETTINGS[name][1](value)
        else:
            owner, _, attribute = name.rpartition(".")
            setattr(attrgetter(owner)(torch), attribute, value)


DEFAULT_SETTINGS = {
    name: FUNCTION_SETTINGS[name][2]
    if name in FUNCTION_SETTINGS
    else DEFAULT_BACKEND_SETTINGS[name]
    for name in read_settings()
}


class _SettingsLock:
    """Admits any number of threads that need equal settings."""

    def __init__(self) -> None:
        self._condition = threading.Condition()
        self._holder_count = 0
        self._key: object = None
        self._caller_settings: Settings = {}
        self._thread_state = threading.local()

    @contextmanager
    def hold_settings(self, settings: Settings, is_exclusive: bool) -> Iterator[None]:
        """A nested call, as from a builder that loads an export, suspends the outer one."""
        was_exclusive: bool | None = getattr(self._thread_state, "is_exclusive", None)
        with self.suspend_hold():
            self._acquire(settings, is_exclusive)
            try:
                self._thread_state.is_exclusive = is_exclusive
                yield
            finally:
                self._thread_state.is_exclusive = was_exclusive
                self._release()

    @contextmanager
    def suspend_hold(self) -> Iterator[None]:
        """Release the calling thread's hold, if any, and take it again with the same settings."""
        is_exclusive: bool | None = getattr(self._thread_state, "is_exclusive", None)
        with ExitStack() as stack:
            if is_exclusive is not None:
                stack.callback(self._acquire, read_settings(), is_exclusive)
                self._release()
            yield

    def _acquire(self, settings: Settings, is_exclusive: bool) -> None:
        key = object() if is_exclusive else settings
        with self._condition:
            self._condition.wait_for(lambda: not self._holder_count or self._key == key)
            if not self._holder_count:
                self._key = key
                self._caller_settings = read_settings()
                _write_settings(settings)
                _patch_registry.set_recording(is_exclusive)
            self._holder_count += 1

    def _release(self) -> None:
        with self._condition:
            self._holder_count -= 1
            if not self._holder_count:
                _write_settings(self._caller_settings)
                _patch_registry.set_recording(False)
                self._condition.notify_all()


_settings_lock = _SettingsLock()


@contextmanager
def apply_settings(settings: Settings, is_exclusive: bool = False) -> Iterator[None]:
    """Apply `settings`, and restore the caller's. Code that changes them must be exclusive."""
    flushes_denormals = sys.float_info.min / 2 == 0  # This flag of the thread affects kernels too.
    try:
        with _settings_lock.hold_settings(settings, is_exclusive), use_one_thread():
            yield
    finally:
        torch.set_flush_denormal(flushes_denormals)


@contextmanager
def seed_random_state(*entropy: int) -> Iterator[None]:
    """Seed the global generators of PyTorch, NumPy and Python, and restore them afterwards.

    They are shared by all threads, so only one thread at a time is in this context.
    """
    seed = int(np.random.SeedSequence(entropy).generate_state(1)[0])
    with ExitStack() as stack:
        with _settings_lock.suspend_hold():  # The lock's owner may be waiting for the settings.
            stack.enter_context(_random_state_lock)
        stack.enter_context(torch.random.fork_rng(devices=[]))
        numpy_state = np.random.get_state()
        python_state = random.getstate()
        torch.default_generator.manual_seed(seed)
        np.random.seed(seed)
        random.seed(seed)
        try:
            yield
        finally:
            np.random.set_state(numpy_state)
            random.setstate(python_state)


@contextmanager
def use_one_thread() -> Iterator[None]:
    """Keep PyTorch's computations on the calling thread, so that sums have a fixed order."""
    if (thread_count := torch.get_num_threads()) == 1:
        yield
        return
    torch.set_num_threads(1)
    try:
        yield
    finally:
        torch.set_num_threads(thread_count)
