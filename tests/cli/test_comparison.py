"""The column SETTINGS of `list` shows every choice in which runs differ."""

from scatterfit.cli.comparison import print_comparison

DATA = {"train": ["monday"], "numeric": ["price"], "categorical": ["ad", "site"], "filter": None}


def format_settings(capsys, *changes):
    settings = [
        {"model": {"type": "fm"} | change.pop("model", {}), "training": {}, "data": DATA | change}
        for change in changes
    ]
    print_comparison([["RUN"], *[["run"]] * len(settings)], [None] * len(settings), settings)
    return [line.split(maxsplit=1)[1] for line in capsys.readouterr().out.splitlines()[1:]]


def test_features_are_relative_to_those_of_most_runs(capsys):
    moved = {"numeric": [], "categorical": ["ad", "site", "price"]}
    changes = [{}, {"categorical": ["ad"]}, {"crosses": [["ad", "site"]]}, moved]
    expected = ["fm", "fm -site", "fm +ad*site", "fm +price -price(numeric)"]
    assert format_settings(capsys, *changes) == expected


def test_other_keys_are_shown_except_for_the_input_of_a_night(capsys):
    changes = [{"train": ["tuesday"]}, {"filter": "x"}, {"derived": {"price": "ln(price)"}}]
    changes.append({"model": {"hidden_sizes": [8, 4]}})
    expected = ["fm", "fm filter=x", "fm derived.price=ln(price)", "fm hidden_sizes=[8,4]"]
    assert format_settings(capsys, *changes) == expected
