"""Decides where each leaf of the state starts from: a file of weights, what follows from those, or `init`.

Whatever would leave a run training on other values than the user meant is refused here, before anything is compiled.
"""

import re
from collections.abc import Sequence
from dataclasses import replace
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec import UNSET

from meshcut import checkpoint, compiler
from meshcut.checkpoint.formats.weight_files import some
from meshcut.checkpoint.formats.weight_names import name_in_state, outline
from meshcut.checkpoint.formats.weights import WeightChoice
from meshcut.compiler.shapes import compile_later_shapes
from meshcut.errors import BadInput
from meshcut.frontend.derivation import Derivation, InitGraph, trace_init
from meshcut.ir.keys import stored_type
from meshcut.job import Job, as_target
from meshcut.job.saved_leaves import going_on_from, saved_leaves
from meshcut.runtime.launch.beginning import Beginning
from meshcut.runtime.launch.request import Training
from meshcut.runtime.launch.state_change import moved_leaves
from meshcut.sharding import boxes
from meshcut.target import Target
from meshcut.weights import Weights, parse_sources, with_absolute_paths


class Start(NamedTuple):
    """The arrays that a job is to start from."""

    given: tuple[Weights, ...]
    choice: WeightChoice
    replaced: set[str]
    """The leaves that are loaded or derived, so that it does not matter what `init` makes for them."""
    note: str
    """Tells the user which leaves are loaded, which follow from those, and which do not."""

    def read_whole(self, name: str, dtype: str) -> np.ndarray:
        """Returns all of one array, converted as a worker would convert it."""
        array = self.choice.arrays[name].array
        array.read(boxes.whole(array.shape), whole := np.empty(array.shape, dtype))
        return whole

    def describe(self) -> checkpoint.InitialWeights:
        """Reads all the arrays, for the checksums that workers go by."""
        return self.choice.describe(with_absolute_paths(self.given))


def choose_start(job: Job, given: tuple[Weights, ...], options: compiler.Options) -> Start | None:
    """Pairs the job's leaves with the weights that it declares or that are `given`, which take precedence.

    It reads only headers. It returns None if there are no weights.
    """
    declared = parse_sources(job.init_from)
    if not (given or declared or job.init_reading):
        return None
    graph = _init_of(job, options)
    if not (given or declared or graph.reads):
        return None
    choice = WeightChoice({name: stored_type(value.type) for name, value in graph.values.items()})
    for sources in (given, declared, _reads_of(graph)):
        choice.add(sources)
    if job.init_reading and (given or declared) and not saved_leaves():
        _refuse_if_wrongly_shared(job, graph, choice, options)
    while True:
        derivation = Derivation(graph, choice.arrays)
        _refuse_if_unclear(derivation, choice)
        _refuse_if_misnamed(graph, derivation, choice)
        _refuse_if_stale(derivation, choice)
        if not (finer := derivation.finer_copies()):
            break
        choice.arrays |= {name: choice.arrays[original] for name, original in finer.items()}
    needed = {param.name for param in derivation.region().params}
    choice.arrays = {name: array for name, array in choice.arrays.items() if name in needed}
    return Start(given, choice, {*choice.arrays, *derivation.sources}, _note(graph, derivation, choice))


def initial_weights(
    training: Training, job: Job, options: compiler.Options, beginning: Beginning
) -> tuple[checkpoint.InitialWeights | None, list[str]]:
    """Returns the weights that step 0 of a run starts from, and notes for the user.

    Until there is a commit, the run remembers its flags. After that the weights are not read, and may be gone, unless
    the state gains leaves: those come from `init` and its weights.
    """
    run, saved, given = beginning.run, beginning.checkpoint, training.weights
    recorded = run.invocation.weights if run else None
    awaits_init = not (saved and run and run.schema.by_name.keys() <= saved.schema.by_name.keys())
    if run and not awaits_init and ("state" not in training.allow_changes or _has_leaves_of(run, job, options)):
        return recorded, []
    remembered = recorded.sources if recorded and given is UNSET and awaits_init else ()
    start = choose_start(job, remembered if given is UNSET else given, options)
    is_replay = training.origin and not training.origin.is_fork  # It repeats what the run has already done.
    if saved and "state" in training.allow_changes and not is_replay:
        _refuse_if_moved(saved.schema, _init_of(job, options), start)
    if not start:
        return None, []
    found, flags = start.describe(), " ".join(f"--init-from {source}" for source in remembered)
    # The paths may be the log's. Whoever could forge those could not forge the checksums of a file they cannot read.
    if recorded and remembered and found.arrays != recorded.arrays:
        raise BadInput(
            f"{flags} does not give the weights that the run was started with. "
            "To start from those all the same, give --init-from again."
        )
    # Standbys with their own copies see other stamps, and must not replace the record for that.
    if recorded and (found.sources, found.arrays) == (recorded.sources, recorded.arrays):
        found = msgspec.structs.replace(found, stamps=recorded.stamps)
    return found, [
        *([f"The run goes on with {flags}, as before."] if remembered else []),
        *([] if saved else [start.note]),
    ]


def _has_leaves_of(run: checkpoint.Run, job: Job, options: compiler.Options) -> bool:
    return _init_of(job, options).leaves.keys() == run.schema.by_name.keys()


def _init_of(job: Job, options: compiler.Options) -> InitGraph:
    with as_target(accelerator := compiler.accelerator_of(options)):
        return trace_init(job, Target(accelerator=accelerator).platform)


def compile_from(job: Job, start: Start | None, options: compiler.Options) -> compiler.Compiled:
    """Compiles a job as `train` would for these weights."""
    options = replace(options, loaded=tuple(start.choice.arrays)) if start else options
    first = compiler.compile_job(job, options)
    options = replace(options, target=first.bundle.target, replay=None)
    return replace(first, later=compile_later_shapes(job, first, lambda _, each: compiler.compile_job(each, options)))


def _reads_of(graph: InitGraph) -> list[Weights]:
    """Returns the arrays that `init_reading` reads. One that is a leaf as it is goes straight into that leaf."""
    labels = {value: label for label, value in graph.reads.items()}
    direct = {name: labels[value] for name, value in graph.leaves.items() if value in labels}
    is_direct = set(direct.values())
    by_path: dict[str, dict[str, str]] = {}
    for target, label in (direct | {label: label for label in graph.reads if label not in is_direct}).items():
        path, name = graph.read_from[label]
        by_path.setdefault(path, {})[target] = name
    return [Weights(path, leaves=leaves) for path, leaves in by_path.items()]


def _refuse_if_wrongly_shared(job: Job, graph: InitGraph, choice: WeightChoice, options: compiler.Options) -> None:
    """Refuses weights in which values differ that a new run of the job keeps in one leaf (job/saved_leaves.py)."""
    with going_on_from([*choice.arrays, *(name_in_state(each.source, each.name) for each in choice.unused())]):
        needed = _init_of(job, options).leaves
    if missing := [name for name in needed if name not in graph.leaves]:
        raise BadInput(
            "The weights hold the state of an optimizer that has not trained all of this job's parameters for the same "
            f"number of steps, and a new run has no {some(missing)} to count them in. Leave that state out with "
            "--ignore-weights '^optimizer/', or keep it with --fork-from and --allow-change state."
        )


def _refuse_if_moved(saved: checkpoint.Schema, graph: InitGraph, start: Start | None) -> None:
    """Refuses to drop trained weights that the job still has under other names, unless `--init-from` gives them.

    Leaves that start as zeros do not count, since another optimizer's moments may be named much like the last one's.
    """
    arrays = start.choice.arrays if start else {}
    given: set[str] = set()
    if start and start.given:
        given = start.replaced - {name for name, each in arrays.items() if each.source not in start.given}
    dropped = {name: tuple(leaf.shape) for name, leaf in saved.by_name.items() if name not in graph.leaves}
    added = {name: x.shape for name, x in graph.leaves.items() if x.rank and name not in saved.by_name}
    derivation = Derivation(graph, arrays)
    for old, new in moved_leaves(dropped, added):
        if new not in given and (new in arrays or not derivation.is_zero(new)):
            raise BadInput(
                f"The commit's {old} looks like this job's {new}, as when a model is wrapped for LoRA. Its trained "
                "values would be dropped, and the job would go on from untrained ones. Export the run with "
                "--huggingface, and start a new run that gives `from_pretrained` that folder. Or export only its "
                "weights, with --rename to the new names, and add --init-from here. To reset the leaf on purpose, "
                "give it an unrelated name."
            )


def _refuse_if_unclear(derivation: Derivation, choice: WeightChoice) -> None:
    rivals = {tuple(names): name for name, names in derivation.rivals()}
    for (first, *rest), name in rivals.items():
        if other := next((each for each in rest if not choice.arrays[each].agrees_with(choice.arrays[first])), None):
            raise BadInput(
                f"`init` makes {name} from an array that is both {first} and {other}, and the weights give those two "
                f"different values. Make each of them with a call of its own, or load {name} too, with another "
                "--init-from PREFIX=PATH."
            )
    for name, original in derivation.doubtful():
        raise BadInput(
            f"`init` gives {name} the same constant as {original}, which is loaded, and nothing shows whether {name} "
            f"is meant as a copy of it. If it is, draw {original} at random in `init`, or load {name} too, with "
            "another --init-from PREFIX=PATH. If it is not, make it with a call of its own, such as jnp.zeros(...)."
        )


def _refuse_if_stale(derivation: Derivation, choice: WeightChoice) -> None:
    for name, original in derivation.stale():
        raise BadInput(
            f"`init` makes {original} and {name} from the same numbers. {original} is loaded from "
            f"{choice.arrays[original].source.path}, and {name} cannot be worked out from it, so the two would "
            f"disagree. Compute {name} from {original} in `init`, or load it too, with another --init-from PREFIX=PATH."
        )


def _refuse_if_misnamed(graph: InitGraph, derivation: Derivation, choice: WeightChoice) -> None:
    """Refuses an unused array that would fit a weight which is left to `init`.

    A weight is a leaf that is random, or that lies in a part of the state which is otherwise loaded, as a norm's scale
    does. At the top of a flat state, where the optimizer's leaves lie too, zeros do not count.
    """
    unused = choice.unused()
    parts = {_part_of(name) for name in choice.arrays}
    kept = [name for name in graph.leaves if name not in choice.arrays and name not in derivation.sources]
    constants = [
        name
        for name in kept
        if graph.leaves[name].rank and _part_of(name) in parts and (_part_of(name) or not derivation.is_zero(name))
    ]
    by_shape: dict[tuple[int, ...], list[str]] = {}
    for name in dict.fromkeys([*(name for name in derivation.random() if name not in derivation.sources), *constants]):
        by_shape.setdefault(graph.leaves[name].shape, []).append(name)
    fitting = {
        index: leaves
        for index, each in enumerate(unused)
        if (leaves := [name for name in by_shape.get(each.array.shape, ()) if each.fits(graph.leaves[name].type)])
    }
    if not fitting:
        return
    first, leaves = unused[min(fitting)], fitting[min(fitting)]
    others = [unused[index].name for index in list(fitting)[1:]]
    pattern, target = f"^{re.escape(first.name)}$", leaves[0].removeprefix(f"{first.source.prefix}/")
    raise BadInput(
        f"{first} is the name of no leaf, but it has the shape of {some(leaves)}, which would start from `init`. "
        + (f"Other unused arrays fit such leaves too: {some(others)}. " if others else "")
        + f"If that is its leaf, add --rename '{pattern}={target}'. If it is not, add --ignore-weights '{pattern}'."
    )


def _part_of(name: str) -> str:
    """Returns the top-level part of the state that a leaf is in, or "" if the leaf is at the top itself."""
    return name.partition("/")[0] if "/" in name else ""


def _note(graph: InitGraph, derivation: Derivation, choice: WeightChoice) -> str:
    loaded = [name for name in graph.leaves if name in choice.arrays]
    derived = list(derivation.sources)
    kept = [name for name in graph.leaves if name not in choice.arrays and name not in derivation.sources]
    sources = some(list(dict.fromkeys(str(each.source) for each in choice.arrays.values())))
    unused = [name_in_state(each.source, each.name) for each in choice.unused()]
    lists: dict[str, Sequence[str]] = {
        "Computed from them": derived and outline(derived, loaded + kept),
        "Left to `init`": kept and outline(kept, loaded + derived),
        "Not in the state, and ignored": unused and outline(unused, loaded),
        "Not part of the model, and not read": choice.passed_over and some(choice.passed_over),
    }
    details = "".join(f" {title}: {names}." for title, names in lists.items() if names)
    return f"{len(loaded)} of the state's {len(graph.leaves)} leaves start from {sources}.{details}"
