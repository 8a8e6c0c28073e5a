"""Chooses the types with which each expression reads its columns.

A declared type stays. Text has the type that DuckDB detects in the samples, and another one only
in an expression that fails with it. `readings.py` refuses a comparison that depends on that choice.
In a warm start, a feature keeps the types of the base, because they decide its values.
"""

import math
import operator
import re
from collections.abc import Callable, Collection, Mapping
from functools import partial, reduce
from itertools import chain, islice, product
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.config.features import FeatureSpec, InputType, TimeString
from scatterfit.config.sql.analysis import list_comparisons, mentions_name
from scatterfit.config.sql.members import MemberRead
from scatterfit.config.sql.orderings import has_comparisons, list_orderings
from scatterfit.config.sql.program import Step, list_input_names, list_steps
from scatterfit.config.sql.syntax import rewrite_for_version_2
from scatterfit.data.arrow.lists import is_list_type
from scatterfit.data.arrow.row_hashing import RowFailure
from scatterfit.data.expressions.comparisons import (
    is_invalid_for_numbers,
    is_invalid_for_times,
    list_column_comparisons,
)
from scatterfit.data.expressions.conversion import convert_column, resolve_column_type
from scatterfit.data.expressions.detection import (
    NULL_TYPE,
    TEXT_ORIGINS,
    TIME_PATTERNS,
    Origin,
    convert_structure,
    detect_implied_type,
    detect_structure,
    detect_time_strings,
    detect_type,
    flatten_strings,
    has_implied_numbers,
    list_structures,
    parse_objects,
)
from scatterfit.data.expressions.empty_columns import (
    bind_type,
    list_digit_columns,
    list_float_columns,
    rank_empty_types,
    widen_empty_integers,
)
from scatterfit.data.expressions.evaluation import EvaluatedRows, Evaluator
from scatterfit.data.expressions.member_types import inherit_members, trace_member_reads
from scatterfit.data.expressions.queries import run_query, unify_types
from scatterfit.data.expressions.readings import trace_orderings
from scatterfit.data.expressions.time_strings import ISO_FORMAT
from scatterfit.data.features.columns import ExpressionError, get_features
from scatterfit.data.schema import list_job_steps
from scatterfit.errors import InvalidInputError

MAX_TRIAL_COUNT = 256
"""The combinations of types that are tried for one expression."""
MAX_SURVEY_COUNT = 16
"""Objects whose keys are data have new members in every batch."""
COMPARED_ROW_COUNT = 64
"""The rows of a sample on which other types must give a feature the values of the base."""

Sample = Mapping[str, tuple[pa.Array, Origin]]

_INSTANT = "TIMESTAMP WITH TIME ZONE"
_WIDTH = re.compile(r"\bU?(TINY|SMALL|BIG|HUGE)?INT(EGER)?\b|(?<=DECIMAL\()\d+")
_JSON_OPERATION = re.compile("json|->", re.IGNORECASE)
_NUMBER_TYPE = re.compile(r"\w*INT(EGER)?|DECIMAL\(\d+,\d+\)|FLOAT|DOUBLE")
_NUMBER_TYPES = ("BIGINT", "HUGEINT", "DOUBLE")
_ALTERNATIVE_TYPES = ("VARCHAR", "BIGINT", "BOOLEAN", _INSTANT)


def revise_types(
    config: DataConfig,
    base: DataConfig | None,
    failures: list[ExpressionError],
    read_sample: Callable[[DataConfig], object],
) -> FeatureSpec:
    """Return other types than those with which `config` has raised the last of `failures`.

    If these rows suggest none, `read_sample` surveys the remaining ones, and those with other
    types are added to `failures`. Raises the last failure if that does not help either.
    """
    error = failures[-1]
    features = get_features(config)
    revised = infer_types(features, config, base, failures)
    for _ in range(MAX_SURVEY_COUNT if features.is_provisional and revised.column_types else 0):
        if revised != features:
            break
        structures = _detect_structures(failures)
        survey = replace(revised, expression_types={}, object_structures=structures)
        try:
            read_sample(replace(config, features=survey))
            break
        except ExpressionError as failure:
            failures.append(failure)
            revised = infer_types(features, config, base, failures)
        except InvalidInputError:  # The expression has failed before this row or file.
            break
    if revised == features:
        raise error
    return revised


def infer_types(
    features: FeatureSpec,
    config: DataConfig,
    base: DataConfig | None,
    failures: list[ExpressionError],
) -> FeatureSpec:
    """Return `features` with types that hold the samples of `failures`, and with which the
    expressions succeed on them if there are any such types."""
    steps = list_job_steps(config, has_label=True)
    infer_steps = partial(_infer_step_types, features, config, base, failures)
    inferred = infer_steps()
    struct_inputs = _list_text_objects(steps, inferred)
    if struct_inputs and not _has_valid_samples(steps, inferred, failures):
        with_structs = infer_steps(struct_inputs=struct_inputs)
        if _has_valid_samples(steps, with_structs, failures):
            inferred, infer_steps = with_structs, partial(infer_steps, struct_inputs=struct_inputs)
    if base is None:
        return inferred
    base_steps = list_job_steps(base, has_label=False)
    names = {step.name for step in base_steps if step in steps} & {*base.list_feature_columns()}
    inherited_steps = list_steps(config, sorted(filter(None, names)), has_filter=False)

    def keeps_values(other: FeatureSpec, differ: Callable[[object, object], bool]) -> bool:
        old, new = (_compute_values(inherited_steps, s, failures, names) for s in (inferred, other))
        return len(new) >= len(old) and not any(map(differ, old, new))

    if open_keys := _list_text_orderings(base, config.column_types):
        retyped = infer_steps(open_keys)
        inferred = retyped if keeps_values(retyped, _has_other_text) else inferred
        open_keys = open_keys if inferred is retyped else set()
    new_sql = " ".join(step.expression.sql for step in steps if step not in base_steps)
    if new_sql and inferred.object_structures and not _has_valid_samples(steps, inferred, failures):
        extended = infer_steps(open_keys, new_sql)
        if _has_valid_samples(steps, extended, failures) and keeps_values(extended, operator.ne):
            return extended
    return inferred


def _list_text_objects(steps: list[Step], features: FeatureSpec) -> set[tuple[str, str]]:
    """Return (`Step.key`, column) for the strings of which a later step may select a member."""
    return {
        (step.key, name)
        for step in steps
        for name, input_type in features.expression_types[step.key].items()
        if input_type.name.startswith("VARCHAR")
        and any(r.path and r.column_index is None for r in trace_member_reads(step, name, steps))
    }


def _list_text_orderings(base: DataConfig, typed_names: Collection[str]) -> set[str]:
    """Return the keys of the steps with which `base` orders numbers as strings beside an empty
    column, as earlier releases did."""
    features, steps = get_features(base), list_job_steps(base, has_label=False)
    return {
        other.key
        for step in steps
        if any(NULL_TYPE in features.column_types.get(name, "") for name in step.input_names)
        and trace_orderings(step, steps, features, typed_names)
        for other in list_steps(base, [str(step.name)], has_filter=False)
    }


def _has_valid_samples(
    steps: list[Step], features: FeatureSpec, failures: list[ExpressionError]
) -> bool:
    return all(_evaluate_sample(steps, features, f.sample, _list_rows(f.sample)) for f in failures)


def _compute_values(
    steps: list[Step],
    features: FeatureSpec,
    failures: list[ExpressionError],
    names: Collection[str | None],
) -> list[list[object]]:
    """Return the values of the derived columns `names` for each sample on which `steps` succeed."""
    samples = (failure.sample for failure in failures)
    slices = (rows for s in samples for rows in _evaluate_sample(steps, features, s, _list_rows(s)))
    columns = [step.name for step in steps if step.name and step.name in names]
    return [rows.arrays[name].to_pylist() for rows in slices for name in columns]


def _infer_step_types(
    features: FeatureSpec,
    config: DataConfig,
    base: DataConfig | None,
    failures: list[ExpressionError],
    open_keys: Collection[str] = (),
    new_sql: str = "",
    struct_inputs: Collection[tuple[str, str]] = (),
) -> FeatureSpec:
    """The steps of `open_keys` inherit no types from `base`. An inherited struct gains the members
    that `new_sql` names. Each (`Step.key`, column) of `struct_inputs` prefers a struct."""
    steps = list_job_steps(config, has_label=True)
    column_types: dict[str, str] = {}
    candidates: dict[str, list[InputType]] = {}
    step_candidates = {}
    sql = " ".join(step.expression.sql for step in steps)
    structures = _detect_structures(failures)
    objects = {
        name: parse_objects([failure.sample[name][0] for failure in failures])
        for name, structure in structures.items()
        if structure
    }
    times = {name: detect_time_strings(values or []) for name, values in objects.items()}
    for name in list_input_names(steps):
        samples = [failure.sample[name] for failure in failures]
        column_types[name] = reduce(unify_types, (detect_type(*sample) for sample in samples))
        if name in config.column_types:
            declared = resolve_column_type(config.column_types[name])
            candidates[name] = [
                replace(declared, name=declared.name.replace("TIMESTAMP", _INSTANT))
            ]
        else:
            structure = structures.get(name, "")
            kind = column_types[name].rstrip("[]").replace(NULL_TYPE, _INSTANT)
            if kind in TIME_PATTERNS and any(times.values()):  # A member may be compared with it.
                times[name] = (TimeString((), kind),)
            for step in (step for step in steps if name in step.direct_input_names):
                if structure or name not in candidates:
                    reads = list(trace_member_reads(step, name, steps))
                    candidates[name] = [
                        replace(
                            other, time_strings=_select_time_strings(other, times.get(name, ()))
                        )
                        for other in _list_candidates(
                            column_types[name], samples, structure, objects.get(name), sql, reads
                        )
                    ]
                step_candidates[step.key, name] = candidates[name]
    features = replace(features, column_types=column_types, expression_types={})
    empty_names = {n for n, kind in column_types.items() if kind.rstrip("[]") == NULL_TYPE}
    empty_names -= config.column_types.keys()
    for count, step in enumerate(steps, 1):
        options = {
            name: _rank_string_type(
                step_candidates.get((step.key, name), candidates[name]), name, step, failures
            )
            for name in step.direct_input_names
        }
        for name in (name for name in options if (step.key, name) in struct_inputs):
            options[name] = sorted(options[name], key=lambda t: not t.name.startswith("STRUCT"))
        if empty_names.intersection(options):
            derived_types = _bind_derived_types(steps[: count - 1], features)
            is_exact = _has_large_integers(step, column_types, failures)
            float_names = set() if is_exact else list_float_columns(steps, config)[step.key]
            options |= rank_empty_types(step, options, empty_names, derived_types, float_names)
            digit_names = list_digit_columns(steps, config)[step.key]
            options |= widen_empty_integers(step, options, empty_names, derived_types, digit_names)
        if base and _has_one_reading(step, base):
            options = {k: [replace(t, implied_name="") for t in v] for k, v in options.items()}
        if base and step in list_job_steps(base, has_label=False):
            options = {k: _keep_string_members(v, k, step, base) for k, v in options.items()}
            options = {k: _keep_time_strings(v, k, step, base) for k, v in options.items()}
        ancestor = None if step.key in open_keys else base
        inherited = _inherit_types(step, options, empty_names, config, ancestor, new_sql)
        trials = [
            replace(features, expression_types=features.expression_types | {step.key: types})
            for types in [*filter(None, [inherited]), *_list_choices(step, options, base)]
        ]
        needed = list_steps(config, filter(None, [step.name]), has_filter=True)
        needed = [other for other in steps[:count] if other in needed]
        features = _select_trial(needed, trials, failures) if len(trials) > 1 else trials[0]
        if inherited and features != trials[0]:
            _check_equal_values(needed, trials[0], features, failures)
        if not inherited:
            features = _restore_floats(needed, features, failures, options, structures)
        features = _adopt_json_lists(needed, features, failures, structures, config.column_types)
    struct_names = {
        name
        for types in features.expression_types.values()
        for name, input_type in types.items()
        if input_type.name.startswith("STRUCT")
    }
    structures = {name: text for name, text in structures.items() if text and name in struct_names}
    features = replace(features, object_structures=structures)
    return _widen_types(steps, features, failures, config.column_types) if base else features


def _bind_derived_types(steps: list[Step], features: FeatureSpec) -> dict[str, str | None]:
    """Return the type of each derived column of `steps`."""
    derived_types: dict[str, str | None] = {}
    for step in (step for step in steps if step.name):
        types = features.expression_types[step.key]
        columns = zip(step.expression.column_names, step.derived_names, strict=True)
        names = [derived_types[other] if other else types[name].name for name, other in columns]
        derived_types[str(step.name)] = bind_type(step.expression.sql, names)
    return derived_types


def _has_large_integers(
    step: Step, column_types: Mapping[str, str], failures: list[ExpressionError]
) -> bool:
    """Return whether `step` depends on a sampled integer that a DOUBLE may round."""
    names = [name for name in step.input_names if column_types[name].endswith("INT")]
    arrays = (failure.sample[name][0] for failure in failures for name in names)
    arguments = (convert_column(array, InputType("HUGEINT")) for array in arrays)
    sql = f"abs(c0) > {2**53}"
    return any(run_query(sql, [values], len(values.array)).array.true_count for values in arguments)


def _restore_floats(
    steps: list[Step],
    features: FeatureSpec,
    failures: list[ExpressionError],
    options: Mapping[str, list[InputType]],
    structures: Mapping[str, str],
) -> FeatureSpec:
    """If the last of `steps` reads floats as strings, try DOUBLE for its members without values."""
    types = features.expression_types[steps[-1].key]
    floats = {
        name: first
        for name, (first, *_) in options.items()
        if (first.name, types[name].name) == ("DOUBLE", "VARCHAR")
    }
    structs = {
        name: max(options[name], key=lambda option: option.name.count("DOUBLE"))
        for name, input_type in types.items()
        if input_type.name.startswith("STRUCT") and NULL_TYPE in structures.get(name, "")
    }
    if not floats or not structs:
        return features
    changed = features.expression_types | {steps[-1].key: types | floats | structs}
    return _select_trial(steps, [replace(features, expression_types=changed), features], failures)


def _adopt_json_lists(
    steps: list[Step],
    features: FeatureSpec,
    failures: list[ExpressionError],
    structures: Mapping[str, str],
    fixed_names: Collection[str],
) -> FeatureSpec:
    """Let the JSON functions in the last of `steps` read an array of objects as `JSON[]`.

    They would take the objects in a `VARCHAR[]` for strings, which have no members.
    """
    step = steps[-1]
    if not _JSON_OPERATION.search(step.expression.sql):
        return features
    types = features.expression_types[step.key]
    json_types = {
        name: replace(input_type, name=input_type.name.replace("VARCHAR", "JSON"))
        for name, input_type in types.items()
        if input_type.name.startswith("VARCHAR[]")
        and structures.get(name)
        and name not in fixed_names
        and any(_has_unquoted_values(*failure.sample[name]) for failure in failures)
    }
    changed = features.expression_types | {step.key: types | json_types}
    trial = replace(features, expression_types=changed)
    return _select_trial(steps, [trial, features], failures) if json_types else features


def _has_unquoted_values(array: pa.Array, origin: Origin) -> bool:
    """The decoder of JSON lines uses `pa.string()` if all values are JSON strings."""
    while is_list_type(array.type):
        array = array.flatten()
    return origin == "json" and array.type == pa.large_string()


def _widen_types(
    steps: list[Step],
    features: FeatureSpec,
    failures: list[ExpressionError],
    fixed_names: Collection[str],
) -> FeatureSpec:
    """Replace inherited types by wider declared ones, if no sampled derived value changes."""

    def compute_values(spec: FeatureSpec) -> list[list[object]]:
        return _compute_values(steps, spec, failures, [step.name for step in steps])

    for step, name in ((s, name) for s in steps if s.name for name in s.direct_input_names):
        types = features.expression_types[step.key]
        declared = features.column_types[name]
        samples = (failure.sample[name] for failure in failures)
        if (
            types[name].name in (declared, "FLOAT")  # An equal DOUBLE can have another hash.
            or name in fixed_names
            or not all(map(_NUMBER_TYPE.fullmatch, (types[name].name, declared)))
            or not all(origin == "declared" and len(a) > a.null_count for a, origin in samples)
            or unify_types(types[name].name, declared) != declared
        ):
            continue
        widened = {step.key: types | {name: replace(types[name], name=declared)}}
        trial = replace(features, expression_types=features.expression_types | widened)
        if any(values := compute_values(features)) and values == compute_values(trial):
            features = trial
    return features


def _rank_string_type(
    candidates: list[InputType],
    name: str,
    step: Step,
    failures: list[ExpressionError],
) -> list[InputType]:
    """Return the `candidates` of numbers or times with VARCHAR removed, first or unchanged."""
    detected, *others = candidates
    is_time = detected.name in ("DATE", "TIMESTAMP", _INSTANT)
    if not others or not (is_time or detected.name in _NUMBER_TYPES):
        return candidates
    comparisons = list_column_comparisons(step.expression, name)
    # Any comparison of strings succeeds, so it would turn a failed cast into wrong rows.
    if any(map(is_invalid_for_times if is_time else is_invalid_for_numbers, comparisons)):
        return [candidate for candidate in candidates if candidate.name != "VARCHAR"]
    # As in DuckDB, the partition `2.10` is a string. But a cast to an integer operand would round.
    samples = (failure.sample[name] for failure in failures)
    is_partition = any(origin == "partition" and a.type != pa.null() for a, origin in samples)
    if is_partition and detected.name == "DOUBLE" and all(other.strings for other in comparisons):
        return sorted(candidates, key=lambda candidate: candidate.name != "VARCHAR")
    return candidates


def _has_one_reading(step: Step, base: DataConfig) -> bool:
    """Return whether `base` has computed `step` for a feature without comparing two readings."""
    types = get_features(base).get_input_types(step.key, step.input_names).values()
    is_feature = step in list_job_steps(base, has_label=False)
    return is_feature and not any(input_type.implied_name for input_type in types)


def _keep_string_members(
    candidates: list[InputType], name: str, step: Step, base: DataConfig
) -> list[InputType]:
    """Return the `candidates` of the JSON objects `name` with the string members of `base`."""
    features = get_features(base)
    base_name = features.get_input_types(step.key, step.input_names)[name].name
    if not base_name.startswith("STRUCT") or not candidates[0].name.startswith("VARCHAR"):
        return candidates
    structure = features.object_structures.get(name, "")
    return [
        replace(other, name=inherit_members(base_name, other.name, structure, keeps_all=False))
        if other.name.startswith("STRUCT")
        else other
        for other in candidates
    ]


def _select_time_strings(
    input_type: InputType, times: tuple[TimeString, ...]
) -> tuple[TimeString, ...]:
    """Return those of `times` that a column of `input_type` may contain."""
    return tuple(t for t in times if input_type.name.startswith("STRUCT" if t.path else "VARCHAR"))


def _keep_time_strings(
    candidates: list[InputType], name: str, step: Step, base: DataConfig
) -> list[InputType]:
    """Return `candidates` with the times of `base`, and others that its features cannot compare."""
    base_type = get_features(base).get_input_types(step.key, step.input_names).get(name)
    kept = base_type.time_strings if base_type else ()
    readers = [s for s in list_job_steps(base, has_label=False) if name in s.input_names]
    is_compared = any(has_comparisons(reader.expression.sql) for reader in readers)
    sql = " ".join(reader.expression.sql for reader in readers)
    kept_paths = {time.path for time in kept}

    def is_added(time: TimeString) -> bool:
        is_read = all(mentions_name(sql, key) for key in time.path)
        return time.path not in kept_paths and not (is_compared and is_read)

    return [
        replace(c, time_strings=(*_select_time_strings(c, kept), *filter(is_added, c.time_strings)))
        for c in candidates
    ]


def _inherit_types(
    step: Step,
    options: Mapping[str, list[InputType]],
    empty_names: Collection[str],
    config: DataConfig,
    base: DataConfig | None,
    new_sql: str,
) -> dict[str, InputType]:
    """Return the types with which `base` has computed `step` for a feature, or else none."""
    if base is None or step not in list_job_steps(base, has_label=False):
        return {}
    features = get_features(base)
    base_types = features.get_input_types(step.key, step.input_names)
    if any(input_type.is_version_2 for input_type in base_types.values()):
        return {}
    types = {}
    for name, candidates in options.items():
        sampled = features.column_types[name]
        is_open = name in config.column_types or (NULL_TYPE in sampled and name not in empty_names)
        # The width of a number changes no value, and rows outside the sample may need it.
        type_names = candidates[0].name, base_types[name].name
        if len({_WIDTH.sub("", type_name) for type_name in type_names}) == 1:
            is_open |= unify_types(*type_names) != base_types[name].name
        matches = (other for other in candidates if is_open or other.name == base_types[name].name)
        types[name] = next(matches, base_types[name])
        structure = features.object_structures.get(name, "")
        struct = next((other for other in candidates if other.name.startswith("STRUCT")), None)
        has_open_members = NULL_TYPE in structure or new_sql
        if struct and has_open_members and base_types[name].name.startswith("STRUCT"):
            merged = inherit_members(base_types[name].name, struct.name, structure, True, new_sql)
            if merged != base_types[name].name:
                types[name] = replace(struct, name=merged)
    return types


def _list_choices(
    step: Step, options: Mapping[str, list[InputType]], base: DataConfig | None
) -> list[dict[str, InputType]]:
    """Return the types to try for the inputs of `step`, the preferred ones first."""
    # A subscript needs a struct, which is among the last candidates of each object.
    structs = [
        [t for t in types if t.name.startswith("STRUCT")] or types[:1] for types in options.values()
    ]
    mixed = ([*dict.fromkeys([a[0], *b])] for a, b in zip(options.values(), structs, strict=True))
    products = (product(*options.values()), product(*mixed), product(*structs))
    combinations = dict.fromkeys(chain(*(islice(items, MAX_TRIAL_COUNT) for items in products)))
    choices = [dict(zip(options, types, strict=True)) for types in combinations]
    # If a number is ordered against digits in a string, the string is converted.
    indices = {c.column_index for c in list_comparisons(step.expression.sql) if c.is_ordering}
    indices.update(*(other.column_indices for other in list_orderings(step.expression.sql)))
    names = {step.expression.column_names[index] for index in indices}.intersection(options)
    ordered_names = [name for name in names if options[name][0].name in _NUMBER_TYPES]
    choices.sort(key=lambda types: sum(types[name].name == "VARCHAR" for name in ordered_names))
    if base is None or step not in list_job_steps(base, has_label=True):
        return choices
    # A warm start continues an expression that only the rules of feature version 2 accept, or in
    # which they give AT TIME ZONE another meaning.
    base_types = get_features(base).get_input_types(step.key, step.input_names)
    if not any(input_type.is_version_2 for input_type in base_types.values()):
        return choices
    sql = step.expression.sql
    return [*choices, base_types] if rewrite_for_version_2(sql) == sql else [base_types, *choices]


def _select_trial(
    steps: list[Step], trials: list[FeatureSpec], failures: list[ExpressionError]
) -> FeatureSpec:
    """Return the first of `trials` with which `steps` succeed on the most sampled rows.

    Types with which half of the rows are malformed do not count. If all fail, a trial that has
    found two notations of times has the most useful error.
    """
    row_count = sum(len(_list_rows(failure.sample)) for failure in failures)
    malformed_counts = []
    notation_trials = []
    for trial in trials:
        count = 0.0
        errors: list[str] = []
        for sample in (failure.sample for failure in failures):
            if not (slices := _evaluate_sample(steps, trial, sample, _list_rows(sample), errors)):
                count = math.inf
                notation_trials += [trial] * (ISO_FORMAT in errors[0])
                break
            count += sum(len(failure.rows) for rows in slices for failure in rows.failures)
        if not count:
            return trial
        malformed_counts.append(min(count, row_count / 2))
    if notation_trials and min(malformed_counts) == row_count / 2:
        return notation_trials[0]
    return trials[malformed_counts.index(min(malformed_counts))]


def _check_equal_values(
    steps: list[Step],
    inherited: FeatureSpec,
    features: FeatureSpec,
    failures: list[ExpressionError],
) -> None:
    """Refuse types that change the last of `steps` for a row that `inherited` can read too."""
    step = steps[-1]
    for sample in (failure.sample for failure in failures):
        for row in _list_rows(sample)[:COMPARED_ROW_COUNT]:
            values = [
                rows.arrays[str(step.name)].to_pylist()
                for spec in (inherited, features)
                for rows in _evaluate_sample(steps, spec, sample, range(row, row + 1))
            ]
            if len(values) == 2 and all(values) and _has_other_text(*values):
                raise InvalidInputError(
                    f"{step.key}: the columns {', '.join(map(repr, step.direct_input_names))} do "
                    "not fit the types of the warm start's base, and with other types the value "
                    f"{values[0][0]!r:.40} becomes {values[1][0]!r:.40} and loses its weights; "
                    "correct the input, or rename the derived column to train it as a new feature"
                )


def _has_other_text(value: object, other: object) -> bool:
    """Numbers have one hash in every type, but a string that was built from them does not."""
    if isinstance(value, list) and isinstance(other, list):
        return any(map(_has_other_text, value, other))
    return isinstance(value, str) and isinstance(other, str) and value != other


def _list_rows(sample: Sample) -> range:
    return range(max((len(array) for array, _ in sample.values()), default=1))


def _evaluate_sample(
    steps: list[Step],
    features: FeatureSpec,
    sample: Sample,
    rows: range,
    errors: list[str] | None = None,
) -> list[EvaluatedRows]:
    """Return the last slice with the failures of all slices, or none if an expression fails.

    Its message is then appended to `errors`.
    """
    arrays = {name: array for name, (array, _) in sample.items()}
    origins = {name: origin for name, (_, origin) in sample.items()}
    evaluator = Evaluator(
        steps, replace(features, is_provisional=False), "", origins, (), skips_malformed_rows=True
    )
    failures: list[RowFailure] = []
    try:
        for evaluated in evaluator.evaluate_rows(arrays, rows):
            failures += evaluated.failures
    except ExpressionError as error:
        if errors is not None:
            errors.append(str(error))
        return []
    return [evaluated._replace(failures=failures)]


def _list_candidates(
    type_name: str,
    samples: list[tuple[pa.Array, Origin]],
    structure: str,
    objects: list[Any] | None,
    sql: str,
    reads: list[MemberRead],
) -> list[InputType]:
    """Return the types to try for a column whose samples have the type `type_name`."""
    origins = {origin for array, origin in samples if not pa.types.is_null(array.type)}
    arrays = [] if "BLOB" in type_name else [array for array, _ in samples]
    strings = [texts for array in arrays if (texts := flatten_strings(array)) is not None]
    names = [type_name.replace(NULL_TYPE, "VARCHAR")]
    variants, has_numbers = (
        list_structures(structure, objects, sql, reads) if structure else ([], False)
    )
    if origins != {"declared"} or NULL_TYPE in type_name:
        suffix = "[]" * type_name.count("[]")
        if not structure:  # An object is no number, Boolean or time.
            names += [name + suffix for name in _ALTERNATIVE_TYPES]
            names += [f"{name}[]" for name in _ALTERNATIVE_TYPES if type_name == NULL_TYPE]
            names += ["DOUBLE"] * (type_name == "VARCHAR")
        for variant in variants:
            names += [name + suffix for name in convert_structure(variant)]
    # Reading these strings as numbers changes them.
    pattern = r"^(\+\d+|0\d+|\d+\.\d*|-?\d{19,})$"
    is_verbatim = any(pc.match_substring_regex(texts, pattern).true_count for texts in strings)
    is_text = bool(origins) and origins <= TEXT_ORIGINS
    is_undeclared = origins != {"declared"} and type_name in ("VARCHAR", *_NUMBER_TYPES)
    implied_name = detect_implied_type(strings) if is_undeclared else ""
    if not implied_name and origins != {"declared"} and type_name.rstrip("[]") == "VARCHAR":
        implied_name = "DOUBLE" if has_implied_numbers(strings) else ""
    return [
        InputType(
            name,
            is_text,
            is_verbatim and name.startswith("VARCHAR"),
            "DOUBLE" if has_numbers and name.startswith("STRUCT") else implied_name,
        )
        for name in dict.fromkeys(names)
    ]


def _detect_structures(failures: list[ExpressionError]) -> dict[str, str]:
    """Return `detect_structure` of each column that some sample has read from JSON lines."""
    samples = [failure.sample for failure in failures]
    names = [name for name in samples[0] if any(sample[name][1] == "json" for sample in samples)]
    return {name: detect_structure([sample[name][0] for sample in samples]) for name in names}
