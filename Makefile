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
DEMO_RUN := runs/demo
export PATH := $(PATH):/usr/sbin:/sbin

.PHONY: demo test lint system-packages clean

demo: $(INSTALLED_FOR_DEMO)
	rm -rf $(DEMO_RUN)
	$(BIN)/meshcut train examples/demo.py --mesh data=4,model=2 --steps 300 --run-dir $(DEMO_RUN)
	$(BIN)/meshcut export $(DEMO_RUN) $(DEMO_RUN)/weights.safetensors
	$(BIN)/python examples/demo.py $(DEMO_RUN)/weights.safetensors

test: lint system-packages
	$(BIN)/pytest -q -n $(JOBS) --dist worksteal -m "not processes"
	$(BIN)/pytest -q -n $(PROCESS_JOBS) --dist worksteal -m processes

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
	$(BIN)/pip install -q -c constraints.txt -e ".[dev]"
	touch $@ $(INSTALLED_FOR_DEMO)

$(BIN)/pip:
	$(PYTHON) -m venv $(VENV)

clean:
	rm -rf $(VENV) build runs
