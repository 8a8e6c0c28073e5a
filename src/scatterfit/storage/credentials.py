"""The credentials of the S3 client."""

import functools
import os
from collections.abc import Callable
from datetime import UTC, datetime, timedelta
from typing import TYPE_CHECKING, Any

from scatterfit.config.platform import Credentials
from scatterfit.errors import InvalidJobError

if TYPE_CHECKING:
    from obstore.store import S3Credential

REFRESH_INTERVAL = timedelta(minutes=9)
"""botocore returns session credentials that are valid for at least 10 more minutes."""


def read_environment_credentials() -> Credentials | None:
    """Return the key in the `AWS_*` variables, which is where Lambda puts the role's."""
    if not (os.environ.get("AWS_ACCESS_KEY_ID") and os.environ.get("AWS_SECRET_ACCESS_KEY")):
        return None
    return Credentials(
        access_key_id=os.environ["AWS_ACCESS_KEY_ID"],
        secret_access_key=os.environ["AWS_SECRET_ACCESS_KEY"],
        session_token=os.environ.get("AWS_SESSION_TOKEN") or None,
    )


def create_credential_provider(credentials: Credentials | None) -> Callable[[], "S3Credential"]:
    """Return a provider of `credentials`, or with None of the AWS chain's, which it refreshes.

    With a key in its config instead, obstore would add the environment's unrelated session token.
    """
    if credentials is not None:
        return lambda: {
            "access_key_id": credentials.access_key_id,
            "secret_access_key": credentials.secret_access_key,
            "token": credentials.session_token,
            "expires_at": None,
        }
    chain_credentials = _find_chain_credentials()

    def get_current_credentials() -> "S3Credential":
        keys = chain_credentials.get_frozen_credentials()
        return {
            "access_key_id": keys.access_key,
            "secret_access_key": keys.secret_key,
            "token": keys.token,
            "expires_at": datetime.now(UTC) + REFRESH_INTERVAL,
        }

    return get_current_credentials


@functools.cache
def _find_chain_credentials() -> Any:
    import botocore.exceptions  # Workers never get here, and the import takes 0.2 s.
    import botocore.session

    try:
        credentials = botocore.session.get_session().get_credentials()
        if credentials is None:
            raise botocore.exceptions.NoCredentialsError
        credentials.get_frozen_credentials()
    except (botocore.exceptions.BotoCoreError, botocore.exceptions.ClientError) as error:
        raise InvalidJobError(
            f"no credentials for the store ({error}): set AWS_PROFILE, or AWS_ACCESS_KEY_ID and "
            "AWS_SECRET_ACCESS_KEY"
        ) from None
    return credentials


def summarize_aws_error(error: Exception) -> str:
    """Return the first line, because a signature error repeats the session token after it."""
    return str(error).partition("\n")[0]
