"""What the generators of all pages share."""

import ast
import inspect
from itertools import pairwise

GENERATED_NOTE = "<!-- Do not edit: `python -m docs.generator` writes this page. -->"


def format_definitions(definitions):
    """Return a list with one item for each (term, meaning). The meaning may be empty."""
    return "\n".join(
        f"- {term}: {' '.join(meaning.split())}" if meaning else f"- {term}"
        for term, meaning in definitions
    )


def join_blocks(blocks):
    """Join the non-empty `blocks` with blank lines."""
    return "\n\n".join(block.strip() for block in blocks if block) + "\n"


def read_field_docstrings(class_type):
    """Return the string literal that follows each annotated field, by field name."""
    statements = ast.parse(inspect.getsource(class_type)).body[0].body
    return {
        field.target.id: " ".join(docstring.value.value.split())
        for field, docstring in pairwise(statements)
        if isinstance(field, ast.AnnAssign) and isinstance(docstring, ast.Expr)
    }
