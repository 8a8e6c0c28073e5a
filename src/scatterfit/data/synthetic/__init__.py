"""Synthetic click logs: skewed, correlated, Criteo-shaped rows with a known true model."""

from scatterfit.data.synthetic.logs import compute_true_probabilities, generate_logs, generate_text
from scatterfit.data.synthetic.workload import Workload

__all__ = ["Workload", "compute_true_probabilities", "generate_logs", "generate_text"]
