"""The union of the tasks' spellings gives the verdict that a sample of all rows would give."""

from itertools import pairwise

import pyarrow as pa
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from scatterfit.config.data import DataConfig
from scatterfit.config.features import FeatureSpec
from scatterfit.core.rows import RowBatch
from scatterfit.data.arrow.columns import get_strings
from scatterfit.data.features import notations
from scatterfit.data.features.column_kernels import classify_strings
from scatterfit.data.features.spellings import SpellingObserver, find_merged_notations
from scatterfit.data.profile.interface import ProfiledRun, ProfiledTask
from scatterfit.data.profile.merged_spellings import MAX_GROUP_KEY_COUNT, SPELLINGS
from scatterfit.errors import InvalidInputError

WATCHED = notations.INTEGER_NOTATIONS | notations.NULL_WORDS
LONG = "12345678901234567890"
TEXTS = ["", " ", "NA", " NULL", "None", "\\N", "#N/A N/A", "a", "0a", "-", "é", "0", "00", "-0"]
TEXTS += ["7", " 7", "07", "007", "+7", "-7", "08", "-1", "-01", LONG, f"0{LONG}", f"0{LONG}a"]
TEXTS += ["f", " f", "t", "F", "1", "01"]


def is_refused(tasks, mask):
    features = FeatureSpec(fields=(), watched_notations={"x": mask})
    data = DataConfig(train=(), features=features)
    observer = SpellingObserver(features, "logs", ())
    values = []
    try:
        for texts in tasks:
            counter = SPELLINGS.create_counter(ProfiledTask(data, None, 1, 0))
            observed = observer.observe_strings("x", *get_strings(pa.array(texts, pa.string())))
            counter.add_rows(RowBatch(None, None, observations=(observed,)))
            values.append(counter.get_value())
        if values := list(filter(None, values)):
            SPELLINGS.finish_value(SPELLINGS.merge_values(values), ProfiledRun(data, None, ()))
    except InvalidInputError:
        return True
    return False


@settings(deadline=None, derandomize=True, max_examples=400)
@given(st.lists(st.sampled_from(TEXTS), min_size=1, max_size=6), st.sets(st.integers(0, 6)))
def test_verdict_is_that_of_a_complete_sample(texts, cuts):
    records = classify_strings(*get_strings(pa.array(texts)), len(texts), 0)
    expected = bool(find_merged_notations(records) & WATCHED)
    tasks = [texts[start:stop] for start, stop in pairwise(sorted({0, *cuts, 6}))]
    assert is_refused(tasks, WATCHED | notations.LISTS_INTEGERS) == expected
    assert is_refused(tasks, WATCHED) >= expected


@pytest.mark.parametrize(
    ("texts", "kept_notation", "expected"),
    [
        (["m", "f", "0"], 0, True),
        (["t", "1"], 0, True),
        (["t", "f", "2"], 0, False),
        (["f", "0"], notations.BOOLEAN_LETTER, False),
        (["f", "0"], notations.PADDED_INTEGER, True),
        (["f", "00"], notations.PADDED_INTEGER, False),
        (["7", "7.0", "1", "true"], 0, False),
    ],
)
def test_letters_are_refused_if_they_merge_with_digits(texts, kept_notation, expected):
    mask = WATCHED & ~kept_notation | notations.LISTS_INTEGERS
    assert is_refused([[text] for text in texts], mask) == expected


def test_identifiers_of_one_width_and_a_placeholder_need_no_list():
    assert not is_refused([[f"{value:06}" for value in range(1, 5000)], ["0", "-1", ""]], WATCHED)


@pytest.mark.parametrize("count", [MAX_GROUP_KEY_COUNT - 1, MAX_GROUP_KEY_COUNT, 5000])
@pytest.mark.parametrize("task_count", [1, 7])
def test_mixed_widths_are_refused_if_too_many_to_compare(count, task_count):
    texts = ["0" * (value % 2) + str(10_000 + value) for value in range(count)]
    tasks = [texts[index::task_count] for index in range(task_count)]
    assert is_refused(tasks, WATCHED | notations.LISTS_INTEGERS) == (count >= MAX_GROUP_KEY_COUNT)
