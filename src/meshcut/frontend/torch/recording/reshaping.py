"""Records a step or an evaluation again, for a batch that has other shapes than the first.

Shapes may come in any order, and a resumed run meets them in another than the run before it. So each is recorded from
the same moment and among the same variables as the first was, on a copy of the first batch that has been cut or filled
up to size. The recording then depends on the shapes alone, and the tape compares it with what each real batch does.
"""

import contextlib
from collections.abc import Iterator, Mapping
from dataclasses import replace
from unittest import mock

from torch.utils.hooks import RemovableHandle

from meshcut.errors import BadInput
from meshcut.frontend.torch.batches.delivery import Batches
from meshcut.frontend.torch.recording.recorded import Phase, Recorded
from meshcut.frontend.torch.recording.recorded_run import RecordedRun
from meshcut.frontend.torch.recording.skipped_steps import differences
from meshcut.frontend.torch.state import changes
from meshcut.frontend.torch.state.heap import Snapshot

_REMEDY = (
    "What later steps compute could then depend on the order of the shapes. Work the value out in each step, or once "
    "for the largest shape in make(). Or pad all batches alike."
)


def later_step(run: RecordedRun, steady: Phase, batches: Batches) -> Recorded:
    """Records a step that is not the first. It must leave Python's variables as a step of the first shapes does."""
    recorded = _step_from(run, steady, steady, batches)
    return replace(recorded, footprint=steady.step.footprint)


def first_step(run: RecordedRun, batches: Batches) -> Recorded:
    """Does the same for the run's first step."""
    return _step_from(run, run.start, run.steady[0], batches)


def evaluation(run: RecordedRun, steady: Phase, name: str, batches: Batches) -> Recorded:
    """Records one of the job's evaluations."""
    function, footprint = run.evaluations[name][0], steady.evaluated[name].footprint
    assert footprint
    with _as_recorded(run, steady, footprint.reached, {"function": function}):
        return run.recorder.evaluate(function, batches, steady.moment)


def _step_from(run: RecordedRun, before: Phase, after: Phase, batches: Batches) -> Recorded:
    recorder = run.recorder
    with _as_recorded(run, after, after.moment.snapshot), recorder.at(after.moment) as steady:
        expected = after.moment._replace(snapshot=steady)
    with _as_recorded(run, before, before.moment.snapshot):
        recorded = recorder.steady_step(batches) if before is after else recorder.step(batches)
        reached = recorder.moment()
    # The first step finds the registries of installed packages as they are by now.
    outside = () if before is after else tuple(recorder.session.registries)
    if differing := differences(expected, reached, outside):
        reason = f"The step leaves `{differing[0]}` otherwise than with the shapes of {batches.name}({batches.number})."
        raise BadInput("\n".join([reason, *changes.definition_of(recorder.session.code.step), _REMEDY]))
    return recorded


@contextlib.contextmanager
def _as_recorded(
    run: RecordedRun, phase: Phase, variables: Snapshot, roots: Mapping[str, object] = {}
) -> Iterator[None]:
    """Returns a context in which the variables are as a snapshot has them, whatever the host's code has set since."""
    numbering_hooks = mock.patch.object(RemovableHandle, "next_id", phase.moment.next_hook)
    with run.resumed(phase), run.recorder.at(phase.moment, roots), numbering_hooks:
        numbers = [(place, place.get()) for place in variables.numbers.values()]  # These stand for leaves of the state.
        variables.restore()
        for place, number in numbers:
            place.put(number)
        yield
