import csv

import pandas as pd
import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

import scatterfit
from scatterfit.cli.commands import app
from scatterfit.config.data import DataConfig
from scatterfit.data.inspection.files import inspect_files
from scatterfit.errors import InvalidInputError
from scatterfit.models.serving.serving_input import iterate_input_batches
from tests.data.expressions.test_expression_parity import train_model
from tests.data.expressions.test_expression_sources import read_hashes
from tests.data.helpers import MemoryStorage, list_rows

VALUES = ['27" monitor', '"desk"', '{"a": "\\u00e9"}']


def create_config(quoting, delimiter):
    storage = MemoryStorage(f"label{delimiter}query\n1{delimiter}a b\n".encode())
    config = DataConfig(train=(), categorical=("query",), quoting=quoting)
    return inspect_files(storage.files, config, storage)[0].config


def assert_same_hashes(path, values, config, quoting=None):
    rows = list_rows(iterate_input_batches(path, config, quoting=quoting))
    assert [row[1:] for row in rows] == read_hashes({"query": values}, config)


@pytest.mark.parametrize("quoting", ["none", "backslash"])
@pytest.mark.parametrize("style", [csv.QUOTE_MINIMAL, csv.QUOTE_ALL])
@pytest.mark.parametrize(("training_delimiter", "delimiter"), ["\t,", ",\t", "|,"])
def test_file_with_another_delimiter_has_standard_quoting(
    tmp_path, quoting, style, training_delimiter, delimiter
):
    values = [*VALUES, "a,\tb"]
    frame = pd.DataFrame({"query": values})
    frame.to_csv(tmp_path / "rows", sep=delimiter, index_label="id", quoting=style)
    assert_same_hashes(tmp_path / "rows", values, create_config(quoting, training_delimiter))


@pytest.mark.parametrize("values", [['"desk"', '""'], ['27" monitor', '"a""b"'], ['"a""', "b"]])
@pytest.mark.parametrize("prefix", ["id\t", ""])
def test_file_without_quoting_keeps_its_quotes(tmp_path, values, prefix):
    (tmp_path / "rows").write_text("".join(f"{prefix}{value}\n" for value in ["query", *values]))
    assert_same_hashes(tmp_path / "rows", values, create_config("none", "\t"))


def test_export_without_delimiters_applies_its_quoting_to_every_file(tmp_path):
    config = create_config("none", "\t")
    config = replace(config, features=replace(config.features, delimiters=()))
    (tmp_path / "rows").write_text('id,query\n1,"a""b"\n')
    assert_same_hashes(tmp_path / "rows", ['"a""b"'], config)


def test_file_with_backslash_quoting_is_read_as_in_training(tmp_path):
    values = ['27"', "a\\b", "", '"']
    options = {"quoting": csv.QUOTE_ALL, "doublequote": False, "escapechar": "\\"}
    pd.DataFrame({"query": values}).to_csv(tmp_path / "rows", **options)
    assert_same_hashes(tmp_path / "rows", values, create_config("backslash", ","))


@pytest.mark.parametrize("quoting", ["none", "backslash"])
def test_standard_file_with_the_training_delimiter_needs_a_declared_quoting(tmp_path, quoting):
    pd.DataFrame({"query": VALUES}).to_csv(tmp_path / "rows", sep="\t", index_label="id")
    config = create_config(quoting, "\t")
    with pytest.raises(InvalidInputError, match="predict --quoting"):
        read_hashes(tmp_path / "rows", config)
    assert_same_hashes(tmp_path / "rows", VALUES, config, "standard")


def test_declared_quoting_keeps_doubled_quotes(tmp_path):
    (tmp_path / "rows").write_text('id,query\n1,"24"" monitor"\n')
    assert_same_hashes(tmp_path / "rows", ['"24"" monitor"'], create_config("none", "\t"), "none")


def test_stored_default_of_an_earlier_release_is_no_declaration(tmp_path):
    (tmp_path / "rows").write_text('id\tquery\n1\t"a\n2\tb"\n')
    config = create_config("standard", "\t")
    assert len(read_hashes(tmp_path / "rows", config)) == 1
    with pytest.raises(InvalidInputError, match=r"data\.quoting"):
        read_hashes(
            tmp_path / "rows", replace(config, features=replace(config.features, version=4))
        )


def test_command_line_and_api_accept_the_quoting_of_the_files(tmp_path):
    (tmp_path / "rows").write_text('label,query\n1,"a\n0,b"\n')
    train_model(tmp_path / "rows", tmp_path / "model", categorical=["query"], quoting="none")
    model = scatterfit.load_model(tmp_path / "model")
    for quoting, expected_count in (("none", 2), ("standard", 1)):
        assert len(model.predict(tmp_path / "rows", quoting=quoting)) == expected_count
        arguments = ["predict", f"{tmp_path}/model", f"{tmp_path}/rows", "--quoting", quoting]
        assert len(CliRunner().invoke(app, arguments).stdout.split()) == expected_count
    with pytest.raises(InvalidInputError, match="quoting is 'double'"):
        model.predict(tmp_path / "rows", quoting="double")
