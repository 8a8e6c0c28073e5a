import datetime
import random
import uuid
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pytest

from scatterfit.data.arrow.columns import convert_numbers, hash_categories
from scatterfit.data.features.notations import NOTATIONS
from tests.data.helpers import hash_category, hash_token
from tests.models.serving.test_serving import read_python_block

SPECIFICATION = {}
exec(read_python_block("reference/feature-hashing.md", "Specification"), SPECIFICATION)
UUID = uuid.UUID("a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11")
INSTANT = datetime.datetime(2024, 2, 29, 23, 30, 10, 250_000)
SPELLINGS = {
    "": [
        "  ",
        "\\N",
        "\\\\N",
        "NULL",
        "null",
        "NA",
        "NaN",
        "None",
        "<NA>",
        "NaT",
        "#N/A N/A",
        "-nan",
    ],
    "1": ["t", "true", "TRUE", "True", "01", "+1", "1.", "1.000", "0.1e1"],
    "0": ["f", "FALSE", "-0", "00", "-0.0", "0E-10"],
    "-7": ["-07", " -7 ", "-7.00"],
    "10000000": ["1.0E7", "1e+07", "0010000000"],
    "0.0000001": ["1e-07", "1e-7", "1.0E-7", ".00000010"],
    "0.3": ["0.30", "0.30000000000000004", "0.30000001192092896", "2.999999999999999889e-01"],
    "100000": ["99999.99999999999"],
    "18446744073709551617": ["018446744073709551617.00", "1.8446744073709551617E19"],
    "2024-03-01": ["2024/03/01", "2024-03-01T00:00Z", "2024-02-29 19:00:00.000-05", "20240301T00"],
    "2024-02-29 23:30:10.25": [
        "2024-02-29T23:30:10.250000000Z",
        "2024-02-29 23:30:10.250 UTC",
        "2024-03-01 05:00:10,25 +0530",
        "2024-03-01T00:30:10.25+01:00[Europe/Paris]",
    ],
    "-1.5": ["-1 days +23:59:58.500000"],
    "864000": ["10 days", "10 days 00:00:00"],
    "07:05:00": ["07:05", "07:05:00.000"],
    str(UUID): [str(UUID).upper()],
}
CANONICAL_TEXTS = [
    *("12345e67", "1e5", "0123abcd", "0e123456", "1.2.3", "1234567890.1234567891", "123.456789"),
    *("none", "na", "nat", "F", "-1", "-", ".", "2023-02-29", "24:00", "20240301", "São Paulo"),
]


def hash_array(array, mask=0):
    hashes, is_valid = hash_categories(3, array, mask=mask)
    assert is_valid is None
    return hashes.tolist()


def mutate_text(rng, text):
    characters = list(text)
    for _ in range(rng.randrange(3)):
        start = rng.randint(0, len(characters))
        replacement = rng.choices("00112359+-.:/ eETZafN\0é", k=rng.randrange(3))
        characters[start : start + rng.choice([0, 1, 1, 3])] = replacement
    return "".join(characters)


@pytest.mark.parametrize("canonical", SPELLINGS)
def test_spellings_have_the_hash_of_their_canonical_text(canonical):
    texts = [canonical, *SPELLINGS[canonical]]
    assert hash_array(pa.array(texts)) == [hash_category(3, canonical.encode())] * len(texts)


def test_canonical_text_is_hashed_unchanged():
    expected = [hash_token(3, text.encode()) for text in CANONICAL_TEXTS]
    assert hash_array(pa.array(CANONICAL_TEXTS)) == expected


@pytest.mark.parametrize("kept_share", [0, 0.3, 0.6, 1])
def test_kernels_follow_the_specification_on_mutated_text(kept_share):
    rng = random.Random(kept_share)
    kept = [name for name in NOTATIONS if rng.random() < kept_share]
    seeds = [*CANONICAL_TEXTS, *(text for texts in SPELLINGS.values() for text in texts)]
    texts = [mutate_text(rng, rng.choice(seeds)) for _ in range(15_000)]
    hashes = hash_array(pa.array(texts), sum(map(NOTATIONS.get, kept)))
    for text, actual in zip(texts, hashes, strict=True):
        token = SPECIFICATION["canonicalize_text"](text, kept)
        assert actual == hash_token(3, token.encode()), text


def test_dates_of_all_years_agree_as_text_and_as_typed_values():
    days = np.arange("0001-01-01", "9999-12-31", 367, dtype="datetime64[D]")
    texts = pa.array([f"{day}T01:00+01" for day in days])
    assert hash_array(texts) == [hash_token(3, str(day).encode()) for day in days]
    assert convert_numbers(texts)[0].tolist() == convert_numbers(pa.array(days))[0].tolist()


@pytest.mark.parametrize(
    ("array", "text"),
    [
        (pa.array([True, None]), "1"),
        (pa.array([0.1, None], pa.float32()), "0.1"),
        (pa.array([Decimal(0), None], pa.decimal128(38, 10)), "0"),
        (pa.array([Decimal("-1.5"), None], pa.decimal256(50, 20)), "-1.5"),
        (pa.array([INSTANT, None], pa.timestamp("ms", "Asia/Kolkata")), "2024-02-29 23:30:10.25"),
        (pa.array([-1, None], pa.timestamp("ns")), "1969-12-31 23:59:59.999999999"),
        (pa.array([INSTANT.date(), None], pa.date64()), "2024-02-29"),
        (pa.array([INSTANT.time(), None], pa.time32("ms")), "23:30:10.25"),
        (pa.array([1500, None], pa.duration("ms")), "1.5"),
        (pa.array([b"007", None]), "7"),
    ],
)
def test_typed_values_equal_their_text_in_both_roles(array, text):
    assert hash_array(array) == [hash_token(3, text.encode()), hash_token(3, b"")]
    expected = [SPECIFICATION["parse_number"](text), np.nan]
    np.testing.assert_allclose(convert_numbers(array)[0], expected, rtol=1e-7)


@pytest.mark.parametrize("kind", [pa.uuid(), pa.binary(16), pa.large_binary()])
@pytest.mark.parametrize("value", [UUID, uuid.UUID(int=5)])
def test_binary_uuid_equals_its_text(kind, value):
    assert hash_array(pa.array([value.bytes], kind)) == [hash_token(3, str(value).encode())]


def test_other_binary_values_are_text_or_opaque():
    values = [b"sixteen letters!", b"\xff\x00 ", b"\xff\x00"]
    assert hash_array(pa.array(values)) == [hash_token(3, value) for value in values]


def test_utf8_validation_agrees_with_python():
    rng = random.Random(0)
    alphabet = b"a\x80\x8f\x90\x9f\xa0\xbf\xc1\xc2\xdf\xe0\xed\xef\xf0\xf4\xf5"
    values = [
        b"x" * rng.choice([0, 9]) + bytes(rng.choices(alphabet, k=rng.randint(1, 4)))
        for _ in range(20_000)
    ]
    _, is_valid = hash_categories(0, pa.array(values).view(pa.string()))
    assert is_valid.tolist() == [v.decode(errors="ignore").encode() == v for v in values]
