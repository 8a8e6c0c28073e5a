"""Finds the rows whose filter result depends on a column that they lack.

An absent value is unknown, and so is every result that has an unknown operand, with these
exceptions: a known operand decides `AND` or `OR`, `CASE` reads only the branch that it takes, a
null test needs no value, and `coalesce` or `OR` may read another column instead. So a known result
is the same for all values of the absent columns, unless the expression handles their absence.
"""

import json
from collections.abc import Iterable, Mapping, Sequence
from functools import lru_cache, reduce
from typing import Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

from scatterfit.config.sql.analysis import count_null_propagating_operands
from scatterfit.config.sql.program import Step
from scatterfit.config.sql.trees import (
    Node,
    format_tree,
    get_function_name,
    iterate_nodes,
    list_children,
    parse_tree,
)
from scatterfit.data.expressions.queries import TypedArray, run_query

Mask = NDArray[np.bool_]
_Usage = Literal["value", "is_true", "is_null", "replaced"]
"""What the parent of a node reads of its result. `coalesce` has `replaced` a null one."""
_NULL_USAGES = ("is_null", "replaced")

_parse_cached_tree = lru_cache(maxsize=1024)(parse_tree)


class BoundStep(NamedTuple):
    """A step with the arguments of some rows."""

    step: Step
    sql: str
    arguments: Sequence[TypedArray]


class AbsenceTracer:
    """Each trace is a mask of the absent columns on which a result depends, by column and row."""

    def __init__(
        self,
        steps: Iterable[BoundStep],
        absences: Mapping[str, Mask],
        substitutes: Mapping[str, Mask],
    ) -> None:
        """`absences` has for at least one input column which rows lack it, and `substitutes` for
        the columns that may have replaced it which rows have them."""
        self._substitutes = substitutes
        self._steps = {bound.step.name: bound for bound in steps}
        self._names = np.array(list(absences))
        self._absences = np.array(list(absences.values()))
        self._traces: dict[tuple[str | None, _Usage], Mask] = {}

    def trace_step(self, name: str | None, usage: _Usage) -> Mask:
        """Return the trace of a derived column, or of the filter if `name` is None."""
        if (name, usage) not in self._traces:
            bound = self._steps[name]
            root = _parse_cached_tree(bound.sql)
            self._traces[name, usage] = self._trace_node(bound, root, usage)
        return self._traces[name, usage]

    def _trace_node(self, bound: BoundStep, node: Node, usage: _Usage) -> Mask:
        children = list_children(node)
        if node["class"] == "COLUMN_REF":
            return self._trace_column(bound.step, _get_column_index(node), usage)
        if node["class"] == "CONJUNCTION":
            return self._trace_conjunction(bound, node, "value" if usage in _NULL_USAGES else usage)
        if node["class"] == "CASE" or get_function_name(node) == "if":
            return self._trace_case(bound, children, usage)
        if node["type"] == "OPERATOR_COALESCE":
            return self._trace_coalesce(bound, children, "value" if usage == "is_true" else usage)
        if node["type"] in ("OPERATOR_IS_NULL", "OPERATOR_IS_NOT_NULL"):
            return self._trace_nodes(bound, children, "is_null")
        if node.get("syntax_type") == "LAMBDA_KEYWORD":  # Its operands have no value per row.
            return self._trace_nodes(bound, _list_columns(node), "value")
        if usage == "replaced":
            return self._trace_nodes(bound, children, usage)
        count = count_null_propagating_operands(node) if usage == "is_null" else 0
        trace = self._trace_nodes(bound, children[:count], "is_null")
        return trace | self._trace_nodes(bound, children[count:], "value")

    def _trace_nodes(self, bound: BoundStep, nodes: Iterable[Node], usage: _Usage) -> Mask:
        traces = (self._trace_node(bound, node, usage) for node in nodes)
        return reduce(np.logical_or, traces, np.zeros_like(self._absences))

    def _trace_column(self, step: Step, index: int, usage: _Usage) -> Mask:
        if derived_name := step.derived_names[index]:
            return self.trace_step(derived_name, usage)
        is_read = self._names == step.expression.column_names[index]
        trace: Mask = self._absences & is_read[:, None] & (usage not in _NULL_USAGES)
        return trace

    def _trace_conjunction(self, bound: BoundStep, node: Node, usage: _Usage) -> Mask:
        false_test = "IS NOT TRUE" if usage == "is_true" else "IS FALSE"
        deciding_test = false_test if node["type"] == "CONJUNCTION_AND" else "IS TRUE"
        trace = np.zeros_like(self._absences)
        deciding_trace = np.zeros_like(trace)
        is_decided = np.zeros(trace.shape[1], np.bool_)
        for child in list_children(node):
            child_trace = self._trace_node(bound, child, usage)
            trace |= child_trace
            is_known = np.logical_not(child_trace.any(axis=0))
            is_deciding = _test_node(bound, child, deciding_test, ~is_decided)
            deciding_trace |= child_trace & is_deciding
            is_decided |= is_deciding & is_known
            if node["type"] == "CONJUNCTION_OR":
                for name in self._substitutes.keys() & self._find_input_names(bound.step, child):
                    is_decided |= is_known & self._substitutes[name]
        # The result cannot change unless the operands that decide it do.
        trace = np.where(deciding_trace.any(axis=0), deciding_trace, trace)
        trace[:, is_decided] = False
        return trace

    def _find_input_names(self, step: Step, node: Node) -> set[str]:
        names: set[str] = set()
        for index in map(_get_column_index, _list_columns(node)):
            if derived_name := step.derived_names[index]:
                names.update(self._steps[derived_name].step.input_names)
            else:
                names.add(step.expression.column_names[index])
        return names

    def _trace_case(self, bound: BoundStep, children: Sequence[Node], usage: _Usage) -> Mask:
        """`children` has each condition and its result, and then the default."""
        trace = np.zeros_like(self._absences)
        is_pending = np.ones(trace.shape[1], np.bool_)
        has_unknown_condition = np.zeros_like(is_pending)
        for condition, result in zip(children[::2], children[1::2], strict=False):
            condition_trace = self._trace_node(bound, condition, "is_true") & is_pending
            has_unknown_condition |= condition_trace.any(axis=0)
            trace |= condition_trace
            is_taken = _test_node(bound, condition, "IS TRUE", is_pending)
            trace |= self._trace_node(bound, result, usage) & is_taken
            is_pending &= ~is_taken
        trace |= self._trace_node(bound, children[-1], usage) & is_pending
        if usage != "is_true" or not has_unknown_condition.any():
            return trace
        # The conditions do not matter as long as all branches agree.
        results = [*children[1::2], children[-1]]
        outcomes = np.array(
            [_test_node(bound, node, "IS TRUE", has_unknown_condition) for node in results]
        )
        is_uniform = has_unknown_condition & (outcomes == outcomes[0]).all(axis=0)
        return np.where(is_uniform, self._trace_nodes(bound, results, usage), trace)

    def _trace_coalesce(self, bound: BoundStep, children: Sequence[Node], usage: _Usage) -> Mask:
        """A constant default does not handle an absence: it also hides a renamed column."""
        trace = np.zeros_like(self._absences)
        default_trace = np.zeros_like(trace)
        is_pending = np.ones(trace.shape[1], np.bool_)
        has_source = np.zeros_like(is_pending)
        for child in children:
            child_trace = self._trace_node(bound, child, usage) & is_pending
            is_taken = _test_node(bound, child, "IS NOT NULL", is_pending)
            default_trace |= child_trace
            is_same = usage == "replaced"
            null_trace = child_trace if is_same else self._trace_node(bound, child, "replaced")
            trace |= np.where(is_taken, child_trace, null_trace & is_pending)
            for column in _list_columns(child):
                has_source |= _test_node(bound, column, "IS NOT NULL", is_taken)
            is_pending &= ~is_taken
        return np.where(has_source, trace, default_trace)


def _get_column_index(node: Node) -> int:
    return int(node["column_names"][0][1:])


def _list_columns(root: Node) -> list[Node]:
    """Return the column references, which exclude the parameters of lambdas."""
    references = (node for node in iterate_nodes(root) if node["class"] == "COLUMN_REF")
    return [node for node in references if node["column_names"][0].startswith("c")]


def _test_node(bound: BoundStep, node: Node, test: str, is_selected: Mask) -> Mask:
    """Return which selected rows pass `test`. An operand that the filter skips may fail."""
    if not is_selected.any():
        return is_selected.copy()
    sql = f"coalesce(TRY(({_format_serialized_tree(json.dumps(node))}) {test}), false)"
    result = run_query(sql, bound.arguments, len(is_selected)).array
    return is_selected & np.asarray(result.to_numpy(zero_copy_only=False), np.bool_)


@lru_cache(maxsize=1024)
def _format_serialized_tree(text: str) -> str:
    return format_tree(json.loads(text))
