"""Chooses the types with which each expression reads its columns.

A declared type stays. Text has the type that DuckDB detects in the samples, and another one only
in an expression that fails with it.
"""

from collections.abc import Mapping
from functools import reduce
from itertools import islice, product

import duckdb
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.config.features import FeatureSpec, InputType
from scatterfit.config.sql.program import Step, list_input_names, list_steps
from scatterfit.config.sql.syntax import rewrite_for_version_2
from scatterfit.data.arrow.columns import STRING_TYPES
from scatterfit.data.arrow.expressions.conversion import (
    decode_strings,
    get_value_type,
    resolve_column_type,
)
from scatterfit.data.arrow.expressions.detection import NULL_TYPE, Origin, detect_type
from scatterfit.data.arrow.expressions.evaluation import Evaluator
from scatterfit.data.arrow.expressions.queries import TypedArray, run_query, unify_types
from scatterfit.data.arrow.lists import is_list_type
from scatterfit.data.features.columns import ExpressionError, get_features
from scatterfit.data.schema import list_job_steps

MAX_TRIAL_COUNT = 256
"""The combinations of types that are tried for one expression."""

_INSTANT = "TIMESTAMP WITH TIME ZONE"
_ALTERNATIVE_TYPES = ("VARCHAR", "BIGINT", "BOOLEAN", _INSTANT)


def infer_types(
    features: FeatureSpec,
    config: DataConfig,
    base: DataConfig | None,
    failures: list[ExpressionError],
) -> FeatureSpec:
    """Return `features` with types that hold the samples of `failures`, and with which the
    expressions succeed on them if there are any such types."""
    steps = list_job_steps(config, has_label=True)
    column_types: dict[str, str] = {}
    candidates = {}
    for name in list_input_names(steps):
        samples = [failure.sample[name] for failure in failures]
        column_types[name] = reduce(unify_types, (detect_type(*sample) for sample in samples))
        if name in config.column_types:
            declared = resolve_column_type(config.column_types[name])
            candidates[name] = [
                replace(declared, name=declared.name.replace("TIMESTAMP", _INSTANT))
            ]
        else:
            candidates[name] = _list_candidates(column_types[name], samples)
    features = replace(features, column_types=column_types, expression_types={})
    for count, step in enumerate(steps, 1):
        trials = [
            replace(features, expression_types=features.expression_types | {step.key: types})
            for types in _list_choices(step, candidates, base)
        ]
        needed = list_steps(config, filter(None, [step.name]), has_filter=True)
        needed = [other for other in steps[:count] if other in needed]
        valid_trials = (trial for trial in trials if _is_valid(needed, trial, failures))
        features = next(valid_trials, trials[0]) if len(trials) > 1 else trials[0]
    return features


def _list_choices(
    step: Step, candidates: Mapping[str, list[InputType]], base: DataConfig | None
) -> list[dict[str, InputType]]:
    """Return the types to try for the inputs of `step`, the preferred ones first."""
    names = step.direct_input_names
    combinations = islice(product(*(candidates[name] for name in names)), MAX_TRIAL_COUNT)
    choices = [dict(zip(names, types, strict=True)) for types in combinations]
    if base is None or step not in list_job_steps(base, has_label=True):
        return choices
    # A warm start continues an expression that only the rules of feature version 2 accept, or in
    # which they give AT TIME ZONE another meaning.
    base_types = get_features(base).get_input_types(step.key, step.input_names)
    if not any(input_type.is_version_2 for input_type in base_types.values()):
        return choices
    sql = step.expression.sql
    return [*choices, base_types] if rewrite_for_version_2(sql) == sql else [base_types, *choices]


def _is_valid(steps: list[Step], features: FeatureSpec, failures: list[ExpressionError]) -> bool:
    evaluator = Evaluator(steps, replace(features, is_provisional=False), "", {}, ())
    try:
        for failure in failures:
            arrays = {name: array for name, (array, _) in failure.sample.items()}
            for _ in evaluator.evaluate_rows(
                arrays, range(max(map(len, arrays.values()), default=1))
            ):
                pass
    except ExpressionError:
        return False
    return True


def _list_candidates(type_name: str, samples: list[tuple[pa.Array, Origin]]) -> list[InputType]:
    """Return the types to try for a column whose samples have the type `type_name`."""
    origins = {origin for array, origin in samples if not pa.types.is_null(array.type)}
    arrays = [] if "BLOB" in type_name else [array for array, _ in samples]
    strings = [texts for array in arrays if (texts := _get_strings(array)) is not None]
    names = [type_name.replace(NULL_TYPE, "VARCHAR")]
    if origins != {"declared"} or NULL_TYPE in type_name:
        suffix = "[]" * type_name.count("[]")
        names += [name + suffix for name in _ALTERNATIVE_TYPES]
        names += [f"{name}[]" for name in _ALTERNATIVE_TYPES if type_name == NULL_TYPE]
        if "json" in origins:
            names += [name + suffix for name in _detect_object_types(strings)]
    # Reading these strings as numbers changes them.
    pattern = r"^(\+\d+|0\d+|\d+\.\d*|-?\d{19,})$"
    is_verbatim = any(pc.match_substring_regex(texts, pattern).true_count for texts in strings)
    return [
        InputType(name, origins == {"text"}, is_verbatim and name.startswith("VARCHAR"))
        for name in dict.fromkeys(names)
    ]


def _get_strings(array: pa.Array) -> pa.Array | None:
    """Return the strings of a column of strings, or of lists of them."""
    while is_list_type(array.type):
        array = array.flatten()
    return decode_strings(array) if get_value_type(array) in STRING_TYPES else None


def _detect_object_types(strings: list[pa.Array]) -> list[str]:
    """Return the struct type of strings that are JSON objects."""
    try:
        argument = [TypedArray(pa.concat_arrays(strings or [pa.nulls(0, pa.string())]))]
        structure = run_query("json_group_structure(c0::JSON)", argument, 0).array[0].as_py()
        literal = str(structure).replace('"UBIGINT"', '"BIGINT"').replace("'", "''")
        name = run_query(f"from_json('{{}}', '{literal}')", [], 1).type_name
    except duckdb.Error:
        return []
    return [name.replace(NULL_TYPE, "VARCHAR")] if name and name.startswith("STRUCT") else []
