"""Log loss and CPU time of Vowpal Wabbit on the sample.

    python -m benchmarks.peers.vowpal_wabbit --options='-b 24 --ftrl -q ua -q up -q ap'

The namespaces `u`, `a` and `p` hold the user, ad and page fields of the generator's true model.
"""

import os
import resource
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterable
from pathlib import Path

import numba
import numpy as np

from benchmarks.peers import sample
from scatterfit.core.rows import RowBatch
from scatterfit.synthetic.distribution import build_distribution

MAX_BIT_COUNT = 26
DIGIT_COUNT = 8
"""Enough for `MAX_BIT_COUNT` bits. Vowpal Wabbit uses a decimal name as an index, unhashed."""
DRIVER = """\
import sys, time, vowpalwabbit
workspace = vowpalwabbit.Workspace(arg_list=sys.argv[1:])
workspace.finish()
print(time.thread_time())
"""
"""The main thread learns, and a second thread parses."""


def list_entity_namespaces() -> str:
    """Return the namespace of each field."""
    return "".join("uap"[group] for group in build_distribution(sample.WORKLOAD).groups)


def create_template(namespaces: str) -> tuple[np.ndarray, np.ndarray]:
    """Return a line of zeros in Vowpal Wabbit's format, and the offset of each field's digits."""
    line = "-1"
    offsets = np.zeros(len(namespaces), np.int64)
    for name in sorted(set(namespaces)):
        line += f" |{name}"
        for index in np.flatnonzero(np.array(list(namespaces)) == name):
            offsets[index] = len(line) + 1
            line += " " + "0" * DIGIT_COUNT
    return np.frombuffer(f"{line}\n".encode(), np.uint8), offsets


@numba.njit(nogil=True, cache=True)
def format_rows(labels, hashes, template, offsets):
    lines = np.empty((len(labels), len(template)), np.uint8)
    for row, line in enumerate(lines):
        for offset in range(len(template)):
            line[offset] = template[offset]
        line[0] = ord("+") if labels[row] else ord("-")
        for field, offset in enumerate(offsets):
            index = np.uint64(hashes[row, field] >> (32 - MAX_BIT_COUNT))
            for digit in range(DIGIT_COUNT - 1, -1, -1):
                line[np.uint64(offset + digit)] = np.uint64(ord("0")) + index % np.uint64(10)
                index //= np.uint64(10)
    return lines


def run_process(options: list[str], batches: Iterable[RowBatch], namespaces: str) -> dict:
    """Pipe `batches` into a new Vowpal Wabbit process and return the CPU seconds of each part."""
    command = [sys.executable, "-c", DRIVER, "--quiet", "-d", "/dev/stdin", *options]
    # NumPy requests huge pages for scatterfit's table. This does the same for the peer's.
    environment = os.environ | {"GLIBC_TUNABLES": "glibc.malloc.hugetlb=1"}
    template = create_template(namespaces)
    format_seconds = 0.0
    before = resource.getrusage(resource.RUSAGE_CHILDREN)
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=environment, pipesize=2**20
    ) as process:
        for batch in batches:
            start_time = time.thread_time()
            lines = format_rows(batch.labels, batch.hashes, *template)
            format_seconds += time.thread_time() - start_time
            process.stdin.write(lines)
        output, _ = process.communicate()
    if process.returncode:
        raise subprocess.CalledProcessError(process.returncode, command)
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    return {
        "cpu_seconds": after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime,
        "system_seconds": after.ru_stime - before.ru_stime,
        "learner_thread_seconds": float(output),
        "format_seconds": format_seconds,
    }


def train_and_predict(
    train: Iterable[RowBatch], holdout: Iterable[RowBatch], options: str, namespaces: str
) -> tuple[np.ndarray, dict]:
    """Return the probabilities of the rows in `holdout`, and the CPU seconds of training.

    `namespaces` has one letter per field.
    """
    with tempfile.TemporaryDirectory() as directory:
        model, scores = (str(Path(directory, name)) for name in ("model", "scores"))
        arguments = ["--loss_function", "logistic", "-f", model, "--predict_only_model"]
        seconds = run_process([*arguments, *options.split()], train, namespaces)
        run_process(["-t", "-i", model, "-p", scores], holdout, namespaces)
        return 1 / (1 + np.exp(-np.loadtxt(scores))), seconds


def main() -> None:
    parser = sample.create_parser(__doc__)
    parser.add_argument("--options", default="-b 24")
    parser.add_argument("--namespaces", default=list_entity_namespaces())
    arguments = parser.parse_args()
    probabilities, seconds = train_and_predict(
        sample.iterate_batches(range(arguments.row_count)),
        sample.iterate_batches(arguments.evaluation_rows, is_holdout=True),
        arguments.options,
        arguments.namespaces,
    )
    log_loss = sample.compute_log_loss(probabilities, arguments.evaluation_rows)
    sample.print_result("vowpal_wabbit", arguments, log_loss, **seconds)


if __name__ == "__main__":
    main()
