"""The plan of a job file, whose graphs are in the process that ran the file.

The caller gets the figures and the bundle, and that process answers the other questions. Each holds a whole compiler,
so only the latest few are kept. An older plan starts another when it is asked, which replays it from the same copy.
"""

import threading
import warnings
import weakref
from collections import deque
from collections.abc import Callable, Mapping
from dataclasses import dataclass, replace
from functools import cached_property, partial
from typing import Any, NoReturn

from meshcut.api.arguments import job_spec, plan_job, resolve_job
from meshcut.api.in_child import JobFile, Vetting
from meshcut.compiler import Compiled, Options
from meshcut.errors import BadInput
from meshcut.job import load_job
from meshcut.job.child import Child
from meshcut.job.weights import Weights
from meshcut.project.code import JobCode
from meshcut.project.command import copy_for_good
from meshcut.report.plan import Plan

MOST_PROCESSES = 2

_children: deque[Child] = deque()
_asking = threading.RLock()
_own_plan: Plan | None = None
"""In a child, the plan that it answers for."""


@dataclass(frozen=True)
class Request:
    """The arguments of `meshcut.plan`."""

    path: str
    title: str
    mesh: Mapping[str, int] | None
    devices: int | None
    settings: Mapping[str, str] | None
    options: Options
    weights: tuple[Weights, ...]


def _member(name: str) -> Any:
    return cached_property(lambda plan: plan._ask(name))


def _method(name: str) -> Any:
    def ask(plan: "FilePlan", *arguments: Any, **keywords: Any) -> Any:
        return plan._ask(name, arguments, keywords)

    ask.__doc__ = getattr(Plan, name).__doc__
    return ask


class FilePlan(Plan):
    """A `Plan` that passes on the questions which need its graphs."""

    parallelism = _member("parallelism")
    time_spent = _member("time_spent")
    warnings = _member("warnings")
    instead_of_microbatches = _member("instead_of_microbatches")
    transfers = _member("transfers")
    reasons = _method("reasons")
    why = _method("why")
    text = _method("text")
    stablehlo = _method("stablehlo")
    html = _method("html")
    __repr__ = _method("__repr__")

    def __init__(self, request: Request, file: JobFile) -> None:
        self._request, self._file = request, file
        self._child = child = self._start()
        try:
            compiled, self._code = file.call(child, partial(_plan, request))
        except BaseException:
            child.close()
            raise
        super().__init__(compiled, request.title)
        self._keep(child)

    def _start(self) -> Child:
        weakref.finalize(self, (child := self._file.start()).close)
        return child

    def _keep(self, child: Child) -> None:
        with _asking:
            _children.append(child)
            for each in [each for each in _children if not each.is_alive]:
                _children.remove(each)
            while len(_children) > MOST_PROCESSES:
                _children.popleft().close()

    def _ask(self, name: str, arguments: tuple[Any, ...] | None = None, keywords: Mapping[str, Any] = {}) -> Any:
        with _asking:
            if not self._child.is_alive:
                options = replace(self._request.options, replay=self.compiled.plan_file)
                child = self._start()
                child.call(partial(_replay, replace(self._request, mesh=self.mesh, options=options), self._code))
                self._child = child
                self._keep(child)
            return self._child.call(partial(_answer, name, arguments, keywords))


def _no_graphs() -> NoReturn:
    raise BadInput("A job file's graphs are in the process that ran it. To get them, build the job and plan that.")


# These run in the child.


def _plan(request: Request, vet: Vetting) -> tuple[Compiled, JobCode]:
    global _own_plan
    copy = copy_for_good(request.path)
    job = resolve_job(request.path, request.mesh, request.devices, request.settings, request.options)
    compiled = plan_job(job, request.options, request.weights)
    _own_plan = Plan(compiled, request.title)
    return _without_graphs(compiled), vet(copy.complete())


def _without_graphs(compiled: Compiled) -> Compiled:
    later = {number: _without_graphs(each) for number, each in compiled.later.items()}
    return Compiled(compiled.bundle, compiled.plan_file, compiled.cap_bytes, _no_graphs, later=later)


def _replay(request: Request, code: JobCode) -> None:
    global _own_plan
    copy_for_good(code.job_file, code)
    spec = job_spec(code.job_file, request.settings, request.options)
    with warnings.catch_warnings(action="ignore"):  # The caller has had them.
        job = load_job(spec, request.mesh or {})
        _own_plan = Plan(plan_job(job, request.options, request.weights), request.title)


def _answer(name: str, arguments: tuple[Any, ...] | None, keywords: Mapping[str, Any]) -> Any:
    member: Callable[..., Any] = getattr(_own_plan, name)
    return member if arguments is None else member(*arguments, **keywords)
