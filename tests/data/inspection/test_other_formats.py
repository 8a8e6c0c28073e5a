import gzip
import io
import struct
import tarfile
import zipfile
import zlib

import pyarrow as pa
import pytest
from pyarrow import feather, orc

from scatterfit.data.formats.text.other_formats import check_format
from scatterfit.errors import InvalidInputError
from tests.data.formats.test_formats import read_all
from tests.data.helpers import MemoryStorage
from tests.data.writers import encode_csv, generate_rows

ROWS = generate_rows(30)
TEXT = encode_csv(ROWS)
TABLE = pa.table({"clicked": [0, 1]})
SNAPPY_BLOCK = pa.compress(TEXT, "snappy", asbytes=True)


def capture_bytes(write):
    stream = io.BytesIO()
    write(stream)
    return stream.getvalue()


def write_tar(stream):
    with tarfile.open(fileobj=stream, mode="w:gz") as archive:
        archive.addfile(tarfile.TarInfo("rows.csv"))


def write_workbook(stream):
    with zipfile.ZipFile(stream, "w") as archive:
        archive.writestr("[Content_Types].xml", "")


CONTENTS = {
    "ORC": capture_bytes(lambda stream: orc.write_table(TABLE, stream)),
    "Feather": capture_bytes(lambda stream: feather.write_feather(TABLE, stream)),
    "Avro": b"Obj\x01\x04\x14avro.codec\x08null",
    "tar archive": capture_bytes(write_tar),
    "xlsx": capture_bytes(write_workbook),
    "Snappy": struct.pack(">II", len(TEXT), len(SNAPPY_BLOCK)) + SNAPPY_BLOCK,
    "deflate": zlib.compress(TEXT),
    "lz4": pa.compress(TEXT, "lz4", asbytes=True),
    "compressed twice": gzip.compress(gzip.compress(TEXT)),
    "TFRecord": struct.pack("<QI", 300, 0x12345678) + b"\n\xa9\x02",
    "UTF-16": TEXT.decode().encode("utf-16-be"),
    "libsvm": b"+1 3:0.5 17:1\n",
    "libffm": b"0 0:3:0.5 1:17:1\n",
    "Vowpal Wabbit": b"-1 2.0 'tag|n price:4.25 |c ad_id=117\n",
    "JSON array": b'[{"clicked": 1}]',
    "indented JSON": b'{\r\n  "clicked": 1\r\n}',
}


@pytest.mark.parametrize("name", CONTENTS)
def test_format_is_refused_by_name(name):
    with pytest.raises(InvalidInputError, match=f"day_0: .*{name}.*not supported"):
        read_all(MemoryStorage(CONTENTS[name]))


@pytest.mark.parametrize(
    "text",
    [
        b"ORC,label\n",
        b"x\x01y\n",
        b"x^2,y\n",
        b"1|a b|2\n",
        b"1 | a b | 2\n",
        b"1\t12:30\n",
        b"[id],y\n",
    ],
)
def test_similar_delimited_text_is_accepted(text):
    assert check_format(text, "") is None
