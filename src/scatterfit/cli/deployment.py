"""The command that sets up AWS."""

import json
import shlex
import sys
from contextlib import redirect_stdout
from pathlib import Path
from typing import Annotated

import typer

import scatterfit
from scatterfit.cli.application import SetOption, app, parse_overrides
from scatterfit.cli.plan import print_diagnosis
from scatterfit.config.job import Job, convert_table, load_job_template
from scatterfit.config.local_paths import expand_local_path
from scatterfit.config.platform import PlatformConfig
from scatterfit.errors import InvalidJobError
from scatterfit.platforms.aws.settings import DEFAULT_BUCKET_COUNT, DEFAULT_NAME, Deployment
from scatterfit.platforms.aws.template import create_template
from scatterfit.platforms.selection import PLATFORM_VARIABLE


@app.command("deploy")
def deploy_stack(
    image: Annotated[str | None, typer.Option(metavar="URI", help="The image in ECR.")] = None,
    name: Annotated[str, typer.Option(help="The name of the stack.")] = DEFAULT_NAME,
    logs: Annotated[
        list[str] | None,
        typer.Option(metavar="URL", help="An s3:// directory that workers may read. Repeatable."),
    ] = None,
    scores: Annotated[
        list[str] | None,
        typer.Option(metavar="URL", help="An s3:// directory for `score --output`. Repeatable."),
    ] = None,
    kms_key: Annotated[
        list[str] | None,
        typer.Option(metavar="ARN", help="A KMS key of logs or scores. Repeatable."),
    ] = None,
    glue_table: Annotated[
        list[str] | None,
        typer.Option(
            metavar="URL", help="An iceberg:// table in Glue for later schedules. Repeatable."
        ),
    ] = None,
    allows_model_deletion: Annotated[
        bool, typer.Option("--allow-model-deletion", help="Let registry.keep_count delete models.")
    ] = False,
    job: Annotated[
        list[Path] | None, typer.Option(metavar="FILE", help="A job to schedule. Repeatable.")
    ] = None,
    assignments: SetOption = None,
    memory_mb: Annotated[
        list[int] | None,
        typer.Option(help="A worker size. Repeatable. Default: 768, 1024, 1769, 3008."),
    ] = None,
    lifetime_seconds: Annotated[
        list[int] | None, typer.Option(help="A worker lifetime. Repeatable. Default: 900.")
    ] = None,
    bucket_count: Annotated[
        int, typer.Option(help="The number of buckets, up to 24. Never lower it.")
    ] = DEFAULT_BUCKET_COUNT,
    architecture: Annotated[
        str, typer.Option(help="That of the image: x86_64 or arm64.")
    ] = "x86_64",
    alarm_email: Annotated[
        list[str] | None, typer.Option(metavar="ADDRESS", help="Gets the alarms. Repeatable.")
    ] = None,
    tag: Annotated[
        list[str] | None, typer.Option(metavar="KEY=VALUE", help="A resource tag. Repeatable.")
    ] = None,
    permissions_boundary: Annotated[
        str | None, typer.Option(metavar="ARN", help="The policy that bounds the roles.")
    ] = None,
    bucket_kms_key: Annotated[
        str | None, typer.Option(metavar="ARN", help="The KMS key of the stack's buckets.")
    ] = None,
    output: Annotated[Path, typer.Option(metavar="FILE", help="The platform file.")] = Path(
        "platform.toml"
    ),
    is_printing: Annotated[
        bool, typer.Option("--print-template", help="Print the template, and do not call AWS.")
    ] = False,
    is_removing: Annotated[
        bool, typer.Option("--remove", help="Delete the stack, but not its buckets and models.")
    ] = False,
    region: Annotated[
        str | None, typer.Option(help="For --remove. Default: the image's, else the profile's.")
    ] = None,
) -> None:
    """Set up AWS. This creates or updates the stack, and then runs `doctor`."""
    if is_removing and is_printing:
        raise InvalidJobError("--remove excludes --print-template")
    if assignments and not job:
        raise InvalidJobError("--set requires --job")
    if image is None and not is_removing:
        raise InvalidJobError("--image is required: docs/guides/aws.md shows how to build it")
    if image is not None:
        settings = {
            "log_locations": logs,
            "score_locations": scores,
            "kms_key_arns": kms_key,
            "glue_tables": glue_table,
            "allows_model_deletion": allows_model_deletion,
            "memory_sizes_mb": memory_mb,
            "lifetimes_seconds": lifetime_seconds,
            "architecture": architecture,
            "alarm_emails": alarm_email,
            "tags": dict(text.partition("=")[::2] for text in tag or ()),
            "permissions_boundary_arn": permissions_boundary,
            "bucket_kms_key_arn": bucket_kms_key,
        }
        values = {"image": image, "name": name, "bucket_count": bucket_count}
        values |= {key: value for key, value in settings.items() if value}
        deployment = convert_table(values, Deployment, "deploy")
        image_region = deployment.get_platform().store.region
        if region not in (None, image_region):
            raise InvalidJobError(f"--region is {region}, but the image is in {image_region}")
        region = image_region
    if is_removing:
        scatterfit.remove_deployment(name, region)
        print(f"removed stack {name}; its buckets and models remain", file=sys.stderr)
        return
    jobs = [load_job_template(path, parse_overrides(assignments)) for path in job or ()]
    if is_printing:
        _print_template(deployment, jobs)
    else:
        print(f"deploying stack {name} to {region}, which takes some minutes", file=sys.stderr)
        output = expand_local_path(output)
        platform = scatterfit.deploy(deployment, output, jobs)
        print(f"export {PLATFORM_VARIABLE}={shlex.quote(str(output.absolute()))}")
        _check_platform(platform, jobs)


def _check_platform(platform: PlatformConfig, jobs: list[Job]) -> None:
    """Run `doctor`. Standard output keeps only the line that a shell evaluates."""
    from scatterfit.service.api.diagnosis import doctor

    diagnoses = [doctor(job, platform=platform) for job in jobs] or [doctor(platform=platform)]
    with redirect_stdout(sys.stderr):
        for diagnosis in diagnoses:
            print_diagnosis(diagnosis)
    raise typer.Exit(0 if all(diagnosis.is_healthy for diagnosis in diagnoses) else 1)


def _print_template(deployment: Deployment, jobs: list[Job]) -> None:
    if jobs:
        from scatterfit.service.api.deployment import add_scheduled_jobs

        deployment = add_scheduled_jobs(deployment, jobs)
        print("note: a template has no jobs: use `scatterfit schedule` afterwards", file=sys.stderr)
    print(json.dumps(create_template(deployment), indent=2))
