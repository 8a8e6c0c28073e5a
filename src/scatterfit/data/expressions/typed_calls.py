"""Evaluates expressions before inspection has chosen the types of their columns."""

from collections.abc import Callable
from typing import TypeVar

from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.data.features.columns import ExpressionError

Result = TypeVar("Result")


def call_with_types(function: Callable[[DataConfig], Result], config: DataConfig) -> Result:
    """Call `function` again whenever its rows suggest other types for the expressions."""
    failures: list[ExpressionError] = []
    while True:
        try:
            return function(config)
        except ExpressionError as error:
            from scatterfit.data.expressions.inference import revise_types

            failures.append(error)
            config = replace(config, features=revise_types(config, None, failures, function))
