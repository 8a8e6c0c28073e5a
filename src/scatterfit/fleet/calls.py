"""The requests to Lambda whose responses the client waits for."""

from collections.abc import Iterator
from contextlib import contextmanager

import msgspec
from botocore.exceptions import BotoCoreError, ClientError

from scatterfit.config.platform import get_function_name
from scatterfit.errors import FunctionError, WorkerImageError
from scatterfit.fleet.invoker import LambdaLauncher
from scatterfit.protocol.failures import create_invocation_failure
from scatterfit.storage.credentials import summarize_aws_error


class LambdaCaller(LambdaLauncher):
    """Each method blocks, and raises `FunctionError` if Lambda rejects it."""

    def call_function(self, event: object, memory_mb: int, lifetime_seconds: int) -> str:
        """Return the handler's result. Raises `WorkerImageError` if the function fails."""
        name = get_function_name(self._function, memory_mb, lifetime_seconds)
        response = self._invoke_when_active(name, event, is_synchronous=True)
        with _translate_errors(f"invoke {name}"):
            payload = response["Payload"].read()
        if "FunctionError" in response:
            raise WorkerImageError(create_invocation_failure(payload, memory_mb).message)
        return msgspec.json.decode(payload, type=str)

    def fetch_concurrency_quota(self) -> int:
        """Return the account's quota, without the part that is reserved for other functions."""
        with _translate_errors("read the account's settings"):
            limits = self._get_client(is_synchronous=True).get_account_settings()["AccountLimit"]
        return int(limits["UnreservedConcurrentExecutions"])


@contextmanager
def _translate_errors(activity: str) -> Iterator[None]:
    try:
        yield
    except (BotoCoreError, ClientError) as error:
        raise FunctionError(f"cannot {activity}: {summarize_aws_error(error)}") from None
