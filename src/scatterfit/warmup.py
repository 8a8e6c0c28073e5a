"""Compiles the Numba kernels into their disk cache: `python -m scatterfit.warmup`."""

from collections.abc import Callable
from functools import partial
from importlib.util import find_spec

from scatterfit.config.job import Job
from scatterfit.config.model import ModelConfig
from scatterfit.core.concurrency import get_core_count
from scatterfit.data import warmup
from scatterfit.models import factory
from scatterfit.models.tuning import search


def compile_kernels(job: Job) -> None:
    """Compile, or load from the cache, every kernel that a worker of `job` calls."""
    warmup.compile_kernels()
    factory.compile_kernels(job.model)


def _compile_all_kernels() -> None:
    """Numba compiles under a global lock, so each group of kernels gets a process."""
    from concurrent.futures import ProcessPoolExecutor

    from scatterfit.models.evaluation.open_holdout import compile_open_holdout_kernels
    from scatterfit.models.serving.request_predictor import compile_request_kernels
    from scatterfit.preparation.join.warmup import compile_join_kernels
    from scatterfit.preparation.lookups.warmup import compile_lookup_kernels

    types = ["deepfm", "fm", "linear", *["dcn"] * bool(find_spec("torch"))]
    models = [*(ModelConfig(type=name) for name in types), ModelConfig(rank=1)]
    models.append(ModelConfig(type="deepfm", rank=1))
    groups: list[Callable[[], None]] = [
        warmup.compile_other_kernels,
        *(partial(factory.compile_kernels, model) for model in models),
        warmup.compile_kernels,
        compile_join_kernels,
        compile_open_holdout_kernels,
        compile_lookup_kernels,
        compile_request_kernels,
        search.compile_kernels,
    ]
    with ProcessPoolExecutor(min(get_core_count(), len(groups))) as executor:
        for future in list(map(executor.submit, groups)):
            future.result()


if __name__ == "__main__":
    _compile_all_kernels()
