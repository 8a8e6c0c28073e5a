"""The template: valid, complete and least-privilege."""

import asyncio
import fnmatch
import json
from unittest.mock import AsyncMock

import cfnlint.api
import msgspec
import pytest

from scatterfit.config.job import load_job_template
from scatterfit.platforms.aws.settings import Deployment
from scatterfit.platforms.aws.template import create_template
from scatterfit.service.api.deployment import add_scheduled_jobs
from scatterfit.service.events import ServiceEvent
from tests.jobs import run_command
from tests.nightly import test_retention

IMAGE = "123456789012.dkr.ecr.eu-west-1.amazonaws.com/scatterfit:1"
KMS_KEY = "arn:aws:kms:eu-west-1:123456789012:key/1234abcd"
BOUNDARY = "arn:aws:iam::123456789012:policy/boundary"
WRITE_ACTIONS = {"GetObject", "PutObject", "AbortMultipartUpload"}
DEPLOYMENT = Deployment(
    image=IMAGE,
    log_locations=("s3://ads/logs/",),
    score_locations=("s3://out/scores",),
    kms_key_arns=(KMS_KEY,),
    glue_tables=("iceberg://prod/ads.clicks",),
)


def list_resources(resource_type, deployment=DEPLOYMENT):
    resources = create_template(deployment)["Resources"].values()
    return [resource for resource in resources if resource["Type"] == f"AWS::{resource_type}"]


def test_printed_template_passes_cfn_lint(tmp_path):
    options = (
        "--image",
        IMAGE,
        "--logs",
        "s3://ads/logs/",
        "--scores=s3://out/scores",
        "--glue-table",
        *DEPLOYMENT.glue_tables,
        "--kms-key",
        KMS_KEY,
    )
    text = run_command(tmp_path, "deploy", *options, "--print-template").stdout
    assert json.loads(text) == create_template(DEPLOYMENT)
    assert cfnlint.api.lint(text, regions=["eu-west-1"]) == []
    assert not list(tmp_path.iterdir())


def test_template_with_every_option_passes_cfn_lint(tmp_path):
    options = f"""--image {IMAGE} --name ads --logs s3://ads/logs --kms-key {KMS_KEY}0
        --glue-table iceberg://prod/ads.clicks --allow-model-deletion --memory-mb 2048
        --lifetime-seconds 300 --bucket-count 2 --architecture arm64 --alarm-email a@example.com
        --tag team=ads --tag rule=a=b --permissions-boundary {BOUNDARY}
        --scores s3://out --bucket-kms-key {KMS_KEY}"""
    text = run_command(tmp_path, "deploy", *options.split(), "--print-template").stdout
    assert cfnlint.api.lint(text, regions=["eu-west-1"]) == []
    resources = {name: item["Properties"] for name, item in json.loads(text)["Resources"].items()}
    untagged_names = {name for name in resources if "Tags" not in resources[name]}
    assert untagged_names == {
        "OutcomeFilter",
        "Schedule",
        "WatchdogEvents",
        "Worker2048Mb300SEvents",
    }
    assert resources["Bucket1"]["Tags"][1] == {"Key": "rule", "Value": "a=b"}
    assert KMS_KEY in json.dumps(resources["Bucket1"]["BucketEncryption"])
    assert f'"kms:GenerateDataKey"], "Resource": ["{KMS_KEY}"]' in json.dumps(
        resources["FunctionRole"]
    )
    for name in ("FunctionRole", "ScheduleRole"):
        assert resources[name]["PermissionsBoundary"] == BOUNDARY
    assert resources["Watchdog"]["Architectures"] == ["arm64"]
    assert resources["AlarmTopic"]["Subscription"][0]["Endpoint"] == "a@example.com"


def test_alarms_notify_the_topic_and_a_silent_watchdog_is_a_breach():
    alarms = [resource["Properties"] for resource in list_resources("CloudWatch::Alarm")]
    assert [alarm["AlarmActions"] for alarm in alarms] == [[{"Ref": "AlarmTopic"}]] * 2
    assert [alarm["TreatMissingData"] for alarm in alarms] == ["notBreaching", "breaching"]
    assert alarms[1]["Metrics"][0]["Expression"] == "FILL(invocations, 0) - FILL(errors, 0)"


@pytest.mark.parametrize("score_locations", [(), ("s3://out/scores",)])
def test_role_may_encrypt_with_the_given_keys_only_if_it_writes_scores(score_locations):
    deployment = msgspec.structs.replace(DEPLOYMENT, score_locations=score_locations)
    role = create_template(deployment)["Resources"]["FunctionRole"]["Properties"]
    statements = role["Policies"][0]["PolicyDocument"]["Statement"]
    actions = [
        name for item in statements if KMS_KEY in item["Resource"] for name in item["Action"]
    ]
    assert actions == ["kms:Decrypt", *["kms:GenerateDataKey"] * len(score_locations)]


def test_functions_allow_recursion_and_are_not_retried():
    functions = [resource["Properties"] for resource in list_resources("Lambda::Function")]
    assert {f["FunctionName"]: (f["MemorySize"], f["Timeout"]) for f in functions} == {
        "scatterfit-worker-768mb-900s": (768, 900),
        "scatterfit-worker-1024mb-900s": (1024, 900),
        "scatterfit-worker-1769mb-900s": (1769, 900),
        "scatterfit-worker-3008mb-900s": (3008, 900),
        "scatterfit-watchdog": (512, 300),
    }
    assert all(f["RecursiveLoop"] == "Allow" and "VpcConfig" not in f for f in functions)
    configs = list_resources("Lambda::EventInvokeConfig")
    assert [config["Properties"]["MaximumRetryAttempts"] for config in configs] == [0] * 5


def test_buckets_outlive_the_stack():
    buckets = list_resources("S3::Bucket")
    assert len(buckets) == 8
    assert {(b["DeletionPolicy"], b["UpdateReplacePolicy"]) for b in buckets} == {("Retain",) * 2}


def test_schedule_sends_the_event_of_the_watchdog():
    (schedule,) = list_resources("Scheduler::Schedule")
    event = msgspec.json.decode(schedule["Properties"]["Target"]["Input"], type=ServiceEvent)
    platform = DEPLOYMENT.get_platform()
    assert event == ServiceEvent(store=platform.store, function=platform.function)


@pytest.mark.parametrize(
    ("path", "expected_actions"),
    [
        ("ads", {"ListBucket"}),
        ("ads/logs/day_1.gz", {"GetObject"}),
        ("ads/logs-private/day_1.gz", set()),
        ("out", {"ListBucket"}),
        ("out/scores/a/part.parquet", WRITE_ACTIONS),
        ("out/scores-private/a", set()),
        ("other/logs/day_1.gz", set()),
        ("{}-7", {"ListBucket"}),
        ("{}-7/runs/a/rounds/1", {*WRITE_ACTIONS, "DeleteObject"}),
        ("{}-0/active/a/0", {*WRITE_ACTIONS, "DeleteObject"}),
        ("{}-0/index/a", {*WRITE_ACTIONS, "DeleteObject"}),
        ("{}-0/score-uploads/a/b/c", {*WRITE_ACTIONS, "DeleteObject"}),
        ("{}-7/models/a/versions/1", WRITE_ACTIONS),
        ("{}-0/registry/a/1.json", WRITE_ACTIONS),
    ],
)
def test_role_allows_only_the_expected_actions(path, expected_actions):
    arn = "arn:aws:s3:::" + path.format("scatterfit-123456789012-eu-west-1")
    role = create_template(DEPLOYMENT)["Resources"]["FunctionRole"]["Properties"]
    assert expected_actions == {
        action.removeprefix("s3:")
        for statement in role["Policies"][0]["PolicyDocument"]["Statement"]
        if any(fnmatch.fnmatchcase(arn, str(pattern)) for pattern in statement["Resource"])
        for action in statement["Action"]
    }


@pytest.mark.parametrize("keep_count", [None, 14])
def test_only_a_job_with_keep_count_lets_the_role_delete_models(keep_count):
    data = {"train": "s3://ads/logs/{date}", "holdout_fraction": 0.1}
    tables = {"data": data, "schedule": {"time": "02:00"}, "registry": {"keep_count": keep_count}}
    deployment = add_scheduled_jobs(DEPLOYMENT, [load_job_template(tables)])
    assert ("/models/*" in json.dumps(create_template(deployment))) == bool(keep_count)


def test_role_may_delete_every_key_that_retention_deletes(monkeypatch):
    registry = test_retention.create_deployment(3)
    monkeypatch.setattr(registry.client, "delete", delete := AsyncMock())
    asyncio.run(test_retention.delete_runs(registry))
    deployment = Deployment(image=IMAGE, allows_model_deletion=True)
    buckets = dict(zip(registry.buckets, deployment.get_platform().store.buckets, strict=False))
    role = create_template(deployment)["Resources"]["FunctionRole"]["Properties"]
    statements = role["Policies"][0]["PolicyDocument"]["Statement"]
    (patterns,) = (s["Resource"] for s in statements if s["Action"] == ["s3:DeleteObject"])
    assert delete.call_args_list
    for call in delete.call_args_list:
        for bucket, key in call.args[0]:
            arn = f"arn:aws:s3:::{buckets[bucket]}/{key}"
            assert any(fnmatch.fnmatchcase(arn, pattern) for pattern in patterns), key


def test_option_lets_the_role_delete_models(tmp_path):
    options = ("--image", IMAGE, "--allow-model-deletion", "--print-template")
    assert "/models/*" in run_command(tmp_path, "deploy", *options).stdout


def test_largest_deployment_fits_the_size_limits():
    deployment = Deployment(
        image=IMAGE.replace("eu-west-1", "ap-southeast-2").replace(":1", "@sha256:" + "0" * 64),
        name="n" * 24,
        allows_model_deletion=True,
        bucket_count=24,
        bucket_kms_key_arn=KMS_KEY.replace("eu-west-1", "ap-southeast-2"),
        tags={f"key{index}": "v" * 20 for index in range(5)},
        memory_sizes_mb=tuple(range(10000, 10012)),
    )
    assert len(msgspec.json.encode(create_template(deployment))) <= 51_200
    for role in list_resources("IAM::Role", deployment):
        assert len(msgspec.json.encode(role["Properties"]["Policies"])) <= 10_240
    buckets = deployment.get_platform().store.buckets
    assert max(map(len, buckets)) <= 63


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (["--image", "python:3.11"], "dkr.ecr"),
        (["--image", IMAGE, "--logs", "s3://ads/day_*"], "without wildcards"),
        (["--image", IMAGE, "--name", "Ads"], "name"),
        (["--image", IMAGE, "--region", "us-east-1"], "the image is in eu-west-1"),
        (["--image", IMAGE, "--tag", "a={{resolve:ssm:secret}}"], "tag 'a'"),
        (["--image", IMAGE, *(f"--tag={index}={'v' * 256}" for index in range(20))], "--tag"),
        (["--image", IMAGE, "--bucket-kms-key", KMS_KEY.replace("eu-", "us-")], "region eu-west-1"),
        ([], "--image is required"),
    ],
)
def test_invalid_settings_are_refused(tmp_path, options, message):
    process = run_command(tmp_path, "deploy", "--print-template", *options, exit_status=2)
    assert message in process.stderr
