"""Operators agree with eager PyTorch at the ends of their ranges, and a named device behaves as that device would."""

import subprocess
import sys

import pytest
import torch
import torch.nn.functional as F

from tests.torch.eager_loop import assert_matches_eager
from tests.torch.ops.support import assert_same, draw, eager, replayed, trace, with_gradients

EXACT = {"rtol": 0, "atol": 0}


@pytest.mark.parametrize(
    "function",
    [
        lambda p: 1 - p + 1e-8,
        lambda p: 1 - p * p + 1e-12,
        lambda p: (torch.ones(4) - p).view(2, 2).add_(torch.full((2, 2), 1e-8)),
        lambda p: (p * 0.3 + 2.0**23) - 2.0**23,
        lambda p: torch.tensor(1e-20, dtype=torch.float64) + (1 - p.double()),
    ],
)
def test_two_constants_of_a_sum_are_not_joined(function):
    assert_same(function, torch.ones(4), **EXACT)


def test_a_jobs_step_keeps_its_epsilon_on_a_mesh():
    def make():
        return (model := torch.nn.Linear(4, 1)), torch.optim.SGD(model.parameters())

    def step(model, optimizer, x):
        (loss := torch.log(1 - (model(x) + 100).sigmoid() + 1e-8).mean()).backward()
        optimizer.step()
        optimizer.zero_grad()
        return {"loss": loss}

    assert_matches_eager(make, step, lambda _: torch.ones(4, 4), steps=2, mesh={"data": 2})


@pytest.mark.parametrize("value", [torch.nan, torch.inf])
@pytest.mark.parametrize(
    "function",
    [
        lambda x: F.interpolate(x, (6, 6), mode="bilinear"),
        lambda x: F.interpolate(x, (5, 5), mode="bilinear", antialias=True),
        lambda x: F.adaptive_avg_pool2d(x, 5),
    ],
)
def test_one_bad_pixel_spoils_only_its_neighbours(function, value):
    image = draw(1, 1, 16, 16)
    image[0, 0, 4, 9] = value
    assert_same(with_gradients(function), image)


def test_a_mean_of_ones_is_a_probability_however_it_is_rounded():
    def loss(x):
        ones = F.adaptive_avg_pool2d(x, 7)
        return F.binary_cross_entropy(ones / 2, ones), F.binary_cross_entropy(ones, ones.round(), reduction="sum")

    assert_same(loss, torch.ones(1, 60, 60), rtol=1e-4, atol=1e-4)


def test_a_cast_to_float8_saturates():
    assert_same(lambda x: x.to(torch.float8_e4m3fn).float(), torch.tensor([500, -1e9, torch.inf, torch.nan, 3]))


def test_samplers_keep_out_the_ends_that_pytorchs_do():
    def ends():
        uniform = torch.empty(1 << 16, dtype=torch.bfloat16).uniform_()
        return (
            torch.empty(1 << 25).exponential_().min(),
            uniform.max(),
            torch.randint(3 << 29, (1 << 16,)).double().mean(),
        )

    (least, most, mean), _ = replayed(ends)
    assert least > 0 and most < 1 and abs(mean / (3 << 29) - 0.5) < 0.005


@pytest.mark.parametrize(
    "function",
    [
        lambda x: F.binary_cross_entropy(x.sigmoid(), x),
        lambda x: F.binary_cross_entropy(x, x.sigmoid()),
        torch.bernoulli,
        torch.poisson,
        lambda x: torch.normal(x, x),
    ],
)
def test_a_value_that_eager_pytorch_rejects_fails_the_step(function):
    with pytest.raises(RuntimeError):
        function(torch.tensor([0.5, -2.0]))
    assert replayed(function, torch.tensor([0.5, -2.0]))[1] and not replayed(function, torch.tensor([0.0, 1.0]))[1]


@pytest.mark.parametrize(
    ("x", "function"),
    [
        (torch.tensor([-5, 900], dtype=torch.int16), lambda x, n: (x / n, n / x, torch.div(x, n))),
        (torch.tensor(200, dtype=torch.uint8), lambda x, n: x / n),
        (torch.tensor(0.25, dtype=torch.float16), lambda x, n: (x * (4.0 * n), x.clone().mul_(4.0 * n))),
    ],
)
def test_a_python_number_is_not_squeezed_into_a_narrow_tensors_dtype(x, function):
    assert_same(lambda x, n: function(x, n.item()), x, torch.tensor(32768))


@pytest.mark.parametrize(("setting", "is_full"), [("none", True), ("tf32", False)])
def test_float32_matmuls_have_the_precision_that_pytorch_gives_them(request, setting, is_full):
    request.addfinalizer(lambda: setattr(torch.backends.cuda.matmul, "fp32_precision", "none"))
    torch.backends.cuda.matmul.fp32_precision = setting
    traced = trace(with_gradients(lambda x: F.scaled_dot_product_attention(x, x, x @ x)), draw(1, 4, 4))
    precisions = [str(op.params["precision"]) for op in traced.jaxpr.eqns if op.primitive.name == "dot_general"]
    assert {"HIGHEST" in precision for precision in precisions} == {is_full}


@pytest.mark.parametrize(
    ("move", "copies"),
    [
        (lambda host, gpu: (gpu, gpu.detach().cpu()), True),
        (lambda host, gpu: (y := gpu * 2, y.to(torch.device("cpu"))), True),
        (lambda host, gpu: (host, host.cuda()), True),
        (lambda host, gpu: (host, host.to(gpu.device)), True),
        (lambda host, gpu: (w := torch.nn.LayerNorm(3).to("cuda").weight.data, w.cpu()), True),
        (lambda host, gpu: (gpu, gpu.to("cpu")), True),
        (lambda host, gpu: (gpu, gpu.to(gpu.device.type)), False),
        (lambda host, gpu: (gpu, gpu.to(str(gpu.device))), False),
        (lambda host, gpu: (host, host.cpu()), False),
        (lambda host, gpu: (gpu, gpu.to("cuda")), False),
        (lambda host, gpu: (gpu, gpu.to(torch.zeros(1, device=gpu.device).device)), False),
    ],
)
def test_a_move_copies_just_if_it_changes_the_device(move, copies):
    def difference(x):
        before, after = move(x * 1, x.to("cuda"))
        return after.add_(1) - before

    assert (
        replayed(difference, torch.ones(3))[0][0].tolist()
        == eager(difference, torch.ones(3))[0].tolist()
        == [copies] * 3
    )


NARROW, FULL = torch.autocast("cuda", torch.bfloat16), torch.autocast("cuda", enabled=False)


class InFloat32(torch.autograd.Function):
    @staticmethod
    @torch.amp.custom_fwd(device_type="cuda", cast_inputs=torch.float32)
    def forward(ctx, x):
        return x.sum()


def test_autocasts_that_were_made_at_import_act_as_on_a_gpu():
    def function(x):
        with NARROW:
            return x @ x, FULL(torch.mm)(x, x), InFloat32.apply(x @ x), x.to(torch.get_autocast_gpu_dtype())

    assert [x.itemsize for x in replayed(function, draw(4, 4))[0]] == [2, 4, 4, 2]


def test_an_autocast_is_noted_although_a_job_file_makes_it_before_it_imports_meshcut(tmp_path):
    (job := tmp_path / "job.py").write_text("import torch; exit(torch.autocast('cuda').is_asked_for is not True)")
    script = f"from meshcut.job.autocasts import note_autocasts; note_autocasts(); exec(open({str(job)!r}).read())"
    subprocess.run([sys.executable, "-c", script], check=True)


@pytest.mark.parametrize(
    "make",
    [
        lambda weights: torch.optim.AdamW(weights, 1e-3, weight_decay=1.0, fused=True),
        lambda weights: torch.optim.Adam(weights, 1e-3, weight_decay=0.1, amsgrad=True, fused=True),
    ],
)
def test_a_fused_optimizer_rounds_once(make):
    def train(weight, gradient):
        optimizer = make([weight := torch.nn.Parameter(weight)])
        for _ in range(3):
            weight.grad = gradient
            optimizer.step()
        return weight.detach()

    given = (draw(4096) / 50).bfloat16(), draw(64, 64).flatten().bfloat16()
    assert (replayed(train, *given)[0][0] != eager(train, *given)[0]).float().mean() < 0.005


def test_safetensors_can_find_the_tensors_that_share_a_storage():
    from safetensors.torch import _find_shared_tensors

    def shared(x):
        assert sorted(map(sorted, _find_shared_tensors({"a": x, "b": x[1:], "c": x + 1}))) == [["a", "b"], ["c"]]
        return x

    assert_same(shared, draw(4))


@pytest.mark.parametrize("align_corners", [True, False])
@pytest.mark.parametrize("padding", ["zeros", "border", "reflection"])
@pytest.mark.parametrize("mode", ["bilinear", "nearest", "bicubic"])
def test_a_warp_by_whole_pixels_has_eagers_gradient_at_the_border(mode, padding, align_corners):
    size = 5 if align_corners else 4  # Every coordinate is then exact.
    steps = torch.arange(-2, 2.1, 0.5) + (0 if align_corners else 0.25)
    grid = torch.stack(torch.meshgrid(steps, steps, indexing="xy"), -1)[None]
    sample = with_gradients(lambda x, grid: F.grid_sample(x, grid, mode, padding, align_corners))
    assert_same(sample, draw(1, 2, size, size), grid, rtol=1e-4, atol=1e-4)


@pytest.mark.parametrize(
    "loss",
    [
        lambda x: F.multi_margin_loss(x, torch.tensor([0, 1])),
        lambda x: F.multilabel_margin_loss(x, torch.tensor([[0, -1, 2], [1, 1, -1]])),
    ],
)
def test_a_margin_that_is_just_met_has_no_gradient(loss):
    assert_same(with_gradients(loss), torch.tensor([[2.0, 1, 1.5], [0, 1, 3]]))


def test_the_end_of_a_rows_labels_is_no_label():
    labels = torch.tensor([[2, -1, 0, 0], [1, 3, -1, 0]])
    assert_same(with_gradients(lambda x: F.multilabel_margin_loss(x, labels)), draw(2, 4))


@pytest.mark.parametrize("function", [F.hardswish, F.softshrink, F.hardshrink, F.hardtanh, F.relu6])
def test_a_clipped_nan_has_the_gradient_that_eager_pytorch_gives_a_single_element(function):
    many = torch.full((65,), torch.nan, requires_grad=True)
    function(many).sum().backward()
    assert many.grad[0] != many.grad[-1], "Eager PyTorch's vectorized kernel no longer differs from its scalar one."
    assert_same(with_gradients(function), torch.tensor([torch.nan]))


def test_singular_values_of_a_nan_fail_the_step():
    assert replayed(torch.linalg.svdvals, torch.full((3, 3), torch.nan))[1]


@pytest.mark.parametrize("labels", [[[1, 2], [2, 1]], [[1, 2], [3, 1]]])
def test_ctc_loss_takes_a_class_that_is_masked_out(labels):
    def loss(x):
        logits = x.masked_fill(torch.arange(4) == 3, -torch.inf).log_softmax(-1)
        return F.ctc_loss(logits, torch.tensor(labels), [5, 4], [2, 2], reduction="none")

    assert_same(loss, draw(5, 2, 4))


def test_ctc_loss_takes_the_mean_with_lengths_in_lists():
    loss = with_gradients(lambda x: F.ctc_loss(x.log_softmax(-1), torch.tensor([[1, 2], [2, 1]]), [5, 4], (2, 1)))
    assert_same(loss, draw(5, 2, 4))


def test_a_quotient_by_a_tiny_epsilon_has_a_finite_gradient():
    assert_same(with_gradients(lambda x, total: x / (total + 1e-20)), torch.zeros(3), torch.zeros(3))


def test_a_mask_of_integers_is_not_added_to_the_scores():
    with pytest.raises(RuntimeError, match=r"mask\.bool"):
        replayed(lambda x, mask: F.scaled_dot_product_attention(x, x, x, mask), draw(1, 2, 2), torch.eye(2).long())
