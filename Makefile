PYTHON ?= python3
BIN := .venv/bin
INSTALLED := .venv/.installed
# Unlike "auto" in pytest-xdist, nproc respects the CPU affinity.
CORE_COUNT ?= $(shell nproc 2>/dev/null || echo auto)

.PHONY: demo test lint install install-torch

demo: install
	$(BIN)/scatterfit demo

# Compiling the Numba kernels first keeps each pytest process from compiling them again.
test: install
	$(BIN)/python -m scatterfit.warmup
	$(BIN)/pytest --numprocesses=$(CORE_COUNT) --maxprocesses=8 $(PYTEST_ARGS)

lint: install-torch
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

install: $(INSTALLED)

# On Linux, PyPI's build brings several GB of CUDA libraries: see docs/pytorch.md for the CPU build.
install-torch: install
	@$(BIN)/pip show --quiet torch 2>/dev/null || \
		$(BIN)/pip install --quiet --disable-pip-version-check torch==2.13.0

$(INSTALLED): pyproject.toml | $(BIN)/pip
	$(BIN)/pip install --quiet --disable-pip-version-check --editable '.[dev]'
	touch $@

$(BIN)/pip:
	@$(PYTHON) -c 'import sys; sys.exit(sys.version_info < (3, 11))' || \
		{ echo "Python 3.11 or later is required: run make PYTHON=/path/to/python" >&2; exit 1; }
	$(PYTHON) -m venv .venv
