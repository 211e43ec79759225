"""Each test spoils a correct program in one way, and the verifier must say how."""

from dataclasses import replace

import jax
import jax.numpy as jnp
import pytest
from jax import lax
from jax.sharding import PartitionSpec as P

from meshcut.ir import Source, constrain
from meshcut.sharding import Mesh, ReduceOp, Sharding, Transfer, Window
from meshcut.spmd import Array, Compute, Control, MakePartial, Reshard
from meshcut.spmd.verifier import InvalidProgram, verify
from tests.support.partitioned import planned_program, problem_of

MESH = {"x": 2, "y": 4}
X, *Y = Mesh.of(MESH).sub_axes
SQUARE = jax.ShapeDtypeStruct((4096, 4096), jnp.float32)


def program_of(function, *shardings, out=None):
    return planned_program(problem_of(function, [SQUARE] * len(shardings), MESH, shardings, out and [out]))


def first(program, kind, name=None):
    return next(each for each in program.main.walk() if isinstance(each, kind) and (not name or each.op.name == name))


def assert_refused(program, reason):
    with pytest.raises(InvalidProgram, match=reason):
        verify(program)


def reshard(old, new):
    return Reshard([old], [new], [Source()])


@pytest.fixture
def summed():
    """A partial sum, its all-reduce, and a use that is not linear."""
    return program_of(lambda x: jnp.tanh(x.sum()), P(("x", "y")))


def test_a_dropped_all_reduce(summed):
    all_reduce = first(summed, Reshard)
    first(summed, Compute, "tanh").operands = all_reduce.operands
    summed.main.instructions.remove(all_reduce)
    assert_refused(summed, r"test_verifier.py:\d+: a partial array is used where it is not linear")


def test_a_sum_that_claims_to_be_complete(summed):
    first(summed, Compute, "reduce_sum").results[0].sharding = Sharding((), (X,))
    assert_refused(summed, "not partial as its rule")


def test_the_wrong_reduce_op(summed):
    total = first(summed, Compute, "reduce_sum").results[0]
    total.sharding = replace(total.sharding, reduce_op=ReduceOp.MAX)
    assert_refused(summed, "not partial as its rule")


def test_a_partial_result(summed):
    summed.main.results = first(summed, Reshard).operands
    assert_refused(summed, "left partial")


def test_parts_in_another_order(summed):
    summed.main.params[0].sharding = Sharding(((*Y, X), ()))
    assert_refused(summed, "not split as its rule")


@pytest.mark.parametrize("sub_axes", [(X, X), (X._replace(stride=8),)])
def test_a_repeated_or_foreign_part(summed, sub_axes):
    summed.main.params[0].sharding = Sharding((sub_axes, ()))
    assert_refused(summed, "unknown or used twice")


def test_a_use_before_its_definition(summed):
    summed.main.instructions.reverse()
    assert_refused(summed, "before it is defined")


def test_a_second_definition(summed):
    summed.main.instructions.append(summed.main.instructions[-1])
    assert_refused(summed, "defined twice")


def test_a_transfer_that_invents_terms(summed):
    (result,) = summed.main.results
    summed.main.instructions.append(reshard(result, Array(result.value, Sharding((), (X,)))))
    assert_refused(summed, "makes terms that its source lacks")


def test_a_make_partial_that_forgets_terms(summed):
    (total,) = first(summed, Reshard).operands
    summed.main.instructions.append(MakePartial([total], [Array(total.value, Sharding((), (X,)))], Source()))
    assert_refused(summed, "drops terms")


def test_communication_that_the_rule_did_not_declare(summed):
    first(summed, Compute).transfers.append((Transfer((), Sharding((), (X,)), Sharding(())), jnp.float32))
    assert_refused(summed, "communicates without saying so")


def test_a_halo_with_too_few_windows():
    program = program_of(lambda x: x[1:], P(("x", "y")), out=P(("x", "y")))
    (halo, dtype), *_ = (instruction := first(program, Compute)).transfers
    instruction.transfers[0] = replace(halo, windows=(Window((0,), 8), None)), dtype
    assert_refused(program, "a block has no window")


def test_a_route_through_full_replication():
    program = program_of(lambda x: x, P("y"), out=P(None, "y"))
    (old,), (new,) = program.main.params, program.main.results
    whole = Array(old.value, Sharding.replicated(2))
    program.main.instructions = [reshard(old, whole), reshard(whole, new)]
    assert_refused(program, "larger than both of its ends")


def test_a_user_may_ask_for_replication_on_the_way():
    program = program_of(lambda x: constrain(x, P()), P("y"), out=P(None, "y"))
    assert Sharding.replicated(2) in [each.results[0].sharding for each in program.main.instructions]
    verify(program)


def test_a_loop_test_that_each_device_answers_for_itself():
    program = program_of(lambda x: lax.while_loop(lambda x: (x > 1).any(), lambda x: x / 2, x), P("y"))
    test = first(program, Control).bodies[0]
    test.results = test.instructions.pop().operands
    assert_refused(program, "could disagree")


def test_a_branch_that_each_device_chooses_for_itself():
    program = program_of(lambda x: lax.cond(x.sum() > 0, jnp.sin, jnp.cos, x), P("y"))
    branch, instructions = first(program, Control), program.main.instructions
    index = Array(branch.operands[0].value, Sharding((), (X,)))
    instructions.insert(instructions.index(branch), MakePartial(branch.operands[:1], [index], Source()))
    branch.operands[0] = index
    assert_refused(program, "could disagree")


def test_a_carry_that_changes_its_sharding():
    program = program_of(lambda x: lax.fori_loop(0, 3, lambda _, x: jnp.sin(x), x), P("y"))
    body = first(program, Control).bodies[0]
    moved = Array(body.results[-1].value, Sharding.replicated(2))
    body.instructions.append(reshard(body.results[-1], moved))
    body.results[-1] = moved
    assert_refused(program, "changes as it crosses control flow")


def test_a_rule_that_sends_the_terms_of_a_sum_in_16_bits():
    program = program_of(jnp.cumsum, P(("x", "y")))
    all_reduce = Transfer((), Sharding((), (X,)), Sharding(()))
    first(program, Compute, "cumsum").transfers.append((all_reduce, jnp.dtype(jnp.bfloat16)))
    assert_refused(program, "a partial sum is narrower than float32")
