"""Has Transformers' `generate` recorded as a loop (decoding.py), whose time to compile does not grow with the tokens.

`generate` itself still reads the arguments, and builds the processors and the criteria. Only its loop is replaced. A
call that the new loop cannot do is recorded token by token if its length is fixed, and is refused otherwise.
"""

import contextlib
import logging
import sys
from collections.abc import Callable, Iterator
from functools import cache, partial, wraps
from typing import Any
from unittest import mock

import torch

from meshcut.errors import BadInput
from meshcut.frontend.torch import private
from meshcut.frontend.torch.symbolic import refusals
from meshcut.frontend.torch.symbolic.callers import calling_test
from meshcut.frontend.torch.symbolic.values import Origin
from meshcut.frontend.torch.tracing import decoding, sampling
from meshcut.frontend.torch.tracing.replay import Replay

logger = logging.getLogger(__name__)

_MODULE = "transformers.generation.utils"
_NEEDLESS_TESTS = ("has_right_padding", '["attention_mask"] == 1).all()', "(encoder_input_ids < 0).any()")
"""`generate` looks at the prompts here, which would bind later calls to the first one's answer. No will do for all:
the tests lead to a warning, to leaving out a mask that hides nothing, and to ignoring ids that are no tokens."""
_OTHER_METHODS = {"_beam_search": "beam search", "_assisted_decoding": "assisted decoding"}


@contextlib.contextmanager
def with_generate_as_loop() -> Iterator[None]:
    """Returns a context for the user's code. It does nothing in eager PyTorch."""
    replay = next((each for each in private.dispatch_modes() if isinstance(each, Replay)), None)
    if replay is None or _MODULE not in sys.modules:
        yield
        return
    from transformers import GenerationMixin

    unrolled, foresee = GenerationMixin._sample, replay.foresee

    @wraps(unrolled)
    def sample(*args: Any, **kwargs: Any) -> Any:
        with mock.patch.object(GenerationMixin, "_sample", unrolled):  # Loops do not nest.
            return _sample(replay, unrolled, *args, **kwargs)

    def answer(tensor: torch.Tensor) -> Any:
        test = calling_test(_MODULE)
        return False if any(each in test for each in _NEEDLESS_TESTS) else foresee(tensor)

    def refusing(what: str) -> Callable[..., Any]:
        return lambda *_, **__: _refuse(replay, what, "Sample, or decode greedily.")

    methods: Any = {name: refusing(what) for name, what in _OTHER_METHODS.items()} | {"_sample": sample}
    with mock.patch.multiple(GenerationMixin, **methods), mock.patch.object(replay, "foresee", answer):
        yield


def _sample(replay: Replay, unrolled: Callable[..., Any], model: Any, prompts: torch.Tensor, **given: Any) -> Any:
    """Stands in for the method of this name."""
    as_before = partial(unrolled, model, prompts, **given)
    processors, criteria, config = map(given.pop, ("logits_processor", "stopping_criteria", "generation_config"))
    obstacles = sampling.unlisted(processors, criteria, prompts.size(1)) + decoding.obstacles(model, config, given)
    if not obstacles:
        arguments = {name: each for name, each in given.items() if name not in ("synced_gpus", "streamer", "tokenizer")}
        before, sampler = decoding.Reached(model=model), sampling.Sampler(prompts, processors, criteria, config)
        try:
            decoding.decode(replay, model, sampler, config, arguments, before)
            if sampling.may_end_early(criteria):
                _tell_of_padding(sampler.most)
            return sampler.result()
        except decoding.Obstacle as obstacle:
            obstacles = [str(obstacle)]
        except BadInput as refusal:
            if sampling.may_end_early(criteria):
                raise
            replay.withdraw(refusal)
            obstacles = ["a model that looks at data"]
        before.restore()
    what = " and ".join(obstacles)
    if sampling.may_end_early(criteria):
        remedy = "Leave that out. Or give it eos_token_id=None and few tokens, and each is recorded by itself."
        _refuse(replay, f"{what}, where the sequences may end early", remedy)
    logger.warning("`generate` has %s. So each token is recorded by itself, which is slow for many tokens.", what)
    return as_before()


@cache
def _tell_of_padding(count: int) -> None:
    logger.warning("`generate` returns %d new columns even if all rows stop earlier. The rest is padding.", count)


def _refuse(replay: Replay, what: str, remedy: str) -> None:
    replay.origin = Origin()
    raise replay.refuse(refusals.Untraceable(f"`generate` cannot be compiled with {what}.", remedy))
