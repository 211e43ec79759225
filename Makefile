PYTHON ?= python3
VENV := .venv
BIN := $(VENV)/bin
# These files mark that Meshcut is installed: by itself, and with the tools for development.
INSTALLED_FOR_DEMO := $(VENV)/.installed-for-demo
INSTALLED := $(VENV)/.installed
BUILD_INPUTS := pyproject.toml constraints.txt $(shell find native -type f)
# The newest JAX needs a later Python than the oldest does, so it has an environment of its own.
NEWEST := $(VENV)/newest
NEWEST_INSTALLED := $(NEWEST)/.installed
# These tests do not depend on the release of JAX, so they run on the oldest alone.
NOT_ON_NEWEST := accelerators checker commits deploy known_issues rpc runtime simulation torch
# The accelerators' compilers take about 2 GB and load into every JAX process, so they have an environment of their own.
ACCELERATORS := $(VENV)/accelerators
ACCELERATORS_INSTALLED := $(ACCELERATORS)/.installed
# The lowest releases of the libraries that pyproject.toml allows.
LOWEST := $(VENV)/lowest
LOWEST_INSTALLED := $(LOWEST)/.installed
# Transformers imports torchao wherever it finds it, which takes seconds. So only its own tests put this on their path.
TORCHAO_INSTALLED := $(INSTALLED:.installed=torchao/.installed)
DEMO_RUN := runs/demo

# How much runs at once follows from the machine's cores and memory. No recipe may call $(shell): make 4.3 overlooks a
# job that ends during the call, and does not start what waits for it until some other job ends.
MACHINE_JOBS := $(shell $(PYTHON) -m tests.support.machine jobs)
JOBS ?= $(word 1,$(MACHINE_JOBS))
PROCESS_JOBS ?= $(word 2,$(MACHINE_JOBS))
PHASE_JOBS ?= $(word 3,$(MACHINE_JOBS))
IDLE := $(shell chrt --idle 0 true 2>/dev/null && echo chrt --idle 0)
PHASES := $(PYTHON) -m tests.support.phases

export PATH := $(PATH):/usr/sbin:/sbin
# Container images often set this. Each of the tests' thousands of processes would then compile Meshcut's source again.
unexport PYTHONDONTWRITEBYTECODE
MAKEFLAGS += --no-print-directory

.PHONY: demo quick test test-releases durations clean lint ruff-check ruff-format mypy lint-imports system-packages
.PHONY: test-oldest test-newest test-all-on-newest test-between test-accelerators test-lowest run-between
.PHONY: test-torch-on-newest run-torch-on-newest

demo: $(INSTALLED_FOR_DEMO)
	rm -rf $(DEMO_RUN)
	$(BIN)/meshcut train examples/demo.py --mesh data=4,model=2 --steps 300 --run-dir $(DEMO_RUN)
	$(BIN)/meshcut export $(DEMO_RUN) $(DEMO_RUN)/weights.safetensors
	$(BIN)/python examples/demo.py $(DEMO_RUN)/weights.safetensors

# The linters and a cross-section of the tests, in under two minutes.
quick: lint
	$(BIN)/pytest -q -n $(JOBS) $$(grep -v '^#' tests/quick.txt)

# $(call make-all,TARGETS,HOW MANY AT ONCE) goes on after a failure, and ends with the failed tests and the times.
define make-all
@$(PHASES) clear
@$(MAKE) --keep-going --jobs $(2) $(1); status=$$?; $(PHASES) summary; exit $$status
endef

test:
	$(call make-all,lint test-oldest test-newest $(ALSO),$(PHASE_JOBS))

# What `make test` leaves out of JAX's other releases. Run it before a release of Meshcut.
test-releases: system-packages
	$(call make-all,test-all-on-newest test-between test-torch-on-newest,1)

# This rewrites tests/durations.txt, by which the longest tests start first, from the last `make test` or `.ci/run`.
durations: $(INSTALLED)
	$(BIN)/python -m tests.support.longest_first

clean:
	rm -rf $(VENV) build runs

# ---- The parts of the tests ----

lint: ruff-check ruff-format mypy lint-imports

ruff-check: $(INSTALLED)
	@$(PHASES) run $@ $(BIN)/ruff check .

ruff-format: $(INSTALLED)
	@$(PHASES) run $@ $(BIN)/ruff format --check .

mypy lint-imports: $(INSTALLED)
	@$(PHASES) run $@ $(BIN)/$@

# Each suite has two queues. Tests marked `processes` depend on real time, so the others get only the cores that they
# leave idle (journal/ci-time.md).
%-processes:
	@$(PHASES) run $@ $(PYTEST) -q -n $(PROCESS_JOBS) -m processes --junitxml build/phases/$@.xml

# The time that a test spends waiting for a core counts towards pytest's limit, which is only there to end a hang.
%-idle:
	@$(PHASES) run $@ $(IDLE) $(PYTEST) -q -n $(JOBS) --timeout 1800 -m "not processes" --junitxml build/phases/$@.xml

test-oldest: oldest-processes oldest-idle
oldest-processes oldest-idle: $(INSTALLED) $(TORCHAO_INSTALLED) system-packages
oldest-%: PYTEST = $(BIN)/pytest --ignore tests/accelerators

# This compiles for GPUs and TPUs, and needs neither.
test-accelerators: accelerators-processes accelerators-idle
accelerators-processes accelerators-idle: $(ACCELERATORS_INSTALLED) system-packages
accelerators-%: PYTEST = $(ACCELERATORS)/bin/pytest tests/accelerators --maxprocesses $(SMALL_SUITE_JOBS)

test-lowest: lowest-processes lowest-idle
lowest-processes lowest-idle: $(LOWEST_INSTALLED) system-packages
lowest-%: PYTEST = $(LOWEST)/bin/pytest $$(grep -v '^\#' tests/lowest.txt) --maxprocesses $(SMALL_SUITE_JOBS)

# $(call with-newest-python,TARGETS)
# Without a Python that the newest JAX runs on, this says what it leaves out, and fails only in CI.
define with-newest-python
+@python=$$($(PYTHON) -m tests.support.newest_python) && \
  if [ -n "$$python" ]; then $(MAKE) $(1) NEWEST_PYTHON="$$python"; fi
endef

test-newest:
	$(call with-newest-python,newest-processes newest-idle)

test-all-on-newest:
	$(call with-newest-python,all-on-newest-processes all-on-newest-idle)

test-torch-on-newest:
	$(call with-newest-python,run-torch-on-newest)

# This takes about 5 GB where pip has only PyTorch's CUDA build, so `make test` leaves it out.
run-torch-on-newest: $(NEWEST_INSTALLED)
	$(NEWEST)/bin/pip install -q -c constraints-newest.txt $$(grep '^torch==' constraints.txt)
	$(NEWEST)/bin/pytest -q -n $(JOBS) tests/torch

# The cross-section on each release in between. RELEASES="0.11.0 0.12.1" chooses some.
test-between:
	$(call with-newest-python,run-between)

newest-processes newest-idle all-on-newest-processes all-on-newest-idle run-between: $(NEWEST_INSTALLED)
newest-%: PYTEST = $(NEWEST)/bin/pytest $$(grep -v '^\#' tests/between.txt) --maxprocesses $(SMALL_SUITE_JOBS)
all-on-newest-%: PYTEST = $(NEWEST)/bin/pytest $(NOT_ON_NEWEST:%=--ignore tests/%)

# The small suites run beside the large one, so they get few workers.
%-processes: SMALL_SUITE_JOBS = 2
%-idle: SMALL_SUITE_JOBS = 4

run-between:
	@$(PHASES) run between $(NEWEST)/bin/python -m tests.support.between $(RELEASES)

# ---- The environments ----

EXTRAS := dev,dev-torch
ACCELERATORS_EXTRAS := dev,cuda,tpu

# $(call install,NAME OF THE PHASE,ENVIRONMENT,PIP'S ARGUMENTS)
# pip would compile the bytecode on one core. Some libraries have files for later Pythons, which do not compile.
define install
@$(PHASES) run $(1) $(2)/bin/pip install -q --no-compile $(3)
@$(2)/bin/python -m compileall -qq -j 0 $(2)/lib src || true
@touch $@
endef

system-packages:
	@$(PHASES) run $@ $(PYTHON) -m tests.support.machine install

$(BIN)/pip $(ACCELERATORS)/bin/pip $(LOWEST)/bin/pip:
	$(PYTHON) -m venv $(@:/bin/pip=)

$(INSTALLED_FOR_DEMO): $(BUILD_INPUTS) | $(BIN)/pip
	$(call install,install,$(VENV),-c constraints.txt -e .)

# Asking for the installed Meshcut by name adds its extras without building the C++ again. `pip show` makes sure that
# it is installed, because pip would otherwise look for that name in a registry.
$(INSTALLED): $(INSTALLED_FOR_DEMO)
	@$(BIN)/pip show -q meshcut
	$(call install,install-dev,$(VENV),-c constraints.txt "meshcut[$(EXTRAS)]")

$(TORCHAO_INSTALLED): $(INSTALLED)
	$(call install,install-torchao,$(VENV),-c constraints.txt --no-deps --upgrade --target $(@D) torchao)

# $(call copy-meshcut,ENVIRONMENT)
# An environment with the same Python starts with a copy of the built Meshcut.
define copy-meshcut
@rm -rf $(1)/lib/python*/site-packages/*meshcut*
@cp -R $(VENV)/lib/python*/site-packages/*meshcut* $(1)/lib/python*/site-packages
@cp $(BIN)/meshcut $(1)/bin && sed -i 's|$(BIN)/python|$(1)/bin/python|' $(1)/bin/meshcut
@$(1)/bin/pip show -q meshcut
endef

$(LOWEST_INSTALLED): $(INSTALLED_FOR_DEMO) constraints-lowest.txt | $(LOWEST)/bin/pip
	$(call copy-meshcut,$(LOWEST))
	$(call install,install-lowest,$(LOWEST),-r constraints-lowest.txt)

$(ACCELERATORS_INSTALLED): $(INSTALLED_FOR_DEMO) | $(ACCELERATORS)/bin/pip
	$(call copy-meshcut,$(ACCELERATORS))
	$(call install,install-accelerators,$(ACCELERATORS),-c constraints.txt "meshcut[$(ACCELERATORS_EXTRAS)]")

$(NEWEST_INSTALLED): $(BUILD_INPUTS) constraints-newest.txt
	test -x $(NEWEST)/bin/pip || "$(NEWEST_PYTHON)" -m venv $(NEWEST)
	$(call install,install-newest,$(NEWEST),-c constraints-newest.txt -e ".[dev]")
