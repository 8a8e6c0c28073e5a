"""Derives the feature spec of a job from its `[data]` table and from its warm-start base."""

from collections.abc import Collection, Hashable, Mapping

from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.config.features import FeatureSpec, Field, VectorSpec, create_column_fields
from scatterfit.config.lookups import list_read_lookups
from scatterfit.config.sql.program import list_steps
from scatterfit.data.features.columns import get_features
from scatterfit.data.features.notations import get_categorical_rules
from scatterfit.data.schema import fold_name


def create_feature_spec(
    config: DataConfig,
    base: DataConfig | None = None,
    list_names: Collection[str] = (),
    vector_lengths: Mapping[str, int] | None = None,
) -> FeatureSpec:
    """Return the fields of `config`. The categorical columns `list_names` have lists.

    A field that `base` defines alike keeps its hash key, its bins, its value rules and `is_list`,
    which one night's sample may not show. Any other field gets a key that the chain has
    never used. `vector_lengths` has the lengths of those new fields that are vectors.
    """
    numeric_count, _ = config.get_field_counts()
    declared = create_column_fields(config.list_field_names(), numeric_count, len(config.vectors))
    declared += (
        Field(name="*".join(members), kind="cross", hash_key=0, members=members)
        for members in config.crosses
    )
    inherited = {}
    key_count = 0
    if base is not None:
        inherited = {get_definition(field, base): field for field in get_features(base).fields}
        key_count = get_features(base).hash_key_count
    fields = []
    base_columns = {}
    for field in declared:
        # `pop` gives distinct keys to two names that differ only in letter case.
        origin = inherited.pop(get_definition(field, config), None)
        if origin is not None:
            base_names = {fold_name(name): name for name in origin.members or [origin.name]}
            for name in field.members or [field.name]:
                base_columns[name] = base_names[fold_name(name)]
        if origin is None:
            origin = replace(
                field, hash_key=key_count, has_provisional_bins=field.kind == "numeric"
            )
            if length := (vector_lengths or {}).get(field.name):
                origin = replace(origin, vector=VectorSpec((0.0,) * length))
            key_count += 1
        has_lists = field.kind != "numeric" and any(
            name in list_names for name in field.members or [field.name]
        )
        is_list = origin.is_list or has_lists
        is_looked_up = bool(list_read_lookups(config, field.members or [field.name]))
        origin = replace(origin, is_list=is_list, is_looked_up=is_looked_up)
        fields.append(replace(origin, name=field.name, members=field.members))
    fields.sort(key=lambda field: field.is_list)
    features = FeatureSpec(
        fields=tuple(fields), hash_key_count=key_count, has_spelled_segments=bool(config.segments)
    )
    return _inherit_rules(features, get_features(base), base_columns) if base else features


def _inherit_rules(
    features: FeatureSpec, base: FeatureSpec, base_columns: Mapping[str, str]
) -> FeatureSpec:
    """`base_columns` maps each inherited column to its name in `base`."""
    numeric_names = {field.name for field in base.fields if field.kind == "numeric"}
    numeric_names -= {field.name for field in base.fields if field.kind == "categorical"}
    value_rules = {
        name: base.get_value_rules(old)
        if old in numeric_names
        else get_categorical_rules(base, old)
        for name, old in base_columns.items()
    }
    rewritten = {
        name: base.rewritten_notations[old]
        for name, old in base_columns.items()
        if old in base.rewritten_notations
    }
    pairs = base_columns.items()
    fractions = {name: base.fractions[old] for name, old in pairs if old in base.fractions}
    return replace(
        features, value_rules=value_rules, rewritten_notations=rewritten, fractions=fractions
    )


def get_definition(field: Field, config: DataConfig) -> Hashable:
    """Return a value that is equal for the fields of two jobs if their values mean the same."""
    names = sorted(field.members) or [field.name]
    # A cross combines the bins of a numeric column, and the text of any other.
    numeric_names = config.list_field_names()[: config.get_field_counts()[0]]
    is_binned = tuple(name in numeric_names for name in names if field.members)
    steps = list_steps(config, names, has_filter=False)
    expressions = frozenset((step.name, config.derived[str(step.name)].strip()) for step in steps)
    return field.kind, tuple(map(fold_name, names)), is_binned, expressions
