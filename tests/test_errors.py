import pickle

import pytest

from scatterfit.data.features.columns import ExpressionError, ListColumnError
from scatterfit.errors import DamagedVersionError


@pytest.mark.parametrize(
    "error",
    [
        ExpressionError("the cast failed", {"price": 1}),
        ListColumnError("logs.csv", ["tags"]),
        DamagedVersionError("run", 2, "a slice is missing"),
    ],
)
def test_error_passes_between_processes(error):
    copy = pickle.loads(pickle.dumps(error))
    assert (type(copy), str(copy), vars(copy)) == (type(error), str(error), vars(error))
