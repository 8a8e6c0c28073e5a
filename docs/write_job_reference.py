"""Writes the job file reference from the settings classes. Run it with `python`."""

import ast
import inspect
import json
from itertools import pairwise
from pathlib import Path

import msgspec.inspect as types

from scatterfit.config.job import Job

PAGE_PATH = Path(__file__).parent / "reference" / "job-file.md"
INTRODUCTION = """# The job file

<!-- Written by docs/write_job_reference.py from the classes in src/scatterfit/config. -->

A job file is TOML. Only `data.train` is required, and the column roles for formats with column
names. An unknown key is an error. The Python API also takes the same tables as a `dict`.

```toml
name = "clicks"

[data]
train = "logs/day_*.gz"
holdout = "logs/holdout"

[model]
parameter_count = 50_000_000

[limits]
max_cost_usd = 2.0
```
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
}


def read_field_docstrings(table_type):
    statements = ast.parse(inspect.getsource(table_type)).body[0].body
    return {
        field.target.id: " ".join(docstring.value.value.split())
        for field, docstring in pairwise(statements)
        if isinstance(field, ast.AnnAssign) and isinstance(docstring, ast.Expr)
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


def describe_default(field):
    if field.required:
        return "required"
    is_literal = field.default not in (None, (), types.NODEFAULT)
    return f"`{json.dumps(field.default, default=str)}`" if is_literal else ""


def format_table(title, table):
    docstrings = read_field_docstrings(table.cls)
    lines = [f"\n## {title}\n\n{inspect.getdoc(table.cls)}\n"]
    lines += ["| Key | Value | Default | Meaning |", "| --- | --- | --- | --- |"]
    subtables = []
    for field in table.fields:
        options = list_alternatives(field.type)
        item = getattr(options[0], "item_type", None)
        if isinstance(options[0], types.StructType):
            subtables.append(format_table(f"`[{field.name}]`", options[0]))
        elif isinstance(item, types.StructType):
            subtables.append(format_table(f"`[[{title.strip('`[]')}.{field.name}]]`", item))
        else:
            value = " or ".join(map(describe_type, options))
            meaning = docstrings.get(field.name, "").replace("|", "\\|")
            lines.append(f"| `{field.name}` | {value} | {describe_default(field)} | {meaning} |")
    return "\n".join(lines) + "\n" + "".join(subtables)


def format_page():
    return INTRODUCTION + format_table("Top level", types.type_info(Job))


if __name__ == "__main__":
    PAGE_PATH.write_text(format_page())
