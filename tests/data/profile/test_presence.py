import pytest

from scatterfit.config.data import DataConfig
from scatterfit.data.profile.presence import PresenceCounter
from tests.data.helpers import MemoryStorage, create_reader, read_batches
from tests.data.writers import encode_json_lines

ROWS = [
    {"label": 1, "price": 2.5, "ad": "a", "slot": "null", "tags": ["x"], "topics": []},
    {"label": 0, "price": None, "ad": "null", "slot": "", "tags": [], "topics": ["t", "u"]},
    {"label": 0, "price": 0, "ad": "", "slot": "top", "tags": None, "topics": ["t"]},
    {"label": 0, "price": 7, "ad": "b", "slot": None, "tags": [], "topics": ["u"]},
]


@pytest.mark.parametrize(
    "features",
    [
        {"categorical": ("ad", "slot", "tags", "topics")},
        {"categorical": ("tags",), "crosses": (("ad", "slot"), ("topics", "price"))},
        {"categorical": ("ad",), "crosses": (("tags", "slot"), ("topics", "ad"))},
    ],
)
def test_every_column_is_counted_without_its_null_markers(features):
    config = DataConfig(train=(), numeric=("price",), **features)
    reader = create_reader(MemoryStorage(encode_json_lines(ROWS * 10)), config=config)
    counter = PresenceCounter(reader.dataset.config.features)
    for batches in read_batches(reader, [0.3]):
        for batch in batches:
            counter.add_rows(batch)
    assert counter.get_value() == {"price": 30, "ad": 20, "slot": 10, "tags": 10, "topics": 30}
