"""Measures the label join on emulated workers, and compares its bill with the planner's.

    python -m benchmarks.join_workers DIRECTORY --worker-count 4

`benchmarks.fortnight_logs` writes the directory. The run is cancelled when version 0 is committed,
so the figures are those of the launch and the join. Dollars are computed at list prices.
"""

import argparse
import asyncio
import tempfile
import time
from pathlib import Path

import scatterfit
from benchmarks.label_join import STREAM_NAMES, create_data_table
from scatterfit.config.emulator import EmulatorConfig
from scatterfit.emulator.client import get_run_usage
from scatterfit.emulator.launcher import open_local_emulator
