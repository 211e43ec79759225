PYTHON ?= python3
VENV := .venv
BIN := $(VENV)/bin
# These files mark that Meshcut is installed: by itself, and with the tools for development.
INSTALLED_FOR_DEMO := $(VENV)/.installed-for-demo
INSTALLED := $(VENV)/.installed
BUILD_INPUTS := pyproject.toml constraints.txt $(shell find native -type f)
# How many tests run at once follows from the machine's cores and memory. Those that start workers need more of both.
JOBS ?= $(word 1,$(shell $(BIN)/python -m tests.support.machine jobs))
PROCESS_JOBS ?= $(word 2,$(shell $(BIN)/python -m tests.support.machine jobs))
# The newest JAX needs a later Python than the oldest does, so it has an environment of its own.
NEWEST := $(VENV)/newest
NEWEST_INSTALLED := $(NEWEST)/.installed
# These tests do not depend on the release of JAX, so `make test` runs them on the oldest alone.
NOT_ON_NEWEST := accelerators checker checkpoint known_issues rpc runtime simulation torch
# The accelerators' compilers take about 2 GB and load into every JAX process, so they have an environment of their own.
ACCELERATORS := $(VENV)/accelerators
ACCELERATORS_INSTALLED := $(ACCELERATORS)/.installed
DEMO_RUN := runs/demo
export PATH := $(PATH):/usr/sbin:/sbin

.PHONY: demo quick test test-oldest test-newest test-between test-known-issues test-accelerators run-on-newest run-between lint system-packages clean

demo: $(INSTALLED_FOR_DEMO)
	rm -rf $(DEMO_RUN)
	$(BIN)/meshcut train examples/demo.py --mesh data=4,model=2 --steps 300 --run-dir $(DEMO_RUN)
	$(BIN)/meshcut export $(DEMO_RUN) $(DEMO_RUN)/weights.safetensors
	$(BIN)/python examples/demo.py $(DEMO_RUN)/weights.safetensors

# $(call run-tests,ENVIRONMENT,PYTEST ARGUMENTS)
define run-tests
$(1)/bin/pytest -q -n $(JOBS) --dist worksteal -m "not processes" $(2)
$(1)/bin/pytest -q -n $(PROCESS_JOBS) --dist worksteal -m processes $(2)
endef

# The linters and a cross-section of the tests, in under two minutes.
quick: lint
	$(BIN)/pytest -q -n $(JOBS) --dist worksteal $$(grep -v '^#' tests/quick.txt)

test: lint
	$(MAKE) test-oldest
	$(MAKE) test-newest
	$(MAKE) --jobs 2 --output-sync=recurse test-between test-known-issues

test-oldest: system-packages
	$(call run-tests,$(VENV),--ignore tests/accelerators --ignore tests/known_issues)

# $(call with-newest-python,TARGET)
# Without a Python that the newest JAX runs on, this says what it leaves out, and fails only in CI.
define with-newest-python
@python=$$($(BIN)/python -m tests.support.newest_python) && \
  if [ -n "$$python" ]; then $(MAKE) $(1) NEWEST_PYTHON="$$python"; fi
endef

test-newest: $(INSTALLED)
	$(call with-newest-python,run-on-newest)

run-on-newest: $(NEWEST_INSTALLED)
	$(call run-tests,$(NEWEST),$(NOT_ON_NEWEST:%=--ignore tests/%))

# A cross-section of the tests on each release in between. RELEASES="0.11.0 0.12.1" chooses some.
test-between: $(INSTALLED)
	$(call with-newest-python,run-between)

run-between: $(NEWEST_INSTALLED)
	$(NEWEST)/bin/python -m tests.support.between $(RELEASES)

# Some open bugs, which are expected to fail. The others are marked beside their neighbours.
test-known-issues: $(INSTALLED)
	$(BIN)/pytest -q -n $(PROCESS_JOBS) --dist worksteal -rX tests/known_issues

# This compiles for GPUs and TPUs, and needs neither.
test-accelerators: $(INSTALLED) $(ACCELERATORS_INSTALLED)
	$(call run-tests,$(ACCELERATORS),tests/accelerators)

lint: $(INSTALLED)
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

system-packages: $(INSTALLED)
	@$(BIN)/python -m tests.support.machine install

$(INSTALLED_FOR_DEMO): $(BUILD_INPUTS) | $(BIN)/pip
	$(BIN)/pip install -q -c constraints.txt -e .
	touch $@

$(INSTALLED): $(BUILD_INPUTS) | $(BIN)/pip
	$(BIN)/pip install -q -c constraints.txt -e ".[dev,dev-torch]"
	touch $@ $(INSTALLED_FOR_DEMO)

$(NEWEST_INSTALLED): $(BUILD_INPUTS) constraints-newest.txt
	test -x $(NEWEST)/bin/pip || "$(NEWEST_PYTHON)" -m venv $(NEWEST)
	$(NEWEST)/bin/pip install -q -c constraints-newest.txt -e ".[dev]"
	touch $@

$(ACCELERATORS_INSTALLED): $(BUILD_INPUTS)
	test -x $(ACCELERATORS)/bin/pip || $(PYTHON) -m venv $(ACCELERATORS)
	$(ACCELERATORS)/bin/pip install -q -c constraints.txt -e ".[dev,cuda,tpu]"
	touch $@

$(BIN)/pip:
	$(PYTHON) -m venv $(VENV)

clean:
	rm -rf $(VENV) build runs
