"""Which kernel a GPU runs for an attention, and what the plan says of it."""

from dataclasses import replace

import jax
import jax.numpy as jnp
import pytest

from meshcut.api.plan_options import compiler_options
from meshcut.compiler.variant import Variant
from meshcut.errors import BadInput
from meshcut.frontend.sources import FLASH_SCOPE
from meshcut.frontend.trace import trace_function
from meshcut.hardware.catalogue import TARGETS
from meshcut.ir.fingerprint import fingerprint
from meshcut.passes import FuseAttention
from meshcut.report.plan_attention import attention_kernels, attention_warnings
from meshcut.rules.attention.choice import Case
from meshcut.rules.attention.operation import Band, Form
from meshcut.sharding import Mesh

LENGTH = 256
BEHIND = jnp.arange(LENGTH)[:, None] - jnp.arange(LENGTH)


def textbook(mask=lambda ids: BEHIND >= 0, fill=-1e4, softmax_type=None, scores_type=None, bias=0):
    def attend(q, k, v, ids):
        scores = jnp.einsum("bshd,bthd->bhst", q, k, preferred_element_type=scores_type) / 8
        scores = jnp.where(mask(ids), scores + bias * BEHIND if bias else scores, fill)
        weights = jax.nn.softmax(scores.astype(softmax_type or scores.dtype))
        return jnp.einsum("bhst,bthd->bshd", weights.astype(v.dtype), v)

    return attend


def flash(attend):
    """Marks it as the translation of PyTorch's `scaled_dot_product_attention` does."""
    return jax.named_scope(FLASH_SCOPE)(attend)


def library(q, k, v, ids):
    return jax.nn.dot_product_attention(q, k, v, is_causal=True)


def planned(attend, target="h100", dtype="bfloat16", features=64, **choices):
    def both_ways(q, k, v, ids):
        out, pull_back = jax.vjp(lambda *qkv: attend(*qkv, ids), q, k, v)
        return out, pull_back(q + k)

    shapes = [*[jax.ShapeDtypeStruct((2, LENGTH, 2, features), dtype)] * 3, jax.ShapeDtypeStruct((2, LENGTH), "int32")]
    traced = trace_function(both_ways, shapes, mesh={"x": 1}, in_shardings=None, out_shardings=None)
    variant = Variant.as_written(traced, Mesh.of({"x": 1}), replace(TARGETS[target], **choices))
    return variant.then(FuseAttention()).candidate(None).lower()


def cases(plan):
    return [node.rule.work.choice for node in plan.problem.nodes if isinstance(node.rule.work.choice, Case)]


def window(ids):
    return (BEHIND >= 0) & (BEHIND < 9)


def documents(ids):
    return (BEHIND >= 0) & (ids[:, None, :, None] == ids[:, None, None])


@pytest.mark.parametrize(
    ("attend", "settings", "kernel"),
    [
        (textbook(), {}, "exact"),
        (textbook(), {"target": "a100"}, "loop"),
        (textbook(), {"dtype": "float16"}, "loop"),
        (flash(textbook()), {}, "exact"),
        (flash(textbook()), {"dtype": "float16"}, "cudnn"),
        (flash(textbook()), {"failed_kernels": ("exact",)}, "cudnn"),
        (flash(textbook(window)), {"target": "a100"}, "cudnn"),
        (flash(textbook(lambda ids: BEHIND > 0)), {"target": "a100"}, "loop"),
        (flash(textbook(fill=-50)), {"target": "a100"}, "loop"),
        (flash(textbook(documents)), {"target": "a100"}, "loop"),
        (flash(textbook()), {"target": "a100", "features": 192}, "loop"),
        (flash(textbook()), {"target": "a100", "attention": "exact"}, "loop"),
        (textbook(window), {}, "exact"),
        (textbook(window), {"attention": "cudnn"}, "cudnn"),
        (textbook(softmax_type=jnp.float32), {}, "exact"),
        (textbook(scores_type=jnp.float32), {}, "exact"),
        (library, {}, "exact"),
        (textbook(documents), {}, "exact"),
        (textbook(), {"features": 192}, "exact"),
        (library, {"attention": "cudnn"}, "cudnn"),
        (textbook(documents), {"attention": "cudnn"}, "exact"),
        (library, {"failed_kernels": ("exact",)}, "loop"),
        (library, {"target": "b200"}, "loop"),
        (textbook(), {"target": "v100"}, "loop"),
        (textbook(), {"dtype": "float32"}, "loop"),
        (textbook(bias=-0.5), {}, "exact"),
        (textbook(bias=-0.5), {"target": "a100"}, "loop"),
        (textbook(), {"attention": "loop"}, "loop"),
    ],
)
def test_the_exact_kernel_comes_first_and_cudnn_only_replaces_its_like(attend, settings, kernel):
    plan = planned(attend, **settings)
    assert [case.kernel(plan.target) for case in cases(plan)] == [kernel] * 2
    assert bool(attention_warnings(plan)) == (kernel == "loop" != settings.get("attention"))


def test_the_plan_says_why_a_kernel_was_passed_over():
    (line,) = attention_kernels(planned(flash(textbook()), "a100"))
    assert line.endswith(
        "runs cuDNN's kernel, and not the exact kernel, because it does not run on this kind of device"
    )
    (warning,) = attention_warnings(planned(library, failed_kernels=("exact",)))
    assert "the exact kernel, because it failed its trial on this kind of GPU" in warning
    assert "nor cuDNN's kernel, because it is less exact than the code" in warning


def test_weights_are_rounded_only_where_the_codes_matmuls_round_them():
    assert [case.form.rounds_weights for case in cases(planned(library))] == [True, True]
    assert [case.form.rounds_weights for case in cases(planned(textbook(scores_type=jnp.float32)))] == [True, False]


def test_the_option_needs_a_gpu_and_a_known_kernel():
    assert compiler_options({"target": "h200", "attention": "exact"}).target.attention == "exact"
    for given, advice in [({"attention": "exact"}, "--target"), ({"target": "h100", "attention": "flash"}, "cudnn")]:
        with pytest.raises(BadInput, match=advice):
            compiler_options(given)


def test_a_form_with_no_cap_or_sink_keeps_the_fingerprint_that_stored_plans_have():
    form = Form(0.5, ranges=1, band=Band(-3, 0))
    assert fingerprint(form).digest == "8a8227641ddcc56cde7dca6ef00ac23b"
    assert len({fingerprint(form._replace(**{name: 1})).digest for name in ("cap", "has_sink", "is_coarse")}) == 3
