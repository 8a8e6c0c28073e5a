"""The causes that Lambda's error documents give."""

import pytest

from scatterfit.protocol.failures import create_invocation_failure


@pytest.mark.parametrize(
    ("document", "expected"),
    [
        (b'{"errorType":"Runtime.OutOfMemory","errorMessage":"x"}', "workers.memory_mb = 128"),
        (
            b'{"errorType":"Runtime.ExitError","errorMessage":"Runtime exited: signal: killed"}',
            "workers.memory_mb = 128",
        ),
        (
            b'{"errorType":"Runtime.ImportModuleError","errorMessage":"No module named numba"}',
            "Runtime.ImportModuleError: No module named numba",
        ),
        (b'{"errorMessage":"truncated', "truncated"),
    ],
)
def test_the_message_names_the_cause(document, expected):
    assert expected in create_invocation_failure(document, memory_mb=128).message
