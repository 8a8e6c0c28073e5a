"""Which expressions a job may have."""

import pytest

from scatterfit.config.data import DataConfig
from scatterfit.config.job import load_job
from scatterfit.config.sql.allowlist import FUNCTION_GROWTH_FACTORS
from scatterfit.config.sql.database import open_connection
from scatterfit.config.sql.program import list_input_names, list_steps
from scatterfit.errors import InvalidJobError


def load_data(**keys):
    return load_job({"data": {"train": "logs", "categorical": ["x"], **keys}}).data


def nest_text(template, count):
    text = "a"
    for _ in range(count):
        text = template.format(text)
    return text


REFUSALS = [
    *((f"{name}()", f"function '{name}'") for name in ("random", "now", "uuid", "current_setting")),
    ("read_text('job.toml')", "function 'read_text'"),
    ("sum(a)", "function 'sum'"),
    ("ln(a)", "function 'ln'"),
    ("repeat(a, 1000000000)", "function 'repeat'"),
    ("range(1000000000)", "function 'range'"),
    ("unnest(a)", "function 'unnest'"),
    ("CASE WHEN a THEN [abs(random())] END", "function 'random'"),
    ("a.lower()", "function 'a.lower'"),
    ("(SELECT 1)", "subquery"),
    ("a IN (SELECT 1)", "subquery"),
    ("row_number() OVER ()", "window"),
    ("list_sort(a, lambda x: x)", "lambda"),
    ("*", "star"),
    ("$1", "one expression"),
    ("a COLLATE nocase", "collate"),
    ("a::JSON", "type 'json'"),
    *((text, "one expression") for text in ("a, b", "a b", "a FROM t", "a WHERE b", "DISTINCT a")),
    *((text, "one expression") for text in ("a; SELECT b", "a UNION SELECT b", "a LIMIT 1")),
    *((text, "invalid expression") for text in ("", "a +", "a) OR (b", "a; DROP TABLE t", "'a")),
    ("a\0 OR b", "NUL"),
    ("replace(a, 'x', a)", "must be a literal"),
    ("a" + " " * 4096, "limit of 4096"),
    (nest_text("abs({})", 32), "32 levels"),
    (nest_text("({})", 2000), "depth limit"),
    (nest_text("replace({}, 'a', 'aa')", 3), "4096 times the size"),
    (nest_text("nullif({}, 1)", 30), "times the size"),
    (nest_text("[{}]::VARCHAR", 12), "times the size"),
    (nest_text("CASE {} WHEN 1 THEN 2 WHEN 3 THEN 4 END", 60), "operand of CASE"),
    (nest_text("CASE b.when + {} WHEN 1 THEN 2 WHEN 3 THEN 4 END", 60), "operand of CASE"),
]


@pytest.mark.parametrize(("text", "cause"), REFUSALS, ids=lambda text: text[:30].strip("\0"))
def test_refusal_names_the_key_and_the_cause(text, cause):
    with pytest.raises(InvalidJobError, match=rf"data\.filter: .*{cause}"):
        load_data(filter=text)
    with pytest.raises(InvalidJobError, match=rf"data\.derived\.unused: .*{cause}"):
        load_data(derived={"unused": text})


def test_every_allowed_function_is_a_deterministic_scalar_function():
    # The overloads with a zone depend on the time zone setting, which is locked.
    rows = open_connection().execute(
        "SELECT function_name, function_type, stability FROM duckdb_functions() "
        "WHERE NOT regexp_matches(parameter_types::VARCHAR, 'TIME ZONE|TIMESTAMPTZ')"
    )
    kinds = {}
    for name, *kind in rows.fetchall():
        kinds.setdefault(name, set()).add(tuple(kind))
    for name in FUNCTION_GROWTH_FACTORS.keys() - {"timezone"}:
        assert kinds[name] <= {("scalar", "CONSISTENT"), ("macro", None)}, name


def test_growth_is_limited_across_derived_columns():
    derived = {f"d{index + 1}": f"d{index} || d{index}" for index in range(11)}
    with pytest.raises(InvalidJobError, match=r"data\.derived\.d11: .* 2048 times"):
        load_data(derived=derived)


def test_cycle_is_refused():
    with pytest.raises(InvalidJobError, match=r"data\.derived\.x: .*itself through 'y'"):
        load_data(derived={"x": "y", "y": "x + 1"})


def test_feature_that_reads_the_label_is_refused():
    with pytest.raises(InvalidJobError, match=r"data\.derived\.y: .*must not read the label"):
        load_data(derived={"x": "y", "y": "Label + 1"})


def test_type_of_a_column_that_no_expression_reads_is_refused():
    with pytest.raises(InvalidJobError, match=r"data\.column_types: no expression reads 'b'"):
        load_data(filter="a", column_types={"b": "float"})


def test_steps_follow_their_dependencies_and_the_filter_comes_early():
    derived = {"x": "Y + a.b", "y": "y + 1", "z": "c", "unused": "d"}
    config = DataConfig(train=(), filter="z > 0", derived=derived)
    steps = list_steps(config, ["x"], has_filter=True)
    assert [step.name for step in steps] == ["z", None, "y", "x"]
    assert list_input_names(list_steps(config, ["x"], has_filter=False)) == ["y", "a.b"]


def test_holdout_fraction_excludes_holdout():
    with pytest.raises(InvalidJobError, match="holdout and holdout_fraction exclude each other"):
        load_data(holdout="other", holdout_fraction=0.1)
