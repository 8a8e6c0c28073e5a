"""The bounds in pyproject.toml and the image's lock file. `make test-lowest` tries the bounds."""

import re
import tomllib
from pathlib import Path

import pytest
from packaging.requirements import Requirement
from packaging.utils import canonicalize_name
from packaging.version import Version

ROOT = Path(__file__).parents[1]
PROJECT = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]
REQUIREMENTS = map(Requirement, PROJECT["dependencies"] + PROJECT["optional-dependencies"]["torch"])
SPECIFIERS = {canonicalize_name(item.name): item.specifier for item in REQUIREMENTS}


def read_locked_versions():
    """Fail for a line that is not an exact version, such as a URL or an index option."""
    lines = (ROOT / "image.lock").read_text().splitlines()
    pins = [re.fullmatch(r"([a-z0-9-]+)==([\w.]+)", line) for line in lines if line[:1] != "#"]
    assert all(pins)
    return {pin[1]: Version(pin[2]) for pin in pins}


def test_every_dependency_has_a_lower_bound_and_a_locked_version_within_its_bounds():
    versions = read_locked_versions()
    for name, specifier in SPECIFIERS.items():
        assert any(clause.operator == ">=" for clause in specifier), name
        assert name in versions and versions[name] in specifier, f"{name}: run `make lock`"


def test_every_installation_in_the_image_uses_the_lock_file():
    commands = re.findall(r"^(?:RUN| ) *pip install .*", (ROOT / "Dockerfile").read_text(), re.M)
    assert commands
    assert all("--constraint /build/image.lock" in command for command in commands)
    assert "!image.lock" in (ROOT / ".dockerignore").read_text().splitlines()


@pytest.mark.parametrize("name", ["numba", "llvmlite"])
def test_next_minor_version_of_a_library_with_private_interfaces_is_excluded(name):
    version = read_locked_versions()[name]
    assert f"{version.major}.{version.minor + 1}" not in SPECIFIERS[name]


def test_typer_without_literal_options_is_excluded():
    assert "0.18.0" not in SPECIFIERS["typer"]
