"""Our dots and convolutions against JAX's, on small integers, for which every order of summing is exact."""

import dataclasses
import functools
import random

import jax
import jax.numpy as jnp
import numpy as np
import pytest
from jax import lax
from jax.extend.random import threefry2x32_p

from meshcut.backends.native import determinism, kernels
from tests.support import one_device

SIZES = (1, 1, 2, 3, 5, 7, 16, 17, 32, 48, 65)


def small_integers(rng: random.Random, shape, dtype) -> np.ndarray:
    real, imag = np.random.default_rng(rng.getrandbits(32)).integers(-2, 3, (2, *shape))
    return np.asarray(real + 1j * imag if np.issubdtype(dtype, np.complexfloating) else real).astype(dtype)


def shuffled(rng: random.Random, items) -> list:
    return rng.sample(list(items), len(items))


def random_einsum(rng: random.Random, dtype, out_dtype=None):
    while True:
        batch, rows, columns, depth = (names[: rng.choice((0, 1, 1, 2))] for names in ("ab", "ij", "mn", "xy"))
        sizes = {name: rng.choice(SIZES) for name in batch + rows + columns + depth}
        if np.prod(list(sizes.values()), dtype=np.int64) < 2e6:
            break
    lhs, rhs, out = (
        "".join(shuffled(rng, n)) for n in (batch + rows + depth, batch + depth + columns, batch + rows + columns)
    )
    stored = shuffled(rng, lhs)

    def function(a, b):
        a = a.transpose([stored.index(name) for name in lhs])
        return jnp.einsum(f"{lhs},{rhs}->{out}", a, b, preferred_element_type=out_dtype)

    return function, [small_integers(rng, [sizes[name] for name in names], dtype) for names in (stored, rhs)]


def random_convolution(rng: random.Random, dtype):
    spatial = "XYZ"[: rng.choice((1, 2, 2, 3))]
    groups = rng.choice((1, 1, 2, 3, 20))
    feature_groups, batch_groups = shuffled(rng, (groups, 1))
    inputs, outputs = (1, 1) if groups == 20 else (rng.choice((1, 3, 16, 20)), rng.choice((1, 4, 16, 33)))
    image = {"N": rng.randint(1, 3) * batch_groups, "C": inputs * feature_groups} | {
        d: rng.randint(5, 9) for d in spatial
    }
    kernel = {"O": outputs * groups, "I": inputs} | {d: rng.randint(1, 3) for d in spatial}
    orders = tuple("".join(shuffled(rng, names)) for names in (image, kernel, image))
    function = functools.partial(
        lax.conv_general_dilated,
        window_strides=[rng.choice((1, 1, 2, 3)) for _ in spatial],
        padding=[(rng.randint(-1, 3), rng.randint(-1, 3)) for _ in spatial],
        lhs_dilation=[rng.choice((1, 1, 2, 3)) for _ in spatial],
        rhs_dilation=[rng.choice((1, 1, 2)) for _ in spatial],
        dimension_numbers=orders,
        feature_group_count=feature_groups,
        batch_group_count=batch_groups,
    )
    shapes = [[sizes[name] for name in order] for sizes, order in zip((image, kernel), orders, strict=False)]
    return function, [small_integers(rng, shape, dtype) for shape in shapes]


def exactly(function, arguments) -> np.ndarray:
    """16-bit floats are summed exactly and rounded once."""
    wide = [a.astype(np.float32) if a.dtype in (jnp.bfloat16, jnp.float16) else a for a in arguments]
    return np.asarray(function(*wide)).astype(jax.eval_shape(function, *arguments).dtype)


def assert_all_match(cases, instruction_sets, reference=exactly) -> None:
    """Compiles the cases as one program, which is much quicker than one each."""

    def together(*arrays):
        rest = iter(arrays)
        return [function(*(next(rest) for _ in arguments)) for function, arguments in cases]

    arrays = [array for _, arguments in cases for array in arguments]
    executable = one_device.compile_local(together, arrays)
    expected = [reference(function, arguments) for function, arguments in cases]
    for name in instruction_sets():
        for index, (got, want) in enumerate(zip(one_device.run(executable, arrays), expected, strict=True)):
            np.testing.assert_array_equal(got, want, f"case {index} with {name}", strict=True)


@pytest.mark.parametrize("dtype", ["float32", "bfloat16", "float16", "float64", "int8", "uint32", "int64", "complex64"])
def test_einsums_in_any_order(dtype, instruction_sets):
    rng = random.Random(dtype)
    with jax.enable_x64(True):
        assert_all_match([random_einsum(rng, jnp.dtype(dtype)) for _ in range(40)], instruction_sets)


@pytest.mark.parametrize(("dtype", "out_dtype"), [("bfloat16", "float32"), ("int8", "int32"), ("bool", None)])
@pytest.mark.usefixtures("either_order")
def test_einsums_that_change_type(dtype, out_dtype, instruction_sets):
    rng = random.Random(dtype)
    assert_all_match([random_einsum(rng, jnp.dtype(dtype), out_dtype) for _ in range(15)], instruction_sets)


@pytest.mark.parametrize("dtype", [jnp.float32, jnp.bfloat16])
@pytest.mark.usefixtures("either_order")
def test_products_larger_than_every_block(dtype, instruction_sets):
    rng = random.Random(0)
    specs = {"ik,kj->ij": [(700, 1100), (1100, 1300)], "ki,jk->ij": [(1030, 1203), (1111, 1030)]}
    cases = [
        (functools.partial(jnp.einsum, spec), [small_integers(rng, shape, dtype) for shape in shapes])
        for spec, shapes in specs.items()
    ]
    assert_all_match(cases, instruction_sets)


def test_empty_products(instruction_sets):
    shapes = [((3, 0), (0, 4)), ((0, 3), (3, 4)), ((3, 2), (2, 0))]
    assert_all_match([(jnp.dot, [np.ones(a, np.float32), np.ones(b, np.float32)]) for a, b in shapes], instruction_sets)


@pytest.mark.parametrize("dtype", ["float32", "bfloat16"])
@pytest.mark.usefixtures("either_order")
def test_convolutions_of_every_kind(dtype, instruction_sets):
    rng = random.Random(dtype)
    assert_all_match([random_convolution(rng, jnp.dtype(dtype)) for _ in range(60)], instruction_sets)


@pytest.mark.usefixtures("either_order")
def test_every_instruction_set_gives_the_same_bits(instruction_sets):
    rng = np.random.default_rng(0)
    arrays = [rng.normal(size=shape).astype(np.float32) for shape in ((101, 1500), (1500, 777))]
    executable = one_device.compile_local(lambda a, b: [a @ b, a.astype(jnp.bfloat16) @ b.astype(jnp.bfloat16)], arrays)
    results = {b"".join(r.tobytes() for r in one_device.run(executable, arrays)) for _ in instruction_sets()}
    assert len(results) == 1


@pytest.mark.parametrize("spec", ["ik,kj->ij", "ki,kj->ij", "ik,jk->ij", "ki,jk->ij"])
@pytest.mark.parametrize("depth", [3, 64, 1041])
@pytest.mark.usefixtures("either_order")
def test_bfloat16_dot_products_round_underflow_and_overflow_as_multiply_adds_do(spec, depth, instruction_sets):
    rng, arrays = np.random.default_rng(0), []
    for names in spec[:5].split(","):
        lines = rng.normal(size=(83, depth)) * 2.0 ** rng.choice([0, 0, -3, -63, -66, -128, 62], (83, 1))
        arrays.append(np.ascontiguousarray(lines.T if names[0] == "k" else lines).astype(jnp.bfloat16))
    types = (np.float32, jnp.bfloat16)
    executable = one_device.compile_local(
        lambda a, b: [jnp.einsum(spec, a, b, preferred_element_type=each) for each in types], arrays
    )
    assert len({b"".join(r.tobytes() for r in one_device.run(executable, arrays)) for _ in instruction_sets()}) == 1


@pytest.mark.parametrize("dtype", [jnp.float32, jnp.bfloat16, jnp.float16])
@pytest.mark.usefixtures("either_order")
def test_a_few_rows_get_the_bits_that_they_have_among_many(dtype, instruction_sets):
    rng, counts = np.random.default_rng(0), (2, 3, 7, 16, 40)
    rows, weights, start = (rng.normal(size=shape) for shape in ((2, 40, 1072), (2, 531, 1072), (2, 40, 531)))
    arrays = [*(rows[:, :count].astype(dtype) for count in counts), weights.astype(dtype), start.astype(np.float32)]

    def products(*arrays):
        *lefts, right, start = arrays
        wide = functools.partial(jnp.einsum, "bik,bjk->bij", preferred_element_type=np.float32)
        results = []
        for x in lefts:
            results += [jnp.einsum("bik,bjk->bij", x, right), wide(x, right), start[:, : x.shape[1]] + wide(-x, right)]
        return results

    executable = one_device.compile_local(products, arrays)
    for _ in instruction_sets():
        results = one_device.run(executable, arrays)
        for at, got in enumerate(results):
            np.testing.assert_array_equal(got, results[at % 3 - 3][:, : counts[at // 3]], strict=True)


def test_int8_products_are_exact_over_the_whole_range(instruction_sets):
    rng = np.random.default_rng(0)
    specs = {"ik,kj->ij": [(70, 1100), (1100, 130)], "ki,jk->ij": [(1031, 103), (111, 1031)]}
    cases = [
        (
            functools.partial(jnp.einsum, spec, preferred_element_type=np.int32),
            [rng.integers(-128, 128, shape, np.int8) for shape in shapes],
        )
        for spec, shapes in specs.items()
    ]
    assert_all_match(cases, instruction_sets)


@pytest.mark.parametrize("sizes", [[5, 0, 40, 25], [0, 0, 0, 0], [3, 3, 3, 3], [70, 0, 0, 0]])
def test_ragged_dot_and_its_gradients(sizes):
    rng = random.Random(0)
    arrays = [small_integers(rng, shape, np.float32) for shape in ((70, 20), (4, 20, 33), (70, 33))]
    arrays.append(np.array(sizes, np.int32))

    def function(rows, weights, cotangent, sizes):
        out, pull_back = jax.vjp(lambda r, w: lax.ragged_dot(r, w, sizes), rows, weights)
        return [out, *pull_back(cotangent)]

    def trace(backend):
        def with_kernels(*arguments):
            jaxpr = jax.make_jaxpr(function)(*arguments).jaxpr
            values = dict(zip(jaxpr.invars, arguments, strict=True))
            for eqn in jaxpr.eqns:
                kernel = backend.kernel(eqn.primitive.name) or eqn.primitive.bind
                values[eqn.outvars[0]] = kernel(*(values[var] for var in eqn.invars), **eqn.params)
            return [values[var] for var in jaxpr.outvars]

        return with_kernels

    expected = function(*arrays)
    traced = dataclasses.replace(one_device.device_function(function, arrays), trace=trace)
    assert one_device.lowered_text(traced).count("meshcut_ragged_contract") == 3
    executable = one_device.BACKEND.build(traced, determinism.detect()).result()
    for got, want in zip(one_device.run(executable, arrays), expected, strict=True):
        np.testing.assert_array_equal(got, want)


@pytest.mark.parametrize("shape", [(), (7, 33), (kernels.MAX_STORED_COUNTERS + 1,)])
def test_threefry_gives_jaxs_bits(shape):
    rng = np.random.default_rng(0)
    words = [rng.integers(0, 2**32, dims, np.uint32) for dims in ((), (), shape, shape)]
    executable = one_device.compile_local(lambda *words: list(kernels.threefry2x32(*words)), words)
    np.testing.assert_array_equal(one_device.run(executable, words), threefry2x32_p.bind(*words))


@pytest.mark.parametrize("dtype", [jnp.float16, jnp.bfloat16])
def test_every_16_bit_float_is_widened_and_rounded_as_numpy_does(dtype, instruction_sets):
    every = np.arange(1 << 16, dtype=np.uint16).view(dtype)
    with np.errstate(all="ignore"):
        every = every[~(np.abs(every.astype(np.float32)) < 1e-30)]  # XLA flushes what is subnormal in f32.
        rows, factors = np.stack([every, every], 1), np.array([[1, 0.5, 1, 1], [1 / 3, 1 / 512, 1 / 2048, 1]], dtype)
        wide = every.astype(np.float64)[:, None] * factors.astype(np.float64).sum(0)
        expected = wide.astype(np.float32).astype(dtype).astype(np.float32)
    executable = one_device.compile_local(lambda a, b: [a @ b], [rows, factors])
    for _ in instruction_sets():
        np.testing.assert_array_equal(one_device.run(executable, [rows, factors])[0].astype(np.float32), expected)


@pytest.mark.parametrize("dtype", [np.float32, np.float64, jnp.bfloat16, np.float16])
def test_every_instruction_set_gives_the_same_nan(dtype, instruction_sets):
    values = np.array([0, 2, np.inf, np.nan, -np.nan] + [1.1] * 60).astype(dtype)
    arrays = [np.random.default_rng(0).choice(values, shape) for shape in ((200, 40), (40, 70))]
    with jax.enable_x64(dtype == np.float64):
        executable = one_device.compile_local(lambda a, b: [a @ b, a[0] @ b, a @ b[:, 0]], arrays)
        results = {b"".join(r.tobytes() for r in one_device.run(executable, arrays)) for _ in instruction_sets()}
    assert len(results) == 1


def test_one_row_goes_to_the_kernel_except_in_a_run_of_the_first_revision():
    rng = np.random.default_rng(0)
    rows, weights = (rng.normal(size=shape).astype(np.float32) for shape in ((20, 576), (200, 576)))

    def products(rows, weights):
        return [rows[:1] @ weights.T, rows @ weights.T]

    one, many = one_device.run(one_device.compile_local(products, [rows, weights]), [rows, weights])
    np.testing.assert_array_equal(one, many[:1])
    earlier = {key: value for key, value in determinism.detect().items() if key != "revision"}
    executable = one_device.compile_local(lambda *arrays: products(*arrays)[:1], [rows, weights], pinned=earlier)
    assert "meshcut_contract" not in executable.call_targets
