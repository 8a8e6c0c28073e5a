"""Every relative link in the Markdown files resolves, and the index lists every page."""

import re
from collections import Counter
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
DOCS = ROOT / "docs"
PAGES = sorted(
    path
    for pattern in ("*.md", "docs/**/*.md", "journal/**/*.md", "examples/**/*.md")
    for path in ROOT.glob(pattern)
)


def read_prose(page):
    return re.sub(r"^```.*?^```", "", page.read_text(), flags=re.MULTILINE | re.DOTALL)


def list_anchors(page):
    """Return the anchors that GitHub generates for the headings of `page`."""
    headings = re.findall(r"^#+ (.+)", read_prose(page), re.MULTILINE)
    slugs = [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]
    # A repeated heading gets the suffix -1, -2 and so on.
    return [
        f"{slug}-{index}" if index else slug
        for slug, count in Counter(slugs).items()
        for index in range(count)
    ]


def list_links(page):
    """Return (path, anchor) for each relative link in `page`."""
    text = re.sub(r"`[^`\n]*`", "", read_prose(page))
    targets = re.findall(r"\]\((?!\w+:)([^)#\s]*)#?([^)\s]*)\)", text)
    return [((page.parent / path).resolve() if path else page, anchor) for path, anchor in targets]


def list_broken_links(page):
    return [
        (path, anchor)
        for path, anchor in list_links(page)
        if not path.exists() or (anchor and anchor not in list_anchors(path))
    ]


@pytest.mark.parametrize("page", PAGES, ids=lambda page: str(page.relative_to(ROOT)))
def test_links_resolve(page):
    assert list_broken_links(page) == []


def test_missing_file_and_missing_anchor_are_detected(tmp_path):
    page = tmp_path / "page.md"
    page.write_text("# A `b.c`\n[1](#a-bc) [2](#other) [3](missing.md) [4](https://example.com)")
    assert list_broken_links(page) == [(page, "other"), (tmp_path / "missing.md", "")]


def test_index_links_every_page():
    index = DOCS / "README.md"
    linked_paths = {path for path, _ in list_links(index)}
    assert set(DOCS.resolve().rglob("*.md")) - linked_paths == {index.resolve()}
