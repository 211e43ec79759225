"""Small jobs that were written from the manual alone, to make the PyTorch front end differ from eager PyTorch."""

import copy
import itertools
import math
from collections import OrderedDict, deque
from functools import partial

import numpy as np
import torch
import torch.nn.functional as F
from torch import nn

import meshcut.torch

CASES = {}


def case(function):
    CASES[function.__name__] = function
    return function


def batch(n):
    rng = np.random.default_rng(n)
    ids = rng.integers(0, 23, (7, 6))
    return {
        "x": torch.tensor(rng.normal(size=(7, 6, 10)), dtype=torch.float32),
        "image": torch.tensor(rng.normal(size=(7, 4, 9, 9)), dtype=torch.float32),
        "ids": torch.tensor(ids),
        "labels": torch.tensor(np.where(ids % 5 == 0, -100, ids % 10)),
        "lengths": torch.tensor(rng.integers(1, 7, 7)),
    }


def fixed(model):
    """Gives every weight a value that needs no random numbers, since those differ from PyTorch's."""
    with torch.no_grad():
        for number, weight in enumerate(model.parameters()):
            values = np.random.default_rng(number).normal(size=weight.shape) * 0.3
            weight.copy_(torch.tensor(values, dtype=torch.float32))
    return model


def usual(model, loss_of, optimizer=lambda weights: torch.optim.SGD(weights, 0.05, 0.9), schedule=None):
    def make():
        made = fixed(model())
        return made, optimizer([each for each in made.parameters() if each.requires_grad])

    def step(model, optimizer, batch):
        optimizer.zero_grad()
        (loss := loss_of(model, batch)).backward()
        optimizer.step()
        return {"loss": loss.detach()}

    return make, step, schedule


def mlp():
    return nn.Sequential(nn.Linear(10, 13), nn.Tanh(), nn.Linear(13, 10))


def error(model, b):
    return F.mse_loss(model(b["x"]), b["x"].flip(-1))


def with_step(step, model=mlp, **options):
    make, _, schedule = usual(model, None, **options)
    return make, step, schedule


@case
def writes_through_overlapping_views():
    def loss(m, b):
        h = m(b["x"]).clone()
        h.transpose(0, 2)[1::3, :, -2:].mul_(2)
        h.diagonal(1, 1, 2).add_(h[:, 0, :6].clone())
        h.view(7, 60)[:, 5:50:7] = 0.5
        return h.unfold(2, 4, 2).square().mean()

    return usual(mlp, loss)


@case
def embedding_with_padding_and_max_norm():
    def model():
        return nn.Sequential(nn.Embedding(23, 10, padding_idx=3, max_norm=0.9), nn.Linear(10, 10))

    def loss(m, b):
        weights = torch.linspace(0.5, 2, 10)
        return F.cross_entropy(m(b["ids"]).transpose(1, 2), b["labels"], weights, label_smoothing=0.1)

    return usual(model, loss)


@case
def batch_norm_with_a_cumulative_average():
    def model():
        return nn.Sequential(nn.Conv2d(4, 5, 3), nn.BatchNorm2d(5, momentum=None), nn.ReLU(inplace=True))

    def loss(m, b):
        trained = m.train()(b["image"])
        return (trained - 1).square().mean() + m.eval()(b["image"] * 2).mean()

    return usual(model, loss)


@case
def spectral_and_weight_norm():
    def model():
        layers = mlp()
        nn.utils.parametrizations.weight_norm(layers[2])
        nn.utils.spectral_norm(layers[0])
        layers[0].weight_u.copy_(F.normalize(torch.arange(13.0), dim=0))
        layers[0].weight_v.copy_(F.normalize(torch.arange(10.0), dim=0))
        return layers

    return usual(model, error)


@case
def gradient_penalty():
    def loss(m, b):
        x = b["x"].clone().requires_grad_()
        (slope,) = torch.autograd.grad(m(x).sum(), x, create_graph=True)
        return (slope.norm(dim=-1) - 1).square().mean()

    return usual(mlp, loss)


@case
def average_of_weights_in_a_deep_copy():
    def model():
        student = fixed(mlp())
        return nn.ModuleDict({"student": student, "teacher": copy.deepcopy(student).requires_grad_(False)})

    def step(m, optimizer, b):
        with torch.inference_mode():
            target = m["teacher"](b["x"].roll(1, 1))
        loss = F.smooth_l1_loss(m["student"](b["x"]), target.clone())
        loss.backward()
        optimizer.step()
        optimizer.zero_grad(set_to_none=False)
        for slow, fast in zip(m["teacher"].parameters(), m["student"].parameters(), strict=True):
            slow.data = 0.7 * slow.data + 0.3 * fast.data
        return {"loss": loss.item()}

    return with_step(step, model)


@case
def averaged_model_of_swa():
    def make():
        model = fixed(mlp())
        mean = torch.optim.swa_utils.AveragedModel(model, multi_avg_fn=torch.optim.swa_utils.get_ema_multi_avg_fn(0.5))
        return nn.ModuleDict({"model": model, "mean": mean}), torch.optim.SGD(model.parameters(), 0.1)

    def step(m, optimizer, b):
        optimizer.zero_grad()
        error(m["model"], b).backward()
        optimizer.step()
        m["mean"].update_parameters(m["model"])
        return {"loss": error(m["mean"], b).detach()}

    return make, step, None


@case
def sharpness_aware_steps():
    def step(m, optimizer, b):
        error(m, b).backward()
        norm = torch.stack([each.grad.norm() for each in m.parameters()]).norm()
        moves = [each.grad * (0.3 / norm) for each in m.parameters()]
        with torch.no_grad():
            torch._foreach_add_(list(m.parameters()), moves)
        m.zero_grad()
        (loss := error(m, b)).backward()
        for weight, move in zip(m.parameters(), moves, strict=True):
            weight.data.sub_(move)
        optimizer.step()
        m.zero_grad()
        return {"loss": loss.item()}

    return with_step(step)


@case
def gradients_that_are_never_cleared():
    def step(m, optimizer, b):
        (loss := error(m, b)).backward()
        nn.utils.clip_grad_value_(m.parameters(), 0.05)
        optimizer.step()
        return {"loss": loss.item()}

    return with_step(step)


@case
def recurrent_state_between_steps():
    class Model(nn.Module):
        def __init__(self):
            super().__init__()
            self.lstm, self.state = nn.LSTM(10, 10, 2, batch_first=True, bidirectional=True, proj_size=5), None

        def forward(self, x):
            out, state = self.lstm(x, self.state)
            self.state = tuple(each.detach() for each in state)
            return out

    return usual(Model, error)


@case
def large_table():
    def model():
        return nn.Sequential(nn.Embedding(30_001, 10), nn.GRU(10, 10, batch_first=True))

    return usual(model, lambda model, b: F.mse_loss(model(b["ids"] * 1300)[0], b["x"]), partial(torch.optim.Adagrad))


@case
def queue_with_a_pointer():
    def model():
        made = mlp()
        made.register_buffer("queue", torch.zeros(21, 10))
        made.register_buffer("pointer", torch.zeros(1, dtype=torch.long))
        return made

    def loss(m, b):
        z = F.normalize(m(b["x"]).mean(1))
        value = torch.logsumexp(z @ m.queue.clone().T * 5, 1).mean() + z[:, 0].mean()
        m.queue[m.pointer + torch.arange(7)] = z.detach()
        m.pointer[0] = (m.pointer[0] + 7) % 21
        return value

    return usual(model, loss)


@case
def vector_quantiser():
    def model():
        return nn.ModuleList([mlp(), nn.Embedding(11, 10)])

    def loss(m, b):
        z = m[0](b["x"]).flatten(0, 1)
        codes = torch.cdist(z, m[1].weight).argmin(1)
        chosen = m[1](codes)
        usage = F.one_hot(codes, 11).float().mean(0)
        passed = z + (chosen - z).detach()
        return passed.sin().mean() + F.mse_loss(chosen, z.detach()) - torch.special.entr(usage).sum()

    return usual(model, loss)


@case
def hash_that_needs_64_bits():
    def loss(m, b):
        hashed = (b["ids"] * 6364136223846793005 + (b["ids"].roll(1, 1) << 37)) ^ 0x5DEECE66D
        rows = hashed % 23 + torch.div(hashed, 1 << 61, rounding_mode="trunc") % 2 + torch.fmod(hashed, 3) + 2
        return m(rows).square().mean()

    return usual(lambda: nn.Embedding(28, 5), loss)


@case
def count_of_tokens_beyond_32_bits():
    seen = {"tokens": 2**31 - 100, "sum": torch.tensor(1e9, dtype=torch.float64)}

    def loss(m, b):
        seen["tokens"] += 42
        value = error(m, b)
        seen["sum"] += value.detach().double()
        return value * (1 + seen["tokens"] % 7 / 7) + (seen["sum"] - 1e9).float()

    return usual(mlp, loss)


@case
def ties_in_maxima():
    def loss(m, b):
        h = m(b["x"])
        h = h + (h.round() - h).detach()
        pooled = F.max_pool1d(h, 3, 2, 1, ceil_mode=True)
        extremes = h.amax(1).sum() + h.max(2).values.sum() + h.max() + torch.maximum(h, h.flip(2)).sum()
        return (pooled.sum() + extremes + h.clamp(0, 1).sum() + h.abs().sum() + h.relu().sum()) / 900

    return usual(mlp, loss)


@case
def attention_with_rows_that_are_all_masked():
    def loss(m, b):
        h = m(b["x"]).view(7, 6, 2, 5).transpose(1, 2)
        keep = torch.arange(6) < b["lengths"][:, None] - 1
        out = F.scaled_dot_product_attention(h, h[:, :1], h[:, 1:], keep[:, None, None], scale=0.7, enable_gqa=True)
        return out.square().mean() + F.scaled_dot_product_attention(h[:, :, :4], h, h, is_causal=True).mean()

    return usual(mlp, loss)


@case
def transformer_of_torch_nn():
    def loss(m, b):
        padding, causal = torch.arange(6) >= b["lengths"][:, None], torch.ones(6, 6, dtype=torch.bool).triu(1)
        masks = {"tgt_mask": causal, "src_key_padding_mask": padding, "memory_key_padding_mask": padding}
        return F.l1_loss(m(b["x"], b["x"].cos(), **masks), b["x"])

    return usual(lambda: nn.Transformer(10, 2, 1, 1, 12, 0.0, "gelu", batch_first=True), loss)


@case
def convolutions_and_resampling():
    def model():
        return nn.Sequential(
            nn.Conv2d(4, 8, 4, padding="same", dilation=2, groups=2, padding_mode="circular"),
            nn.PixelShuffle(2),
            nn.AvgPool2d(3, 2, 1, ceil_mode=True, count_include_pad=False),
            nn.ConvTranspose2d(2, 4, 3, 2, 1, 1, groups=2),
            nn.Upsample(scale_factor=0.7, mode="bicubic"),
            nn.InstanceNorm2d(4, affine=True, track_running_stats=True),
            nn.AdaptiveMaxPool2d((9, 5)),
            nn.Upsample((9, 9), mode="nearest-exact"),
        )

    return usual(model, lambda m, b: F.huber_loss(m(b["image"]), b["image"]))


@case
def spatial_transformer():
    def loss(m, b):
        theta = m(b["x"][:, 0])[:, :6].view(7, 2, 3)
        grid = F.affine_grid(theta, (7, 4, 5, 5), align_corners=False)
        return F.grid_sample(b["image"], grid, padding_mode="reflection", align_corners=False).square().mean()

    return usual(mlp, loss, lambda weights: torch.optim.SGD(weights, 0.002))


@case
def complex_numbers():
    def loss(m, b):
        z = torch.view_as_complex(m(b["x"]).view(7, 6, 5, 2)) * torch.polar(torch.ones(5), torch.arange(5.0))
        spectrum = torch.fft.rfft(torch.view_as_real(z.conj().resolve_conj()).flatten(2), n=12, norm="ortho")
        return torch.fft.irfft(spectrum * spectrum.abs(), n=9).square().mean().sqrt()

    return usual(mlp, loss)


@case
def messages_on_a_graph():
    def loss(m, b):
        h, to = m(b["x"]).flatten(0, 1), b["ids"].flatten()
        index = to[:, None].expand_as(h)
        mean = h.new_ones(25, 10).scatter_reduce(0, index, h, "mean", include_self=False)
        most = h.new_zeros(25, 10).scatter_reduce(0, index, h, "amax")
        total = h.new_zeros(25, 10).index_put((to - 25,), h, accumulate=True).index_add(0, to, h, alpha=-0.5)
        return (mean * most + total)[-to].square().mean()

    return usual(mlp, loss, lambda weights: torch.optim.SGD(weights, 0.01))


@case
def distributions():
    def loss(m, b):
        h, D = m(b["x"]), torch.distributions
        normal = D.Normal(h[..., :5], F.softplus(h[..., 5:]) + 0.1)
        divergence = D.kl_divergence(normal, D.Normal(0.0, 1.0)).mean()
        policy = D.Categorical(logits=h)
        return divergence - policy.log_prob(b["ids"] % 10).mean() - 0.1 * policy.entropy().mean()

    return usual(mlp, loss)


@case
def linear_algebra():
    def loss(m, b):
        h = m(b["x"])
        gram = h @ h.mT + torch.eye(6)
        solved = torch.cholesky_solve(b["x"], torch.linalg.cholesky(gram))
        return (solved.square().mean() + torch.logdet(gram).mean() + torch.linalg.eigvalsh(gram)[:, -1].mean()) / 9

    return usual(mlp, loss)


@case
def gradients_for_each_example():
    def step(m, optimizer, b):
        def loss(weights, x):
            return torch.func.functional_call(m, weights, (x,)).square().mean()

        weights = {name: each.detach() for name, each in m.named_parameters()}
        grads, values = torch.func.vmap(torch.func.grad_and_value(loss), (None, 0))(weights, b["x"])
        for name, weight in m.named_parameters():
            weight.grad = grads[name].clamp(-0.1, 0.1).mean(0)
        optimizer.step()
        return {"loss": values.mean()}

    return with_step(step)


@case
def optimizers_in_hooks():
    def make():
        model = fixed(mlp())
        optimizers = {weight: torch.optim.Adagrad([weight], 0.05, lr_decay=0.3) for weight in model.parameters()}

        def update(weight):
            optimizers[weight].step()
            optimizers[weight].zero_grad()

        for weight in model.parameters():
            weight.register_post_accumulate_grad_hook(update)
        model[1].register_full_backward_hook(lambda _, inputs, __: (-0.5 * inputs[0],))
        return model, tuple(optimizers.values())

    def step(m, _, b):
        (loss := error(m, b)).backward()
        return {"loss": loss.item()}

    return make, step, None


@case
def radam_which_changes_course_at_step_six():
    return usual(mlp, error, lambda weights: torch.optim.RAdam(weights, 0.05))


@case
def chained_schedules_over_groups():
    def optimizer(weights):
        groups = [{"params": weights[:2], "lr": 0.2, "weight_decay": 0.1}, {"params": weights[2:], "amsgrad": True}]
        return torch.optim.AdamW(groups, 0.01, eps=1e-4)

    def schedule(optimizer):
        S = torch.optim.lr_scheduler
        parts = [S.LinearLR(optimizer, 0.1, total_iters=2), S.CosineAnnealingWarmRestarts(optimizer, 2, 2)]
        return S.SequentialLR(optimizer, parts, [2])

    return usual(mlp, error, optimizer, schedule)


@case
def rate_that_is_set_by_hand():
    count = 0

    def step(m, optimizer, b):
        nonlocal count
        count += 1
        for group in optimizer.param_groups:
            group["lr"] = 0.2 * min(count / 3, 0.5 * (1 + math.cos(count / 4)))
        optimizer.zero_grad()
        (loss := error(m, b)).backward()
        optimizer.step()
        return {"loss": loss.item()}

    return with_step(step)


@case
def loss_scaling():
    def step(m, optimizer, b):
        optimizer.zero_grad()
        m.scaler.scale(loss := error(m, b)).backward()
        m.scaler.unscale_(optimizer)
        nn.utils.clip_grad_norm_(m.parameters(), 0.3)
        m.scaler.step(optimizer)
        m.scaler.update()
        return {"loss": loss.item()}

    def model():
        made = mlp()
        made.scaler = torch.amp.GradScaler("cpu", growth_interval=2)
        return made

    return with_step(step, model)


@case
def parameters_that_share_a_storage():
    def model():
        made = nn.Sequential(nn.Linear(10, 13), nn.Tanh(), nn.Linear(13, 10))
        made[2].weight = nn.Parameter(made[0].weight.data.T)
        return made

    return usual(model, error)


@case
def window_of_losses():
    recent = deque([1.0] * 3, maxlen=3)

    def loss(m, b):
        value = error(m, b)
        recent.append(value.item())
        return value / (sum(recent) / 3)

    return usual(mlp, loss)


@case
def counter_in_a_class():
    class Layer(nn.Linear):
        calls = 0

        def forward(self, x):
            Layer.calls += 1
            return super().forward(x) * (1 + 1 / Layer.calls)

    return usual(lambda: Layer(10, 10), error)


@case
def counter_in_a_numpy_array():
    count = np.zeros(1)

    def loss(m, b):
        count[0] += 1
        return error(m, b) * (2.0 if count[0] > 4 else 1.0)

    return usual(mlp, loss)


@case
def counter_in_a_default_argument():
    def weight(state=[0]):  # noqa: B006
        state[0] += 1
        return 3.0 if state[0] == 6 else 1.0

    return usual(mlp, lambda m, b: error(m, b) * weight())


@case
def layers_that_take_turns():
    def loss(m, b):
        m.order.move_to_end(next(iter(m.order)))
        return error(m, b) * next(iter(m.order.values()))

    def model():
        made = mlp()
        made.order = OrderedDict(a=1.0, b=2.0, c=0.5)
        return made

    return usual(model, loss)


@case
def unfreezing_after_a_few_steps():
    def loss(m, b):
        m.steps = getattr(m, "steps", 0) + 1
        m[0].requires_grad_(m.steps > 4)
        return error(m, b)

    return usual(mlp, loss)


@case
def selection_by_a_mask():
    def loss(m, b):
        keep = b["labels"] >= 0
        return F.cross_entropy(m(b["x"])[keep], b["labels"][keep])

    return usual(mlp, loss)


@case
def assignment_by_a_mask():
    def loss(m, b):
        h = m(b["x"]).clone()
        h[b["labels"] < 0] = 0.25
        h[:, 0] = h[:, 0].masked_scatter(b["x"][:, 0] > 0, b["x"][:, 1])
        small = (b["ids"].to(torch.uint8) * 40 + 100).to(torch.int8) // -7
        return (h.cumsum(1).sort(-1, descending=True).values * small[..., None] / 9).square().mean()

    return usual(mlp, loss, lambda weights: torch.optim.SGD(weights, 0.002))


def counting(factor_of, start=0):
    count = start

    def loss(m, b):
        nonlocal count
        count += 1
        return error(m, b) * factor_of(count)

    return usual(mlp, loss)


def swallowed(count):
    try:
        return 2.0 if count > 4 else 1.0
    except Exception:
        return 1.0


FACTORS = {
    "is_a_key": lambda count: {5: 3.0, 6: 0.5}.get(count, 1.0),
    "is_in_a_set": lambda count: 3.0 if count in {5, 6} else 1.0,
    "is_an_index": lambda count: [1.0, 2.0][count // 5],
    "is_text": lambda count: 2.0 if f"{count}".endswith("6") else 1.0,
    "is_a_string": lambda count: 2.0 if str(count) == "6" else 1.0,
    "has_its_type_tested": lambda count: 2.0 if type(count) is int else 1.0,
    "has_its_class_tested": lambda count: 2.0 if isinstance(count, int) and not torch.is_tensor(count) else 1.0,
    "goes_to_numpy": lambda count: float(np.interp(count, [3, 6], [1, 2])),
    "is_clipped_by_numpy": lambda count: np.clip(count / 4, 1, 2),
    "is_tested_inside_try": swallowed,
    "is_rounded": lambda count: round(count / 2) / 3 + (-count // 3) % 2 + 2**-count,
    "seeds_a_generator": lambda count: np.random.default_rng(count // 5).uniform(1, 2),
    "becomes_a_tensor": lambda count: torch.tensor(count).float().sqrt() + torch.full((), count / 7),
}
CASES |= {f"counter_that_{name}": partial(counting, factor) for name, factor in FACTORS.items()}


@case
def counter_beyond_32_bits():
    return counting(lambda count: 1 + count % 7 / 7, 2**31 - 4)


@case
def counter_of_itertools():
    steps = itertools.count()
    return usual(mlp, lambda m, b: error(m, b) * (2.0 if next(steps) > 4 else 1.0))


@case
def counter_in_slots():
    class State:
        __slots__ = ("count",)

    (state := State()).count = 0

    def loss(m, b):
        state.count += 1
        return error(m, b) * (2.0 if state.count > 4 else 1.0)

    return usual(mlp, loss)


@case
def branch_on_data_inside_try():
    def loss(m, b):
        value = error(m, b)
        try:
            return value * 2 if value > 0.1 else value
        except Exception:
            return value

    return usual(mlp, loss)


@case
def branch_on_the_rate():
    def step(m, optimizer, b):
        optimizer.zero_grad()
        (loss := error(m, b) * (2.0 if optimizer.param_groups[0]["lr"] < 0.01 else 1.0)).backward()
        optimizer.step()
        return {"loss": loss.item()}

    return with_step(step, schedule=lambda optimizer: torch.optim.lr_scheduler.StepLR(optimizer, 5, 0.1))


@case
def loss_that_is_parsed_from_text():
    def loss(m, b):
        value = error(m, b)
        return value * (2.0 if f"{value.item():.1f}"[-1] in "02468" else 1.0)

    return usual(mlp, loss)


@case
def first_batch_in_a_cache():
    cache = {}

    def loss(m, b):
        if "mean" not in cache:
            cache["mean"] = b["x"].mean((0, 1))
        return F.mse_loss(m(b["x"] - cache["mean"]), b["x"])

    return usual(mlp, loss)


@case
def target_that_aliases_a_weight():
    def loss(m, b):
        before, m.last = getattr(m, "last", m[0].bias.detach()), m[0].bias.detach()
        return error(m, b) + (m[0].bias - before + 0.1).square().sum()

    return usual(mlp, loss)


@case
def gradient_that_one_layer_lacks():
    def loss(m, b):
        return F.mse_loss(m[0](b["x"])[..., :10], b["x"])

    return usual(mlp, loss, lambda weights: torch.optim.AdamW(weights, 0.05, eps=1e-3, weight_decay=0.5))


@case
def schedule_from_the_optimizers_own_count():
    def step(m, optimizer, b):
        optimizer.zero_grad()
        done = optimizer.state[m[0].weight].get("step", 0)
        (loss := error(m, b) * (2.0 if done >= 4 else 1.0)).backward()
        optimizer.step()
        return {"loss": loss.item()}

    return with_step(step, optimizer=lambda weights: torch.optim.Adam(weights, 0.01, eps=1e-3))


def build(mesh, name):
    make, step, schedule = CASES[name]()
    return meshcut.torch.job(mesh, make, step, batch, schedule)
