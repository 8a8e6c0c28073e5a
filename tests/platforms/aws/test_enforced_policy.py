"""A small fortnight job and `doctor` on MinIO, with only the rights of the role."""

import json
import tomllib
from contextlib import ExitStack
from pathlib import Path

import boto3
import msgspec
import pytest
import tomli_w
import trustme
from botocore.exceptions import ClientError
from msgspec.structs import asdict, replace

import scatterfit
from scatterfit.config.platform import Credentials, PlatformConfig
from scatterfit.platforms.aws.settings import Deployment
from scatterfit.platforms.aws.template import create_template
from scatterfit.platforms.selection import open_platform
from tests.jobs import run_command
from tests.minio import create_s3_client, start_minio
from tests.platforms.aws.test_template import IMAGE
from tests.service.scheduling.test_nights import wait_until

DEPLOYMENT = Deployment(
    image=IMAGE, log_locations=("s3://ads/train",), bucket_count=2, allows_model_deletion=True
)


def write_certificates(directory, monkeypatch):
    directory.mkdir(parents=True)
    authority = trustme.CA()
    certificate = authority.issue_cert("127.0.0.1")
    certificate.cert_chain_pems[0].write_to_path(directory / "public.crt")
    certificate.private_key_pem.write_to_path(directory / "private.key")
    authority.cert_pem.write_to_path(directory.parent / "authority.pem")
    for name in ("SSL_CERT_FILE", "AWS_CA_BUNDLE"):
        monkeypatch.setenv(name, str(directory.parent / "authority.pem"))


def assume_function_role(endpoint, credentials):
    """Return session credentials that MinIO limits to the template's statements on S3."""
    role = create_template(DEPLOYMENT)["Resources"]["FunctionRole"]["Properties"]
    policy = role["Policies"][0]["PolicyDocument"]
    policy["Statement"] = [s for s in policy["Statement"] if s["Action"][0].startswith("s3:")]
    session = boto3.session.Session(credentials.access_key_id, credentials.secret_access_key)
    keys = session.client("sts", endpoint_url=endpoint, region_name="us-east-1").assume_role(
        RoleArn="arn:aws:iam::123456789012:role/worker",
        RoleSessionName="worker",
        Policy=json.dumps(policy),
    )["Credentials"]
    return Credentials(
        access_key_id=keys["AccessKeyId"],
        secret_access_key=keys["SecretAccessKey"],
        session_token=keys["SessionToken"],
    )


def upload_streams(client, directory):
    """Return the generator's job as a nightly one on the uploaded logs."""
    run_command(directory, "generate", "demo", "--workload=streams", "--row-count=300000")
    for path in filter(Path.is_file, (directory / "demo/train").rglob("*")):
        key = str(path.relative_to(directory / "demo"))
        client.put_object(Bucket="ads", Key=key, Body=path.read_bytes())
    job = tomllib.loads(
        (directory / "demo/job.toml").read_text().replace('"train/', '"s3://ads/train/')
    )
    del job["data"]["holdout"]
    job["data"] |= {
        "train_range": ["{date-15}", "{date-1}"],
        "holdout_range": ["{date-1}", "{date}"],
    }
    job["data"]["label_cutoff"] = "{date}"
    # A day of this size has too few conversions for the default bound.
    registry = {"keep_count": 1, "max_normalized_entropy": 1.5}
    return job | {"registry": registry, "workers": {"count": 2}, "training": {"shard_count": 2}}


def list_model_ids(client, bucket):
    objects = client.list_objects_v2(Bucket=bucket, Prefix="models/")["Contents"]
    return {item["Key"].split("/")[1] for item in objects}


@pytest.mark.slow
def test_nights_of_the_fortnight_job_need_only_the_rights_of_the_role(tmp_path, monkeypatch):
    buckets = DEPLOYMENT.get_platform().store.buckets
    write_certificates(tmp_path / "minio/certificates", monkeypatch)
    with ExitStack() as stack:
        server = start_minio(tmp_path / "minio", [*buckets, "ads"])
        store, root_credentials = stack.enter_context(server)
        assert store.endpoint.startswith("https://127.0.0.1:")
        job = upload_streams(create_s3_client(store.endpoint, root_credentials), tmp_path)
        credentials = assume_function_role(store.endpoint, root_credentials)
        platform = PlatformConfig(store=replace(store, buckets=buckets), credentials=credentials)
        platform = stack.enter_context(open_platform(platform))
        run_ids = [None]
        for day in (14, 15, 16):
            result = scatterfit.train(job | {"date": f"2026-03-{day}"}, platform=platform)
            assert (result.promotion.failures, result.warm_start_run) == ((), run_ids[-1])
            run_ids.append(result.run_id)
        reference = scatterfit.train_reference(job | {"date": "2026-03-16"}, platform=platform)
        assert result.model_digest == reference.model_digest

        client = create_s3_client(store.endpoint, credentials)
        wait_until(lambda: list_model_ids(client, buckets[0]) == set(run_ids[2:]))
        with pytest.raises(ClientError, match="AccessDenied"):
            client.put_object(Bucket="ads", Key="train/new", Body=b"")
        with pytest.raises(ClientError, match="AccessDenied"):
            client.delete_object(Bucket=buckets[0], Key="registry/job/000001.json")


def restrict_function_processes(directory, monkeypatch, credentials):
    """The emulator would give them the client's access key and packages."""
    variables = {f"AWS_{name.upper()}": value for name, value in asdict(credentials).items()}
    (directory / "sitecustomize.py").write_text(
        "import os, sys\n"
        "if 'AWS_LAMBDA_RUNTIME_API' in os.environ:\n"
        f"    os.environ.update({variables})\n"
        "    sys.modules.update(torch=None, deltalake=None)\n"
    )
    monkeypatch.setenv("PYTHONPATH", str(directory))


@pytest.mark.slow
def test_doctor_names_a_missing_extra_and_logs_that_the_role_cannot_read(tmp_path, monkeypatch):
    def run_doctor(train, exit_status, **tables):
        (tmp_path / "job.toml").write_text(tomli_w.dumps({"data": {"train": train}, **tables}))
        arguments = "doctor", "job.toml", "--platform=platform.toml"
        return run_command(tmp_path, *arguments, exit_status=exit_status).stdout

    buckets = DEPLOYMENT.get_platform().store.buckets
    with ExitStack() as stack:
        server = start_minio(tmp_path / "minio", [*buckets, "ads", "other"])
        store, root_credentials = stack.enter_context(server)
        client = create_s3_client(store.endpoint, root_credentials)
        delta_log = f"ads/train/table/_delta_log/{0:020}.json"
        for path in ("ads/train/day/part", "ads/clicks/part", "other/day/part", delta_log):
            bucket, key = path.split("/", 1)
            client.put_object(Bucket=bucket, Key=key, Body=b"data")
        credentials = assume_function_role(store.endpoint, root_credentials)
        restrict_function_processes(tmp_path, monkeypatch, credentials)
        store = replace(store, buckets=buckets)
        root_keys = {name: value for name, value in asdict(root_credentials).items() if value}
        tables = msgspec.to_builtins({"store": store, "credentials": root_keys})
        (tmp_path / "platform.toml").write_text(tomli_w.dumps(tables))
        schedule = {"schedule": {"time": "02:00"}}
        assert "has read from 1 files" in run_doctor("s3://ads/train/day", 0)
        for train, tables, cause, remedy in (
            ("s3://ads/train/day", {"model": {"type": "dcn"}}, "import torch", "EXTRAS=torch"),
            ("s3://ads/train/table", schedule, "scatterfit[delta]", "EXTRAS"),
            ("s3://ads/clicks", {}, "cannot read s3://ads/clicks/part", "--logs"),
            ("s3://other/day", {}, "cannot read s3://other/day/part", "--logs"),
            ("s3://other/day", schedule, "s3://other/day", "--logs"),
        ):
            output = run_doctor(train, 1, **tables)
            assert cause in output and remedy in output
