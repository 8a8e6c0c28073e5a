"""Every import path that the documentation of release 0.1.0 shows."""

import importlib.util
import pkgutil

import pytest

DOCUMENTED_NAMES = {
    "scatterfit": [
        "Deployment",
        "InvalidInputError",
        "InvalidJobError",
        "Job",
        "Plan",
        "RunChanges",
        "RunResult",
        "ScatterfitError",
        "Workload",
        "cancel",
        "deploy",
        "export",
        "export_promoted",
        "generate_logs",
        "get_logs",
        "get_status",
        "iterate_versions",
        "list_models",
        "list_runs",
        "list_schedules",
        "load_job",
        "load_model",
        "plan",
        "prune",
        "prune_all",
        "remove_deployment",
        "resume",
        "schedule",
        "submit",
        "train",
        "train_reference",
        "unschedule",
        "verify",
        "write_report",
    ],
    "scatterfit.config.job": ["Job"],
    "scatterfit.data.synthetic": [
        "Workload",
        "compute_true_probabilities",
        "generate_logs",
        "generate_text",
    ],
    "scatterfit.emulator.auth": ["generate_credentials"],
    "scatterfit.emulator.client": ["get_run_usage"],
    "scatterfit.emulator.launcher": ["open_local_emulator"],
    "scatterfit.emulator.store": ["fetch_store_report", "link_file", "start_store_server"],
    "scatterfit.emulator.store.history": ["read_writes"],
    "scatterfit.protocol.reports": ["read_reports"],
    "scatterfit.service.handler": ["handle_event"],
    "scatterfit.service.operations": ["operate_on_run"],
    "scatterfit.service.report.steps": ["compute_step_table", "format_step_table"],
    "scatterfit.storage.interface": ["Location"],
}


@pytest.mark.parametrize("module", DOCUMENTED_NAMES)
def test_documented_names_can_be_imported(module):
    for name in DOCUMENTED_NAMES[module]:
        assert callable(pkgutil.resolve_name(f"{module}:{name}"))


def test_documented_warmup_command_exists():
    assert importlib.util.find_spec("scatterfit.warmup") is not None
