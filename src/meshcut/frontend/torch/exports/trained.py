"""Holds what the recordings say of the model that a run trains."""

import os
from collections.abc import Iterable, Mapping

import torch

from meshcut.frontend.torch.exports.pairs import tensors_in
from meshcut.frontend.torch.recording.program import Program
from meshcut.frontend.torch.recording.recorded_run import RecordedRun
from meshcut.frontend.torch.tracing.session import leaf_name


class Differs(Exception):
    """A folder would open as another model. The text says how, as in "lm_head.weight would be drawn at random"."""

    @staticmethod
    def of_error(what: str, error: Exception) -> "Differs":
        """Returns the difference that an exception shows, with the start of its text on one line."""
        return Differs(f"{what} ({type(error).__name__}: {' '.join(str(error).split())[:300]})")


class Trained:
    """A job's model, whose variables must be shown as the steps have left them."""

    def __init__(self, run: RecordedRun, program: Program, origins: Mapping[str, str], unproved: Iterable[str]) -> None:
        """`origins` and `unproved` are what the run's past adds, as job/saved_leaves.py describes them."""
        self.run, self._program, self.stored = run, program, run.recorder.stored
        session = run.recorder.session
        self.model, self.saved_names = session.model, session.names()
        self.names = {id(tensor): leaf_name(path) for path, tensor in session.snapshot().tensors.items()}
        """The name of each tensor, by `id`. It is a leaf's, unless the tensor is a constant."""
        self.leaves = program.dtypes.keys()

        own = {os.path.realpath(path) for path in {each.path for each in self.stored.values()}}
        foreign = {path for path in set(origins.values()) if os.path.realpath(path) not in own}
        written, drawn = program.irreplaceable()
        written |= {leaf for leaf, path in origins.items() if path in foreign}
        changed = written | set(unproved)
        self.unchanged = {name: value for name, value in program.first_values.items() if name not in changed}
        """The leaves that hold what `make` gives them all through the run, with their values."""

        weights = set(map(id, self.model.state_dict(keep_vars=True).values()))
        needed = {each for each in weights if self.names.get(each) in written}
        needed |= {each for each in tensors_in(self.model) if self.names.get(each) in drawn - written}
        self.needed = {each: self.names[each] for each in needed}
        """The tensors that no other file has, by `id`: those that the run trains, and those that it draws and uses."""

    def files_of(self, module: torch.nn.Module) -> list[str]:
        """Returns the files from which `make` loads a module, in its order."""
        return self._program.files_behind({self.names.get(each, "") for each in tensors_in(module)})
