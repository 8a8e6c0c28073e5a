"""The XML documents and errors of the S3 protocol."""

from collections.abc import Iterable
from xml.etree import ElementTree

from scatterfit.emulator.http import Response

XmlFields = Iterable[tuple[str, "str | int | XmlFields"]]
_NAMESPACE = "http://s3.amazonaws.com/doc/2006-03-01/"
_ESCAPES = {code: f"&#{code};" for code in (*range(32), *b"&<>")} | {ord('"'): "&quot;"}


class S3Error(Exception):
    """A request is answered with `status` and the S3 error `code`."""

    def __init__(self, status: int, code: str, message: str) -> None:
        super().__init__(message)
        self.status = status
        self.code = code

    def build_response(self) -> Response:
        fields = [("Code", self.code), ("Message", str(self))]
        return _wrap_document(self.status, f"<Error>{_render_fields(fields)}</Error>")


def build_xml_response(root_name: str, fields: XmlFields) -> Response:
    """Return a 200 response with one element per entry of `fields`."""
    content = _render_fields(fields)
    return _wrap_document(200, f'<{root_name} xmlns="{_NAMESPACE}">{content}</{root_name}>')


def parse_xml(body: bytes) -> ElementTree.Element:
    """Return the root element of `body`, or raise `S3Error`."""
    try:
        return ElementTree.fromstring(body)
    except ElementTree.ParseError as error:
        raise S3Error(400, "MalformedXML", f"the request body is not XML: {error}") from None


def parse_integer(name: str, text: str, valid_values: range) -> int:
    """Return the request parameter `name`, or raise `S3Error` if it is not in `valid_values`."""
    if not (text.isdecimal() and len(text) < 20 and int(text) in valid_values):
        message = f"{name}={text!r} is not an integer in [{valid_values[0]}, {valid_values[-1]}]"
        raise S3Error(400, "InvalidArgument", message)
    return int(text)


def _render_fields(fields: XmlFields) -> str:
    elements = []
    for name, value in fields:
        if isinstance(value, str | int):
            content = str(value).translate(_ESCAPES)
        else:
            content = _render_fields(value)
        elements.append(f"<{name}>{content}</{name}>")
    return "".join(elements)


def _wrap_document(status: int, element: str) -> Response:
    body = f'<?xml version="1.0" encoding="UTF-8"?>\n{element}'.encode()
    return Response(status, body, {"Content-Type": "application/xml"})
