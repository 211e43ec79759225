"""Collects what rank 0 reports of one step: metrics, evaluations, prints and a failed check. All are replicated."""

from collections.abc import Callable, Sequence

import numpy as np

from meshcut.backends.effects import Transcript, count_arrays
from meshcut.backends.executable import SET_PREFIX
from meshcut.backends.interface import Block, Device
from meshcut.job.evaluation import examples_in
from meshcut.metrics.combining import Totals, unmarked
from meshcut.runtime.config import Program
from meshcut.runtime.protocol.findings import FirstNan
from meshcut.runtime.protocol.messages import StepMetrics
from meshcut.runtime.protocol.metrics import Metrics, to_message
from meshcut.runtime.worker.functions import HeldFunctions


class StepReport:
    """Takes the results of each function that runs in a step, before the next runs. Only rank 0 reads them."""

    def __init__(self, functions: HeldFunctions, device: Device, rank: int) -> None:
        self._functions, self._device, self._is_sent = functions, device, rank == 0
        self._metrics: Metrics = {}
        self._evaluation: Metrics | None = None
        self._transcript = Transcript()

    def add_step(self, results: Sequence[Block]) -> None:
        """Takes the results of the step that follow its state."""
        self._metrics = to_message(unmarked(self._read(results)))

    def add_evaluation(self, results: Sequence[Block]) -> None:
        """Takes the results of the job's `evaluate`."""
        self._evaluation = to_message(unmarked(self._read(results)))

    def evaluate_sets(self, program: Program, call: Callable[[str], Sequence[Block]]) -> None:
        """Goes through every data set. `call` runs a function on the state and the next batch."""
        lengths = program.set_lengths
        totals = {name: Totals() for name in lengths}
        for name, length in lengths.items():
            for number in range(length):
                examples = examples_in(program.set_examples.get(name, (1,)), number, length)
                totals[name].add(self._read(call(SET_PREFIX + name)), examples)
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

    def _read(self, results: Sequence[Block]) -> dict[str, np.ndarray]:
        """Notes the effects among the latest function's last results, and returns the others by name."""
        if not self._is_sent:
            return {}
        bundle, function = self._functions.bundle, self._functions.latest
        effects, outputs = bundle.effects.get(function, ()), bundle.functions[function].outputs
        arrays, count = list(map(self._device.view, results)), len(results) - count_arrays(effects)
        self._transcript.add(effects, arrays[count:])
        names = [leaf.name or "value" for leaf in outputs[len(outputs) - len(results) :]]
        return dict(zip(names, arrays[:count], strict=False))
