"""Collects what rank 0 reports of one step: metrics, evaluations, prints and a failed check. All are replicated."""

from collections.abc import Callable, Sequence

import numpy as np

from meshcut.backends.effects import Transcript, count_arrays
from meshcut.backends.executable import Bundle
from meshcut.backends.interface import Block, Device
from meshcut.metrics.combining import Totals, unmarked
from meshcut.runtime.config import Program
from meshcut.runtime.loader.sets import batch_at
from meshcut.runtime.protocol.findings import FirstNan
from meshcut.runtime.protocol.messages import StepMetrics
from meshcut.runtime.protocol.metrics import Metrics, to_message


class StepReport:
    """Takes the results of each function that runs in a step. On other ranks than 0 it ignores them."""

    def __init__(self, bundle: Bundle, device: Device, rank: int) -> None:
        self._bundle, self._device, self._is_sent = bundle, device, rank == 0
        self._metrics: Metrics = {}
        self._evaluation: Metrics | None = None
        self._transcript = Transcript()

    def add_step(self, results: Sequence[Block]) -> None:
        """Takes the results of the step that follow its state."""
        self._metrics = to_message(unmarked(self._read("step", results)))

    def add_evaluation(self, results: Sequence[Block]) -> None:
        """Takes the results of the job's `evaluate`."""
        self._evaluation = to_message(unmarked(self._read("evaluate", results)))

    def evaluate_sets(self, program: Program, call: Callable[[str], Sequence[Block]]) -> None:
        """Goes through every data set. `call` runs a function on the state and the next batch."""
        lengths = program.set_lengths
        totals = {name: Totals() for name in lengths}
        for position in range(sum(lengths.values())):
            batch = batch_at(position, lengths, self._bundle)
            results = call(batch.function)
            whole, last = program.set_examples.get(batch.name, (1, 1))
            examples = last if batch.number == lengths[batch.name] - 1 else whole
            totals[batch.name].add(self._read(batch.function, results), examples)
            del results  # The bound does not count them during the next call.
        combined = {f"{name}/{key}": each for name, total in totals.items() for key, each in total.result().items()}
        self._evaluation = (self._evaluation or {}) | to_message(combined)

    def message(self, step: int, first_nans: tuple[FirstNan, ...], is_inspection: bool = False) -> StepMetrics | None:
        """Returns what this rank is to send."""
        said = self._transcript
        message = StepMetrics(
            step,
            self._metrics,
            self._evaluation,
            prints=said.prints,
            failed_check=said.failed_check,
            first_nans=first_nans,
            is_inspection=is_inspection,
        )
        return message if self._is_sent else None

    def _read(self, function: str, results: Sequence[Block]) -> dict[str, np.ndarray]:
        """Notes the effects among a function's last results, and returns the others by name."""
        if not self._is_sent:
            return {}
        effects, outputs = self._bundle.effects.get(function, ()), self._bundle.functions[function].outputs
        arrays, count = list(map(self._device.view, results)), len(results) - count_arrays(effects)
        self._transcript.add(effects, arrays[count:])
        names = [leaf.name or "value" for leaf in outputs[len(outputs) - len(results) :]]
        return dict(zip(names, arrays[:count], strict=False))
