PYTHON ?= python3
VENV := .venv
BIN := $(VENV)/bin
INSTALLED := $(VENV)/.installed
CORES := $(shell nproc)
# Tests that start real workers use several cores each.
JOBS ?= $(shell echo $$(( $(CORES) > 2 ? $(CORES) * 3 / 4 : $(CORES) )))
PROCESS_JOBS ?= $(shell echo $$(( ($(CORES) + 3) / 4 )))
DEMO_RUN := runs/demo

.PHONY: demo test lint clean

demo: $(INSTALLED)
	rm -rf $(DEMO_RUN)
	$(BIN)/meshcut train examples/demo.py --mesh data=4,model=2 --steps 300 --run-dir $(DEMO_RUN)
	$(BIN)/meshcut export $(DEMO_RUN) $(DEMO_RUN)/weights.safetensors
	$(BIN)/python examples/demo.py $(DEMO_RUN)/weights.safetensors

test: lint
	$(BIN)/pytest -q -n $(JOBS) --dist worksteal -m "not processes"
	$(BIN)/pytest -q -n $(PROCESS_JOBS) --dist worksteal -m processes

lint: $(INSTALLED)
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

$(INSTALLED): pyproject.toml constraints.txt $(shell find native -type f)
	test -x $(BIN)/python || $(PYTHON) -m venv $(VENV)
	$(BIN)/pip install -q -c constraints.txt -e ".[dev]"
	touch $@

clean:
	rm -rf $(VENV) build runs
