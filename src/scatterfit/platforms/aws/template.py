"""The CloudFormation template."""

import itertools

import msgspec

from scatterfit.config.platform import get_function_name
from scatterfit.errors import InvalidJobError
from scatterfit.platforms.aws.alarms import create_alarm_resources
from scatterfit.platforms.aws.roles import (
    Json,
    create_function_role,
    create_schedule_role,
    get_arn,
)
from scatterfit.platforms.aws.settings import Deployment

DESCRIPTION = "scatterfit: buckets, worker functions and the watchdog"
"""Also marks the stacks that `deploy` may update or delete."""
WATCHDOG_MEMORY_MB = 512
WATCHDOG_TIMEOUT_SECONDS = 300
WATCHDOG_EVENT_AGE_SECONDS = 60
WORKER_EVENT_AGE_SECONDS = 900
"""Lambda's default of 6 hours would start throttled workers long after their run has ended."""
LOG_RETENTION_DAYS = 30
MAX_TEMPLATE_SIZE = 51_200
UNTAGGABLE_TYPES = (
    "AWS::Lambda::EventInvokeConfig",
    "AWS::Logs::MetricFilter",
    "AWS::Scheduler::Schedule",
)


def create_template(deployment: Deployment) -> Json:
    """Return the template. It has no parameter and no credential."""
    platform = deployment.get_platform()
    function = platform.function
    resources = {
        f"Bucket{index}": _create_bucket(name, deployment.bucket_kms_key_arn)
        for index, name in enumerate(platform.store.buckets)
    }
    worker_names = []
    for limits in itertools.product(function.memory_sizes_mb, function.lifetimes_seconds):
        worker_names.append(get_function_name(function, *limits))
        logical_id = "Worker{}Mb{}S".format(*limits)
        resources[logical_id] = _create_function(deployment, worker_names[-1], *limits)
        resources[f"{logical_id}Events"] = _limit_events(logical_id, WORKER_EVENT_AGE_SECONDS)
    watchdog_limits = WATCHDOG_MEMORY_MB, WATCHDOG_TIMEOUT_SECONDS
    resources |= {
        "Watchdog": _create_function(deployment, f"{deployment.name}-watchdog", *watchdog_limits),
        "WatchdogEvents": _limit_events("Watchdog", WATCHDOG_EVENT_AGE_SECONDS),
        "Schedule": _create_schedule({"store": platform.store, "function": function}),
        "ScheduleRole": create_schedule_role("Watchdog"),
        "FunctionRole": create_function_role(deployment, worker_names),
        "LogGroup": {
            "Type": "AWS::Logs::LogGroup",
            "Properties": {
                "LogGroupName": f"/scatterfit/{deployment.name}",
                "RetentionInDays": LOG_RETENTION_DAYS,
            },
        },
    }
    header = {"AWSTemplateFormatVersion": "2010-09-09", "Description": DESCRIPTION}
    resources |= create_alarm_resources(deployment)
    for resource in resources.values():
        resource["Properties"] |= _list_common_properties(deployment, resource["Type"])
    template = {**header, "Resources": resources}
    if (size := len(msgspec.json.encode(template))) > MAX_TEMPLATE_SIZE:
        raise InvalidJobError(
            f"the template has {size} bytes, and CloudFormation allows {MAX_TEMPLATE_SIZE}: "
            "use fewer or shorter --tag options"
        )
    return template


def _list_common_properties(deployment: Deployment, resource_type: str) -> Json:
    properties: Json = {}
    if deployment.tags and resource_type not in UNTAGGABLE_TYPES:
        properties["Tags"] = [
            {"Key": key, "Value": value} for key, value in deployment.tags.items()
        ]
    if deployment.permissions_boundary_arn and resource_type == "AWS::IAM::Role":
        properties["PermissionsBoundary"] = deployment.permissions_boundary_arn
    return properties


def _create_encryption(key_arn: str) -> Json:
    """Without a bucket key, each request of a fleet would be billed and throttled by KMS too."""
    default = {"SSEAlgorithm": "aws:kms", "KMSMasterKeyID": key_arn}
    rule = {"ServerSideEncryptionByDefault": default, "BucketKeyEnabled": True}
    return {"ServerSideEncryptionConfiguration": [rule]}


def _create_bucket(name: str, key_arn: str | None) -> Json:
    blocks = "BlockPublicAcls", "BlockPublicPolicy", "IgnorePublicAcls", "RestrictPublicBuckets"
    abort_rule = {"Status": "Enabled", "AbortIncompleteMultipartUpload": {"DaysAfterInitiation": 1}}
    return {
        "Type": "AWS::S3::Bucket",
        "DeletionPolicy": "Retain",
        "UpdateReplacePolicy": "Retain",
        "Properties": {
            "BucketName": name,
            "PublicAccessBlockConfiguration": dict.fromkeys(blocks, True),
            "LifecycleConfiguration": {"Rules": [abort_rule]},
            **({"BucketEncryption": _create_encryption(key_arn)} if key_arn else {}),
        },
    }


def _create_function(deployment: Deployment, name: str, memory_mb: int, seconds: int) -> Json:
    """The function is outside any VPC, where a fleet would share a few GB/s."""
    catalogs = (url.split("/")[2].upper().replace("-", "_") for url in deployment.glue_tables)
    variables = {f"PYICEBERG_CATALOG__{name}__TYPE": "glue" for name in catalogs}
    return {
        "Type": "AWS::Lambda::Function",
        "Properties": {
            "FunctionName": name,
            "PackageType": "Image",
            "Code": {"ImageUri": deployment.image},
            "Architectures": [deployment.architecture],
            "MemorySize": memory_mb,
            "Timeout": seconds,
            "Role": get_arn("FunctionRole"),
            "RecursiveLoop": "Allow",  # Otherwise the 16th handover in a chain is dropped.
            "LoggingConfig": {"LogGroup": {"Ref": "LogGroup"}},
            **({"Environment": {"Variables": variables}} if variables else {}),
        },
    }


def _limit_events(function_id: str, max_age_seconds: int) -> Json:
    """Workers replace each other within seconds, so Lambda's retries would only add cost."""
    return {
        "Type": "AWS::Lambda::EventInvokeConfig",
        "Properties": {
            "FunctionName": {"Ref": function_id},
            "Qualifier": "$LATEST",
            "MaximumRetryAttempts": 0,
            "MaximumEventAgeInSeconds": max_age_seconds,
        },
    }


def _create_schedule(event: Json) -> Json:
    """The watchdog also starts the jobs that are due, so one schedule serves all of them."""
    return {
        "Type": "AWS::Scheduler::Schedule",
        "Properties": {
            "ScheduleExpression": "rate(1 minute)",
            "FlexibleTimeWindow": {"Mode": "OFF"},
            "Target": {
                "Arn": get_arn("Watchdog"),
                "RoleArn": get_arn("ScheduleRole"),
                "Input": msgspec.json.encode(event).decode(),
                "RetryPolicy": {"MaximumRetryAttempts": 0},
            },
        },
    }
