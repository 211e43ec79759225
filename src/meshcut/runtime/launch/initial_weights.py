"""Decides where each leaf of the state starts from: a file of weights, what follows from those, or `init`.

Whatever would leave a run training on other values than the user meant is refused here, before anything is compiled.
"""

from collections import Counter
from collections.abc import Callable, Collection, Sequence
from dataclasses import replace
from functools import partial
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec import UNSET

from meshcut import commits, compiler
from meshcut.compiler.shapes import compile_later_shapes
from meshcut.errors import BadInput
from meshcut.frontend.derivation import Derivation, InitGraph, trace_init
from meshcut.frontend.derivation.forms import are_equal
from meshcut.frontend.derivation.outside import made_without_constants
from meshcut.hardware.target import Target
from meshcut.ir.keys import stored_type
from meshcut.job import Job, as_target
from meshcut.job.saved_leaves import MADE, STEPS, going_on_from
from meshcut.job.weights import Weights, parse_patterns, parse_sources, with_absolute_paths
from meshcut.runtime.launch.beginning import Beginning
from meshcut.runtime.launch.request import Training
from meshcut.runtime.launch.state_change import refuse_unnamed_drops
from meshcut.sharding import boxes
from meshcut.storage.files import any_path
from meshcut.weights.accounting import refuse_unscaled_codes, refuse_unused
from meshcut.weights.loading import WeightChoice
from meshcut.weights.weight_files import some
from meshcut.weights.weight_names import name_in_state, outline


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

    def describe(self) -> commits.InitialWeights:
        """Reads all the arrays, for the checksums that workers go by."""
        return self.choice.describe(with_absolute_paths(self.given))


def choose_start(
    job: Job,
    given: tuple[Weights, ...],
    options: compiler.Options,
    remembered: tuple[Weights, ...] = (),
    committed: Collection[str] = (),
) -> Start | None:
    """Pairs the job's leaves with the weights that are `given`, then with those `remembered`, then with its own.

    It reads only headers. It returns None if there are no weights. The `committed` leaves will come from a commit, so
    it does not matter what `init` makes of them.
    """
    declared = parse_sources(job.init_from)
    if not (given or remembered or declared or job.frontend.init_reading):
        return None
    graph = _init_of(job, options)
    if not (given or remembered or declared or graph.reads):
        return None
    choice = WeightChoice({name: stored_type(value.type) for name, value in graph.values.items()})
    choice.add(given)
    narrowed = tuple(source for source in map(choice.narrowed, remembered) if source.leaves)
    for sources in (narrowed, declared):
        choice.add(sources)
    refuse_unscaled_codes(choice)  # What the job's own code reads, it also scales in its own way.
    choice.add(_reads_of(graph))
    given = given + narrowed if given else remembered  # Sources that are recorded together must agree.
    if job.frontend.init_reading and (given or declared) and not committed:
        _fit_to_a_new_run(job, graph, choice, options)
    _refuse_if_made_anew(graph, choice, committed)
    while True:
        derivation = Derivation(graph, choice.arrays)
        _refuse_if_unclear(derivation, choice, committed)
        refuse_unused(choice, [name for name in _unloaded_weights(graph, derivation, choice) if name not in committed])
        _refuse_if_stale(derivation, choice, committed)
        _refuse_if_unseen(
            derivation, choice, {*committed, *_made_by_steps(job, graph)}, partial(_init_of, job, options)
        )
        if not (finer := derivation.finer_copies()):
            break
        choice.arrays |= {name: choice.arrays[original] for name, original in finer.items()}
    needed = {param.name for param in derivation.region().params}
    choice.arrays = {name: array for name, array in choice.arrays.items() if name in needed}
    return Start(given, choice, {*choice.arrays, *derivation.sources}, _note(graph, derivation, choice))


def initial_weights(
    training: Training, job: Job, options: compiler.Options, beginning: Beginning
) -> tuple[commits.InitialWeights | None, list[str]]:
    """Returns the weights that step 0 of a run starts from, and notes for the user.

    The run remembers its flags, and uses them whenever `init` runs: until there is a commit, and when the state gains
    leaves. At other times the weights are not read, and may be gone.
    """
    run, saved = beginning.run, beginning.checkpoint
    recorded = run.invocation.weights if run else None
    awaits_init = not (saved and run and run.schema.by_name.keys() <= saved.schema.by_name.keys())
    if run and not awaits_init and ("state" not in training.allow_changes or _has_leaves_of(run, job, options)):
        return recorded, []
    given = () if training.weights is UNSET else training.weights
    remembered: tuple[Weights, ...] = ()
    if recorded and (training.weights is UNSET or (given and saved)):
        remembered = tuple(source for source in recorded.sources if source not in with_absolute_paths(given))
    committed = saved.schema.by_name.keys() if saved else set[str]()
    flags = " ".join(f"--init-from {source}" for source in remembered)
    gone = tuple(source for source in remembered if saved and not any_path(source.path, is_new=True).exists())
    start = choose_start(job, given, options, tuple(source for source in remembered if source not in gone), committed)
    is_replay = training.origin and not training.origin.is_fork  # It repeats what the run has already done.
    found = start.describe() if start else None
    # The paths may be the log's. Whoever could forge those could not forge the checksums of a file they cannot read.
    if recorded and remembered and start and found and not _gives_the_same(start, found, recorded, given, not saved):
        if not saved:
            raise BadInput(
                f"{flags} does not give the weights that the run was started with. "
                "To start from those all the same, give --init-from again."
            )
        gone, start = remembered, choose_start(job, given, options, (), committed)
        found = start.describe() if start else None
    if (
        saved
        and "state" in training.allow_changes
        and not is_replay
        and not (run and _has_leaves_of(run, job, options))
    ):
        first = set((recorded.absent | recorded.arrays).values() if recorded else ())  # Those are not trained.
        flagged = [name for name, array in start.choice.arrays.items() if array.source in given] if start else []
        trained = [name for name in flagged if found and found.arrays[name] not in first]
        _refuse_if_moved(training, saved.schema, _init_of(job, options), trained)
    if recorded and gone:
        _refuse_if_needed(gone, _init_of(job, options), recorded, found, committed)
        found = found or WeightChoice({}).describe(())
        absent = recorded.absent | recorded.arrays  # `--from-step 0`, or a later leaf, may still need them.
        return msgspec.structs.replace(found, sources=found.sources + gone, absent=absent), []
    if not (start and found):
        return None, []
    # Standbys with their own copies see other stamps, and must not replace the record for that.
    if recorded and (found.sources, found.arrays) == (recorded.sources, recorded.arrays):
        found = msgspec.structs.replace(found, stamps=recorded.stamps)
    return found, [
        *([f"The run goes on with {flags}, as before."] if remembered else []),
        *([] if saved else [start.note]),
    ]


def unproved_leaves(
    job: Job, options: compiler.Options, weights: commits.InitialWeights | None, beginning: Beginning
) -> set[str]:
    """Returns the leaves that began with other arrays than those which the job's own code would load into them now.

    A leaf of the commit began with the earlier record's array, and any other begins with that in `weights`.
    """
    if not (beginning.checkpoint or job.init_from or (weights and weights.sources)):
        return set()
    graph, committed = _init_of(job, options), set(beginning.leaves if beginning.checkpoint else ())
    try:
        own = choose_start(replace(job, init_from=()), (), options, (), graph.leaves)
    except BadInput:
        return set(graph.leaves)
    choice, records = own.choice if own else WeightChoice({}), [(weights, graph.values.keys() - committed)]
    if beginning.checkpoint and beginning.run:
        records.append((beginning.run.invocation.weights, committed | graph.reads.keys()))
    differing = {
        name
        for record, names in records
        for name in names & {*choice.arrays, *(record.absent | record.arrays if record else ())}
        if not choice.has_values_of(record, name)
    }
    return differing and {*differing, *Derivation(graph, differing).sources}


def _gives_the_same(
    start: Start,
    found: commits.InitialWeights,
    recorded: commits.InitialWeights,
    given: tuple[Weights, ...],
    is_same_state: bool,
) -> bool:
    """Returns whether each remembered path that is read gives some recorded array, and no leaf another than before."""
    known = recorded.absent | recorded.arrays
    if is_same_state:
        return found.arrays == known
    before = set(known.values())
    for path in {source.path for source in start.given if source not in given}:
        chosen = start.choice.arrays.items()
        arrays = {
            leaf: found.arrays[leaf] for leaf, (source, *_) in chosen if source.path == path and source not in given
        }
        is_changed = any(known.get(leaf, array) != array for leaf, array in arrays.items())
        if is_changed or (arrays and before.isdisjoint(arrays.values())):
            return False
    return True


def _refuse_if_needed(
    gone: Sequence[Weights],
    graph: InitGraph,
    recorded: commits.InitialWeights,
    found: commits.InitialWeights | None,
    committed: Collection[str],
) -> None:
    """Refuses a new leaf that follows from one which weights that are gone may have given."""
    loaded = found.arrays if found else {}
    lost = [name for name in graph.leaves if (name in committed or name in recorded.arrays) and name not in loaded]
    follows = [*lost, *Derivation(graph, lost).sources]
    if needing := [name for name in follows if name not in committed and name not in loaded]:
        raise BadInput(
            f"The new {some(needing)} would follow from the weights that the run was started with, and those are no "
            f"longer at {gone[0].path}. Put them back, load the new leaves with --init-from, or give --init-from none "
            "to make them from `init` alone."
        )


def _has_leaves_of(run: commits.Run, job: Job, options: compiler.Options) -> bool:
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


def _fit_to_a_new_run(job: Job, graph: InitGraph, choice: WeightChoice, options: compiler.Options) -> None:
    """Refuses weights for which the job needs other leaves than a new run has (job/saved_leaves.py).

    Weights that lack all that a first step makes do not bring their count of steps, so the run takes such a step.
    """

    def lacking(loaded: Collection[str]) -> list[str]:
        with going_on_from(name for name in loaded if not name.startswith(MADE)):
            return [name for name in _init_of(job, options).leaves if name not in graph.leaves]

    names = {*choice.arrays, *(name_in_state(each.source, each.name) for each in choice.unused())}
    missing = lacking(names)
    if any(name.startswith(MADE) for name in missing):
        missing = lacking(names - {STEPS})
        del choice.arrays[STEPS]
    if missing:
        raise BadInput(
            "The weights hold the state of an optimizer that has not trained all of this job's parameters for the same "
            f"number of steps, and a new run has no {some(missing)} to count them in. Leave that state out with "
            "--ignore-weights '^optimizer/', or keep it with --fork-from and --allow-change state."
        )


def _refuse_if_made_anew(graph: InitGraph, choice: WeightChoice, committed: Collection[str]) -> None:
    """Refuses weights for a new leaf that does not exist until the next step creates it."""
    flagged = [name.split("/", 2)[-1] for name in graph.leaves if name.startswith(MADE) and name not in committed]
    if lost := [name for name in flagged if name in choice.arrays and Derivation(graph, ()).is_zero(name)]:
        raise BadInput(
            f"The job's next step creates {some(lost)}, so the weights for that would not be used. Leave them out with "
            "--ignore-weights, or create it in make()."
        )


def _refuse_if_moved(training: Training, saved: commits.Schema, graph: InitGraph, flagged: Sequence[str]) -> None:
    """Refuses to drop leaves that the job may still have under other names, unless `--init-from` gives those.

    Weights that it gives under new names get a new optimizer, so zeros in other parts of the state then do not count.
    If it gives all that a part has lost, neither do that part's leaves of other shapes, such as an adapter's.
    """
    committed = saved.by_name
    checks = {name for name in committed if name.startswith("checks/") and " " in name}  # PyTorch's hold no training.
    dropped = [name for name in committed if name not in graph.leaves and name not in checks]
    vacated = Counter((_part_of(name), tuple(committed[name].shape)) for name in dropped)
    new = [name for name in flagged if name in graph.leaves and name not in committed]
    derivation = Derivation(graph, flagged)
    supplied = {*committed, *flagged, *derivation.sources}
    if parts := {_part_of(name) for name in new if (_part_of(name), graph.leaves[name].shape) in vacated}:
        supplied |= {name for name in graph.leaves if _part_of(name) not in parts and derivation.is_zero(name)}
    given_again = Counter((_part_of(name), graph.leaves[name].shape) for name in new)
    whole, shapes = parts - {part for part, _ in vacated - given_again}, {shape for _, shape in vacated}
    supplied |= {name for name, leaf in graph.leaves.items() if _part_of(name) in whole and leaf.shape not in shapes}
    untrained = [name for name in graph.leaves if name not in supplied]
    refuse_unnamed_drops(dropped, untrained, parse_patterns(training.drop_leaves))


def _refuse_if_unclear(derivation: Derivation, choice: WeightChoice, committed: Collection[str]) -> None:
    rivals = {tuple(names): name for name, names in derivation.rivals() if name not in committed}
    for (first, *rest), name in rivals.items():
        if other := next((each for each in rest if not choice.arrays[each].agrees_with(choice.arrays[first])), None):
            raise BadInput(
                f"`init` makes {name} from an array that is both {first} and {other}, and the weights give those two "
                f"different values. Make each of them with a call of its own, or load {name} too, with another "
                "--init-from PREFIX=PATH."
            )
    for name, original in (pair for pair in derivation.doubtful() if pair[0] not in committed):
        raise BadInput(
            f"`init` gives {name} the same constant as {original}, which is loaded, and nothing shows whether {name} "
            f"is meant as a copy of it. If it is, draw {original} at random in `init`, or load {name} too, with "
            "another --init-from PREFIX=PATH. If it is not, make it with a call of its own, such as jnp.zeros(...)."
        )


def _refuse_if_stale(derivation: Derivation, choice: WeightChoice, committed: Collection[str]) -> None:
    for name, original in (pair for pair in derivation.stale() if pair[0] not in committed):
        raise BadInput(
            f"`init` makes {original} and {name} from the same numbers. {original} is loaded from "
            f"{choice.arrays[original].source.path}, and {name} cannot be worked out from it, so the two would "
            f"disagree. Compute {name} from {original} in `init`, or load it too, with another --init-from PREFIX=PATH."
        )


def _made_by_steps(job: Job, graph: InitGraph) -> list[str]:
    """Returns the leaves of a PyTorch job that are not the model's. Whatever they follow from has been recorded."""
    return [
        name for name in graph.leaves if job.frontend.dialect and _part_of(name) not in ("params", "buffers", "kept")
    ]


def _refuse_if_unseen(
    derivation: Derivation, choice: WeightChoice, settled: Collection[str], trace: Callable[[], InitGraph]
) -> None:
    """Refuses a constant beside a weight that was drawn outside JAX, unless the file only repeats that weight."""

    def is_replaced(name: str) -> bool:
        made, stored = derivation.value_in_init(name), choice.arrays[name].array
        stored.read(boxes.whole(stored.shape), loaded := np.empty(stored.shape, stored.dtype))
        return not are_equal(made, loaded)

    drawn = derivation.drawn_outside()
    constants = [name for name in derivation.constant_leaves() if name not in settled] if drawn else []
    independent = made_without_constants(trace) if constants else set()
    if not (unseen := [name for name in constants if name not in independent]):
        return
    for original in filter(is_replaced, drawn):
        raise BadInput(
            f"`init` makes both {original}, which is loaded, and {unseen[0]} outside JAX, as with NumPy. So nothing "
            f"shows whether {unseen[0]} follows from it. Make {original} with jax.random, and compute what follows "
            f"from it with jax.numpy. Or make {unseen[0]} with jnp.zeros or jnp.ones, or load it too."
        )


def _unloaded_weights(graph: InitGraph, derivation: Derivation, choice: WeightChoice) -> list[str]:
    """Returns the weights that are left to `init`.

    A weight is a leaf that is random, or that lies in a part of the state which is otherwise loaded, as a norm's scale
    does. At the top of a flat state, where the optimizer's leaves lie too, zeros do not count.
    """
    parts = {_part_of(name) for name in choice.arrays}
    kept = [name for name in graph.leaves if name not in choice.arrays and name not in derivation.sources]
    constants = [
        name
        for name in kept
        if graph.leaves[name].rank and _part_of(name) in parts and (_part_of(name) or not derivation.is_zero(name))
    ]
    return list(dict.fromkeys([*(name for name in derivation.random() if name not in derivation.sources), *constants]))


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
