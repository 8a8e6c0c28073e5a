import pytest

from scatterfit.config.job import load_job
from scatterfit.core.rows import InputSummary
from scatterfit.errors import InvalidJobError, ModelError, WorkerImageError
from scatterfit.models.families.pytorch.user_code import import_builder
from scatterfit.models.interface.defaults import resolve_model


def test_reused_process_imports_the_current_code_of_each_directory(tmp_path):
    for name, value in (("first", 1), ("second", 2), ("second", 333)):
        (package := tmp_path / name / "job_package").mkdir(parents=True, exist_ok=True)
        (package / "values.py").write_text(f"VALUE = {value}")
        source = "from job_package.values import VALUE\nbuild = lambda: VALUE"
        (package.parent / "job_module.py").write_text(source)
        assert import_builder("job_module:build", str(package.parent))() == value


@pytest.mark.parametrize(
    ("source", "message"),
    [("1 / 0", r"(?s)broken_module.py.*ZeroDivisionError"), ("def", "SyntaxError"), ("", "build")],
)
def test_import_error_is_a_model_error(tmp_path, source, message):
    (tmp_path / "broken_module.py").write_text(source)
    with pytest.raises(ModelError, match=message):
        import_builder("broken_module:build", str(tmp_path))


def test_missing_module_is_not_a_final_error(tmp_path):
    (tmp_path / "incomplete_module.py").write_text("import absent_dependency")
    with pytest.raises(WorkerImageError, match="absent_dependency"):
        import_builder("incomplete_module:build", str(tmp_path))


@pytest.mark.parametrize(
    ("model", "message"),
    [
        ({"type": "torch"}, "requires builder"),
        ({"builder": "a:b"}, "model.builder requires model.type 'torch'"),
        ({"type": "torch", "builder": "model.py"}, "model.builder"),
        ({"type": "torch", "builder": "a:b", "arguments": {"x": float("inf")}}, "finite"),
        ({"type": "dcn", "task": "regression"}, "model.task requires model.type 'torch'"),
        ({"arguments": {"x": 1}}, "arguments require"),
        ({"type": "dcn", "arguments": {"depth": 1}}, "unknown key `depth`"),
        ({"type": "dcn", "parameter_count": 7}, "requires 8 to"),
    ],
)
def test_invalid_model_table_is_refused(model, message):
    summary = InputSummary(field_count=2, numeric_count=0, row_count=2, positive_rate=0.5)
    with pytest.raises(InvalidJobError, match=message):
        job = load_job({"data": {"train": "logs"}, "model": model})
        resolve_model(job.model, job.training, summary)
