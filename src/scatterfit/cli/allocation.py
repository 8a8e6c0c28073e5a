"""The memory settings of the commands that inspect an input. See journal/input-sampling.md."""

import os

from scatterfit.core.memory import retain_freed_memory


def share_one_heap() -> None:
    """Let all threads and pyarrow reuse the same pages. Call this before importing pyarrow.

    It halves the page faults of inspection. The Python API leaves its caller's process unchanged.
    """
    os.environ.setdefault("ARROW_DEFAULT_MEMORY_POOL", "system")
    retain_freed_memory()
