"""Has Transformers' `generate` recorded as a loop (decoding.py), whose time to compile does not grow with the tokens.

`generate` itself still reads the arguments, and builds the processors and the criteria. Only its loop is replaced. A
call that the new loop cannot do is recorded token by token if its length is fixed, and is refused otherwise.
"""

import contextlib
import logging
import sys
from collections import defaultdict
from collections.abc import Callable, Iterator
from functools import partial, wraps
from typing import Any, NoReturn
from unittest import mock

import torch

from meshcut.errors import BadInput
from meshcut.frontend.torch import private
from meshcut.frontend.torch.symbolic import refusals
from meshcut.frontend.torch.symbolic.callers import calling_test
from meshcut.frontend.torch.symbolic.values import Origin
from meshcut.frontend.torch.tracing import decoding, pauses, sampling
from meshcut.frontend.torch.tracing.replay import Replay

logger = logging.getLogger(__name__)

_MODULE = "transformers.generation.utils"
_NEEDLESS_TESTS = ("has_right_padding", '["attention_mask"] == 1).all()', "(encoder_input_ids < 0).any()")
"""`generate` looks at the prompts here, which would bind later calls to the first one's answer. No will do for all:
the tests lead to a warning, to leaving out a mask that hides nothing, and to ignoring ids that are no tokens."""
_OTHER_METHODS = {"_beam_search": "beam search", "_assisted_decoding": "assisted decoding"}
_HAS_EFFECTS = "has_effects"
"""An answer has this key if decoding changes the model's variables or tensors. It then cannot be skipped."""
_DECLARE = "Call meshcut.torch.generate(model, ...), which pads to max_new_tokens, and mask what follows a stop."
_ONE_STEP = (
    "`generate` repeats one recorded step, so the model cannot decide by the tokens or by their number, as a RoPE of "
    "the type `dynamic` does, and Phi-3 beyond its original_max_position_embeddings. Stay below that length, or turn "
    "the feature off in the model's config."
)
_MOST_DRAWS = 1 << 16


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


def generate(model: Any, *args: Any, **kwargs: Any) -> Any:
    """Returns `model.generate(...)` with all `max_new_tokens` new columns, even if every row stops earlier.

    The rest has the padding token, and scores of zero. It does the same in eager PyTorch. A step or an evaluation needs
    this if rows may stop, since its shapes cannot depend on data.
    """
    from transformers import GenerationMixin

    plain = GenerationMixin._sample

    @wraps(plain)
    def sample(model: Any, prompts: Any, **given: Any) -> Any:
        with pauses.setting(pauses.Padded()):
            result = plain(model, prompts, **given)
        return sampling.padded(result, given["stopping_criteria"].max_length, given["generation_config"])

    with mock.patch.object(GenerationMixin, "_sample", sample):
        return model.generate(*args, **kwargs)


def _sample(replay: Replay, unrolled: Callable[..., Any], model: Any, prompts: torch.Tensor, **given: Any) -> Any:
    """Stands in for the method of this name."""
    as_before = partial(unrolled, model, prompts, **given)
    processors, criteria, config = map(given.pop, ("logits_processor", "stopping_criteria", "generation_config"))
    obstacles = sampling.unlisted(processors, criteria) + decoding.obstacles(model, config, given)
    if not obstacles:
        arguments = {name: each for name, each in given.items() if name not in ("synced_gpus", "streamer", "tokenizer")}
        sampler = sampling.Sampler(prompts, processors, criteria, config)
        caller = pauses.current.get() if sampler.has_open_width() else pauses.Padded()
        if not caller:
            _refuse(replay, "a width that depends on where the rows stop, in a step or an evaluation", _DECLARE)
        answer = caller.next_answer() if isinstance(caller, pauses.Pauses) else None
        if answer and _HAS_EFFECTS not in answer:
            return _answered(answer, config)
        before = decoding.Reached(model=model)
        try:
            # The workers have made the checks of a call that has its answer.
            with mock.patch.object(replay, "conditions", defaultdict(list) if answer else replay.conditions):
                decoding.decode(replay, model, sampler, config, arguments, before)
            if answer:
                return _answered(answer, config)
            if isinstance(caller, pauses.Pauses):
                effects = {_HAS_EFFECTS: None} if before.written() or before.changed() else {}
                caller.pause(sampler.answer() | effects)
            return sampling.result_of(sampler.answer(), config)
        except decoding.Obstacle as obstacle:
            obstacles = [str(obstacle)]
        except BadInput as refusal:
            if sampling.may_end_early(criteria):
                refusal.args = (str(refusal).replace(refusals.FOR_A_LIBRARY, _ONE_STEP),)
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


def _answered(answer: pauses.Answer, config: Any) -> Any:
    """Returns what the workers have generated. Later draws must not repeat the numbers that they have used."""
    with private.without_modes(), private.without_function_modes():
        torch.empty(_MOST_DRAWS, dtype=torch.int64).random_()
    return sampling.result_of(answer, config)


def _refuse(replay: Replay, what: str, remedy: str) -> NoReturn:
    replay.origin = Origin()
    raise replay.refuse(refusals.Untraceable(f"`generate` cannot be compiled with {what}.", remedy))
