"""Transformers' `generate` is one step in a loop that gives eager PyTorch's tokens, or is unrolled, or is refused."""

import copy
import shutil
import subprocess
import sys
from functools import cache

import jax
import numpy as np
import pytest

torch = pytest.importorskip("torch")
import peft  # noqa: E402
import tokenizers  # noqa: E402
import transformers as hf  # noqa: E402

import meshcut.torch  # noqa: E402
from meshcut.job.calls import Arguments  # noqa: E402
from tests.support.examples import EXAMPLES  # noqa: E402
from tests.torch.eager_loop import eager, initial_state, translated  # noqa: E402

VOCABULARY, ROWS, PROMPT, NEW = 61, 5, 7, 14
SIZES = dict(vocab_size=VOCABULARY, hidden_size=32, intermediate_size=24, num_hidden_layers=2, num_attention_heads=4)
SIZES |= dict(bos_token_id=1, eos_token_id=2, pad_token_id=0, initializer_range=0.3, tie_word_embeddings=False)
GROUPED = dict(num_key_value_heads=2, head_dim=8)
STOPS = list(range(3, VOCABULARY, 9))
LONG_ROPE = dict(rope_type="longrope", short_factor=[1.0] * 4, long_factor=[3.0] * 4, rope_theta=1e4)
CONFIGS = {
    "llama": GROUPED,
    "gpt2": {},
    "gemma3_text": GROUPED | dict(sliding_window=4, layer_types=["sliding_attention", "full_attention"]),
    "qwen3_moe": GROUPED | dict(num_experts=4, num_experts_per_tok=2, moe_intermediate_size=8),
    "lfm2": dict(num_key_value_heads=2, layer_types=["conv", "full_attention"]),
    "phi3": dict(rope_parameters=LONG_ROPE, max_position_embeddings=64, original_max_position_embeddings=32),
    "falcon": dict(alibi=True),
    "mpt": dict(d_model=32, n_heads=4, n_layers=2),
}


def with_lora(model):
    return peft.get_peft_model(
        model, peft.LoraConfig("CAUSAL_LM", target_modules="all-linear", init_lora_weights=False)
    )


def with_prompt(model):
    return peft.get_peft_model(model, peft.PromptTuningConfig(task_type="CAUSAL_LM", num_virtual_tokens=3))


def step(model, optimizer, ids):
    model(ids, labels=ids).loss.backward()
    optimizer.step()
    optimizer.zero_grad()
    return {}


def prompts(seed=0, padding=1):
    ids = torch.randint(3, VOCABULARY, (ROWS, PROMPT), generator=torch.Generator().manual_seed(seed))
    mask = (torch.arange(PROMPT) >= padding * torch.arange(ROWS)[:, None]).long()
    return ids * mask, mask


class Both:
    """One model in eager PyTorch and in a job, whose functions are called without workers."""

    def __init__(self, name, wrap=lambda model: model, step=step, **more):
        torch.manual_seed(0)
        config = hf.AutoConfig.for_model(name, **copy.deepcopy(SIZES | CONFIGS.get(name, {}) | more))
        self.model = wrap(hf.AutoModelForCausalLM.from_config(config)).eval()
        weights = {key: each.detach().clone() for key, each in self.model.state_dict().items()}

        def make():
            model = wrap(hf.AutoModelForCausalLM.from_config(config))
            model.load_state_dict(weights)
            return model, torch.optim.SGD([each for each in model.parameters() if each.requires_grad], 0.01)

        self.make, self.recordings = make, {}
        self.job = meshcut.torch.job({"data": 1}, make, step, lambda n: prompts(n, 0)[0])
        self.state = initial_state(self.job)

    def call(self, function, *args):
        result, self.calls = self.job.frontend.dialect.arguments(args, {}, "f", 0), 0
        while isinstance(result, Arguments):
            result, self.calls = result.go_on(function, self._call(function, result)), self.calls + 1
        return result

    def _call(self, function, arguments):
        if (key := arguments.readings(function)) not in self.recordings:
            found = arguments.translate(function)
            self.recordings[key] = found, jax.jit(found.function).trace(self.state, *arguments.arrays)
        found, traced = self.recordings[key]
        self.text = str(traced.jaxpr)
        return found.restore(traced.lower().compile()(self.state, *arguments.arrays))

    def compare(self, paddings=(1,), is_loop=True, **how):
        def sample(model, ids, mask):
            return model.generate(input_ids=ids, attention_mask=mask, **{"max_new_tokens": NEW} | how)

        for seed, padding in enumerate(paddings):
            got, wanted = self.call(sample, *prompts(seed, padding)), sample(self.model, *prompts(seed, padding))
            assert torch.equal(got, wanted)
        assert ("cond_jaxpr" in self.text) == is_loop


both = cache(Both)


@pytest.mark.parametrize("name", sorted(CONFIGS.keys() - {"falcon", "mpt"}))
def test_greedy_tokens_are_eager_pytorchs_with_or_without_padding(name):
    models = Both(name)
    models.compare((1, 0), eos_token_id=STOPS[:2])
    assert len(models.recordings) == 1


def test_the_result_ends_with_its_longest_row():
    def width(model, ids, mask):
        tokens = model.generate(ids, attention_mask=mask, max_new_tokens=NEW, eos_token_id=list(range(3, VOCABULARY)))
        return torch.ones_like(tokens).sum()

    models = both("llama")
    assert models.call(width, *prompts()) == width(models.model, *prompts())


EARLY = dict(max_new_tokens=NEW, eos_token_id=[each for each in range(3, VOCABULARY) if each % 5])


def looks_at_the_tokens(model, ids, mask):
    new = model.generate(ids, attention_mask=mask, **EARLY)[:, PROMPT:]
    return new, new.float().mean(), mask.sum(1) + new.size(1), len({*new.flatten().tolist()}), new[new > 9]


def has_an_unmasked_loss(model, ids, mask):
    tokens = model.generate(ids, attention_mask=mask, **EARLY)
    return model(tokens, labels=tokens).loss


def generates_twice(model, ids, mask):
    first = model.generate(ids, attention_mask=mask, **EARLY)
    out = model.generate(first[:, -3:] + 1, return_dict_in_generate=True, output_scores=True, **EARLY)
    return first, out.sequences, out.scores


def counts_in_a_buffer(model, ids, mask):
    model.count = torch.zeros(())
    handle = model.lm_head.register_forward_hook(lambda _, __, logits: logits + 0 * model.count.add_(1))
    tokens = model.generate(ids, attention_mask=mask, **EARLY)
    handle.remove()
    return tokens, model.count


def is_padded(model, ids, mask):
    how = dict(return_dict_in_generate=True, output_logits=True)
    out = meshcut.torch.generate(model, ids, attention_mask=mask, **how, **EARLY)
    return out.sequences, out.logits, model(out.sequences, labels=out.sequences).loss


@pytest.mark.parametrize(
    ("function", "calls"),
    [
        (looks_at_the_tokens, 1),
        (has_an_unmasked_loss, 2),
        (generates_twice, 2),
        (counts_in_a_buffer, 2),
        (is_padded, 1),
    ],
)
def test_a_function_goes_on_with_what_eager_pytorch_returns(function, calls):
    models = both("llama")
    for seed in range(3):
        assert (
            models.model.generate(*prompts(seed)[:1], attention_mask=prompts(seed)[1], **EARLY).size(1) < PROMPT + NEW
        )
        got, wanted = models.call(function, *prompts(seed)), function(models.model, *prompts(seed))
        torch.testing.assert_close(got, wanted, atol=1e-4, rtol=1e-4)
        assert models.calls == calls


def test_draws_before_a_pause_are_kept_and_those_after_it_are_new():
    def sample(model, ids):
        ids = torch.randint_like(ids, 3, VOCABULARY)
        return ids, *(model.generate(ids, do_sample=True, max_new_tokens=NEW, eos_token_id=STOPS) for _ in range(2))

    ids, one, other = both("llama").call(sample, prompts()[0])
    assert torch.equal(ids, one[:, :PROMPT]) and torch.equal(ids, other[:, :PROMPT])
    assert not torch.equal(one[:, PROMPT], other[:, PROMPT])


def test_a_call_sees_what_eval_does_to_the_weights():
    def shifting_in_eval(model):
        def train(mode=True):
            if mode != model.training:
                model.lm_head.weight.data.mul_(0.5 if mode else 2)
            return torch.nn.Module.train(model, mode)

        model.train = train
        return model

    def weight(model):
        return model.lm_head.weight.sum()

    models = Both("llama", shifting_in_eval)
    torch.testing.assert_close(models.call(weight), 2 * weight(models.model).detach())


def test_lora():
    Both("llama", with_lora).compare((0, 1), eos_token_id=STOPS)


@pytest.mark.parametrize(
    "how",
    [
        dict(eos_token_id=STOPS, repetition_penalty=1.7, min_new_tokens=6, begin_suppress_tokens=list(range(30))),
        dict(no_repeat_ngram_size=2, suppress_tokens=list(range(6, VOCABULARY)), forced_eos_token_id=2, min_length=19),
        dict(max_new_tokens=2, eos_token_id=None, use_cache=False),
        dict(eos_token_id=list(range(VOCABULARY)), cache_implementation="static"),
    ],
)
def test_processors(how):
    both("llama").compare(**how)


@pytest.mark.filterwarnings("ignore:Passing `repetition_penalty`")
@pytest.mark.parametrize("ignored", [None, 9])
def test_a_penalty_spares_the_tokens_that_it_ignores(ignored):
    """Without `input_ids`, Transformers ignores as many new tokens as the prompt has padding."""

    def sample(model, ids, mask):
        processors = [hf.RepetitionPenaltyLogitsProcessor(2.0, ignored)] if ignored else []
        how = dict(repetition_penalty=1.0 if ignored else 1.5, logits_processor=processors, eos_token_id=None)
        how |= dict(inputs_embeds=model.get_input_embeddings()(ids), return_dict_in_generate=True, output_scores=True)
        out = model.generate(attention_mask=mask, max_new_tokens=NEW, **how)
        return out.sequences, out.scores

    models = both("llama")
    torch.testing.assert_close(models.call(sample, *prompts()), sample(models.model, *prompts()), atol=1e-4, rtol=1e-4)
    assert "cond_jaxpr" in models.text


def test_the_number_of_tokens_may_be_an_argument():
    def sample(model, ids, mask, count):
        return model.generate(ids, attention_mask=mask, max_new_tokens=count)

    models = both("llama")
    for count in (4, 9, 4):
        assert torch.equal(models.call(sample, *prompts(), count), sample(models.model, *prompts(), count))


def test_a_model_that_decides_by_the_length_is_told_so():
    with pytest.raises(meshcut.BadInput, match=r"(?s)modeling_phi3.py.*original_max_position_embeddings. Stay below"):
        both("phi3").compare(max_new_tokens=40)


def test_the_program_does_not_grow_with_the_tokens():
    models, lines = both("llama"), []
    for count in (3, 300):
        models.compare(max_new_tokens=count, eos_token_id=STOPS)
        lines.append(models.text.count(" = "))
    assert lines[0] == lines[1]


def test_scores_and_log_probabilities():
    def sample(model, ids, mask):
        how = dict(return_dict_in_generate=True, output_scores=True, output_logits=True, repetition_penalty=1.3)
        out = model.generate(ids, attention_mask=mask, max_new_tokens=NEW, eos_token_id=None, **how)
        logprobs = model.compute_transition_scores(out.sequences, out.logits, normalize_logits=True)
        return out.sequences, out.scores, logprobs, out.get("logprobs", logprobs)

    models = both("llama")
    torch.testing.assert_close(models.call(sample, *prompts()), sample(models.model, *prompts()), atol=1e-4, rtol=1e-4)


@pytest.mark.parametrize("is_seeded", [False, True])
def test_samples_have_eager_pytorchs_distribution(is_seeded):
    """Each token's place in its distribution must be uniform, and independent of that of the token before."""
    how = dict(do_sample=True, temperature=2.0, top_k=30, top_p=0.9, min_p=0.01, eos_token_id=None)

    def sample(model, ids, mask):
        if is_seeded:
            torch.manual_seed(1)
        return model.generate(ids, attention_mask=mask, max_new_tokens=NEW, num_return_sequences=80, **how)

    models = both("llama")
    sequences = models.call(sample, *prompts(padding=0))
    scores = models.model(sequences).logits[:, PROMPT - 1 : -1].flatten(0, 1).detach()
    for each in hf.TemperatureLogitsWarper(2.0), hf.TopKLogitsWarper(30), hf.TopPLogitsWarper(0.9):
        scores = each(None, scores)
    chances, tokens = hf.MinPLogitsWarper(0.01)(None, scores).softmax(-1), sequences[:, PROMPT:].reshape(-1, 1)
    own = chances.gather(1, tokens)
    assert (own > 0).all()
    places = (chances * (chances > own)).sum(1, keepdim=True) + own * torch.rand(own.shape)
    assert (places.flatten().sort().values - torch.linspace(0, 1, len(places))).abs().max() < 2 / len(places) ** 0.5
    repeats = sequences[:, PROMPT + 1 : -1] == sequences[:, PROMPT + 2 :]
    expected = chances.view(len(sequences), NEW, -1)[:, 2:].gather(2, sequences[:, PROMPT + 1 : -1, None]).sum()
    assert abs(repeats.sum() - expected) < 4 * expected**0.5


class Alternating(hf.TemperatureLogitsWarper):
    def __call__(self, input_ids, scores):
        return scores * (-1) ** input_ids.size(1)


def looking_at_the_length(model):
    prepare = model.prepare_inputs_for_generation

    def prepared(ids, inputs_embeds=None, **kwargs):
        return prepare(ids, **kwargs) | {"input_ids": (ids + ids.size(1))[:, -(kwargs["next_sequence_length"] or 0) :]}

    model.prepare_inputs_for_generation = prepared
    return model


@pytest.mark.parametrize(
    ("made", "how", "words"),
    [
        (("llama",), dict(logits_processor=[Alternating(1.0)]), "test_generate.Alternating"),
        (("llama",), dict(bad_words_ids=[[5]]), "NoBadWordsLogitsProcessor"),
        (("mpt",), {}, "MptForCausalLM"),
        (("falcon",), {}, "fails on a cache of fixed length"),
        (("llama", with_prompt), {}, "prompt tuning"),
        (("llama", looking_at_the_length), dict(suppress_tokens=list(range(40, VOCABULARY))), "length of the seq"),
    ],
)
def test_what_the_loop_cannot_do_is_unrolled_or_refused_by_name(made, how, words):
    models = both(*made)
    with pytest.raises(meshcut.BadInput, match=rf"(?s){words}.*test_generate.py:\d+"):
        models.compare(**how)
    if made[-1] is not looking_at_the_length:
        models.compare(is_loop=False, max_new_tokens=3, eos_token_id=None, **how)


def test_a_model_that_counts_in_python_is_unrolled():
    def sample(model, ids, mask):
        calls = []
        handle = model.lm_head.register_forward_hook(lambda _, __, x: calls.append(0) or x.roll(len(calls), -1))
        sequences = model.generate(ids, attention_mask=mask, max_new_tokens=4, eos_token_id=None)
        handle.remove()
        return sequences

    assert torch.equal(both("llama").call(sample, *prompts()), sample(both("llama").model, *prompts()))


def test_a_model_that_counts_in_a_tensor_carries_it_or_is_unrolled():
    for counts_the_prompt in (True, False):

        def sample(model, ids, mask, counts_the_prompt=counts_the_prompt):
            count = torch.zeros(())

            def hook(module, args, output):
                if counts_the_prompt or output.size(1) == 1:
                    count.add_(1)
                return output + count.sin()

            handle = model.model.norm.register_forward_hook(hook)
            sequences = model.generate(ids, attention_mask=mask, max_new_tokens=5, eos_token_id=None)
            handle.remove()
            return sequences

        assert torch.equal(both("llama").call(sample, *prompts()), sample(both("llama").model, *prompts()))
        assert ("cond_jaxpr" in both("llama").text) == counts_the_prompt


def test_beams_are_refused():
    with pytest.raises(meshcut.BadInput, match="beam search"):
        both("llama").compare(num_beams=2)


def test_an_error_in_a_late_token_is_raised():
    with pytest.raises(meshcut.BadInput, match="would fail"):
        Both("gpt2", n_positions=PROMPT + 5).compare(eos_token_id=None)


def test_a_step_cannot_have_a_width_that_depends_on_data():
    with pytest.raises(
        meshcut.BadInput, match=r"(?s)where the rows stop.*test_generate.py:\d+.*meshcut.torch.generate"
    ):
        Both("llama", step=lambda model, optimizer, ids: step(model, optimizer, model.generate(ids, **EARLY)))


@pytest.mark.parametrize(
    "generate",
    [
        lambda model, ids: model.generate(ids, max_new_tokens=6, eos_token_id=None),
        lambda model, ids: model.generate(ids, min_new_tokens=NEW, **EARLY),
        lambda model, ids: meshcut.torch.generate(model, ids, **EARLY),
    ],
    ids=["no stop", "least length", "padded"],
)
def test_a_step_trains_on_what_it_generates(generate):
    def on_policy(model, optimizer, ids):
        return step(model, optimizer, generate(model, ids))

    models = Both("llama", step=on_policy)
    got = translated(models.job, models.state, 3).tensors
    models.job.frontend.confirm_step(5)
    wanted = eager(models.make, on_policy, lambda n: prompts(n, 0)[0], None, {}, 3).tensors
    for name, tensor in wanted.items():
        if name.startswith("params/"):
            np.testing.assert_allclose(got[name], tensor, atol=1e-5, rtol=1e-4)


@pytest.mark.processes
def test_the_example_has_the_same_digest_after_a_resume(tmp_path):
    words = {word: number for number, word in enumerate(["<pad>", "<s>", "</s>", *map(str, range(VOCABULARY - 3))])}
    core = tokenizers.Tokenizer(tokenizers.models.WordLevel(words, "<s>"))
    core.pre_tokenizer = tokenizers.pre_tokenizers.Whitespace()
    special = dict(pad_token="<pad>", eos_token="</s>", chat_template="{{ messages[0].content }}")
    hf.PreTrainedTokenizerFast(tokenizer_object=core, **special).save_pretrained(tmp_path / "model")
    hf.LlamaForCausalLM(hf.LlamaConfig(**SIZES | GROUPED)).save_pretrained(tmp_path / "model")

    def printed(rounds):
        flags = ["--name", "model", "--rounds", str(rounds), "--run-dir", "run"]
        command = [sys.executable, EXAMPLES / "pytorch" / "grpo.py", *flags]
        return subprocess.run(command, cwd=tmp_path, stdout=subprocess.PIPE, text=True, check=True).stdout.splitlines()

    whole = printed(3)
    shutil.rmtree(tmp_path / "run")
    assert printed(1)[-1] != whole[-1] and printed(3) == whole[1:] and len(whole) == 4
