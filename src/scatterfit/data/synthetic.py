"""The import paths of `scatterfit.synthetic` in release 0.1.0."""

import sys

from scatterfit.synthetic import logs, rows, workload
from scatterfit.synthetic.logs import compute_true_probabilities, generate_logs, generate_text
from scatterfit.synthetic.workload import Workload

__all__ = ["Workload", "compute_true_probabilities", "generate_logs", "generate_text"]

for _module in (logs, rows, workload):
    sys.modules[_module.__name__.replace("scatterfit.synthetic", __name__)] = _module
