"""Synthetic click logs: skewed, correlated, Criteo-shaped rows with a known true model."""

from importlib import import_module
from typing import TYPE_CHECKING, Any

from scatterfit.synthetic.workload import Workload

if TYPE_CHECKING:
    from scatterfit.synthetic.logs import (
        compute_true_probabilities,
        generate_logs,
        generate_text,
    )

__all__ = ["Workload", "compute_true_probabilities", "generate_logs", "generate_text"]


def __getattr__(name: str) -> Any:
    """Import the generator, and so Numba, on first use. Every CLI command imports `Workload`."""
    if name not in __all__:
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    return getattr(import_module(f"{__name__}.logs"), name)
