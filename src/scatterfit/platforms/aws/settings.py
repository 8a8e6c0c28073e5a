"""What to deploy, and the names that follow from it without a call to AWS."""

import re
from typing import Annotated, Literal

import msgspec

from scatterfit.config.platform import (
    DEFAULT_LIFETIME_SECONDS,
    MAX_LIFETIME_SECONDS,
    FunctionConfig,
    PlatformConfig,
    StoreConfig,
)
from scatterfit.config.section import ConfigSection

DEFAULT_NAME = "scatterfit"
DEFAULT_BUCKET_COUNT = 8
DEFAULT_MEMORY_SIZES_MB = (768, 1024, 1769, 3008)
DEFAULT_LIFETIMES_SECONDS = (DEFAULT_LIFETIME_SECONDS,)
MAX_FUNCTION_COUNT = 12
"""The template must fit CloudFormation's 51,200 bytes, and the role's policy IAM's 10,240."""

_IMAGE_URI = re.compile(
    r"(?P<account>\d{12})\.dkr\.ecr\.(?P<region>[a-z]{2}-[a-z]+-\d)\.amazonaws\.com/"
    r"[a-z0-9._/-]+(:[\w.-]+|@sha256:[0-9a-f]{64})"
)
_LOG_LOCATION = re.compile(r"s3://[a-z0-9][a-z0-9.-]{1,61}[a-z0-9](/[^*?${}\x00-\x1f]*)?")
_GLUE_TABLE = r"\Aiceberg://[A-Za-z0-9]+([_-][A-Za-z0-9]+)*/[A-Za-z0-9_-]+\.[A-Za-z0-9_-]+\Z"
"""The catalog becomes part of an environment variable, in which `__` is a separator."""
_KMS_KEY_ARN = r"\Aarn:aws:kms:[a-z0-9-]+:\d{12}:key/[a-z0-9-]+\Z"
_POLICY_ARN = r"\Aarn:aws:iam::(\d{12}|aws):policy/[\w+=,.@/-]+\Z"
_TAG_KEY = re.compile(r"(?!(?i:aws:))[\w .:/=+@-]{1,128}")
_TAG_VALUE = re.compile(r"[\w .:/=+@-]{1,256}")
MAX_TAG_COUNT = 50


class Deployment(ConfigSection, frozen=True, kw_only=True):
    """The settings of `scatterfit deploy`."""

    image: str
    """The URI of the worker image in ECR. Its region is the region of the stack."""
    name: Annotated[str, msgspec.Meta(pattern=r"\A[a-z][a-z0-9-]{0,23}\Z")] = DEFAULT_NAME
    """The name of the stack, and the prefix of its buckets and functions."""
    log_locations: tuple[str, ...] = ()
    """The s3:// buckets, directories or objects that workers may read."""
    score_locations: tuple[str, ...] = ()
    """The s3:// buckets or directories under which workers may write the output of `score`."""
    kms_key_arns: tuple[Annotated[str, msgspec.Meta(pattern=_KMS_KEY_ARN)], ...] = ()
    """The keys that encrypt the logs or the `score_locations`, if they use SSE-KMS."""
    glue_tables: tuple[Annotated[str, msgspec.Meta(pattern=_GLUE_TABLE)], ...] = ()
    """The tables in the stack's Glue catalog that scheduled jobs may read, each as
    `iceberg://CATALOG/DATABASE.TABLE`."""
    allows_model_deletion: bool = False
    """Whether the functions may delete promoted models, which `registry.keep_count` needs. It is
    off so that no job can destroy a registry. A deployed job with that key turns it on."""
    bucket_count: Annotated[int, msgspec.Meta(ge=1, le=24)] = DEFAULT_BUCKET_COUNT
    """The number of buckets that runs are striped over, from 1 to 24."""
    memory_sizes_mb: tuple[Annotated[int, msgspec.Meta(ge=128, le=10240)], ...] = (
        DEFAULT_MEMORY_SIZES_MB
    )
    """The values of `workers.memory_mb` that jobs can use."""
    lifetimes_seconds: tuple[Annotated[int, msgspec.Meta(ge=1, le=MAX_LIFETIME_SECONDS)], ...] = (
        DEFAULT_LIFETIMES_SECONDS
    )
    """There is one function for each pair of a memory size and a lifetime."""
    architecture: Literal["x86_64", "arm64"] = "x86_64"
    """The instruction set of the image. `arm64` costs 20% less per second, but its speed on Lambda
    is not measured (journal/aws-review.md). Use it if `doctor` reports a similar CPU speed."""
    alarm_emails: tuple[Annotated[str, msgspec.Meta(pattern=r"\A[\w.+'-]+@[\w.-]+\Z")], ...] = ()
    """The addresses that subscribe to the topic of the alarms."""
    tags: Annotated[dict[str, str], msgspec.Meta(max_length=MAX_TAG_COUNT)] = msgspec.field(
        default_factory=dict
    )
    """The tags of every resource that supports them."""
    permissions_boundary_arn: Annotated[str, msgspec.Meta(pattern=_POLICY_ARN)] | None = None
    """The managed policy that bounds the stack's roles."""
    bucket_kms_key_arn: Annotated[str, msgspec.Meta(pattern=_KMS_KEY_ARN)] | None = None
    """The key that encrypts new objects in the stack's buckets, instead of SSE-S3."""

    def __post_init__(self) -> None:
        region = parse_image_uri(self.image)[1]
        if self.bucket_kms_key_arn and self.bucket_kms_key_arn.split(":")[3] != region:
            raise ValueError(f"the key {self.bucket_kms_key_arn} must be in the region {region}")
        for key, value in self.tags.items():
            if not (_TAG_KEY.fullmatch(key) and _TAG_VALUE.fullmatch(value)):
                raise ValueError(
                    f"tag {key!r} = {value!r} must have 1 to 128 and 1 to 256 letters, digits, "
                    "spaces or characters of _.:/=+@-, and its key must not start with aws:"
                )
        for location in (*self.log_locations, *self.score_locations):
            if not _LOG_LOCATION.fullmatch(location):
                raise ValueError(
                    f"location {location!r} must be s3://BUCKET or s3://BUCKET/DIRECTORY, "
                    "without wildcards or templates"
                )
        count = len(set(self.memory_sizes_mb)) * len(set(self.lifetimes_seconds))
        if not 1 <= count <= MAX_FUNCTION_COUNT:
            raise ValueError(
                f"memory_sizes_mb and lifetimes_seconds give {count} functions, "
                f"expected 1 to {MAX_FUNCTION_COUNT}"
            )

    def get_platform(self) -> PlatformConfig:
        """Return the platform. Bucket names are static, so a later stack can import them."""
        account, region = parse_image_uri(self.image)
        buckets = (f"{self.name}-{account}-{region}-{index}" for index in range(self.bucket_count))
        return PlatformConfig(
            store=StoreConfig(buckets=tuple(buckets), region=region),
            function=FunctionConfig(
                name=f"{self.name}-worker",
                memory_sizes_mb=tuple(sorted(set(self.memory_sizes_mb))),
                lifetimes_seconds=tuple(sorted(set(self.lifetimes_seconds))),
            ),
        )


def parse_image_uri(image: str) -> tuple[str, str]:
    """Return the account and the region of an image in ECR, or raise `ValueError`."""
    if (match := _IMAGE_URI.fullmatch(image)) is None:
        raise ValueError(
            f"image {image!r} must be ACCOUNT.dkr.ecr.REGION.amazonaws.com/REPOSITORY "
            "followed by :TAG or @sha256:DIGEST"
        )
    return match["account"], match["region"]
