"""S3 requests that obstore cannot send. boto3 is imported at the first one."""

import asyncio
import functools
from typing import Any

from msgspec import structs

from scatterfit.config.platform import Credentials, StoreConfig, is_loopback_endpoint
from scatterfit.errors import ObjectNotFoundError, StoreError, StoreUnavailableError
from scatterfit.storage.credentials import read_environment_credentials
from scatterfit.storage.interface import Location, ObjectInfo

TRANSIENT_CODES = (
    "RequestTimeout",
    "IncompleteBody",
    "BadDigest",
    "XAmzContentChecksumMismatch",
    "XAmzContentSHA256Mismatch",
)
"""The codes of status 400 for a request body that arrived late, truncated or altered."""


class BotoRequests:
    """Makes one attempt per call, and raises the errors of a `Store`."""

    def __init__(
        self, config: StoreConfig, credentials: Credentials | None, connection_count: int
    ) -> None:
        self._config = config
        self._credentials = credentials or read_environment_credentials()
        self._connection_count = connection_count
        self._get_boto_client = functools.cache(self._create_boto_client)

    async def send_request(self, operation: str, bucket: str, **parameters: Any) -> Any:
        from botocore import exceptions

        method = getattr(self._get_boto_client(self._config.get_endpoint(bucket)), operation)
        context = f"s3://{bucket}/{parameters.get('Key', '')}"
        try:
            return await asyncio.to_thread(method, Bucket=bucket, **parameters)
        except exceptions.ClientError as error:
            raise _classify_response(error.response)(f"{context}: {error}") from None
        except (exceptions.HTTPClientError, exceptions.ConnectionError) as error:
            raise StoreUnavailableError(f"{context}: {error}") from None
        except exceptions.BotoCoreError as error:
            raise StoreError(f"{context}: {error}") from None

    async def list_objects(self, prefix: Location) -> list[ObjectInfo]:
        """Return the objects under `prefix`, whatever their keys are, without directory markers."""
        objects: list[ObjectInfo] = []
        parameters = {"Prefix": prefix.key}
        while True:
            page = await self.send_request("list_objects_v2", prefix.bucket, **parameters)
            objects += (
                ObjectInfo(i["Key"], i["Size"], i["ETag"], i["LastModified"].timestamp())
                for i in page.get("Contents", [])
                if not i["Key"].endswith("/")
            )
            if not page["IsTruncated"]:
                return objects
            parameters["ContinuationToken"] = page["NextContinuationToken"]

    def _create_boto_client(self, endpoint: str | None) -> Any:
        import boto3  # This takes 0.2 s, which a job with small files does not spend.
        from botocore.config import Config

        config = Config(
            retries={"total_max_attempts": 1},
            max_pool_connections=self._connection_count,
            proxies={} if is_loopback_endpoint(endpoint) else None,
            ignore_configured_endpoint_urls=True,
            # A signed payload would add a SHA-256 of each part to its CRC-32.
            s3={
                "addressing_style": "path" if endpoint else "auto",
                "payload_signing_enabled": False,
            },
        )
        keys = structs.asdict(self._credentials) if self._credentials else {}
        session = boto3.Session(**{f"aws_{name}": value for name, value in keys.items()})
        return session.client("s3", self._config.region, endpoint_url=endpoint, config=config)


def _classify_response(response: dict[str, Any]) -> type[StoreError]:
    status = response["ResponseMetadata"]["HTTPStatusCode"]
    code = response["Error"].get("Code")
    if code == "NoSuchUpload":
        return ObjectNotFoundError
    is_transient = status >= 500 or status in (408, 409, 429) or code in TRANSIENT_CODES
    return StoreUnavailableError if is_transient else StoreError
