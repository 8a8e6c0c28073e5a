"""The Python API reference, from the signatures and docstrings of the public names."""

import ast
import inspect
import textwrap
from itertools import starmap

import scatterfit
from docs.generator.markdown import (
    GENERATED_NOTE,
    format_definitions,
    join_blocks,
    read_field_docstrings,
)
from scatterfit.models.serving.export import TrainedModel

INTRODUCTION = """
The API mirrors the [commands](cli.md). Import every name from `scatterfit`, except
`TrainedModel`, which `load_model` returns.

If you call it in another thread, join that thread: Python stops all executors when the main thread
ends, so a call that outlives it raises `RuntimeError`.
"""
# The methods of the other classes are internal.
CLASSES_WITH_METHODS = (scatterfit.Platform, TrainedModel)
SHARED_ARGUMENTS = [
    ("`job`", "The path of a [job file](job-file.md), a `dict` of the same tables, or a `Job`."),
    ("`run_id`", "The `run_id` of a `RunResult`."),
    ("`output_directory`", "The directory that the model is exported to."),
    (
        "`platform`",
        "The path of a [platform file](../guides/operations.md#select-a-platform), its "
        "settings, or a `Platform`. The default is the job's `[store]`, else "
        "`$SCATTERFIT_PLATFORM`, else the emulator.",
    ),
    ("`on_progress`", "A function that is called with the current `RunResult` during the run."),
]


def parse_definition(value):
    return ast.parse(textwrap.dedent(inspect.getsource(value))).body[0]


def describe_function(name, function):
    definition = parse_definition(function)
    for argument in definition.args.args + definition.args.kwonlyargs:
        argument.annotation = None
    arguments = ast.unparse(definition.args).removeprefix("self").removeprefix(", ")
    prefix = "async " if inspect.iscoroutinefunction(function) else ""
    signature = f"`{prefix}{name}({arguments}) -> {ast.unparse(definition.returns)}`"
    return signature, inspect.getdoc(function)


def describe_fields(class_type):
    docstrings = read_field_docstrings(class_type)
    return [
        (
            f"`{field.target.id}` (`{format_type(field.annotation)}`)",
            docstrings.get(field.target.id, ""),
        )
        for field in parse_definition(class_type).body
        if isinstance(field, ast.AnnAssign)
    ]


def format_type(annotation):
    """Return the source of `annotation` without the constraints of `Annotated`."""

    class ConstraintRemover(ast.NodeTransformer):
        def visit_Subscript(self, node):
            self.generic_visit(node)
            return node.slice.elts[0] if ast.unparse(node.value) == "Annotated" else node

    return ast.unparse(ConstraintRemover().visit(annotation))


def format_class(name, class_type):
    methods = [
        describe_function(method_name, method)
        for method_name, method in vars(class_type).items()
        if class_type in CLASSES_WITH_METHODS
        and inspect.isfunction(method)
        and not method_name.startswith("_")
        and method_name not in class_type.__annotations__  # A field's default is no method.
    ]
    members = format_definitions(describe_fields(class_type) + methods)
    if class_type is scatterfit.Job:
        members = "Its fields are the keys and tables of the [job file](job-file.md)."
    return join_blocks([f"## {name}", inspect.getdoc(class_type), members])


def format_page():
    values = {name: getattr(scatterfit, name) for name in dir(scatterfit)}
    functions = {name: value for name, value in values.items() if inspect.isfunction(value)}
    classes = {name: value for name, value in values.items() if name not in functions}
    return join_blocks(
        [
            "# The Python API",
            GENERATED_NOTE,
            INTRODUCTION,
            "## Shared arguments",
            format_definitions(SHARED_ARGUMENTS),
            "## Functions",
            format_definitions(starmap(describe_function, functions.items())),
            *(format_class(name, class_type) for name, class_type in classes.items()),
            format_class("TrainedModel", TrainedModel),
        ]
    )
