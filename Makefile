PYTHON ?= python3
VENV := .venv
BIN := $(VENV)/bin
UV := $(BIN)/uv
LOWEST := .venv-lowest
# Each stamp file records that the package, or the package with the extra in its name, is installed.
STAMP := $(VENV)/.installed
PIP_INSTALL := $(BIN)/pip install --quiet --disable-pip-version-check
# pip omits this for an editable package, so under PYTHONDONTWRITEBYTECODE each process would compile it.
COMPILE_BYTECODE := $(BIN)/python -m compileall -q src
# Unlike "auto" in pytest-xdist, nproc respects the CPU affinity.
CORE_COUNT ?= $(shell nproc 2>/dev/null || echo auto)

.PHONY: demo test test-lowest lock lint install install-torch

demo: $(STAMP)
	$(BIN)/scatterfit demo

# Compiling the Numba kernels first keeps each pytest process from compiling them again.
define run_tests
	$(1)/python -m scatterfit.warmup
	$(1)/pytest --numprocesses=$(CORE_COUNT) --maxprocesses=16 --dist=worksteal $(PYTEST_ARGS)
endef

test: $(STAMP)-test
	$(call run_tests,$(BIN))

# The tests with the lowest version of each dependency that pyproject.toml allows, PyTorch included.
test-lowest: install
	$(UV) venv --quiet --allow-existing --python $(BIN)/python $(LOWEST)
	$(UV) pip compile --quiet pyproject.toml --extra torch --resolution lowest-direct --upgrade \
		--python $(LOWEST)/bin/python --output-file $(LOWEST)/versions.txt
	$(UV) pip install --quiet --python $(LOWEST)/bin/python --constraint $(LOWEST)/versions.txt \
		--editable '.[test,torch]'
	$(call run_tests,$(LOWEST)/bin)

# Keeps the locked versions that still fit pyproject.toml, unless LOCK_ARGS=--upgrade.
# The image has PyTorch's CPU build, which needs no CUDA package.
lock: install
	$(UV) pip compile --quiet pyproject.toml --extra torch --extra delta --extra iceberg \
		--no-annotate $(LOCK_ARGS) --python-version 3.11 --python-platform x86_64-manylinux_2_34 \
		--custom-compile-command 'make lock' --output-file image.lock
	sed -i -E '/^(nvidia-|cuda-|triton=)/d' image.lock

lint: install-torch
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

install: $(STAMP)-dev

# On Linux, PyPI's build brings several GB of CUDA libraries: see docs/guides/pytorch.md for the CPU build.
install-torch: install
	@$(BIN)/pip show --quiet torch 2>/dev/null || $(PIP_INSTALL) torch==2.13.0

$(STAMP): pyproject.toml | $(BIN)/pip
	$(PIP_INSTALL) --editable .
	$(COMPILE_BYTECODE)
	touch $@

$(STAMP)-%: pyproject.toml | $(BIN)/pip
	$(PIP_INSTALL) --editable '.[$*]'
	$(COMPILE_BYTECODE)
	touch $@ $(STAMP)

$(BIN)/pip:
	@$(PYTHON) -c 'import sys; sys.exit(sys.version_info < (3, 11))' || \
		{ echo "Python 3.11 or later is required: run make PYTHON=/path/to/python" >&2; exit 1; }
	$(PYTHON) -m venv $(VENV)
