"""Compiles the Numba kernels into their disk cache: `python -m scatterfit.warmup`."""

from importlib.util import find_spec

from scatterfit.config.data import DataConfig
from scatterfit.config.job import Job
from scatterfit.config.model import ModelConfig
from scatterfit.data import warmup
from scatterfit.models import factory
from scatterfit.models.tuning import search


def compile_kernels(job: Job) -> None:
    """Compile, or load from the cache, every kernel that a worker of `job` calls."""
    warmup.compile_kernels()
    factory.compile_kernels(job.model)


if __name__ == "__main__":
    warmup.compile_other_kernels()
    search.compile_kernels()
    optional_models = [ModelConfig(type="dcn")] if find_spec("torch") else []
    models = [ModelConfig(type=name) for name in ("fm", "linear", "deepfm")]
    for model in (*models, ModelConfig(rank=1), *optional_models):
        compile_kernels(Job(data=DataConfig(train=()), model=model))
