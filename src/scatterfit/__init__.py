"""Train models on function workers that talk only to an object store."""

from importlib import import_module
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from scatterfit.config.job import Job as Job
    from scatterfit.config.job import load_job as load_job
    from scatterfit.errors import InvalidInputError as InvalidInputError
    from scatterfit.errors import InvalidJobError as InvalidJobError
    from scatterfit.errors import ScatterfitError as ScatterfitError
    from scatterfit.models.serving.exact_metrics import EvaluationResult as EvaluationResult
    from scatterfit.planner.plans import Plan as Plan
    from scatterfit.platforms.aws.operations import remove_deployment as remove_deployment
    from scatterfit.platforms.aws.settings import Deployment as Deployment
    from scatterfit.platforms.interface import Platform as Platform
    from scatterfit.service.api.deployment import deploy as deploy
    from scatterfit.service.api.diagnosis import doctor as doctor
    from scatterfit.service.api.planning import plan as plan
    from scatterfit.service.api.training import resume as resume
    from scatterfit.service.api.training import submit as submit
    from scatterfit.service.api.training import train as train
    from scatterfit.service.api.training import train_reference as train_reference
    from scatterfit.service.doctor.results import Diagnosis as Diagnosis
    from scatterfit.service.experiments.comparison import ComparisonResult as ComparisonResult
    from scatterfit.service.experiments.comparison import compare as compare
    from scatterfit.service.experiments.field_importance import ImportanceResult as ImportanceResult
    from scatterfit.service.experiments.field_importance import importance as importance
    from scatterfit.service.first_job.initialization import init as init
    from scatterfit.service.operations import cancel as cancel
    from scatterfit.service.operations import export as export
    from scatterfit.service.operations import get_logs as get_logs
    from scatterfit.service.operations import get_status as get_status
    from scatterfit.service.operations import iterate_versions as iterate_versions
    from scatterfit.service.operations import list_runs as list_runs
    from scatterfit.service.operations import prune as prune
    from scatterfit.service.operations import prune_all as prune_all
    from scatterfit.service.operations import verify as verify
    from scatterfit.service.report.page import write_report as write_report
    from scatterfit.service.runs.lifecycle import RunChanges as RunChanges
    from scatterfit.service.scheduling.operations import export_promoted as export_promoted
    from scatterfit.service.scheduling.operations import list_models as list_models
    from scatterfit.service.scheduling.operations import list_schedules as list_schedules
    from scatterfit.service.scheduling.operations import promote as promote
    from scatterfit.service.scheduling.operations import rollback as rollback
    from scatterfit.service.scheduling.operations import schedule as schedule
    from scatterfit.service.scheduling.operations import unschedule as unschedule
    from scatterfit.service.serving.evaluation import evaluate as evaluate
    from scatterfit.service.serving.loading import load_model as load_model
    from scatterfit.service.serving.scoring import score as score
    from scatterfit.service.serving.server import serve as serve
    from scatterfit.service.status import RunResult as RunResult
    from scatterfit.synthetic.logs import generate_logs as generate_logs
    from scatterfit.synthetic.retail_workload import RetailWorkload as RetailWorkload
    from scatterfit.synthetic.streams.workload import StreamWorkload as StreamWorkload
    from scatterfit.synthetic.wide.workload import WideWorkload as WideWorkload
    from scatterfit.synthetic.workload import Workload as Workload

# Every worker imports this package at its cold start, so the API loads on first use.
_NAMES_BY_MODULE = {
    "config.job": ["Job", "load_job"],
    "synthetic.logs": ["generate_logs"],
    "synthetic.retail_workload": ["RetailWorkload"],
    "synthetic.streams.workload": ["StreamWorkload"],
    "synthetic.wide.workload": ["WideWorkload"],
    "synthetic.workload": ["Workload"],
    "errors": ["InvalidInputError", "InvalidJobError", "ScatterfitError"],
    "models.serving.exact_metrics": ["EvaluationResult"],
    "service.serving.evaluation": ["evaluate"],
    "service.experiments.comparison": ["ComparisonResult", "compare"],
    "service.experiments.field_importance": ["ImportanceResult", "importance"],
    "service.serving.loading": ["load_model"],
    "service.serving.scoring": ["score"],
    "service.serving.server": ["serve"],
    "platforms.aws.operations": ["remove_deployment"],
    "service.api.deployment": ["deploy"],
    "platforms.aws.settings": ["Deployment"],
    "platforms.interface": ["Platform"],
    "service.runs.lifecycle": ["RunChanges"],
    "service.scheduling.operations": [
        "export_promoted",
        "list_models",
        "list_schedules",
        "promote",
        "rollback",
        "schedule",
        "unschedule",
    ],
    "service.operations": [
        "cancel",
        "export",
        "get_logs",
        "get_status",
        "iterate_versions",
        "list_runs",
        "prune",
        "prune_all",
        "verify",
    ],
    "service.api.diagnosis": ["doctor"],
    "service.doctor.results": ["Diagnosis"],
    "service.first_job.initialization": ["init"],
    "service.api.planning": ["plan"],
    "planner.plans": ["Plan"],
    "service.report.page": ["write_report"],
    "service.status": ["RunResult"],
    "service.api.training": ["resume", "submit", "train", "train_reference"],
}


def __getattr__(name: str) -> Any:
    for module, names in _NAMES_BY_MODULE.items():
        if name in names:
            return getattr(import_module(f"{__name__}.{module}"), name)
    raise AttributeError(f"module {__name__!r} has no attribute {name!r}")


def __dir__() -> list[str]:
    return sorted(name for names in _NAMES_BY_MODULE.values() for name in names)
