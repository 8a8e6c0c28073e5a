"""The job file reference, from the settings classes."""

import inspect
import json

import msgspec.inspect as types

from docs.generator.markdown import (
    GENERATED_NOTE,
    format_definitions,
    join_blocks,
    read_field_docstrings,
)
from scatterfit.config.job import Job

INTRODUCTION = """
A job file is TOML, and the Python API takes the same tables as a `dict`. Only `data.train` is
required, unless your files have column names: then also set `label`, `numeric` and `categorical`.
An unknown key is an error. Where no default is shown, the key is optional or scatterfit chooses a
value; the guides on [models](../guides/models.md), [PyTorch](../guides/pytorch.md) and
[planning](../guides/plan.md) say how.
"""
TYPE_NAMES = {
    types.StrType: "string",
    types.BoolType: "Boolean",
    types.IntType: "integer",
    types.FloatType: "number",
    types.DateType: "date",
    types.TimeType: "time",
    types.DictType: "table",
    types.StructType: "table",
    types.VarTupleType: "list",
    types.TupleType: "pair",
}


def list_alternatives(field_type):
    alternatives = field_type.types if isinstance(field_type, types.UnionType) else [field_type]
    return [option for option in alternatives if not isinstance(option, types.NoneType)]


def describe_type(option):
    if isinstance(option, types.LiteralType):
        return ", ".join(f"`{json.dumps(value)}`" for value in option.values)
    name = TYPE_NAMES[type(option)]
    lower = getattr(option, "ge", None)
    upper = getattr(option, "le", None)
    return (
        f"{name}, {lower:g} to {upper:g}" if lower is not None and upper and upper < 1e6 else name
    )


def describe_value(field):
    value = " or ".join(map(describe_type, list_alternatives(field.type)))
    if field.required:
        return f"{value}; required"
    if field.default in (None, (), types.NODEFAULT):
        return value
    return f"{value}; default `{json.dumps(field.default, default=str)}`"


def format_section(title, section):
    docstrings = read_field_docstrings(section.cls)
    definitions = []
    subsections = []
    for field in section.fields:
        if field.name in (
            "features",
            "is_holdout",
            "pinned",
            "table_schemas",
            "path_templates",
            "tuned",
            "undated_event_filters",
            "undelayed_labels",
        ):  # Preparation sets them, and a job file must not.
            continue
        options = list_alternatives(field.type)
        item = getattr(options[0], "item_type", None)
        if isinstance(options[0], types.StructType):
            subsections.append(format_section(f"`[{field.name}]`", options[0]))
        elif field.name in ("events", "lookups"):
            heading = f"`[data.{field.name}.NAME]`"
            subsections.append(format_section(heading, options[0].value_type))
        elif isinstance(item, types.StructType):
            subsections.append(format_section(f"`[[{title.strip('`[]')}.{field.name}]]`", item))
        else:
            meaning = docstrings.get(field.name, "")
            definitions.append((f"`{field.name}` ({describe_value(field)})", meaning))
    keys = format_definitions(definitions)
    return join_blocks([f"## {title}", inspect.getdoc(section.cls), keys, *subsections])


def format_page():
    sections = format_section("Top level", types.type_info(Job))
    return join_blocks(["# The job file", GENERATED_NOTE, INTRODUCTION, sections])
