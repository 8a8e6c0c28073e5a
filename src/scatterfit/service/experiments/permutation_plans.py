"""What changes in a row when one field or lookup takes its value from another row, the *donor*."""

from typing import Literal, NamedTuple

from scatterfit.config.data import DataConfig
from scatterfit.config.features import Field, FieldKind, InputType
from scatterfit.config.lookups import find_lookup, list_read_lookups
from scatterfit.config.sql.program import Step, list_input_names, list_steps
from scatterfit.data.features.columns import get_features
from scatterfit.data.schema import fold_name

DONOR_PREFIX = "donor's "
"""Precedes the name of a stored or derived column that has the donor's value."""

TargetKind = FieldKind | Literal["cross_member", "lookup"]


class PermutationPlan(NamedTuple):
    """The filter, labels, weights and lookup keys are in no plan: they keep their own values."""

    name: str
    kind: TargetKind
    copied_fields: list[Field]
    """Those that get the donor's hashes."""
    recomputed_fields: list[Field]
    """Those that are hashed again, because they may read columns of both rows."""
    column_names: dict[str, str]
    """For each column that those hash, the name of an input or of a result of `steps`."""
    steps: list[Step]
    expression_types: dict[str, dict[str, InputType]]
    """Like that of `FeatureSpec`, for `steps`."""
    own_names: list[str]
    donor_names: list[str]
    """The input columns that are needed of the row and of its donor, without `DONOR_PREFIX`."""


def list_plans(config: DataConfig) -> list[PermutationPlan]:
    """Return a plan for each field, each other member of a cross, and each lookup."""
    features = get_features(config)
    targets: list[tuple[str, TargetKind]] = [(field.name, field.kind) for field in features.fields]
    # A cross may spell a field or another cross's member in another letter case.
    field_names = {fold_name(field.name) for field in features.fields}
    members = {fold_name(name): name for name in features.cross_only_names}
    targets += [(name, "cross_member") for key, name in members.items() if key not in field_names]
    targets += [
        (name, "lookup") for name in list_read_lookups(config, config.list_feature_columns())
    ]
    return [_Planner(config, name, kind).create_plan() for name, kind in targets]


class _Planner:
    def __init__(self, config: DataConfig, name: str, kind: TargetKind) -> None:
        self._config = config
        self._features = get_features(config)
        self._name = name
        self._kind = kind
        self._feature_names = config.list_feature_columns()
        steps = list_steps(config, self._feature_names, has_filter=False)
        self._job_steps = {step.name: _separate_reads(step) for step in steps}
        self._steps: dict[str, Step] = {}
        self._types: dict[str, dict[str, InputType]] = {}

    def create_plan(self) -> PermutationPlan:
        fields = self._features.fields
        copied = [field for field in fields if self._is_copied(field)]
        changed = [
            field
            for field in fields
            if field not in copied and any(map(self._reads_target, _list_columns(field)))
        ]
        # A cross combines the bins of its numeric members, so those are hashed with it.
        names = dict.fromkeys(name for field in changed for name in _list_columns(field))
        recomputed = [
            f for f in fields if f in changed or (f.kind == "numeric" and f.name in names)
        ]
        derived = self._config.derived
        columns = {name: self._resolve_column(name, name in derived, False) for name in names}
        steps = list(self._steps.values())
        inputs = [*list_input_names(steps), *(columns[n] for n in names if n not in derived)]
        inputs = list(dict.fromkeys(inputs))
        return PermutationPlan(
            self._name,
            self._kind,
            copied,
            recomputed,
            columns,
            steps,
            self._types,
            [name for name in inputs if not name.startswith(DONOR_PREFIX)],
            [name.removeprefix(DONOR_PREFIX) for name in inputs if name.startswith(DONOR_PREFIX)],
        )

    def _is_copied(self, field: Field) -> bool:
        if field.kind == "cross":
            return (field.name, field.kind) == (self._name, self._kind)
        return self._is_target(field.name, field.name in self._config.derived)

    def _is_target(self, name: str, is_derived: bool) -> bool:
        if self._kind == "lookup":
            return not is_derived and find_lookup(self._config, name) == self._name
        if self._kind == "cross" or is_derived != (self._name in self._config.derived):
            return False
        # An expression or a cross may spell a field in another letter case.
        is_other_field = name != self._name and name in self._config.list_field_names()
        return fold_name(name) == fold_name(self._name) and not is_other_field

    def _reads_target(self, name: str) -> bool:
        """`name` is a feature column, or a derived column that one reads."""
        step = self._job_steps.get(name)
        if self._is_target(name, step is not None):
            return True
        if step is None:
            return False
        derived_names = filter(None, step.derived_names)
        return bool(self._find_target_arguments(step)) or any(
            map(self._reads_target, derived_names)
        )

    def _find_target_arguments(self, step: Step) -> set[int]:
        """The field `user.age` is also read by `user['age']`, whose argument is `user`."""
        from scatterfit.config.sql.analysis import list_field_reads  # Loads DuckDB.

        names = step.expression.column_names
        field_reads = list_field_reads(step.expression.sql)
        reads = [*((index, "") for index in range(len(names))), *field_reads]
        # A struct or a list of structs that is read as a whole comes from the donor as a whole.
        parent_indices = {
            index
            for index, suffix in field_reads
            if self._kind != "cross"
            and fold_name(self._name).startswith(fold_name(f"{names[index]}{suffix}."))
        }
        return parent_indices | {
            index
            for index, suffix in reads
            if self._is_target(
                (step.derived_names[index] or names[index]) + suffix,
                bool(step.derived_names[index]),
            )
        }

    def _resolve_column(self, name: str, is_derived: bool, is_donor: bool) -> str:
        """Return the column's name in the plan, and add the steps that compute it."""
        is_donor = is_donor or self._is_target(name, is_derived)
        planned_name = DONOR_PREFIX + name if is_donor else name
        if is_derived and planned_name not in self._steps:
            self._add_step(self._job_steps[name], planned_name, is_donor)
        return planned_name

    def _add_step(self, step: Step, planned_name: str, is_donor: bool) -> None:
        target_indices = self._find_target_arguments(step)
        column_names: list[str] = []
        derived_names: list[str | None] = []
        input_names: list[str] = []
        columns = zip(step.expression.column_names, step.derived_names, strict=True)
        for index, (name, derived_name) in enumerate(columns):
            is_permuted = is_donor or index in target_indices
            name = self._resolve_column(derived_name or name, bool(derived_name), is_permuted)
            column_names.append(name)
            derived_names.append(name if derived_name else None)
            input_names += self._steps[name].input_names if derived_name else [name]
        planned = self._steps[planned_name] = step._replace(
            name=planned_name,
            expression=step.expression._replace(column_names=tuple(column_names)),
            derived_names=tuple(derived_names),
            input_names=tuple(dict.fromkeys(input_names)),
        )
        types = self._features.get_input_types(step.key, step.input_names)
        self._types[planned.key] = types | {DONOR_PREFIX + name: types[name] for name in types}


def _separate_reads(step: Step) -> Step:
    """Give each use of `user` in `user['a'] + user['b']` its own argument, to permute only one."""
    from scatterfit.config.sql.analysis import list_field_reads  # Both load DuckDB.
    from scatterfit.config.sql.trees import format_tree, iterate_nodes, parse_tree

    expression = step.expression
    if len(set(list_field_reads(expression.sql))) <= len(expression.column_names):
        return step
    root = parse_tree(expression.sql)
    indices: list[int] = []
    for node in iterate_nodes(root):
        # The other names are the parameters of lambdas, which start with `p_`.
        if node["class"] == "COLUMN_REF" and (name := node["column_names"][0]).startswith("c"):
            node["column_names"] = [f"c{len(indices)}"]
            indices.append(int(name[1:]))
    expression = expression._replace(
        sql=format_tree(root),
        column_names=tuple(expression.column_names[index] for index in indices),
        growth_factors=tuple(expression.growth_factors[index] for index in indices),
        needs_time_zone=tuple(expression.needs_time_zone[index] for index in indices),
    )
    derived_names = tuple(step.derived_names[index] for index in indices)
    return step._replace(expression=expression, derived_names=derived_names)


def _list_columns(field: Field) -> tuple[str, ...]:
    return field.members or (field.name,)
