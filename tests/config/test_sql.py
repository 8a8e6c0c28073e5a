"""Which expressions a job may have."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from scatterfit.config.data import DataConfig
from scatterfit.config.job import load_job
from scatterfit.config.sql import syntax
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
    ("repeat(a, 1000000000)", "times the size"),
    ("range(1000000000)", "bytes; the limits"),
    ("unnest(a)", "function 'unnest'"),
    ("CASE WHEN a THEN [abs(random())] END", "function 'random'"),
    ("a.random()", "function 'random'"),
    ("lpad(a, b, '0')", "must be a literal"),
    ("a = ANY(SELECT unnest(b) FROM t)", "subquery"),
    ("(SELECT 1)", "subquery"),
    ("a IN (SELECT 1)", "subquery"),
    ("row_number() OVER ()", "window"),
    ("list_filter(a, x -> x)", "lambda x"),
    ("list_filter(a, lambda x: x > random())", "function 'random'"),
    ("*", "star"),
    ("$1", "one expression"),
    ("a::INT[100000]", "fixed size"),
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
    for name in FUNCTION_GROWTH_FACTORS.keys() & kinds.keys() - {"make_timestamptz", "timezone"}:
        assert kinds[name] - {("table", None)} <= {("scalar", "CONSISTENT"), ("macro", None)}, name


def test_hash_function_keeps_its_values():
    # DuckDB does not promise this, and exports depend on it.
    assert open_connection().execute("SELECT hash(7::BIGINT), hash('a')").fetchall() == [
        (8736873150706563146, 12561829011207016135)
    ]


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


@pytest.mark.parametrize(
    "keys",
    [
        {"derived": {"label": "coalesce(X, 0) > 0"}},
        {"derived": {"label": "x + y > 0"}},
        {"derived": {"label": "y > 0 OR z", "z": "x > 0"}},
        {"derived": {"label": "y > 0", "x": "y + 1"}},
        {"derived": {"label": "y.clicks > 0", "x": "y IS NULL"}},
        {"derived": {"label": "y > 0"}, "crosses": [["x", "y"]]},
        {"derived": {"label": "x = y"}, "numeric": ["y"]},
    ],
)
def test_feature_that_reads_a_source_of_the_label_is_refused(keys):
    with pytest.raises(InvalidJobError, match=r"data\.derived\.label: .*features must not read"):
        load_data(**keys)


@pytest.mark.parametrize("text", ["x = y", "x = ANY(y)", "y - x < 60", "list_contains(y, x)", "xy"])
def test_label_may_compare_a_feature_with_another_column(text):
    assert load_data(derived={"label": text}).derived == {"label": text}


def test_date_is_expanded_in_the_filter_and_refused_in_a_feature():
    data = {"train": "logs", "categorical": ["x"], "derived": {"y": "day < {date:%Y%m%d}"}}
    job = load_job({"date": "2026-03-04", "data": data | {"filter": "y AND z >= '{date-3}'"}})
    assert job.data.filter == "y AND z >= '2026-03-01'"
    assert job.data.derived == {"y": "day < 20260304"}
    assert "{" not in load_data(filter="z < '{date}'").filter
    with pytest.raises(InvalidJobError, match=r"data\.derived\.x: .*must not depend on \{date\}"):
        load_data(derived={"x": "z < '{date}'"})
    with pytest.raises(InvalidJobError, match="not a date range"):
        load_data(filter="z = '{date-7..date-1}'")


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


def test_concurrent_threads_parse_an_expression_once(monkeypatch):
    parsed_texts = []
    parse_tree = syntax.parse_tree

    def parse_slowly(text):
        parsed_texts.append(text)
        time.sleep(0.05)
        return parse_tree(text)

    monkeypatch.setattr(syntax, "parse_tree", parse_slowly)
    with ThreadPoolExecutor(8) as executor:
        expressions = set(executor.map(syntax.parse_expression, ["concurrent_column + 1"] * 8))
    assert len(expressions) == 1
    assert parsed_texts == ["concurrent_column + 1"]
