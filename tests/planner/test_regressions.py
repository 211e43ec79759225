"""Programs that partitioners are known to get wrong, compiled for 512 devices and never run.

Each budget is what a plan written by hand sends and holds on one device, and the comment beside it is that plan.
A "block" is a 512th of an array. Gathering or reduce-scattering an array over all devices sends all of it, an
all-reduce sends it twice, and an all-to-all sends one block. Issue numbers are other projects' reports.
"""

import math

import jax
import jax.numpy as jnp
import optax
import pytest
from jax import lax
from jax.sharding import PartitionSpec as P

import meshcut

MESH = {"x": 64, "y": 8}
DEVICES = 512
ALL = ("x", "y")
ROWS, COLUMNS, WHOLE = P(ALL), P(None, ALL), P()
MB, GB = 10**6, 10**9

SENT_SLACK = 1.1
SCALARS_BYTES = 64 * 1024
"""Room for the scalars and small vectors that a hand-written budget leaves out."""
BUFFERS_BYTES = 32 * MB
"""Room for what a worker holds besides arrays: message buffers and the kernels' scratch."""


def array(*shape, dtype=jnp.float32):
    return jax.ShapeDtypeStruct(shape, dtype)


def whole(a) -> int:
    return math.prod(a.shape) * a.dtype.itemsize


def block(a) -> int:
    return whole(a) // DEVICES


def plan(function, *arguments, out, mesh=MESH, **options):
    """Each argument is (array, sharding)."""
    arrays, shardings = zip(*arguments, strict=True)
    return meshcut.jit(function, mesh=mesh, in_shardings=shardings, out_shardings=out, **options).plan(*arrays)


def assert_within(result, *, sent: float, peak: float):
    assert result.sent_bytes <= SENT_SLACK * sent + SCALARS_BYTES
    assert result.peak_bytes <= peak + BUFFERS_BYTES


def through_layers(x, weights):
    return lax.scan(lambda x, w: (jnp.tanh(x @ w), None), x, weights)[0]


# The 40 GB gather

ACTIVATION = array(1024, 4096, 5120, dtype=jnp.bfloat16)


def test_a_sharding_conflict_costs_one_all_to_all_and_not_a_40_gb_gather():
    result = plan(jnp.multiply, (ACTIVATION, ROWS), (ACTIVATION, COLUMNS), out=ROWS)
    # Two operands, the moved one, its staging and the result.
    assert_within(result, sent=block(ACTIVATION), peak=5 * block(ACTIVATION))


def test_constraints_that_disagree_cost_one_block_each():
    def function(h):
        h = meshcut.constrain(jnp.tanh(h), P("y", None, "x"))
        return meshcut.constrain(jnp.tanh(h), P(None, ("y", "x")))

    result = plan(function, (ACTIVATION, ROWS), out=P(None, None, ALL))
    assert_within(result, sent=3 * block(ACTIVATION), peak=5 * block(ACTIVATION))


def test_a_constraint_that_replicates_40_gb_is_refused_with_its_line():
    def function(h):
        return jnp.sum(meshcut.constrain(jnp.tanh(h), WHOLE) ** 2, axis=0)

    with pytest.raises(meshcut.DoesNotFit, match=r"test_regressions\.py:\d+"):
        plan(function, (ACTIVATION, ROWS), out=ROWS, memory=32 * GB, as_written=True)


def test_a_constraint_that_replicates_a_large_array_is_obeyed_with_a_warning():
    h = array(1024, 4096, 512)
    result = plan(lambda h: jnp.sin(meshcut.constrain(jnp.tanh(h), WHOLE)), (h, ROWS), out=ROWS)
    assert result.peak_bytes >= whole(h)
    assert result.warnings


# Weights or activations: whichever is smaller moves


def test_weights_stay_put_through_48_layers_when_the_batch_is_small():
    x, up, down = array(64, 8192), array(48, 8192, 32768), array(48, 32768, 8192)

    def function(x, up, down):
        return lax.scan(lambda x, w: (x + jax.nn.gelu(x @ w[0]) @ w[1], None), x, (up, down))[0]

    held = (1 + 2 / 48) * (block(up) + block(down)) + 4 * whole(x)
    arguments = (x, P("x")), (up, P(None, None, ALL)), (down, COLUMNS)
    result = plan(function, *arguments, out=P("x"), memory=int(held) + BUFFERS_BYTES)
    # One all-reduce of x in each layer: 0.2 GB in all, where gathering the weights sends 103 GB.
    assert_within(result, sent=48 * 2 * whole(x), peak=held)


def test_weights_move_one_layer_at_a_time_when_the_batch_is_large():
    x, weights = array(1 << 23, 4096), array(48, 4096, 4096)
    result = plan(through_layers, (x, ROWS), (weights, P(None, "x", "y")), out=ROWS, memory=2 * GB)
    assert_within(result, sent=whole(weights), peak=4 * block(x) + block(weights) + 3 * whole(weights) / 48)


@pytest.mark.parametrize("product", [lambda x, w: x @ w, lambda x, w: (w.T @ x.T).T], ids=["x first", "w first"])
def test_the_order_of_operands_does_not_decide_what_moves(product):
    x, w, y = array(512, 8192), array(8192, 65536), array(512, 65536)
    result = plan(product, (x, ROWS), (w, COLUMNS), out=ROWS)
    # Gather x and exchange the result: 17 MB, where gathering w sends 2 GB.
    assert_within(result, sent=whole(x) + block(y), peak=2 * whole(x) + 2 * block(w) + 3 * block(y))


# What a tie-break by size overlooks


@pytest.mark.parametrize("narrow_sharding, wide_sharding", [(ROWS, COLUMNS), (COLUMNS, ROWS)])
def test_the_operand_with_the_narrower_dtype_moves(narrow_sharding, wide_sharding):
    narrow, wide = array(65536, 65536, dtype=jnp.int8), array(65536, 65536)
    result = plan(lambda a, b: jnp.sum(a * b), (narrow, narrow_sharding), (wide, wide_sharding), out=WHOLE)
    assert_within(result, sent=block(narrow), peak=3 * block(narrow) + 2 * block(wide))


def test_weights_are_cast_before_they_are_gathered():
    x, w = array(1 << 23, 4096, dtype=jnp.bfloat16), array(4096, 4096)
    result = plan(lambda x, w: x @ w.astype(x.dtype), (x, ROWS), (w, P("x", "y")), out=ROWS)
    # The product may be accumulated in f32, which is two blocks more.
    assert_within(result, sent=whole(w) / 2, peak=4 * block(x) + whole(w))


def test_a_reshard_is_shared_by_its_consumers():
    a = array(65536, 65536)

    def function(a, b):
        return [operation(a, b) for operation in (jnp.add, jnp.multiply, jnp.maximum, jnp.arctan2)]

    result = plan(function, (a, COLUMNS), (a, ROWS), out=[ROWS] * 4)
    assert_within(result, sent=block(a), peak=8 * block(a))


@pytest.mark.parametrize("loop", ["scan", "while"])
def test_a_reshard_that_no_trip_changes_is_hoisted(loop):
    x, w = array(1 << 22, 2048), array(2048, 2048)

    def function(x, w):
        if loop == "scan":
            return lax.fori_loop(0, 100, lambda _, x: jnp.tanh(x @ w), x)
        return lax.while_loop(lambda x: x.max() > 0.5, lambda x: jnp.tanh(x @ w), x)

    result = plan(function, (x, ROWS), (w, P("x", "y")), out=ROWS)
    assert_within(result, sent=whole(w), peak=4 * block(x) + 2 * whole(w))


def test_the_trip_count_decides_between_moving_once_and_moving_every_trip():
    table, carry = array(16, 32768, 32768), array(32768, 32768)

    def function(table, carry):
        def trip(carry, row):
            return meshcut.constrain(jnp.tanh(carry * table[row % 16]), ROWS), None

        return lax.scan(trip, carry, jnp.arange(1000))[0]

    result = plan(function, (table, P(None, None, ALL)), (carry, ROWS), out=ROWS)
    # The table is 16 times the carry, but moving a row of it on each of 1,000 trips would cost 60 times as much.
    assert_within(result, sent=block(table), peak=3 * block(table) + 4 * block(carry))


# Memory decides (jax#25010, pytorch/xla#6379, pytorch/xla#8883)

TOKENS, LAYER, DEPTH = array(1 << 20, 8192), array(8192, 8192), 16


def plan_unrolled_gradient(memory):
    def loss(weights, x):
        for w in weights:
            x = jnp.sin(x @ w)
        return x.sum()

    shardings = [P("x", "y")] * DEPTH
    return plan(jax.grad(loss), ([LAYER] * DEPTH, shardings), (TOKENS, ROWS), out=shardings, memory=memory)


def test_gathered_weights_are_kept_for_the_backward_pass_when_there_is_room():
    # Each is gathered once, and its gradient reduce-scattered. A layer saves two arrays like its input.
    saved = (2 * DEPTH + 4) * block(TOKENS)
    assert_within(plan_unrolled_gradient(None), sent=2 * DEPTH * whole(LAYER), peak=saved + (DEPTH + 3) * whole(LAYER))


def test_gathered_weights_are_dropped_and_gathered_again_when_there_is_not():
    cap = (2 * DEPTH + 4) * block(TOKENS) + 4 * whole(LAYER)
    assert_within(plan_unrolled_gradient(cap), sent=3 * DEPTH * whole(LAYER), peak=cap)


def plan_stacked_gradient(layer, **options):
    def loss(weights, x):
        return lax.scan(lambda x, w: (layer(x, w), None), x, weights)[0].sum()

    weights, x = array(48, 8192, 8192), array(1 << 21, 8192)
    # The plans by hand have no microbatches, which would save recomputation and send the weights again.
    arguments = (weights, P(None, "x", "y")), (x, ROWS)
    return plan(jax.grad(loss), *arguments, out=None, microbatches=1, **options), weights, x


def busy_layer(x, w):
    return jnp.sin(jnp.sin(jnp.sin(x @ w)))


def test_stacked_gradients_that_no_annotation_reaches_are_split():
    result, weights, x = plan_stacked_gradient(jax.checkpoint(busy_layer), memory=10 * GB)
    # Gather, gather again and reduce-scatter. One input saved for each layer; the whole stack would be 13 GB more.
    assert_within(result, sent=3 * whole(weights), peak=56 * block(x) + 5 * whole(LAYER))


def test_the_same_layers_without_a_checkpoint_are_recomputed_or_else_refused():
    # Four arrays saved for each layer are 26 GB a device, however they are split.
    result, weights, x = plan_stacked_gradient(busy_layer, memory=10 * GB)
    assert_within(result, sent=3 * whole(weights), peak=56 * block(x) + 5 * whole(LAYER))
    with pytest.raises(meshcut.DoesNotFit, match="saved for the backward pass"):
        plan_stacked_gradient(busy_layer, memory=10 * GB, as_written=True)


def test_arrays_made_from_nothing_are_split_though_nothing_is_annotated():
    a = array(1 << 18, 1 << 18)

    def function(scale):
        distances = scale * (lax.broadcasted_iota(a.dtype, a.shape, 0) - lax.broadcasted_iota(a.dtype, a.shape, 1))
        return jax.nn.softmax(distances).max(axis=1).sum()

    assert_within(plan(function, (array(), WHOLE), out=WHOLE), sent=0, peak=3 * block(a))


def test_inputs_larger_than_all_the_devices_together_are_refused():
    with pytest.raises(meshcut.DoesNotFit):
        plan(jnp.sum, (array(1 << 22, 1 << 20), None), out=WHOLE, memory=32 * GB)


def test_a_result_that_must_be_whole_and_is_too_large_is_refused():
    with pytest.raises(meshcut.DoesNotFit):
        plan(jnp.tanh, (ACTIVATION, ROWS), out=WHOLE, memory=32 * GB)


def test_the_cap_is_held_to_the_byte():
    a = array(65536, 65536)
    needed = plan(jnp.tanh, (a, ROWS), out=ROWS).peak_bytes
    assert plan(jnp.tanh, (a, ROWS), out=ROWS, memory=needed).peak_bytes == needed
    with pytest.raises(meshcut.DoesNotFit):
        plan(jnp.tanh, (a, ROWS), out=ROWS, memory=needed - 1)


# Partial sums (xla#13307)


def test_a_sum_that_ends_split_is_reduce_scattered():
    x, gradient = array(1 << 22, 4096), array(4096, 4096)
    result = plan(lambda x, y: x.T @ y, (x, ROWS), (x, ROWS), out=P("x", "y"))
    assert_within(result, sent=whole(gradient), peak=3 * block(x) + 2 * whole(gradient))


def test_partial_sums_are_added_before_they_are_reduced():
    x, gradient = array(1 << 22, 4096), array(4096, 4096)
    result = plan(lambda a, b, c: 2 * (a.T @ b) - (b.T @ c).T + c.T @ a, *[(x, ROWS)] * 3, out=ROWS)
    assert_within(result, sent=whole(gradient), peak=6 * block(x) + 4 * whole(gradient))


def test_accumulated_gradients_are_reduced_once_and_not_for_each_microbatch():
    xs, w = array(16, 1 << 20, 4096), array(4096, 4096)

    def function(w, xs):
        gradient = jax.grad(lambda w, x: jnp.sin(x @ w).sum())
        return lax.scan(lambda total, x: (total + gradient(w, x), None), jnp.zeros_like(w), xs)[0]

    result = plan(function, (w, WHOLE), (xs, COLUMNS), out=ROWS)
    assert_within(result, sent=whole(w), peak=(1 + 4 / 16) * block(xs) + 4 * whole(w))


def test_optimizer_state_left_open_is_split_at_no_cost_in_traffic():
    x, w = array(1 << 21, 8192), array(8192, 8192)
    adam = optax.adam(1e-3)

    def function(w, state, x):
        updates, state = adam.update(jax.grad(lambda w: jnp.sin(x @ w).sum())(w), state)
        return w + updates, state

    result = plan(function, (w, WHOLE), (jax.eval_shape(adam.init, w), None), (x, ROWS), out=(WHOLE, None))
    # Reduce-scatter, update, gather. Whole moments, coming in and going out, would be four more copies of w.
    assert_within(result, sent=2 * whole(w), peak=3 * block(x) + 4 * whole(w))


# Holes in other systems' lists of patterns


def test_a_reshard_that_xla_does_by_replicating():  # jax#21562, xla#15207
    a = array(2048, 2048, 2048)
    result = plan(jnp.negative, (a, P("y", None, "x")), out=P(None, ALL))
    assert_within(result, sent=block(a), peak=4 * block(a))


def test_a_batch_of_ffts_sends_nothing():  # jax#15680
    a = array(4096, 1024, 1024, dtype=jnp.complex64)
    # The operand, the result, the array between the two axes and its transpose, and the kernel's own copy.
    assert_within(plan(jnp.fft.fft2, (a, ROWS), out=ROWS), sent=0, peak=5 * block(a))


def test_an_fft_along_the_split_dimension_goes_there_and_back():
    a = array(65536, 65536, dtype=jnp.complex64)
    assert_within(plan(jnp.fft.fft, (a, COLUMNS), out=COLUMNS), sent=2 * block(a), peak=5 * block(a))


def test_a_batch_of_top_ks_sends_nothing():  # jax#19271
    a = array(65536, 65536)
    assert_within(plan(lambda a: lax.top_k(a, 8)[0], (a, ROWS), out=ROWS), sent=0, peak=3 * block(a))


def test_top_k_along_the_split_dimension_sends_only_candidates():
    a, candidates = array(16, 1 << 28), array(2, 16, 8 * DEVICES)  # values and indices
    result = plan(lambda a: lax.top_k(a, 8)[1], (a, COLUMNS), out=WHOLE)
    assert_within(result, sent=whole(candidates), peak=4 * block(a))


def convolve(images, kernel, groups=1):
    dimensions = ("NHWC", "HWIO", "NHWC")
    return lax.conv_general_dilated(images, kernel, (1, 1), "SAME", None, None, dimensions, groups)


def test_a_batch_of_grouped_convolutions_sends_nothing():  # jax#13081, xla#47945
    images, kernel = array(4096, 128, 128, 128), array(3, 3, 16, 128)
    result = plan(lambda a, k: convolve(a, k, groups=8), (images, ROWS), (kernel, WHOLE), out=ROWS)
    assert_within(result, sent=0, peak=4 * block(images))


def test_a_convolution_over_a_split_image_sends_only_halos():
    image, kernel = array(1, 32768, 8192, 32), array(3, 3, 32, 32)
    result = plan(convolve, (image, COLUMNS), (kernel, WHOLE), out=COLUMNS)
    assert_within(result, sent=2 * whole(array(8192, 32)), peak=4 * block(image))


def test_a_cumulative_sum_along_the_split_dimension_sends_only_totals():
    a = array(1 << 25, 256)
    result = plan(lambda a: jnp.cumsum(a, axis=0), (a, ROWS), out=ROWS)
    assert_within(result, sent=whole(array(DEVICES, 256)), peak=4 * block(a))


def test_indexing_a_split_dimension_sends_one_row():
    a, row = array(1 << 20, 8192), array(8192)
    result = plan(lambda a, index: a[index], (a, ROWS), (array(dtype=jnp.int32), WHOLE), out=WHOLE)
    assert_within(result, sent=2 * whole(row), peak=block(a))


def test_updating_a_slice_of_a_split_dimension_sends_nothing():  # jax#23052
    cache, update = array(1 << 20, 8192), array(16, 8192)

    def function(cache, update, position):
        return lax.dynamic_update_slice_in_dim(cache, update, position, axis=0)

    result = plan(function, (cache, ROWS), (update, WHOLE), (array(dtype=jnp.int32), WHOLE), out=ROWS)
    assert_within(result, sent=0, peak=2 * block(cache))


def test_a_shuffle_does_not_gather_the_rows():  # jax#20381
    a, order = array(1 << 18, 1 << 15), array(1 << 18, dtype=jnp.int32)
    result = plan(lambda a, order: a[order], (a, ROWS), (order, WHOLE), out=ROWS)
    # Split the columns instead, shuffle in place, and go back.
    assert_within(result, sent=2 * block(a), peak=5 * block(a))


def test_random_numbers_are_made_where_they_are_used():  # jax#15895, jax#14559
    a, key = array(65536, 131072), jax.eval_shape(jax.random.key, 0)
    result = plan(lambda a, key: a * jax.random.bernoulli(key, 0.9, a.shape), (a, P("x", "y")), (key, WHOLE), out=None)
    # The operand, the result, and a 64-bit counter and its hash for each element.
    assert_within(result, sent=0, peak=6 * block(a))


def test_reshaping_into_microbatches_sends_nothing():  # xla#13306
    a = array(8192, 1 << 20)

    def function(a):
        return lax.map(lambda microbatch: jnp.sin(microbatch).sum(), a.reshape(-1, 8, a.shape[1]).swapaxes(0, 1))

    assert_within(plan(function, (a, ROWS), out=WHOLE), sent=0, peak=3 * block(a))


def test_a_reshape_uses_the_parts_of_an_axis_separately():
    a = array(4096, 1 << 21)

    def function(a):
        return jax.nn.softmax(a.reshape(16, 256, -1)).reshape(a.shape)

    assert_within(plan(function, (a, ROWS), out=ROWS), sent=0, peak=3 * block(a))


def test_joining_along_the_split_dimension_moves_each_element_at_most_once():  # jax#24576
    a = array(1 << 19, 8192)
    result = plan(lambda a, b: jnp.concatenate([a, b]), (a, ROWS), (a, ROWS), out=ROWS)
    assert_within(result, sent=2 * block(a), peak=8 * block(a))


def test_a_shift_sends_one_row_to_the_neighbour():
    a, row = array(1 << 20, 8192), array(8192)
    assert_within(plan(lambda a: a - jnp.roll(a, 1, axis=0), (a, ROWS), out=ROWS), sent=whole(row), peak=4 * block(a))


def test_the_gradient_of_a_shift_sends_nothing_to_devices_that_hold_only_padding():
    a, row = array(8192, 1 << 20), array(1 << 20)
    function = jax.grad(lambda a: jnp.sum(a * jnp.concatenate([jnp.zeros_like(a[:1]), a[:-1]])))
    # One row going forward and one going back. The gradient of the row of zeros lives on the first device alone.
    assert_within(plan(function, (a, ROWS), out=ROWS), sent=2 * whole(row), peak=6 * block(a))


def test_sizes_that_do_not_divide_are_split_all_the_same():  # jax#27808, jax#26946, pytorch#162692
    a = array(1_000_003, 8191)
    result = plan(lambda a: a - a.mean(axis=0), (a, ROWS), out=ROWS)
    assert_within(result, sent=2 * whole(array(8191)), peak=3 * block(a))


def test_prime_axes_exchange_one_block():
    a, mesh = array(65536, 65536), {"x": 73, "y": 7}
    result = plan(jnp.transpose, (a, ROWS), out=ROWS, mesh=mesh)
    assert_within(result, sent=block(a), peak=5 * block(a))


# Layers that researchers write


def test_a_loss_over_a_split_vocabulary_sends_only_its_statistics():
    logits, labels = array(32768, 262144), array(32768, dtype=jnp.int32)
    function = jax.grad(lambda *pair: optax.softmax_cross_entropy_with_integer_labels(*pair).mean())
    result = plan(function, (logits, COLUMNS), (labels, WHOLE), out=COLUMNS)
    # All-reduces of the maximum and of the sum.
    assert_within(result, sent=2 * 2 * whole(labels), peak=5 * block(logits))


def test_a_lookup_in_a_huge_table_sends_the_rows_and_not_the_table():
    table, ids, rows = array(1 << 27, 128), array(16384, dtype=jnp.int32), array(16384, 128)
    result = plan(lambda table, ids: table[ids], (table, ROWS), (ids, ROWS), out=ROWS)
    # Gather the ids, look up what is here, and reduce-scatter.
    assert_within(result, sent=whole(ids) + whole(rows), peak=block(table) + 3 * whole(rows))


def test_tokens_go_to_their_experts_and_the_experts_stay():
    tokens, experts = array(512, 512, 8, 4096), array(512, 4096, 16384)

    def function(tokens, experts):
        hidden = jax.nn.gelu(jnp.einsum("gecd,edf->gecf", tokens, experts))
        return jnp.einsum("gecf,edf->gecd", hidden, experts)

    result = plan(function, (tokens, ROWS), (experts, ROWS), out=ROWS)
    # An all-to-all each way. The hidden units are four blocks of tokens, before and after the activation.
    assert_within(result, sent=2 * block(tokens), peak=2 * block(experts) + 12 * block(tokens))


def test_attention_over_a_split_sequence_trades_it_for_the_heads():
    q, scores = array(8, 8192, 64, 128), array(8, 64, 8192, 8192)
    result = plan(jax.nn.dot_product_attention, *[(q, P("y", "x"))] * 3, out=P("y", "x"))
    # Four all-to-alls, where gathering the keys and values sends 32 times as much.
    assert_within(result, sent=4 * block(q), peak=3 * block(scores) + 10 * block(q))


def test_a_batch_of_factorisations_moves_to_the_batch_dimension():
    a = array(512, 4096, 4096)
    assert_within(plan(jnp.linalg.cholesky, (a, COLUMNS), out=None), sent=block(a), peak=5 * block(a))


def test_only_the_branch_that_needs_a_reshard_pays_for_it():
    a, flag = array(65536, 65536), array(dtype=bool)
    result = plan(lambda flag, a: lax.cond(flag, jnp.transpose, jnp.sin, a), (flag, WHOLE), (a, ROWS), out=ROWS)
    assert_within(result, sent=block(a), peak=5 * block(a))


def test_a_contrastive_loss_splits_its_matrix_of_pairs_both_ways():
    x, pairs = array(1 << 19, 512), array(1 << 19, 1 << 19)

    def loss(images, texts):
        logits = images @ texts.T
        return jnp.mean(jax.nn.logsumexp(logits, axis=1) - jnp.diagonal(logits))

    result = plan(loss, (x, ROWS), (x, ROWS), out=WHOLE, memory=32 * GB)
    # A 32 x 16 grid of devices, each with a 32nd of the images and a 16th of the texts. The diagonal is all-reduced.
    sent = whole(x) / 32 + whole(x) / 16 + 2 * whole(array(1 << 19))
    assert_within(result, sent=sent, peak=3 * block(pairs))


def test_per_example_gradients_are_clipped_where_they_are_made():
    x, w = array(8192, 2048), array(2048, 2048)

    def function(w, xs):
        grads = jax.vmap(jax.grad(lambda w, x: jnp.sin(x @ w).sum()), (None, 0))(w, xs)
        return jnp.sum(grads / jnp.maximum(jnp.linalg.norm(grads, axis=(1, 2), keepdims=True), 1), axis=0)

    result = plan(function, (w, WHOLE), (x, ROWS), out=ROWS)
    assert_within(result, sent=whole(w), peak=3 * block(array(8192, 2048, 2048)))


def test_decoding_leaves_the_cache_where_it_is():
    cache, query = array(64, 1 << 17, 64, 128), array(64, 64, 128)

    def decode(cache, query):
        def next_token(position, carry):
            cache, query = carry
            weights = jax.nn.softmax(jnp.einsum("bhd,bthd->bht", query, cache))
            query = jnp.einsum("bht,bthd->bhd", weights, cache)
            return cache.at[:, position].set(query), query

        return lax.fori_loop(0, 256, next_token, (cache, query))[1]

    result = plan(decode, (cache, P("x", None, "y")), (query, P("x", "y")), out=P("x", "y"))
    # The cache that came in, the one being written, and a transposed copy for the matmuls.
    assert_within(result, sent=0, peak=3.1 * block(cache))


def test_a_stack_that_is_split_along_its_layers_is_not_gathered_whole():
    x, weights = array(1 << 22, 4096), array(64, 4096, 4096)
    result = plan(through_layers, (x, ROWS), (weights, P("x", "y")), out=ROWS, memory=GB)
    # One all-to-all, so that every device has a piece of every layer, and then a gather for each.
    assert_within(result, sent=whole(weights) + block(weights), peak=GB)


def test_batch_norm_sends_only_its_statistics():
    images, statistic = array(4096, 64, 64, 256), array(256)
    function = jax.grad(lambda a: jnp.sin(jax.nn.standardize(a, axis=(0, 1, 2))).sum())
    assert_within(plan(function, (images, ROWS), out=ROWS), sent=2 * 4 * whole(statistic), peak=5 * block(images))


def test_a_histogram_is_counted_locally_and_then_added_up():
    ids, counts = array(1 << 30, dtype=jnp.int32), array(1 << 20, dtype=jnp.int32)
    result = plan(lambda ids: jnp.bincount(ids, length=1 << 20), (ids, ROWS), out=ROWS)
    assert_within(result, sent=whole(counts), peak=4 * block(ids) + 3 * whole(counts))


def test_a_batch_smaller_than_its_axis_still_uses_every_device():
    x, w = array(2, 1 << 22, 1024), array(1024, 8192)
    hidden = array(2, 1 << 22, 8192)

    def function(x, w):
        return jnp.tanh(x @ w).max(axis=-1)

    result = plan(function, (x, P("x", "y")), (w, WHOLE), out=None, memory=4 * GB)
    # Only 16 devices hold any of x. They deal it out, and the hidden units take a block each and not 17 GB.
    assert_within(result, sent=whole(x) / 16, peak=whole(x) / 16 + 2 * block(hidden) + 3 * block(x))


def test_a_linear_recurrence_along_the_split_dimension_does_not_gather_it():
    a = array(1 << 22, 4096)

    def function(decay, drive):
        return lax.associative_scan(lambda p, q: (p[0] * q[0], q[0] * p[1] + q[1]), (decay, drive))[1]

    # At worst, both operands trade time for features and the result goes back.
    assert_within(plan(function, (a, ROWS), (a, ROWS), out=ROWS), sent=3 * block(a), peak=10 * block(a))


def test_the_argmax_of_a_split_dimension_sends_only_candidates():
    a, candidates = array(65536, 1 << 17), array(2, 65536)  # values and indices
    result = plan(lambda a: a.argmax(axis=1), (a, COLUMNS), out=WHOLE)
    assert_within(result, sent=2 * whole(candidates), peak=3 * block(a))


def test_a_triangular_mask_is_made_a_block_at_a_time():
    a = array(1 << 18, 1 << 18)
    assert_within(plan(jnp.tril, (a, P("x", "y")), out=P("x", "y")), sent=0, peak=2 * block(a))


def test_upsampling_a_split_image_sends_nothing():
    image = array(1 << 16, 1 << 16)
    result = plan(lambda a: a.repeat(2, axis=0).repeat(2, axis=1), (image, P("x", "y")), out=P("x", "y"))
    assert_within(result, sent=0, peak=7 * block(image))


def test_the_gradient_of_pooling_a_split_image_sends_only_halos():
    image, row = array(1 << 18, 1 << 15), array(1 << 15)
    function = jax.grad(lambda a: jnp.sin(lax.reduce_window(a, -jnp.inf, lax.max, (3, 3), (2, 2), "SAME")).sum())
    assert_within(plan(function, (image, ROWS), out=ROWS), sent=4 * whole(row), peak=6 * block(image))
