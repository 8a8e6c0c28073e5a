"""Reads a model's columns from Python objects, with what training has recorded about them."""

from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import replace
from typing import Any, Final, Literal

from scatterfit.config.data import DataConfig
from scatterfit.config.features import FeatureSpec
from scatterfit.data.features.columns import (
    ends_with_map_key,
    get_features,
    is_list_column,
    is_rarely_missing,
    is_sparse_column,
    list_parent_paths,
)
from scatterfit.data.formats.frames.json_objects import find_replacing_keys, list_object_keys
from scatterfit.data.formats.frames.members import MemberSelector, is_json_text
from scatterfit.data.json_paths import check_renamed_key, split_sibling_keys
from scatterfit.data.schema import fold_name, format_names, is_optional, list_source_names
from scatterfit.errors import InvalidInputError

TABLE_NAME = "the table"
JSON_TEXT: Final = "JSON"

ObjectFields = Mapping[str, "ObjectFields"] | Literal["JSON"]
"""What is read of the objects in a column, also inside its lists and maps: their JSON text, or
the members of a struct. A feature has no members."""


def select_paths(paths: Sequence[str], key: object) -> list[str]:
    """Return those of `FeatureSpec.object_paths` that are below `key`, relative to it."""
    prefix = f"{fold_name(str(key))}."
    return [path.removeprefix(prefix) for path in paths if path.startswith(prefix)]


def is_json_column(features: FeatureSpec, name: str) -> bool:
    """Return whether training read the objects of the column `name` from JSON."""
    return f"{fold_name(name.partition('.')[0])}.JSON" in features.object_paths


def resolve_object_paths(features: FeatureSpec, name: str) -> tuple[list[str], set[str]]:
    """Return the `object_paths` relative to the column `name`, and its `map_paths`."""
    paths: Sequence[str] = features.object_paths
    prefix = ""
    map_paths = set()
    keys = name.split(".")
    for index, key in enumerate(keys):
        while element_paths := select_paths(paths, "[]"):
            paths = element_paths
            prefix += "[]."
        if "MAP" in paths:
            map_paths.add(".".join(keys[index:]))
        paths = select_paths(paths, "value" if "MAP" in paths else key)
    return [prefix + path for path in paths], map_paths


def get_object_fields(features: FeatureSpec, name: str) -> ObjectFields:
    """Return what the model reads of the objects in the column `name`."""
    if name not in features.column_types:
        return {}
    names = [types[name].name for types in features.expression_types.values() if name in types]
    struct_names = [kind for kind in (features.column_types[name], *names) if "STRUCT(" in kind]
    if not struct_names:
        return JSON_TEXT
    from scatterfit.data.expressions.queries import parse_type  # Loads DuckDB.

    return _merge_struct_types(map(parse_type, dict.fromkeys(struct_names)))


def _merge_struct_types(kinds: Iterable[Any]) -> ObjectFields:
    members: dict[str, list[Any]] = {}
    for kind in kinds:
        while kind.id in ("list", "array", "map"):
            kind = dict(kind.children)["value" if kind.id == "map" else "child"]
        for key, child in kind.children if kind.id == "struct" else ():
            members.setdefault(key, []).append(child)
    return {key: _merge_struct_types(children) for key, children in members.items()} or JSON_TEXT


def select_members(
    values: Collection[Any],
    name: str,
    path: str,
    config: DataConfig,
    default: str | None,
    has_label: bool,
) -> list[Any]:
    """Return the column `name`, which is the member `path` of each of `values`.

    An object without the key has the serving value `default`, but in labelled rows only if all
    lack it. Raises `InvalidInputError` if the key seems to be misspelled or renamed.
    """
    features = get_features(config)
    is_json = is_json_column(features, name)
    is_list = features.column_types.get(name, "").endswith("[]")
    known_keys = features.json_keys.get(name.removesuffix(f".{path}"), ())
    map_paths = resolve_object_paths(features, name)[1]
    # As in a JSON file, letter case matters, unless no row has the exact key.
    selector = MemberSelector(default, map_paths, is_json, ignores_case=not is_json)
    selector.ends_with_map_key = ends_with_map_key(config, name)
    selector.parent_paths = () if default is None else list_parent_paths(config, name)
    members = [selector.select_member(value, path, is_list) for value in values]
    other_keys = (fold_name(key) for key in known_keys if key != path)
    if is_json and not selector.has_value and fold_name(path) not in other_keys:
        selector = replace(selector, ignores_case=True)
        members = [selector.select_member(value, path, is_list) for value in values]
    if has_label and default is not None and selector.has_key:
        return select_members(values, name, path, config, None, has_label)
    may_lack_key = default is not None or is_optional(name, config)
    is_required = not may_lack_key and _is_required(config, name, path, selector, values)
    _check_parents(selector, name, is_required, accepts_scalars=is_json or may_lack_key)
    if path in known_keys and not may_lack_key:
        if not selector.has_value:
            new_keys = find_replacing_keys(list_object_keys(values), path, known_keys)
            check_renamed_key(TABLE_NAME, name, new_keys)
        elif features.version >= 5 and any(member is None for member in members):
            _check_partial_rename(values, name, path, known_keys)
    return members


def _is_required(
    config: DataConfig, name: str, path: str, selector: MemberSelector, values: Collection[Any]
) -> bool:
    """The known keys of JSON reveal the new name of a column that has no profile.

    The profile of a list counts rows, so it cannot show that no element lacked the key.
    """
    features = get_features(config)
    is_sparse = is_sparse_column(config, name)
    if not any(profile.name == name for profile in features.profiles):
        return not (selector.is_json or is_sparse)
    if not (is_sparse or is_list_column(features, name)):
        return True
    if selector.has_key or not is_rarely_missing(config, name):
        return False
    if selector.scalar_parent is not None:
        return True
    root = name.removesuffix(f".{path}")
    known_names = [f"{root}.{key}" for key in features.json_keys.get(root, ())]
    known_names += list_source_names(config, has_label=True)
    prefixes = [f"{fold_name(known_name)}." for known_name in known_names]
    # The member may have another name in its object, or its own name in another object.
    candidates = {name.removesuffix(rest) + str(key) for rest, key in selector.sibling_keys}
    candidates.update(
        f"{root}.{key}"
        for keys in list_object_keys(values)
        for key in keys
        if key.rpartition(".")[2] == path.rpartition(".")[2]
    )
    return not all(
        any(prefix.startswith(f"{fold_name(candidate)}.") for prefix in prefixes)
        for candidate in candidates
    )


def _check_parents(
    selector: MemberSelector, name: str, is_required: bool, accepts_scalars: bool
) -> None:
    is_lacking = is_required and not selector.has_key
    scalar = selector.scalar_parent
    if scalar is not None and (is_lacking or not accepts_scalars or is_json_text(scalar)):
        problem = f"a parent is {scalar!r:.40}, expected an object"
    elif is_lacking and selector.lacking_object:
        problem = f"a parent has the keys {format_names(list(map(str, selector.lacking_object)))}"
    else:
        return
    raise InvalidInputError(f"{TABLE_NAME}: no column is named {name!r}: {problem}")


def _check_partial_rename(values: Any, name: str, field: str, known_keys: Sequence[str]) -> None:
    """A new key that occurs beside `field` was added. Any other one may be its new name."""
    new_keys, added_keys = split_sibling_keys(values, field)
    if field in added_keys:
        check_renamed_key(TABLE_NAME, name, new_keys.difference(known_keys, added_keys))
