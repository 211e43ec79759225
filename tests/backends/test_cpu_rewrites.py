"""The rewrites of reductions and of bf16 moves must not change what a program means."""

import itertools

import jax
import jax.numpy as jnp
import numpy as np
import pytest
from jax import lax

from meshcut.rules import products
from tests.support import one_device


def run(function, *arrays):
    return one_device.run(one_device.compile_local(function, arrays), arrays)


def lowered(function, *arrays) -> str:
    return one_device.lowered_text(one_device.device_function(function, arrays))


@pytest.mark.parametrize("shape", [(70, 33, 20), (40, 32, 16), (3, 5003, 2), (2, 1, 10_007), (1100, 1, 40), (4, 0, 50)])
@pytest.mark.parametrize("dtype", ["float32", "complex64", "int32"])
def test_reductions_over_any_dimensions(shape, dtype):
    x = np.random.default_rng(0).integers(-5, 6, shape).astype(dtype)
    choices = [dims for count in range(4) for dims in itertools.combinations(range(3), count)]

    def reductions(np, x):
        sums = [np.sum(x, dims, dtype=dtype) for dims in choices]
        return (
            sums + [np.max(x.real, dims, initial=-9) for dims in choices] + [np.all(x != 5, dims) for dims in choices]
        )

    for got, want in zip(run(lambda x: reductions(jnp, x), x), reductions(np, x), strict=True):
        np.testing.assert_array_equal(got, want)


def test_a_sum_counts_its_start_once():
    x = np.ones((5000, 64), np.float32)
    got = run(lambda x: [lax.reduce(x, np.float32(7), lambda a, b: a + b, dims) for dims in ((0,), (0, 1))], x)
    assert (got[0][0], got[1]) == (5007, 320_007)


@pytest.mark.parametrize("shape", [(20_000_003,), (1 << 20, 16), (1 << 22, 3)])
def test_long_sums_are_accurate(shape):
    """One after another in f32, these are off by a tenth or more."""
    (got,) = run(lambda x: [x.sum(0)], np.full(shape, 0.1, np.float32))
    np.testing.assert_allclose(got, 0.1 * shape[0], rtol=3e-5)


def test_long_reductions_by_any_function_are_accurate():
    """One after another, the norm is off by a few percent. A reduction that is split has several operands too."""

    def norm_and_count(left, right):
        return jnp.hypot(left[0], right[0]), left[1] + right[1]

    def function(x):
        ones = jnp.ones(x.shape, np.int32)
        return [lax.reduce(x, 0.0, jnp.hypot, (0,)), *lax.reduce((x, ones), (0.0, 0), norm_and_count, (0,))]

    size = (1 << 22) + 3
    np.testing.assert_allclose(run(function, np.full(size, 0.7, np.float32)), [*[0.7 * size**0.5] * 2, size], rtol=1e-5)


def test_bf16_is_summed_in_f32():
    rows, columns = run(
        lambda x: [lax.reduce_sum(x, (1,)), lax.reduce_sum(x, (0,))], np.ones((1024, 512), jnp.bfloat16)
    )
    assert (rows[0], columns[0]) == (512, 1024)


def test_moving_bf16_keeps_every_bit():
    def function(x, index):
        def body(carry, row):
            return lax.cond(index > 0, lambda: jnp.flip(row), lambda: carry), jnp.pad(carry, 1)[::2]

        last, stacked = lax.scan(body, x[0], x)
        looped = lax.while_loop(lambda s: s[0] < index, lambda s: (s[0] + 1, jnp.roll(s[1], 1, 0)), (0, x))[1]
        return [last, stacked, looped.T, x[jnp.array([3, 1]) * index], jnp.concatenate([x, -x])]

    x = np.random.default_rng(0).normal(size=(9, 11)).astype(jnp.bfloat16)
    x[0, :2] = -0.0, np.inf
    for got, want in zip(run(function, x, np.array(2, np.int32)), function(x, 2), strict=True):
        assert got.tobytes() == np.asarray(want).tobytes()


def test_transposes_and_sums_of_products_are_folded():
    def function(a, b, c):
        return [jnp.einsum("bshk,bthk->shtb", a, b.transpose(1, 0, 2, 3)) + jnp.einsum("bshk,bthk->shtb", a, c)]

    shapes = (2, 9, 4, 15), (6, 2, 4, 15), (2, 6, 4, 15)
    arrays = [np.random.default_rng(0).integers(-3, 4, shape).astype(np.float32) for shape in shapes]
    text = lowered(function, *arrays)
    assert "stablehlo.add" not in text
    assert "accumulate = true" in text
    np.testing.assert_array_equal(run(function, *arrays)[0], function(*arrays)[0])


def test_equal_operations_are_merged_but_none_is_taken_out_of_a_loop():
    """A loop that used the table from outside would keep it in memory, where its own is fused away."""

    def scaled(x):
        return x * jnp.tanh(lax.iota(jnp.float32, x.size))

    def function(x):
        return [scaled(x), scaled(x + 1), lax.fori_loop(0, 3, lambda _, x: scaled(x), x)]

    assert lowered(function, np.ones(1000, np.float32)).count("stablehlo.tanh") == 2


def test_an_addend_that_is_still_needed_survives():
    def function(a, b):
        first = a @ b
        return [first + b @ a, first, a + a @ a]

    a, b = np.random.default_rng(0).integers(-3, 4, (2, 20, 20)).astype(np.float32)
    for got, want in zip(run(function, a, b), function(a, b), strict=True):
        np.testing.assert_array_equal(got, want)


@pytest.mark.parametrize("dtype", ["float32", "int32", "complex64"])
def test_large_transposes_keep_every_bit(dtype):
    bits = np.random.default_rng(0).integers(0, 256, (3, 70, 17, 33, np.dtype(dtype).itemsize), np.uint8)
    x, orders = bits.view(dtype)[..., 0], list(itertools.permutations(range(4)))

    def function(x):
        return [x.transpose(order) for order in orders]

    assert "meshcut_transpose" in lowered(function, x)
    for got, want in zip(run(function, x), function(x), strict=True):
        assert got.tobytes() == want.tobytes()


@pytest.mark.parametrize("reverse", [False, True])
def test_a_scan_neither_copies_its_weights_nor_fills_its_results_first(reverse):
    def function(x, weights):
        return list(lax.scan(lambda h, w: ((h @ w) % 3,) * 2, x, weights, reverse=reverse))

    rng = np.random.default_rng(0)
    arrays = [rng.integers(0, 3, shape).astype(np.float32) for shape in ((400, 40), (5, 40, 40))]
    text = lowered(function, *arrays)
    assert "dynamic_slice" not in text
    assert "meshcut_fence" in text
    for got, want in zip(run(function, *arrays), function(*arrays), strict=True):
        np.testing.assert_array_equal(got, want)


@pytest.mark.parametrize(("dtype", "reverse"), [("float32", False), ("bfloat16", True), ("int32", False)])
def test_a_matmul_writes_its_row_of_a_scans_result_in_place(dtype, reverse):
    def body(h, w):
        product, turned = h @ w, (h @ w.T).T
        beyond = lax.dynamic_slice(product, (w[0, 0].astype(int) + 5000, 0), (1, 40))
        return (product + beyond) % 2, (product, turned, product)

    def function(x, weights):
        return jax.tree.leaves(lax.scan(body, x, weights, reverse=reverse))

    rng = np.random.default_rng(0)
    arrays = [rng.integers(0, 2, shape).astype(jnp.dtype(dtype)) for shape in ((2000, 40), (5, 40, 40))]
    text = lowered(function, *arrays)
    assert text.count("dynamic_update_slice") <= 1 and "meshcut_fence" in text
    with jax.disable_jit():
        expected = function(*arrays)
    for got, want in zip(run(function, *arrays), expected, strict=True):
        np.testing.assert_array_equal(got, want)


def test_transposes_that_cancel_copy_nothing():
    x = np.arange(8 * 96 * 128, dtype=np.float32).reshape(8, 96, 128)

    def function(x):
        return [x.transpose(2, 0, 1).reshape(128, 8, 1, 96).transpose(1, 2, 3, 0) + 1]

    assert "meshcut_transpose" not in lowered(function, x)
    np.testing.assert_array_equal(run(function, x)[0], function(x)[0])


@pytest.mark.parametrize(("trips", "row"), [(4, lambda i: i), (5, lambda i: i + 1), (5, lambda i: i - i)])
def test_a_stack_that_is_only_partly_overwritten_keeps_its_fill(trips, row):
    def function(x):
        def body(state):
            i, stack = state
            return i + 1, lax.dynamic_update_slice(stack, x[None], (row(i), 0), allow_negative_indices=False)

        return [lax.while_loop(lambda state: state[0] < trips, body, (0, jnp.full((5, x.size), 7.0)))[1]]

    x = np.ones(20_000, np.float32)
    np.testing.assert_array_equal(run(function, x)[0], function(x)[0])


@pytest.mark.parametrize("index", [-3, 2, 99])
def test_a_folded_slice_is_clamped(index):
    def function(a, b, i):
        return [lax.dynamic_slice(a, (i, i), (20, 30), allow_negative_indices=False) @ b]

    rng = np.random.default_rng(0)
    arrays = [rng.integers(0, 3, shape).astype(np.float32) for shape in ((27, 35), (30, 20))] + [
        np.array(index, np.int32)
    ]
    np.testing.assert_array_equal(run(function, *arrays)[0], function(*arrays)[0])


@pytest.mark.parametrize("index", [-1, 0, 2])
def test_an_index_outside_a_slice_does_not_reach_its_neighbours(index):
    """Under `jax.jit` these go wrong, so the reference runs one operation at a time."""

    def function(x, start, i):
        block = lax.dynamic_slice_in_dim(x, start, 2, 1, allow_negative_indices=False)
        return [
            lax.dynamic_slice_in_dim(block, i, 1, 1, allow_negative_indices=False),
            lax.scatter(block, i[None], jnp.zeros(2), lax.ScatterDimensionNumbers((0,), (1,), (1,)), mode="drop"),
        ]

    arrays = np.arange(12, dtype=np.float32).reshape(2, 6), np.array(2, np.int32), np.array(index, np.int32)
    for got, want in zip(run(function, *arrays), function(*map(jnp.asarray, arrays)), strict=True):
        np.testing.assert_array_equal(got, want)


def test_a_computed_array_that_is_cut_into_rows_is_stored_so_that_it_is_compiled_once():
    def rows(x, count):
        for step in range(20):
            x = jnp.maximum(x * 0.5, step)
        return [x[row] + row for row in range(count)]

    x = np.arange(16 * 64, dtype=np.float32).reshape(16, 64) * 2**16
    assert "meshcut_store" in lowered(lambda x: rows(x, 16), x)
    assert "meshcut_store" not in lowered(lambda x: rows(x, 2), x)
    np.testing.assert_array_equal(run(lambda x: rows(x, 16), x), np.stack(rows(x, 16)))


@pytest.mark.parametrize("prepare", [lambda table: table, lambda table: 1.5 * table[:, :3].repeat(2, 1)[None]])
def test_only_sines_that_are_broadcast_are_stored(prepare):
    def rotated(x, angles):
        return [x * prepare(jnp.sin(angles))]

    x, angles = np.ones((8, 5, 6), np.float32), np.linspace(0, 3, 30, dtype=np.float32).reshape(5, 6)
    assert "meshcut_store" in lowered(rotated, x, angles)
    assert "meshcut_store" not in lowered(rotated, x[:1], angles)
    np.testing.assert_allclose(run(rotated, x, angles)[0], rotated(x, angles)[0], 1e-6)


@pytest.mark.parametrize("dtype", ["float32", "bfloat16", "complex64", "int8", "bool", "int4"])
@pytest.mark.parametrize("shape", [(9,), (8, 3, 5)])
def test_the_rows_of_a_stack_overwrite_donated_arguments_through_one_call(dtype, shape):
    def reversed_rows(*rows):
        return jnp.unstack(jnp.stack(rows))[::-1]

    rows = [np.asarray(row) for row in np.random.default_rng(0).integers(0, 7, shape).astype(jnp.dtype(dtype))]
    assert lowered(reversed_rows, *rows).count("@meshcut_unstack") == (dtype not in ("bool", "int4"))
    got = one_device.run(one_device.compile_local(reversed_rows, rows, donated=len(rows)), rows)
    np.testing.assert_array_equal(got, rows[::-1])


def test_bf16_arithmetic_in_f32_rounds_every_value_as_xla_does():
    def function(a, b):
        product = products.rounded(a * b)
        return [product + a, product - b, b / (1 + jnp.exp(-a)), jnp.maximum(jnp.tanh(a), abs(b)), a.max(1)]

    a = np.arange(1 << 16, dtype=np.uint16).view(jnp.bfloat16).reshape(256, 256)
    arguments = [a, np.random.default_rng(0).permutation(a.ravel()).reshape(a.shape)]
    assert "reduce_precision" in one_device.lowered_text(one_device.device_function(function, arguments))
    results = one_device.run(one_device.compile_local(function, arguments), arguments)
    expected = [*jax.jit(function)(*arguments)[:-1], a.astype(np.float32).max(1)]  # JAX's large maxima lose NaNs.
    for got, want in zip(results, expected, strict=True):
        wide = np.stack([got, want]).astype(np.float32)
        # Which operations flush a subnormal to zero depends on JAX's release.
        wide[(abs(wide) < np.finfo(np.float32).tiny) & (wide[::-1] == 0)] = 0
        np.testing.assert_array_equal(*wide)


@pytest.mark.parametrize(
    ("first", "second", "fill", "is_joined"),
    [((0, 5), (3, 0), 0, True), ((5, 0), (0, 3), 0, True), ((0, 5), (3, 0), 1, False), ((0, 5), (2, 1), 0, False)],
)
def test_padded_parts_are_joined_only_if_they_complete_each_other(first, second, fill, is_joined):
    def function(a, b):
        return [lax.pad(a, np.float32(fill), [(0, 0, 0), (*first, 0)]) + lax.pad(b, 0.0, [(0, 0, 0), (*second, 0)])]

    arguments = [np.arange(6, dtype=np.float32).reshape(2, 3), np.arange(10, dtype=np.float32).reshape(2, 5)]
    assert ("concatenate" in one_device.lowered_text(one_device.device_function(function, arguments))) == is_joined
    results = one_device.run(one_device.compile_local(function, arguments), arguments)
    np.testing.assert_array_equal(results, function(*arguments))


@pytest.mark.parametrize("dtype", ["float32", "bfloat16", "float16", "int32"])
@pytest.mark.parametrize("order", ["NCHW", "NHWC", "CHWN"])
@pytest.mark.parametrize(("stride", "dilation", "channels"), [(1, 1, 16), (2, 1, 43), (3, 2, 150)])
def test_running_along_channels_changes_no_bit(dtype, order, stride, dilation, channels, monkeypatch):
    sizes = {"N": 5, "C": channels, "H": 11, "W": 13}
    rng, numbers = np.random.default_rng(0), (order, "OIHW", "NCHW")
    shapes = [sizes[letter] for letter in order], (channels, 1, 3, 2)
    image, kernel = (np.asarray(4 * rng.standard_normal(shape)).astype(jnp.dtype(dtype)) for shape in shapes)

    def convolve(image, kernel):
        return lax.conv_general_dilated(image, kernel, [stride] * 2, "SAME", None, [dilation] * 2, numbers, channels)

    def with_gradients(image, kernel):
        result, pull_back = jax.vjp(convolve, image, kernel)
        return [result.transpose(0, 2, 3, 1), *(pull_back(result) if dtype != "int32" else ())]

    moved = lowered(with_gradients, image, kernel)
    got = [each.copy() for each in run(with_gradients, image, kernel)]
    monkeypatch.setattr("meshcut.backends.native.hlo.convolution.MIN_CHANNELS", 1 << 20)
    for one, other in zip(got, run(with_gradients, image, kernel), strict=True):
        if dtype == "bfloat16":
            np.testing.assert_allclose(np.float32(one), np.float32(other), atol=0.02 * float(abs(other).max()))
        else:
            assert one.tobytes() == other.tobytes()
    assert moved != lowered(with_gradients, image, kernel) or order != "NCHW" or dtype == "bfloat16"


def test_a_row_that_is_cut_into_gates_is_stored():
    def cell(state, row):
        gate, candidate = jnp.split(row + 1, 2, -1)
        return state * gate + candidate, None

    rows = np.ones((3, 8, 256), np.float32)
    assert "meshcut_store" in lowered(lambda rows: [lax.scan(cell, rows[0, :, :128], rows)[0]], rows)
    assert "meshcut_store" not in lowered(lambda rows: [lax.scan(lambda x, y: (x * y, None), rows[0], rows)[0]], rows)


def test_the_code_of_an_unrolled_recurrence_grows_with_its_length_and_no_faster():
    def kernels_size(length):
        def unrolled(x):
            carry, results = x, []
            for step in range(length):
                carry = carry * x + step
                results += [carry * 2, carry - x]
            return results

        return len(one_device.compile_local(unrolled, [np.ones(4096, np.float32)]).code)

    assert kernels_size(96) < 2.5 * kernels_size(48)


WRITES = {  # Each takes a table and two rows, and says whether the worker can tell that it stays free of NaNs.
    "passed on": (lambda table, rows: table, True),
    "set": (lambda table, rows: table.at[np.array([3, 9])].set(rows), True),
    "added": (lambda table, rows: table.at[np.array([1, 1])].add(rows), True),
    "sliced in": (lambda table, rows: lax.dynamic_update_slice(table, rows + table[:2], (1, 0)), True),
    "multiplied": (lambda table, rows: table.at[np.array([1, 9])].multiply(rows - rows), False),
    "dense": (lambda table, rows: table + rows[0], False),
    "looped": (lambda table, rows: lax.fori_loop(0, 2, lambda _, x: x - x, table.at[:2].set(rows)), False),
}


@pytest.mark.parametrize("name", WRITES)
def test_a_worker_skips_only_what_cannot_have_gained_a_nan(name):
    write, is_vouched = WRITES[name]
    table, whole = np.ones((4096, 32), np.float32), (slice(None),)
    table[1] = np.inf
    executable = one_device.compile_local(lambda *arrays: [write(*arrays), arrays[1]], [table, table[:2]], donated=1)
    device = one_device.device_for(one_device.bundle_of(call=executable))
    block = device.put(table)
    assert device.count_nans([block], [whole]) == [0]
    for number in (1, -np.inf, np.nan, 1, 1):
        block, _ = device.call("call", [block, device.put(np.full((2, 32), number, np.float32))])
        assert not (number == 1 and is_vouched and name == "passed on") or block.without_nans == whole
        assert is_vouched or block.without_nans is None
        assert device.count_nans([block], [whole]) == [np.isnan(device.view(block)).sum()]
    assert executable.vouched + executable.passed_on == (0,) * is_vouched


@pytest.mark.parametrize(("start", "combine"), [(-np.inf, lax.max), (np.inf, lax.min)])
@pytest.mark.parametrize("padding", ["SAME", "VALID"])
@pytest.mark.parametrize(
    ("shape", "window", "strides"),
    [
        ((2, 3, 9, 10), (1, 1, 3, 3), (1, 1, 2, 2)),
        ((2, 7, 8, 300), (1, 3, 2, 1), (1, 1, 3, 1)),
        ((700,), (5,), (1,)),
    ],
)
def test_the_gradient_of_a_pool_has_xlas_bits(start, combine, padding, shape, window, strides):
    rng = np.random.default_rng(0)
    image = rng.choice(np.float32([0, -0.0, 1, 1, 2, -3, np.inf, -np.inf, np.nan, 1e-40]), shape)

    def gradient(image, weights):
        pooled, pull_back = jax.vjp(lambda x: lax.reduce_window(x, start, combine, window, strides, padding), image)
        return list(pull_back(weights[: pooled.size].reshape(pooled.shape)))

    arrays = image, rng.standard_normal(image.size, np.float32)
    assert "meshcut_unpool" in lowered(gradient, *arrays)
    assert run(gradient, *arrays)[0].tobytes() == np.asarray(jax.jit(gradient)(*arrays)[0]).tobytes()


def test_leaves_that_are_passed_on_keep_their_places_among_the_others():
    leaves = [np.full(3, number, np.float32) for number in range(6)]
    executable = one_device.compile_local(lambda a, b, c, d, e, x: [a, b + a, c, e, d, c, a * x], leaves, donated=5)
    assert executable.passed_on == (0, 2)
    assert [each[0] for each in one_device.run(executable, leaves)] == [0, 1, 2, 4, 3, 2, 0]


def test_leaves_that_are_updated_and_then_summed_are_not_copied():
    leaves = [np.arange(1 << 18, dtype=np.uint32).reshape(-1, 512) + n for n in range(3)]

    def step(*leaves):
        new = [leaf * 5 + 1 for leaf in leaves]
        return [*new, sum(leaf.sum(1) for leaf in new)]

    executable = one_device.compile_local(step, leaves, donated=len(leaves))
    assert executable.peak_bytes < (len(leaves) + 0.5) * leaves[0].nbytes
    for got, want in zip(one_device.run(executable, leaves), step(*leaves), strict=True):
        np.testing.assert_array_equal(got, want.astype(np.uint32))
