"""Chooses tokens as Transformers does, where the length of the sequences is a tensor.

Transformers' logits processors and stopping criteria are given sequences that grow. In a loop they would see one length
for ever, so only those that are listed here are allowed. A subclass is not.
"""

from collections.abc import Callable, Mapping
from typing import Any

import torch

_OF_SCORES = {
    *("TemperatureLogitsWarper", "TopKLogitsWarper", "TopPLogitsWarper", "MinPLogitsWarper", "TypicalLogitsWarper"),
    *("EpsilonLogitsWarper", "EtaLogitsWarper", "SuppressTokensLogitsProcessor", "InfNanRemoveLogitsProcessor"),
    "LogitNormalization",
}
"""These never look at the sequences."""
_OF_LENGTHS: dict[str, Callable[[Any], tuple[int, int]]] = {
    "MinLengthLogitsProcessor": lambda x: (0, x.min_length),
    "MinNewTokensLengthLogitsProcessor": lambda x: (0, x.prompt_length_to_skip + x.min_new_tokens),
    "ForcedBOSTokenLogitsProcessor": lambda x: (1, 2),
    "ForcedEOSTokenLogitsProcessor": lambda x: (x.max_length - 1, x.max_length),
    "SuppressTokensAtBeginLogitsProcessor": lambda x: (x.begin_index, x.begin_index + 1),
}
"""Each of these does one thing while the length is in a range, and nothing otherwise."""
_LEAST_LENGTHS = ("MinLengthLogitsProcessor", "MinNewTokensLengthLogitsProcessor")
_PENALTY, _NGRAMS = "RepetitionPenaltyLogitsProcessor", "NoRepeatNGramLogitsProcessor"
_LENGTH, _STOP = "MaxLengthCriteria", "EosTokenCriteria"


def name_of(thing: Any) -> str:
    """Returns the name of a class of Transformers' own, and the whole path of any other."""
    kind = type(thing)
    return kind.__name__ if kind.__module__.startswith("transformers.") else f"{kind.__module__}.{kind.__name__}"


def may_end_early(criteria: Any) -> bool:
    """Tells whether anything but the length ends the sequences."""
    return any(name_of(each) != _LENGTH for each in criteria)


def unlisted(processors: Any, criteria: Any) -> list[str]:
    """Returns the names of the processors and criteria that a `Sampler` cannot apply."""
    names = [name for name in map(name_of, processors) if name not in {*_OF_SCORES, *_OF_LENGTHS, _PENALTY, _NGRAMS}]
    return names + [name for name in map(name_of, criteria) if name not in (_LENGTH, _STOP)]


class Sampler:
    """Sequences of their greatest length, which are filled in a column at a time."""

    def __init__(self, prompts: torch.Tensor, processors: Any, criteria: Any, config: Any) -> None:
        self.prompts, self._processors, self._config = prompts, processors, config
        self._stops = [each.eos_token_id for each in criteria if name_of(each) == _STOP]
        rows, start = prompts.shape
        self.most = max(1, min(int(each.max_length) for each in criteria if name_of(each) == _LENGTH) - start)
        """The most new tokens."""
        self._pad = config._pad_token_tensor.reshape(()) if self._stops else torch.tensor(0)
        self.sequences = torch.cat([prompts, self._pad.expand(rows, self.most)], 1)
        self.token, self.count = torch.zeros(rows, dtype=torch.int64), torch.tensor(0)
        """The latest token of each row, and the number of new tokens so far."""
        self._alive = torch.ones(rows, dtype=torch.bool)
        self._kept: dict[str, torch.Tensor] = {}

    def tensors(self) -> list[torch.Tensor]:
        """Returns all that `choose` writes to, once it has been called."""
        return [self.sequences, self.token, self.count, self._alive, *self._kept.values()]

    def choose(self, logits: torch.Tensor, is_first: bool = False) -> torch.Tensor:
        """Appends a token to each row, and returns whether any row goes on."""
        scores = logits = logits[:, -1].float()
        length = self.count + self.prompts.size(1)
        for each in self._processors:
            scores = self._processed(each, scores, length, is_first)
        chosen = _drawn(scores.softmax(-1)) if self._config.do_sample else scores.argmax(-1)
        if self._config.return_dict_in_generate:
            logprobs = logits.log_softmax(-1).gather(1, chosen[:, None])[:, 0]
            self._keep("logprobs", torch.where(self._alive, logprobs, 0))
            for name, tensor in {"scores": scores, "logits": logits}.items():
                if getattr(self._config, f"output_{name}"):
                    self._keep(name, tensor)
        self.token.copy_(torch.where(self._alive, chosen, self._pad))
        self.sequences.index_copy_(1, length[None], self.token[:, None])
        self.count += 1
        for stops in self._stops:
            self._alive &= ~torch.isin(self.token, stops)
        return self._alive.any() if self._stops else torch.tensor(True)

    def _keep(self, name: str, tensor: torch.Tensor) -> None:
        if name not in self._kept:
            self._kept[name] = tensor.new_zeros(self.most, *tensor.shape)
        self._kept[name].index_copy_(0, self.count[None], tensor[None])

    def _processed(self, processor: Any, scores: torch.Tensor, length: torch.Tensor, is_first: bool) -> torch.Tensor:
        name, history = name_of(processor), self.prompts
        if name == _NGRAMS:
            return _without_repeats(self.sequences, length, processor.ngram_size, scores)
        if name in _OF_LENGTHS:
            start, stop = _OF_LENGTHS[name](processor)
            changed = processor(history.new_zeros(len(history), start), scores)
            return torch.where((start <= length) & (length < stop), changed, scores)
        if name == _PENALTY and not is_first:  # The columns that are still empty get a spare token, which is dropped.
            spare = scores.size(1)
            history = torch.where(torch.arange(self.sequences.size(1)) < length, self.sequences, spare)
            penalised: torch.Tensor = processor(history, torch.nn.functional.pad(scores, (0, 1)))
            return penalised[:, :spare]
        processed: torch.Tensor = processor(history, scores)
        return processed

    def has_open_width(self) -> bool:
        """Tells whether all rows may stop before the last column."""
        stops, last = {x for each in self._stops for x in each.tolist()}, self.sequences.size(1) - 1
        is_forced = any(name_of(each).startswith("Forced") for each in self._processors)  # That may be a stop token.
        for each in () if is_forced else self._processors:
            if name_of(each) in _LEAST_LENGTHS and _OF_LENGTHS[name_of(each)](each)[1] >= last:
                stops -= set(each.eos_token_id.tolist())
        return bool(stops) and self.most > 1

    def answer(self) -> dict[str, torch.Tensor]:
        """Returns the sequences, the number of their new columns, and what is kept of each of those."""
        return {"sequences": self.sequences, "unused": self.most - self.count, **self._kept}


def trimmed(answer: Mapping[str, Any]) -> dict[str, Any]:
    """Returns a sampler's `answer` of real tensors, without the columns that follow the stop of the last row."""
    rest = dict(answer)
    end = -int(rest.pop("unused")) or None
    sequences = rest.pop("sequences")[:, :end].contiguous()
    return {"sequences": sequences} | {name: None if x is None else x[:end] for name, x in rest.items()}


def result_of(answer: Mapping[str, Any], config: Any) -> Any:
    """Returns a sampler's `answer` as `generate` does."""
    from transformers.generation import GenerateDecoderOnlyOutput

    if not config.return_dict_in_generate:
        return answer["sequences"]
    by_token: Any = {name: answer[name].unbind() for name in ("scores", "logits") if name in answer}
    output = GenerateDecoderOnlyOutput(**{"sequences": answer["sequences"]} | by_token)
    output["logprobs"] = answer["logprobs"].T.contiguous()
    return output


def padded(result: Any, length: int, config: Any) -> Any:
    """Returns a result of `generate` whose sequences have this length."""
    sequences = result if torch.is_tensor(result) else result.sequences
    if (missing := length - sequences.size(1)) <= 0:
        return result
    sequences = torch.nn.functional.pad(sequences, (0, missing), value=int(config._pad_token_tensor))
    if torch.is_tensor(result):
        return sequences
    result.sequences = sequences
    for name in result.keys() & {"scores", "logits"}:
        result[name] += (torch.zeros_like(result[name][0]),) * missing
    return result


def _drawn(chances: torch.Tensor) -> torch.Tensor:
    """Draws a block of tokens for each row, and then a token in that block. That takes far fewer random numbers."""
    rows, width = len(chances), 1 << chances.size(1).bit_length() // 2
    blocks = torch.nn.functional.pad(chances, (0, -chances.size(1) % width)).view(rows, -1, width)
    block = torch.multinomial(blocks.sum(-1), 1)
    within = torch.multinomial(blocks.gather(1, block[..., None].expand(-1, -1, width))[:, 0], 1)
    return (block * width + within)[:, 0]


def _without_repeats(sequences: torch.Tensor, length: torch.Tensor, size: int, scores: torch.Tensor) -> torch.Tensor:
    """Forbids each token that would complete an n-gram which is among a row's first `length` tokens."""
    if (count := sequences.size(1) - size + 1) <= 0:
        return scores
    columns = [sequences[:, at : at + count] for at in range(size)]
    prefix = sequences.index_select(1, (length + torch.arange(1 - size, 0)).clamp(min=0))
    matches = (torch.arange(count) + size <= length).expand(len(sequences), -1)
    for at in range(size - 1):
        matches = matches & (columns[at] == prefix[:, at, None])
    spare = scores.size(1)
    banned = torch.where(matches, columns[-1].clamp(max=spare), spare)
    return torch.nn.functional.pad(scores, (0, 1)).scatter(1, banned, -torch.inf)[:, :spare]
