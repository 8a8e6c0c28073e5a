"""MinIO on loopback: an S3 server that shares no code with the emulator."""

import os
import shutil
import subprocess
import time
from contextlib import contextmanager
from pathlib import Path

import boto3
import botocore.config
import botocore.exceptions
import pytest

from scatterfit.config.platform import StoreConfig
from scatterfit.emulator.auth import generate_credentials
from scatterfit.emulator.ports import reserve_port

START_TIMEOUT_SECONDS = 60


def create_s3_client(endpoint, credentials, **options):
    """Return a boto3 client that makes one attempt per call."""
    return boto3.session.Session().client(
        "s3",
        endpoint_url=endpoint,
        region_name="us-east-1",
        aws_access_key_id=credentials.access_key_id,
        aws_secret_access_key=credentials.secret_access_key,
        aws_session_token=credentials.session_token,
        config=botocore.config.Config(retries={"total_max_attempts": 1}, **options),
    )


def find_minio():
    """Return the path of the MinIO binary, or skip the test."""
    local_path = Path(__file__).parents[1] / ".tools/minio/bin/minio"
    path = os.environ.get("SCATTERFIT_MINIO") or shutil.which("minio") or shutil.which(local_path)
    return path or pytest.skip("MinIO is not installed: set SCATTERFIT_MINIO")


@contextmanager
def start_minio(directory, buckets=("scatterfit",)):
    """Run MinIO on `directory` with `buckets` created, and yield (StoreConfig, Credentials).

    It uses TLS if `certificates/` in `directory` has `public.crt` and `private.key`.
    """
    with reserve_port("127.0.0.1") as port:
        yield from run_minio(directory, buckets, f"127.0.0.1:{port}")


def run_minio(directory, buckets, address):
    credentials = generate_credentials()
    environment = os.environ | {
        "MINIO_ROOT_USER": credentials.access_key_id,
        "MINIO_ROOT_PASSWORD": credentials.secret_access_key,
        "MINIO_UPDATE": "off",
        "MINIO_BROWSER": "off",
    }
    command = [find_minio(), "server", "--quiet", "--address", address]
    command += ["--certs-dir", directory / "certificates", directory / "data"]
    scheme = "https" if (directory / "certificates/public.crt").exists() else "http"
    endpoint = f"{scheme}://{address}"
    with subprocess.Popen(command, env=environment, stdout=subprocess.DEVNULL) as process:
        try:
            client = create_s3_client(endpoint, credentials)
            wait_until_ready(client, process)
            for bucket in buckets:
                client.create_bucket(Bucket=bucket)
            yield StoreConfig(buckets=tuple(buckets), endpoint=endpoint), credentials
        finally:
            process.kill()


def wait_until_ready(client, process):
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    while True:
        try:
            return client.list_buckets()
        except (botocore.exceptions.BotoCoreError, botocore.exceptions.ClientError):
            if process.poll() is not None or time.monotonic() > deadline:
                raise
            time.sleep(0.05)
