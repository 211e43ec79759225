"""Finds the seeds that a job gives PyTorch, and stands in for the generator of a GPU.

A seed that is set before the first step is folded into the run's key (`Job.first_key`). It is no part of the program,
so a resume goes on with the key that was saved.
"""

import contextlib
import sys
from collections.abc import Iterator
from typing import Any
from unittest import mock

import torch

from meshcut.frontend.torch import private
from meshcut.frontend.torch.state import placement

Seeds = tuple[int, ...]
_LARGEST_USUAL = 1 << 32
"""PyTorch seeds each process with 64 random bits, so a smaller seed was given."""


def given_seeds() -> Seeds:
    """Returns the distinct seeds that this process has given PyTorch's own generators, with the host's first."""
    of_host, queued = torch.default_generator.initial_seed(), private.seeds_queued_for_cuda()
    if torch.cuda.is_initialized():
        of_cuda = torch.cuda.initial_seed()
        queued = [of_cuda] if of_cuda < _LARGEST_USUAL or of_cuda == of_host else []
    is_given = of_host < _LARGEST_USUAL or of_host in queued  # `torch.manual_seed` seeds CUDA too.
    return tuple(dict.fromkeys([of_host] * is_given + queued[-1:]))


@contextlib.contextmanager
def keeping_seeds() -> Iterator[None]:
    """Returns a context that undoes any seeding, so that one job's `batch` does not seed the next job."""
    seed, state = torch.default_generator.initial_seed(), torch.default_generator.get_state()
    try:
        with private.keeping_seeds_queued_for_cuda():
            yield
    finally:
        if torch.default_generator.initial_seed() != seed:
            torch.default_generator.set_state(state)


class SeedsOfJob:
    """The seeds that hold when a job's `make` is called."""

    _of_newest_job: Seeds = ()

    def __init__(self) -> None:
        self._at_creation = SeedsOfJob._of_newest_job = given_seeds()

    def before_make(self) -> Seeds:
        """A seed that is set after the job was created counts, unless it was set for a newer job."""
        now = given_seeds()
        return self._at_creation if now == SeedsOfJob._of_newest_job else now


class CudaGenerator:
    """The generator of the accelerator. It is the host's until the user's code sets it apart."""

    def __init__(self) -> None:
        self.seed: int | None = None
        """The latest seed that was given to it, alone or together with the host's."""
        self._state: torch.Tensor | None = None
        self._earlier: dict[int, torch.Tensor] = {}
        """The state before each of its draws, by a number that the host's generator drew with that one."""

    def reset(self) -> None:
        """Makes it the host's again."""
        self.seed, self._state, self._earlier = None, None, {}

    @contextlib.contextmanager
    def standing_in(self) -> Iterator[None]:
        """Returns a context in which the functions of `torch.cuda` act on this generator."""
        functions: dict[str, Any] = {"manual_seed": self._manual_seed, "manual_seed_all": self._manual_seed}
        functions |= {"get_rng_state": self._get_state, "set_rng_state": self._set_state}
        with mock.patch.multiple(torch.cuda, **functions), mock.patch.multiple(torch.cuda.random, **functions):
            yield

    @contextlib.contextmanager
    def drawing(self) -> Iterator[None]:
        """Returns the context for one draw, in which the default generator is that of the draw's device.

        Checkpointing rewinds only the host's generator, so that one tells which draw is being repeated.
        """
        if (self._state is None and not self._earlier) or not placement.is_for_accelerator():
            yield
            return
        default = torch.default_generator
        with private.without_modes(), private.without_function_modes():
            of_host = default.get_state()
            number = int(torch.randint(1 << 62, ()))
            is_repeated = private.backward_node() is not None
            state = self._earlier.get(number) if is_repeated else self._state
            following = default.get_state()
            default.set_state(of_host if state is None else state)
        yield
        if state is not None:
            with private.without_modes(), private.without_function_modes():
                if not is_repeated:
                    self._earlier[number], self._state = state, default.get_state()
                default.set_state(following)

    def _manual_seed(self, seed: int) -> None:
        self.seed = int(seed) % (1 << 64)
        with private.without_modes(), private.without_function_modes():
            state = private.state_after_seeding(self.seed)
            is_for_both = sys._getframe(1).f_globals.get("__name__") == "torch.random"
            self._state = None if is_for_both or torch.equal(state, torch.get_rng_state()) else state

    def _get_state(self, device: Any = None) -> torch.Tensor:
        with private.without_modes(), private.without_function_modes():
            return torch.get_rng_state() if self._state is None else self._state.clone()

    def _set_state(self, new_state: torch.Tensor, device: Any = None) -> None:
        self._state = new_state
