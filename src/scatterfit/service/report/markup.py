"""HTML and SVG elements. The serializer escapes all text and attribute values."""

import math
from collections.abc import Iterable, Sequence
from typing import NamedTuple
from xml.etree.ElementTree import Element

LEFT_MARGIN = 62
RIGHT_MARGIN = 18
TOP_MARGIN = 14
BOTTOM_MARGIN = 42


def create_element(tag: str, *content: Element | str, **attributes: str | float) -> Element:
    """Return an element. Text must precede child elements, and `class_` means `class`."""
    element = Element(tag)
    for name, value in attributes.items():
        text = f"{value:.1f}" if isinstance(value, float) else str(value)
        element.set(name.rstrip("_").replace("_", "-"), text)
    element.text = "".join(item for item in content if isinstance(item, str))
    element.extend(item for item in content if not isinstance(item, str))
    return element


def create_table(header: Sequence[str], rows: Iterable[Sequence[Element | str]]) -> Element:
    return create_element(
        "table",
        create_element("tr", *(create_element("th", name) for name in header)),
        *(create_element("tr", *(create_element("td", cell) for cell in row)) for row in rows),
    )


def create_note(text: str) -> Element:
    return create_element("p", text, class_="note")


def create_legend(classes_by_label: dict[str, str]) -> Element:
    keys = (create_element("span", text, class_=name) for text, name in classes_by_label.items())
    return create_element("p", *keys, class_="legend")


class Axis(NamedTuple):
    label: str
    start: float
    end: float
    min_step: float = 0.0

    def get_fraction(self, value: float) -> float:
        return (value - self.start) / (self.end - self.start or 1.0)

    def list_ticks(self) -> list[float]:
        """Return about six multiples of 1, 2 or 5 times a power of ten."""
        low, high = sorted((self.start, self.end))
        min_step = max((high - low) / 7, self.min_step) or 1.0
        power = 10.0 ** math.floor(math.log10(min_step))
        step = next(power * factor for factor in (1, 2, 5, 10) if power * factor >= min_step)
        return [index * step for index in range(math.ceil(low / step), math.floor(high / step) + 1)]


class Chart:
    """An SVG with two linear axes. Methods take data coordinates."""

    def __init__(self, x_axis: Axis, y_axis: Axis, width: int, height: float) -> None:
        self._x_axis = x_axis
        self._y_axis = y_axis
        self._width = width - LEFT_MARGIN - RIGHT_MARGIN
        self._height = height - TOP_MARGIN - BOTTOM_MARGIN
        label = f"{y_axis.label} by {x_axis.label}"
        self.element = create_element(
            "svg", viewBox=f"0 0 {width} {height:.0f}", role="img", aria_label=label
        )
        for tick in x_axis.list_ticks():
            self.add_line([(tick, y_axis.start), (tick, y_axis.end)], "grid")
            self._add_shape("text", f"{tick:g}", x=self._get_x(tick), y=height - 26)
        for tick in y_axis.list_ticks():
            self.add_line([(x_axis.start, tick), (x_axis.end, tick)], "grid")
            y = self._get_y(tick) + 4
            self._add_shape("text", f"{tick:g}", x=LEFT_MARGIN - 6, y=y, class_="end")
        self._add_shape("text", x_axis.label, x=LEFT_MARGIN + self._width / 2, y=height - 6)
        center = -TOP_MARGIN - self._height / 2
        self._add_shape("text", y_axis.label, x=center, y=11, transform="rotate(-90)")

    def add_line(self, points: Iterable[tuple[float, float]], style: str, title: str = "") -> None:
        text = " ".join(f"{self._get_x(x):.1f},{self._get_y(y):.1f}" for x, y in points)
        self._add_shape("polyline", *_create_title(title), points=text, class_=style)

    def add_point(self, x: float, y: float, style: str, title: str) -> None:
        x = self._get_x(x)
        y = self._get_y(y)
        self._add_shape("circle", *_create_title(title), cx=x, cy=y, r=3.5, class_=style)

    def add_bar(
        self, start: float, end: float, lane: int, style: str, title: str, lane_count: int = 1
    ) -> None:
        """Draw a horizontal bar over `lane_count` lanes. Lane `i` is centered on `y = i`."""
        lane_height = abs(self._get_y(lane_count) - self._get_y(0))
        height = 0.8 * lane_height if lane_height > 4 else max(lane_height, 2.0)
        x = self._get_x(start)
        y = self._get_y(lane + (lane_count - 1) / 2) - height / 2
        size = {"width": max(0.3, self._get_x(end) - x), "height": height}
        self._add_shape("rect", *_create_title(title), x=x, y=y, class_=style, **size)

    def _add_shape(self, tag: str, *content: Element | str, **attributes: str | float) -> None:
        self.element.append(create_element(tag, *content, **attributes))

    def _get_x(self, value: float) -> float:
        return LEFT_MARGIN + self._width * self._x_axis.get_fraction(value)

    def _get_y(self, value: float) -> float:
        return TOP_MARGIN + self._height * (1 - self._y_axis.get_fraction(value))


def _create_title(text: str) -> list[Element]:
    return [create_element("title", text)] if text else []
