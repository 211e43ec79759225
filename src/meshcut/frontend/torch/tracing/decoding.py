"""Records Transformers' decoding as a prefill and one step in a loop.

The prefill is Transformers' own. The step is the one that Transformers would compile, on a cache of fixed length, so a
model must declare that it can be compiled. One step stands for all only if it leaves Python's state alone and does not
look at the length of the sequences, and both are checked.
"""

import inspect
import random
from typing import Any
from unittest import mock

import numpy as np
import torch

from meshcut.errors import MeshcutError
from meshcut.frontend.torch import private
from meshcut.frontend.torch.state.heap import Snapshot
from meshcut.frontend.torch.symbolic import tensors
from meshcut.frontend.torch.symbolic.recordings import Numbering
from meshcut.frontend.torch.tracing import loops
from meshcut.frontend.torch.tracing.replay import Replay
from meshcut.frontend.torch.tracing.sampling import Sampler, name_of

_OF_ATTENTION = ("DynamicLayer", "DynamicSlidingWindowLayer", "StaticLayer", "StaticSlidingWindowLayer")
"""A sliding layer counts in Python. So each of these becomes a full layer, and the mask keeps the window."""
_OF_FIXED_SIZE = ("LinearAttentionLayer", "DummyLayer")
_CACHES = ("cache", "past_key_values")


class Obstacle(Exception):
    """A call of `generate` has something that the loop cannot do. The message names it."""


class Reached:
    """The Python state and the tensors that a model's call can reach, at one moment."""

    def __init__(self, **roots: Any) -> None:
        generators: Any = {"random": random.random, "np.random": np.random.random}
        roots |= {"hooks": private.HOOKS_OF_ALL_MODULES} | {name: each.__self__ for name, each in generators.items()}
        with private.without_modes(), private.without_function_modes():
            self._snapshot = Snapshot(roots, most_items=10_000)
            found = self._snapshot.tensors.items()
            self.tensors = {path: x for path, x in found if isinstance(x, tensors.TracedTensor)}
            self._held = {path: (x, tensors.contents_of(x)) for path, x in self.tensors.items()}

    def written(self) -> dict[str, torch.Tensor]:
        """Returns the tensors that have been written to since, by their paths."""
        with private.without_function_modes():
            return {path: x for path, (x, held) in self._held.items() if tensors.contents_of(x) is not held}

    def changed(self) -> list[str]:
        """Returns the paths of the objects whose variables have changed since."""
        with private.without_modes(), private.without_function_modes():
            return [each.owner.path for each in self._snapshot.changed_groups() if not each.is_in_cache]

    def restore(self) -> None:
        with private.without_modes(), private.without_function_modes():
            self._snapshot.restore()
            for tensor, held in self._held.values():
                tensors.attach(tensor, held)


def obstacles(model: Any, config: Any, given: dict[str, Any]) -> list[str]:
    """Returns what keeps a model or its arguments out of the loop, as far as that shows before the model has run."""
    from transformers import GenerationMixin

    name, cache = type(model).__name__, given.get(_cache_name())
    update = getattr(model._update_model_kwargs_for_generation, "__func__", None)
    has_own_update = update is not GenerationMixin._update_model_kwargs_for_generation
    tests = {
        "an encoder": model.config.is_encoder_decoder,
        f"{name}, which does not declare that it can be compiled": not getattr(model, "_can_compile_fullgraph", False),
        f"{name}'s own way from one token to the next": has_own_update,
        "a streamer": given.get("streamer") is not None,
        "a cache of your own": getattr(cache, "_is_user_defined", False) or (cache and cache.get_seq_length()),
        "use_cache=False in training mode": model.training and not config.use_cache,
        "output_attentions": config.output_attentions,
        "output_hidden_states": config.output_hidden_states,
    }
    layers = set(map(name_of, getattr(cache, "layers", ()))) - {*_OF_ATTENTION, *_OF_FIXED_SIZE}
    return [text for text, applies in tests.items() if applies] + [f"a cache with a {each}" for each in sorted(layers)]


def _cache_name() -> str:
    """Returns the argument that takes the cache, which depends on the release."""
    from transformers import GenerationMixin

    prepare = inspect.signature(GenerationMixin.prepare_inputs_for_generation).parameters
    return next(name for name in _CACHES if name in prepare)


def decode(replay: Replay, model: Any, sampler: Sampler, config: Any, given: dict[str, Any], before: Reached) -> None:
    """Fills in a sampler's sequences. `given` has the model's arguments, and `before` is the model as it is now."""
    from transformers import cache_utils
    from transformers.integrations import sdpa_attention

    cache = cache_utils.DynamicCache(config=model.config.get_text_config(decoder=True))
    cache.layers = [cache_utils.DynamicLayer() if name_of(each) in _OF_ATTENTION else each for each in cache.layers]
    given = given | {_cache_name(): cache, "use_cache": True}
    outputs = model._prefill(sampler.prompts, config, given)
    starts = sampler.choose(outputs.logits, is_first=True)
    if sampler.most == 1:
        return
    given = model._update_model_kwargs_for_generation(outputs, given)
    if given[_cache_name()] is not cache or not any(each is cache for each in outputs.values()):
        raise Obstacle("a model that does not keep its cache, as under gradient checkpointing in training mode")
    step = _Step(model, sampler, given)
    start = Reached(model=model, cache=list(map(vars, step.cache.layers)), cache_itself=step.cache)
    carried = [*sampler.tensors(), *before.written().values()]
    carried += [each for path, each in start.tensors.items() if path.startswith("cache")]

    def body() -> torch.Tensor:
        inputs, *others = map(step.inputs, (1, sampler.prompts.size(1) + 1, sampler.sequences.size(1) - 1))
        if not _are_equal(replay, inputs, others):
            raise Obstacle("a `prepare_inputs_for_generation` that looks at the length of the sequences")
        goes_on = sampler.choose(model(**inputs, return_dict=True).logits)
        if changed := start.changed():
            raise Obstacle(f"a model that changes `{changed[0]}` from one token to the next")
        return goes_on

    # Transformers shares a key among its queries only if nothing compiles. Otherwise it copies the cache for each head.
    with mock.patch.object(sdpa_attention, "is_torchdynamo_compiling", lambda: False, create=True):
        try:
            loops.repeat(replay, body, carried, sampler.most - 1, starts)
        except loops.NotCarried:
            raise Obstacle("a model that writes to a tensor for later tokens, and not for the prompt") from None
        except (ValueError, TypeError, IndexError, AttributeError, RuntimeError) as error:
            if isinstance(error, MeshcutError):
                raise
            raise Obstacle(f"a model that fails on a cache of fixed length ({error!r})") from error


class _Step:
    """Makes the model's arguments for any token after the first, from those for the second."""

    def __init__(self, model: Any, sampler: Sampler, given: dict[str, Any]) -> None:
        from transformers import cache_utils

        from meshcut.frontend.torch.tracing.cache_layer import ByPosition

        self._model, self._sampler, self._given = model, sampler, given
        layers, mask = given[_cache_name()].layers, given.get("attention_mask")
        filled = [each for each in layers if name_of(each) == "DynamicLayer"]
        lengths = {each.get_seq_length() for each in filled} | (set() if mask is None else {mask.size(1) - 1})
        if len(lengths) > 1:
            raise Obstacle("a cache of another length than the mask's, as in prompt tuning")
        self._start = min(lengths, default=0)
        """The length of the cache after the prefill."""
        self._size = self._start + sampler.most - 1
        self.cache: Any = cache_utils.StaticCache(model.config, max_cache_len=self._size)
        self.cache.layers = [ByPosition(x.keys, x.values, self._size) if x in filled else x for x in layers]

    def inputs(self, length: int) -> dict[str, Any]:
        """Returns the arguments of `forward`. In place of the sequences, the latest token is shown `length` times."""
        given, count, token = self._given | {_cache_name(): self.cache}, self._sampler.count, self._sampler.token
        if (mask := given.get("attention_mask")) is not None:
            mask = torch.nn.functional.pad(mask, (0, self._size - mask.size(1)), value=1)
            given["attention_mask"] = mask * (torch.arange(self._size) < self._start + count)
        if (positions := given.get("position_ids")) is not None:
            given["position_ids"] = positions[..., -1:] + (count - 1)
        sequences = token.as_strided((len(token), length), (1, 0))
        return dict(self._model.prepare_inputs_for_generation(sequences, next_sequence_length=1, **given))


def _are_equal(replay: Replay, inputs: dict[str, Any], others: list[dict[str, Any]]) -> bool:
    """Tells whether several sets of a model's arguments are computed in the same way."""
    number = Numbering()

    def described(leaf: Any) -> Any:
        return number(replay.value(leaf)) if isinstance(leaf, torch.Tensor) else leaf

    first, *rest = (private.map_leaves(described, each) for each in (inputs, *others))
    return all(each == first for each in rest)
