"""One runtime process: start, measure, suspend and kill it, without root or cgroups."""

import contextlib
import fcntl
import os
import resource
import signal
import subprocess
import sys
import time
from collections.abc import Mapping
from pathlib import Path

from scatterfit.emulator.pidfd import open_pidfd

OPEN_FILE_LIMIT = 1024
NICE_INCREMENT = 5
"""On a saturated machine the emulators run first, so their latencies stay as configured."""


class RuntimeProcess:
    """`python -m awslambdaric HANDLER` in its own process group, which dies with the emulator.

    Every method is safe on a process that has exited: its pid stays reserved until `reap`.
    """

    def __init__(
        self,
        handler: str,
        variables: Mapping[str, str],
        log_path: Path,
        clock_offset_seconds: float = 0.0,
    ) -> None:
        runtime = ["-m", "awslambdaric"]
        if clock_offset_seconds:
            runtime = [
                str(Path(__file__).with_name("skewed_runtime.py")),
                str(clock_offset_seconds),
            ]
        read_fd, self._liveness_fd = os.pipe()
        try:
            with log_path.open("ab") as log_file:
                self._popen = subprocess.Popen(
                    [sys.executable, "-P", *runtime, handler],
                    env=variables,
                    cwd=log_path.parent,
                    stdin=subprocess.DEVNULL,
                    stdout=log_file,
                    stderr=log_file,
                    pass_fds=[read_fd],
                    process_group=0,
                )
            self.pid = self._popen.pid
            _kill_group_on_hangup(read_fd, self.pid)
        except BaseException:
            os.close(self._liveness_fd)
            raise
        finally:
            os.close(read_fd)
        self.exit_fd = open_pidfd(self.pid)
        """Becomes readable when the process has exited."""
        self._status_fd = os.open(f"/proc/{self.pid}/status", os.O_RDONLY)
        self._is_suspended = False
        file_limit = min(OPEN_FILE_LIMIT, resource.getrlimit(resource.RLIMIT_NOFILE)[1])
        resource.prlimit(self.pid, resource.RLIMIT_NOFILE, (file_limit, file_limit))
        os.setpriority(os.PRIO_PROCESS, self.pid, os.nice(0) + NICE_INCREMENT)

    def read_cpu_seconds(self) -> float:
        """Return the CPU time of all threads."""
        # The clock id of clock_getcpuclockid(3). /proc has a resolution of only 10 ms.
        return time.clock_gettime((~self.pid << 3) | 2)

    def read_peak_rss_bytes(self) -> int:
        """Return the peak RSS since `reset_peak_rss`, or 0 if the process has exited."""
        _, found, rest = os.pread(self._status_fd, 65536, 0).partition(b"\nVmHWM:")
        return int(rest.split(maxsplit=1)[0]) * 1024 if found else 0

    def reset_peak_rss(self) -> None:
        """Lower the peak RSS to the current RSS."""
        with contextlib.suppress(PermissionError):  # The files of a zombie belong to root.
            Path(f"/proc/{self.pid}/clear_refs").write_text("5")

    def set_suspended(self, is_suspended: bool) -> None:
        """Send SIGSTOP or SIGCONT if the state changes."""
        if is_suspended != self._is_suspended:
            self._is_suspended = is_suspended
            os.killpg(self.pid, signal.SIGSTOP if is_suspended else signal.SIGCONT)

    def kill(self) -> None:
        """Send SIGKILL to the process group."""
        os.killpg(self.pid, signal.SIGKILL)

    def reap(self) -> int:
        """Kill the process group, release all resources, and return the exit status."""
        self.kill()
        os.close(self._liveness_fd)
        os.close(self.exit_fd)
        os.close(self._status_fd)
        return self._popen.wait()


def _kill_group_on_hangup(read_fd: int, group_id: int) -> None:
    """Make the kernel send SIGKILL to `group_id` when the write end of the pipe closes.

    Unlike PR_SET_PDEATHSIG this covers the children of the process too, and it runs no code
    between fork and exec, so `subprocess` can use vfork.
    """
    fcntl.fcntl(read_fd, fcntl.F_SETOWN, -group_id)
    fcntl.fcntl(read_fd, fcntl.F_SETSIG, signal.SIGKILL)
    fcntl.fcntl(read_fd, fcntl.F_SETFL, os.O_ASYNC)
