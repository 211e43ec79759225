"""Numbers the random draws of a step, by PyTorch's own generators. A draw's key is the step's, folded with its number.

Checkpointing rewinds the generator before it recomputes a segment, so the segment draws the same numbers again, and
gets the same dropout masks. `fork_rng` and `set_rng_state` work for the same reason.
"""

import operator
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from typing import Any

import torch

from meshcut.errors import BadInput
from meshcut.frontend.torch import private
from meshcut.frontend.torch.state.seeds import Seeds
from meshcut.frontend.torch.symbolic import tensors
from meshcut.frontend.torch.tracing.interpreter import Interpreter

_SEED = 0x6D657368
"""The seed at the start of each step. Any other shows that the user's code has seeded the generator."""
MOST_REAL_BYTES = 1 << 26
"""PyTorch's own numbers are constants of `init`, which every worker holds whole. Later draws get Meshcut's."""
_UNIFORM = (torch.ops.aten.rand.default, torch.ops.aten.rand_like.default)
_DISTRIBUTIONS = {"uniform": "rand", "normal": "randn", "random": "randint", "native_dropout": "bernoulli"}
_COMPARISONS = {getattr(torch.ops.aten, name).Scalar: getattr(operator, name) for name in ("lt", "le", "gt", "ge")}


def restart(generator: torch.Generator, stream: int) -> None:
    """Readies a generator that lives from step to step, so that its draws are new in each step, and its own."""
    with private.without_modes(), private.without_function_modes():
        torch.empty((1 << 17) + stream % (1 << 20), dtype=torch.int64).random_(generator=generator.manual_seed(_SEED))


def has_meshcuts_seed(generator: torch.Generator) -> bool:
    """Tells whether a generator was readied for the present step, and so has lost the seed that the user gave it."""
    return generator.initial_seed() % (1 << 32) == _SEED


def _advance(generator: torch.Generator) -> int:
    """Moves a generator on, and returns a number for the place where it stood."""
    with private.without_modes():
        return int(torch.randint(1 << 62, (), generator=generator, device="cpu"))


def place_of(generator: torch.Generator) -> tuple[int, int]:
    """Returns a generator's seed, and a number for the place where it stands."""
    with private.without_function_modes():
        return generator.initial_seed(), _advance(generator.clone_state())


class Draws:
    """The draws of one step, or of the making of a model."""

    def __init__(self, is_step: bool, serial: int = 0, earlier: "Draws | None" = None) -> None:
        """`serial` tells steps apart by the seed's upper half, which does not affect the draws."""
        self._is_step, self._seed = is_step, _SEED + ((serial + 1) << 32)
        self._of_make: set[tuple[int, torch.Size]] = earlier._of_make if earlier else set()
        """The generator's place and the shape of each draw of `make`. A draw with the same two repeats that one."""
        self._place: int | None = None
        """The generator's place at the present draw, if that is one of `make` or could repeat one."""
        self._owners: dict[int, int] = {}
        self._latest: int | None = None
        """The generator's place at the present draw."""
        self._kinds: dict[int, set[object]] = {}
        """For each place, the distributions and the sizes of what was drawn there."""
        self._real_bytes = 0
        self._has_drawn_unseeded = False

    def seed(self) -> None:
        torch.default_generator.manual_seed(self._seed)

    @contextmanager
    def seeded(self) -> Iterator[None]:
        """Seeds the default generator, and restores it afterwards."""
        state = torch.get_rng_state()
        self.seed()
        try:
            yield
        finally:
            torch.set_rng_state(state)

    def next(self, arguments: Sequence[Any]) -> tuple[int, bool]:
        """Returns the number of a draw with these arguments, and whether it must be the same in every step.

        It must if the step has seeded the generator itself, or has put back a state from before it began.
        """
        generator = next((each for each in arguments if isinstance(each, torch.Generator)), torch.default_generator)
        drawn = self._latest = _advance(generator)
        self._has_drawn_unseeded |= generator.initial_seed() == self._seed
        number = drawn % (1 << 32)
        while self._owners.setdefault(number, drawn) != drawn:  # JAX folds in only 32 bits, and those may collide.
            number = (number + 1) % (1 << 32)
        is_fixed = self._is_step and generator.initial_seed() not in (_SEED, self._seed)
        self._place = drawn if is_fixed or not self._is_step else None
        return number, is_fixed

    @contextmanager
    def moving_on(self, generators: Iterable[torch.Generator], definition: list[str]) -> Iterator[None]:
        """Returns the context for a step, which is refused if the next would repeat its draws in eager PyTorch.

        If it rewinds only its last draws, the next step's first one repeats them if that is of their distribution or
        their size. What any other has in common with them depends on the device.
        """
        starts = {each: place_of(each) for each in (torch.default_generator, *generators)}
        yield
        moves = {(old, new) for each, old in starts.items() if (new := place_of(each))[0] == old[0] and new != old}
        ends = (self._kinds.get(old[1], set()) & self._kinds.get(new[1], set()) for old, new in moves)
        if any(map(self.has_drawn_at, {*starts.values()} - {old for old, _ in moves})) or any(ends):
            reason = "The step draws from a generator, and then rewinds it, seeds it or drops the copy that has drawn."
            remedy = "For the same numbers in each step, seed it before the draw. For new ones, let it go on."
            raise BadInput("\n".join([reason, *definition, remedy]))

    def has_drawn_at(self, place: tuple[int, int]) -> bool:
        """Tells whether a generator's next draw would repeat one of this step."""
        return place[1] in self._owners.values()

    def repeats_make(self, result: Any) -> bool:
        """Takes the result of any operator, and tells whether it is a draw that eager PyTorch would share with `make`.

        The two would differ here, since `make` draws from the run's first key or in PyTorch, and no step does.
        """
        place, self._place = self._place, None
        if place is None or not isinstance(result, torch.Tensor):
            return False
        if not self._is_step:
            self._of_make.add((place, result.shape))
        return self._is_step and (place, result.shape) in self._of_make

    def seeds_of_run(self, before: Seeds, of_cuda: int | None) -> Seeds:
        """Returns the seeds that decide a run, once `make` has run. It may have replaced those from `before` it."""
        of_host = torch.default_generator.initial_seed()
        own = [each for each in (of_host, of_cuda) if each is not None and each != self._seed]
        is_replaced = of_host != self._seed and not self._has_drawn_unseeded
        return tuple(dict.fromkeys([*(() if is_replaced else before), *own]))

    def in_pytorch(self, op: private.Operator, args: Any, kwargs: dict[str, Any]) -> torch.Tensor | None:
        """Returns PyTorch's own numbers for a draw that `make` takes from a generator of its own, and else None.

        Such a generator is there so that the numbers can be drawn again, as PEFT does when it loads an adapter.
        """
        operands = [each for each in private.leaves((args, kwargs)) if isinstance(each, torch.Tensor)]
        only_fills = not operands or (len(operands) == 1 and op.overloadpacket.__name__.endswith(("_", "_like")))
        if self._is_step or kwargs.get("generator") is None or not only_fills:
            return None

        def run(device: str, **more: Any) -> torch.Tensor:
            empty = [torch.empty_strided(x.shape, x.stride(), dtype=x.dtype, device=device) for x in operands]
            result: torch.Tensor = op(
                *empty, *args[len(empty) :], **kwargs | more | ({} if empty else {"device": device})
            )
            return result

        with private.without_modes():
            like = run("meta", generator=None)
            self._of_make.add((_advance(kwargs["generator"].clone_state()), like.shape))
            self._real_bytes += like.nbytes
            return run("cpu") if self._real_bytes <= MOST_REAL_BYTES else None

    def note(self, op: private.Operator, args: Any, result: Any) -> None:
        """Records a draw's kind, and its range if it is uniform. One number, as in `torch.rand(1) > 0`, is above 0."""
        place, self._latest = self._latest, None
        if place is not None:
            name = op.overloadpacket.__name__.removesuffix("_like").strip("_")
            sizes = (each.numel() for each in private.leaves(result) if isinstance(each, torch.Tensor))
            self._kinds.setdefault(place, set()).update([_DISTRIBUTIONS.get(name, name), *sizes])
        if op in _UNIFORM and (contents := tensors.contents_of(result)):
            contents.value.bounds = (
                torch.finfo(result.dtype).tiny if result.numel() == 1 else 0.0,
                1.0 - torch.finfo(result.dtype).eps / 2,
            )

    def settled(self, interpreter: Interpreter, op: private.Operator, args: Any) -> torch.Tensor | None:
        """Returns a known result for a comparison that every draw would give the same answer to.

        Many models skip a layer `if torch.rand([]) < layerdrop`, and most leave that probability at 0.
        """
        if op not in _COMPARISONS or not (contents := tensors.contents_of(args[0])) or not contents.value.bounds:
            return None
        lowest, highest = (_COMPARISONS[op](bound, args[1]) for bound in contents.value.bounds)
        if lowest != highest or args[0].dtype != contents.base.dtype:
            return None
        result: torch.Tensor = interpreter.dispatch(torch.ops.aten.full.default, (args[0].shape, lowest), {})
        return result
