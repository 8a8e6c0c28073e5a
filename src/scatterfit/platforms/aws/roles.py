"""The IAM roles of the functions and of the schedule."""

from collections.abc import Iterable
from typing import Any

import msgspec

from scatterfit.errors import InvalidJobError
from scatterfit.platforms.aws.settings import Deployment

Json = dict[str, Any]

MAX_POLICY_LENGTH = 10_240
MAX_LOG_GROUP_ARN_LENGTH = 90
DELETABLE_PREFIXES = ("active/", "index/", "score-uploads/")
"""Of the first bucket, besides the striped ones. The role can never delete a registry's entry."""


def get_arn(logical_id: str) -> Json:
    return {"Fn::GetAtt": [logical_id, "Arn"]}


def create_function_role(deployment: Deployment, function_names: Iterable[str]) -> Json:
    buckets = [f"arn:aws:s3:::{name}" for name in deployment.get_platform().store.buckets]
    logs = [url.removeprefix("s3://").rstrip("/") for url in deployment.log_locations]
    scores = [url.removeprefix("s3://").rstrip("/") for url in deployment.score_locations]
    writable = [*buckets, *(f"arn:aws:s3:::{path}" for path in scores)]
    log_buckets = sorted({f"arn:aws:s3:::{path.partition('/')[0]}" for path in logs + scores})
    log_objects = {f"{path}/*" for path in logs} | {path for path in logs if "/" in path}
    # The functions depend on this role, so it cannot refer to their Arn attributes.
    function_arn = "arn:aws:lambda:${AWS::Region}:${AWS::AccountId}:function:"
    deletable = [f"{buckets[0]}/{prefix}*" for prefix in DELETABLE_PREFIXES]
    striped_prefixes = ["runs/", "models/"] if deployment.allows_model_deletion else ["runs/"]
    deletable += [f"{arn}/{prefix}*" for arn in buckets for prefix in striped_prefixes]
    if deployment.allows_model_deletion:
        deletable.append(f"{buckets[0]}/backups/manual-requests/*")
    resources_by_actions: dict[tuple[str, ...], list[Any]] = {
        # Without ListBucket on the whole bucket, a missing key gives 403 instead of 404.
        ("s3:ListBucket",): buckets + log_buckets,
        ("s3:GetObject", "s3:PutObject", "s3:AbortMultipartUpload"): [
            f"{arn}/*" for arn in writable
        ],
        ("s3:DeleteObject",): deletable,
        ("s3:GetObject",): [f"arn:aws:s3:::{path}" for path in sorted(log_objects)],
        ("kms:Decrypt",): list(deployment.kms_key_arns),
        ("kms:GenerateDataKey",): list(deployment.kms_key_arns) if scores else [],
        ("kms:Decrypt", "kms:GenerateDataKey"): list(filter(None, [deployment.bucket_kms_key_arn])),
        ("glue:GetTable",): _list_glue_arns(deployment),
        ("lambda:InvokeFunction",): [{"Fn::Sub": function_arn + name} for name in function_names],
        ("logs:CreateLogStream", "logs:PutLogEvents"): [get_arn("LogGroup")],
    }
    role = _create_role({"Principal": {"Service": "lambda.amazonaws.com"}}, resources_by_actions)
    _check_policy_size(deployment, role["Properties"]["Policies"][0]["PolicyDocument"])
    return role


def _list_glue_arns(deployment: Deployment) -> list[Json]:
    """Reading a table needs the permission on its database and on the catalog too."""
    names: set[str] = set()
    for url in deployment.glue_tables:
        database, table = url.rpartition("/")[2].lower().split(".")
        names |= {"catalog", f"database/{database}", f"table/{database}/{table}"}
    prefix = "arn:aws:glue:${AWS::Region}:${AWS::AccountId}:"
    return [{"Fn::Sub": prefix + name} for name in sorted(names)]


def _check_policy_size(deployment: Deployment, policy: Json) -> None:
    """A function's ARN is shorter than its `Fn::Sub`, so this is an upper bound."""
    character_count = len(msgspec.json.encode(policy)) + MAX_LOG_GROUP_ARN_LENGTH
    if character_count > MAX_POLICY_LENGTH:
        raise InvalidJobError(
            f"with {len(deployment.log_locations)} --logs and {len(deployment.kms_key_arns)} "
            f"--kms-key, the role's policy has {character_count} characters, and IAM allows "
            f"{MAX_POLICY_LENGTH}: replace several --logs by their parent directory"
        )


def create_schedule_role(function_id: str) -> Json:
    trust = {
        "Principal": {"Service": "scheduler.amazonaws.com"},
        "Condition": {"StringEquals": {"aws:SourceAccount": {"Ref": "AWS::AccountId"}}},
    }
    return _create_role(trust, {("lambda:InvokeFunction",): [get_arn(function_id)]})


def _create_role(trust: Json, resources_by_actions: dict[tuple[str, ...], list[Any]]) -> Json:
    def create_policy(statements: list[Json]) -> Json:
        return {"Version": "2012-10-17", "Statement": [{"Effect": "Allow"} | s for s in statements]}

    statements = [
        {"Action": list(actions), "Resource": resources}
        for actions, resources in resources_by_actions.items()
        if resources
    ]
    return {
        "Type": "AWS::IAM::Role",
        "Properties": {
            "AssumeRolePolicyDocument": create_policy([{"Action": "sts:AssumeRole"} | trust]),
            "Policies": [{"PolicyName": "scatterfit", "PolicyDocument": create_policy(statements)}],
        },
    }
