"""The fingerprint sees every change to a program, ignores where it was written, and is the same in every process."""

import copy
import dataclasses
import enum
import os
import subprocess
import sys
from functools import cache, partial
from unittest import mock

import jax
import jax.numpy as jnp
import numpy as np
import pytest
from jax import lax
from jax.experimental import pallas as pl
from jax.experimental.pallas import tpu as pltpu
from jax.extend.core import ClosedJaxpr, Jaxpr, Literal, Primitive
from jax.interpreters import mlir
from jax.sharding import PartitionSpec as P

import meshcut
from meshcut.frontend.trace import trace_function
from meshcut.ir import ArrayType, Op, Phase, Value
from meshcut.ir.fingerprint import describe, fingerprint, operation_key, signature
from meshcut.rules import registry

X = np.ones((8, 8), np.float32)


def traced(function, *arguments):
    return trace_function(function, arguments or [X], {"data": 2}, None, None)


def with_kernel(kernel, index_map=lambda i: (i, 0), **options):
    blocks = {"in_specs": [pl.BlockSpec((4, 8), index_map)], "out_specs": pl.BlockSpec((4, 4), lambda i: (i, 0))}
    return pl.pallas_call(kernel, jax.ShapeDtypeStruct((8, 4), np.float32), grid=(2,), **blocks, **options)


def copying(columns, x, out):
    out[...] = x[:, columns]


def kernels(x):
    def kernel(table, x, out, total):
        total[...] = jax.nn.relu(x[0:8:2, pl.ds(table[0], 4)])
        pl.when(pl.program_id(0) == 0)(lambda: out.__setitem__(..., jnp.zeros_like(out)))
        out[...] += lax.fori_loop(0, 2, lambda _, y: y @ y, total[...]) * 0.5

    grid = pltpu.PrefetchScalarGridSpec(
        num_scalar_prefetch=1,
        grid=(2,),
        in_specs=[pl.BlockSpec((8, 8), lambda i, table: (table[i] // 2, 0))],
        out_specs=pl.BlockSpec((None, 4, 4), lambda i, table: (i, 0, 0)),
        scratch_shapes=[pltpu.VMEM((4, 4), np.float32)],
    )
    options = {"compiler_params": pltpu.CompilerParams(("arbitrary",)), "cost_estimate": pl.CostEstimate(1, 2, 3)}
    call = pl.pallas_call(kernel, jax.ShapeDtypeStruct((2, 4, 4), np.float32), grid_spec=grid, **options)
    return call(jnp.arange(2), x), with_kernel(partial(copying, slice(0, 8, 2)), interpret=True)(x)


def primitives(x):
    image, ids = x[None, None], x[0].astype(np.int32)
    keys = jax.random.split(jax.random.key(0))
    return (
        jnp.dot(x, x, precision="highest", preferred_element_type=np.float32),
        lax.dot(x, x, precision=lax.DotAlgorithmPreset.F32_F32_F32),
        lax.conv_general_dilated(image, image[..., :3, :3], (2, 1), "SAME", rhs_dilation=(1, 2)),
        lax.reduce_window(x, 1.0, lambda a, b: a * b + 1, (2, 2), (1, 2), "VALID"),
        lax.reduce(x, 0.0, lambda a, b: lax.max(a, b) + 0.0, (0,)),
        jax.grad(lambda y: lax.reduce_window(y, -np.inf, lax.max, (2, 2), (2, 2), "VALID").sum())(x),
        x.at[ids].get(mode="fill", fill_value=0.0),
        x.at[ids].add(x, unique_indices=True),
        lax.pad(x[1:7:2, ::-1].T, 0.0, [(1, 0, 1), (0, 2, 0)]),
        lax.dynamic_slice(x, (ids[0], 1), (2, 2)),
        lax.exp(x, accuracy=lax.Tolerance(1e-3, 1e-3, 1)) ** 3,
        lax.reduce_precision(lax.round(x), 5, 10),
        (jnp.sort(x), lax.top_k(x, 2), jnp.argmax(x, 0), jnp.cumsum(x, 1), jnp.fft.rfft(x)),
        (jnp.linalg.cholesky(x), jnp.linalg.qr(x), lax.linalg.triangular_solve(x, x)),
        (jax.random.normal(keys[0], (4,)), jax.random.bits(jax.random.key(1, impl="rbg"), (4,))),
        lax.scan(lambda total, row: (total + row, total), x[0], x, reverse=True),
        lax.while_loop(lambda y: y.sum() < 9, lambda y: lax.cond(y[0] > 0, jnp.sin, jnp.cos, y), x[0]),
        meshcut.constrain(x + np.arange(8, dtype=np.float32), P("data")),
    )


@cache
def corpus():
    return traced(lambda x: (primitives(x), kernels(x)))


def changed(value):
    """Yields copies of an object that differ from it in one place each, with a path to that place."""

    def each_of(parts, rebuild):
        for name, part in parts:
            for path, other in changed(part):
                yield f"{name}.{path}", rebuild(name, other)

    def with_item(items, position, item):
        return [*items[:position], item, *items[position + 1 :]]

    def with_attribute(name, other):
        copied = object.__new__(type(value))
        for each in attributes:
            object.__setattr__(copied, each, other if each == name else getattr(value, each))
        return copied

    if isinstance(value, enum.Enum):
        yield from ((each.name, each) for each in [each for each in type(value) if each is not value][:1])
    elif value is None or isinstance(value, bool):
        yield "flipped", not value
    elif isinstance(value, np.ndarray | np.generic | float):
        bits = np.array(value, getattr(value, "dtype", None))
        for bit, mask in ((0, 1), (-1, 128)) if bits.size else ():  # The last bit of the first, and the last's sign.
            flipped = bits.copy()
            flipped.reshape(-1).view(np.uint8)[bit] ^= mask
            yield f"bit {bit}", flipped.item() if type(value) is float else flipped
    elif isinstance(value, int | str):
        yield "longer", value + (1 if isinstance(value, int) else "x")
    elif isinstance(value, np.dtype):
        yield "dtype", np.dtype(np.int16)
    elif isinstance(value, tuple) and hasattr(value, "_fields"):
        yield from each_of(value._asdict().items(), lambda name, other: value._replace(**{name: other}))
    elif type(value) in (tuple, list):
        yield "longer", (*value, 0)
        yield from each_of(enumerate(value), lambda position, other: type(value)(with_item(value, position, other)))
    elif type(value) is dict:
        yield from each_of(value.items(), lambda name, other: value | {name: other})
    elif isinstance(value, Jaxpr):
        for position, equation in enumerate(value.eqns):
            for path, other in changed_equation(equation):
                yield f"{equation.primitive}.{path}", value.replace(eqns=with_item(value.eqns, position, other))
    elif isinstance(value, ClosedJaxpr):
        yield from each_of([("jaxpr", value.jaxpr)], lambda _, other: ClosedJaxpr(other, value.consts))
    elif isinstance(value, jax.core.ShapedArray):
        yield "shape", jax.core.ShapedArray((*value.shape, 1), value.dtype)
    elif isinstance(value, jax.tree_util.PyTreeDef):
        if data := value.node_data():
            build = partial(value.from_node_data_and_children, jax.tree_util.default_registry)
            if data[0] not in (tuple, list, dict, type(None)):
                yield from each_of([("data", data[1])], lambda _, other: build((data[0], other), value.children()))
            children = value.children()
            yield from each_of(enumerate(children), lambda at, other: build(data, with_item(children, at, other)))
    elif type(value).__name__ in ("DebugInfo", "NameAndSrcInfo"):
        return
    elif dataclasses.is_dataclass(value) or type(value).__name__ == "Tolerance":
        attributes = (
            [each.name for each in dataclasses.fields(value)] if dataclasses.is_dataclass(value) else vars(value)
        )
        yield from each_of([(name, getattr(value, name)) for name in attributes], with_attribute)
    else:
        yield "replaced", 0


def in_use(params):
    """Leaves out the callbacks that JAX has already turned into jaxprs, or needs only for derivatives."""
    return {key: each for key, each in params.items() if key not in ("jvp_jaxpr_fun", "computation")}


def changed_equation(equation):
    yield "primitive", equation.replace(primitive=lax.erf_p)
    for path, params in changed(in_use(equation.params)):
        yield path, equation.replace(params=equation.params | params)
    for position, atom in enumerate(equation.invars):
        if isinstance(atom, Literal):
            for path, other in changed(np.asarray(atom.val, atom.aval.dtype)):
                invars = [*equation.invars[:position], Literal(other, atom.aval), *equation.invars[position + 1 :]]
                yield f"literal.{path}", equation.replace(invars=invars)
    with jax.threefry_partitionable(False):
        context = type(equation.ctx)()
    yield "context", equation.replace(ctx=context)


def changed_operation(op):
    yield "context", dataclasses.replace(op, context=(("jax_threefry_partitionable", False),))
    if op.primitive:
        yield "primitive", dataclasses.replace(op, primitive=Primitive(op.name))
        yield from (
            (path, dataclasses.replace(op, params=op.params | params)) for path, params in changed(in_use(op.params))
        )
    for name in {field.name for field in dataclasses.fields(op)} - {field.name for field in dataclasses.fields(Op)}:
        yield from ((f"{name}.{path}", dataclasses.replace(op, **{name: x})) for path, x in changed(getattr(op, name)))


def test_each_parameter_of_each_operation_changes_its_keys():
    tried = []
    for op in {operation_key(op): op for op in corpus().graph.walk()}.values():
        before = fingerprint(op), signature(op)
        for path, other in changed_operation(op):
            tried.append(f"{op.name}.{path}")
            assert fingerprint(other) != before[0] and signature(other) != before[1], tried[-1]
    for part in (
        "index_map_jaxpr",
        "block_shape",
        "tree.0.data.0.1.data.2",
        "literal.bit",
        "dimension_semantics",
        "fill_value",
    ):
        assert any(part in path for path in tried), part
    assert len(tried) > 800


def test_each_constant_type_phase_and_edge_changes_the_fingerprint_of_a_graph():
    graph = traced(primitives).graph
    seen = {fingerprint(graph)}

    def assert_seen(owner, name, other):
        original = getattr(owner, name)
        setattr(owner, name, other)
        assert fingerprint(graph) not in seen, (op.name, name)
        setattr(owner, name, original)

    for op in list(graph.walk())[::3]:
        other_phase = Phase.FORWARD if op.source.is_backward else Phase.BACKWARD
        assert_seen(op, "source", op.source.in_phase(other_phase))
        assert_seen(op.results[0], "type", op.results[0].type.stacked(1))
        if len({id(each) for each in op.operands if each.constant is None}) == len(op.operands) > 1:
            assert_seen(op, "operands", op.operands[::-1])
        for operand in op.operands:
            for _, other in changed(operand.constant) if isinstance(operand.constant, np.ndarray) else ():
                assert_seen(operand, "constant", other)


def test_the_order_of_strided_and_broadcast_constants_is_that_of_their_elements():
    table = np.arange(64.0).reshape(8, 8)
    assert describe(table.T) == describe(table.T.copy()) != describe(table)
    assert describe(np.broadcast_to(table[0], (8, 8))) == describe(np.tile(table[0], (8, 1)))


def test_what_python_calls_equal_is_told_apart():
    values = [0, False, 0.0, -0.0, 1, True, np.float32(1), np.int32(1), "1", (1,), np.nan, -np.nan, None, (), 2**64]
    assert len(set(map(describe, values))) == len({fingerprint(each) for each in values}) == len(values)
    assert describe(float("nan")) == describe(float("nan"))


@pytest.mark.parametrize(
    "make, one, other",
    [
        (lambda columns: with_kernel(partial(copying, columns)), slice(0, 4), slice(0, 8, 2)),
        (lambda index_map: with_kernel(partial(copying, slice(4)), index_map), lambda i: (i, 0), lambda i: (0, 0)),
        (lambda mark: lambda x: jnp.where(x > 0, np.float32(mark), x), float("nan"), float("-nan")),
        (lambda fill: lambda x: x.at[jnp.arange(9)].get(mode="fill", fill_value=fill), 0.0, -0.0),
    ],
    ids=["stride", "index map", "sign of a NaN", "sign of a zero"],
)
def test_programs_that_print_alike_have_other_fingerprints(make, one, other):
    first, again, second = (traced(make(each)).fingerprint for each in (one, copy.copy(one), other))
    assert first == again != second and first.is_exact


def test_all_that_jax_makes_is_described_exactly_and_alike_in_another_process():
    assert corpus().fingerprint.is_exact
    code = "import jax.experimental.sparse, tests.ir.test_fingerprint as t; print(t.corpus().fingerprint.digest)"
    environment = os.environ | {"PYTHONHASHSEED": "7", "JAX_PLATFORMS": "cpu"}
    printed = subprocess.run([sys.executable, "-c", code], env=environment, capture_output=True, text=True, check=True)
    assert printed.stdout.strip() == corpus().fingerprint.digest


def test_a_kernel_may_move_to_another_line_or_file():
    def defined_in(file, line):
        names = {}
        exec(compile("\n" * line + "def kernel(x, out): out[...] = x[:, :4]", file, "exec"), names)
        return traced(with_kernel(names["kernel"])).fingerprint

    assert defined_in("a.py", 1) == defined_in("b.py", 9)


def test_an_opaque_object_equals_only_itself_and_is_recognised_but_not_exactly():
    class Scale:
        def __init__(self, factor):
            self.factor = factor

    def scaling(factor):
        return lambda x: x * factor

    for make in (Scale, scaling):
        one, again, other = make(2), make(2), make(3)
        assert describe(one) == describe(one) != describe(again)
        assert fingerprint(one) == fingerprint(again) != fingerprint(other)
        assert not fingerprint(one).is_exact and not fingerprint(fingerprint(one)).is_exact


def test_two_primitives_with_one_name_are_different_operations():
    value = Value(ArrayType((), np.dtype(np.float32)))
    ops = [Op("sin", [value], [value], primitive=each) for each in (lax.sin_p, Primitive("sin"), Primitive("sin"))]
    assert len(set(map(operation_key, ops))) == 3
    assert [fingerprint(op).is_exact for op in ops] == [True, False, False]


WITH_OWN_PRIMITIVE = """
import jax, meshcut
from jax.extend.core import Primitive
from jax.interpreters import mlir

SETTINGS = {"defined": 1, "lowered": 1}

class Helper:
    def offset(self):
        return 1 + 0

def lower(context, x):
    return x * SETTINGS["lowered"] + Helper().offset()

scale_p = Primitive("scale")
scale_p.def_abstract_eval(lambda x: x)
mlir.register_lowering(scale_p, mlir.lower_fun(lambda x: x * FACTORS[0], multiple_results=False))
FACTORS = [1]
meshcut.rule(scale_p)(lambda op: meshcut.Rule.einsum(op, "...->...", lower=lower))
meshcut.rule("cos")(lambda op: meshcut.Rule.einsum(op, "...->...", lower=lambda context, x: x * 1.0))
"""


@pytest.mark.parametrize(
    "edit", [("= [1]", "= [2]"), ('"lowered": 1', '"lowered": 2'), ("1 + 0", "1 + 1"), ("x * 1.0", "x * 2.0")]
)
def test_an_edit_to_what_a_users_primitive_or_rule_computes_is_seen(edit):
    def fingerprint_with(source):
        with mock.patch.dict(registry.RULES):
            exec(source, names := {"__name__": "job"})
            return traced(lambda x: jnp.cos(names["scale_p"].bind(x))).fingerprint

    before = fingerprint_with(WITH_OWN_PRIMITIVE)
    assert before == fingerprint_with("\n" + WITH_OWN_PRIMITIVE) != fingerprint_with(WITH_OWN_PRIMITIVE.replace(*edit))


def test_an_edit_to_the_helper_of_a_callback_is_seen():
    def callback_with(factor):
        exec(f"def helper(x): return {factor} * x\ndef callback(x): return helper(x) or callback(x)", names := {})
        return fingerprint(names["callback"])

    assert callback_with(2) == callback_with(2) != callback_with(3)


@pytest.mark.parametrize(
    "source",
    [
        "C = [?]\ndef f(): return C[0]",
        "C = {0: ?}\ndef f(): return C[0]",
        "C = {?}\ndef f(): return max(C)",
        "C = range(?)\ndef f(): return len(C)",
        "C = [lambda: ?]\ndef f(): return C[0]()",
        "class C:\n k = property(lambda self: ?)\ndef f(): return C().k",
        "class C:\n k = ?\n def g(self): return self.k\ndef f(): return C().g()",
        "class C:\n h = staticmethod(lambda: ?)\n def g(self): return self.h()\ndef f(): return C().g()",
        "LOG, SEEN, MEMO = [], set(), {}\ndef f(): LOG.append(0); SEEN.add(0); MEMO[0] = 0; return ?",
        "MEMO = {}\ndef f(): MEMO[0] = 0; return ?",
        "class C:\n log = []\n def g(self): self.log.append(0)\nc = C()\ndef f(): c.g(); return ?",
    ],
)
def test_an_edit_to_what_a_function_reads_is_seen_and_what_it_notes_down_is_not(source):
    def fingerprint_with(number, calls=0):
        exec(source.replace("?", str(number)), names := {"__name__": __name__})
        for _ in range(calls):
            names["f"]()
        return fingerprint(names["f"])

    assert fingerprint_with(1) == fingerprint_with(1, calls=1) != fingerprint_with(2)


USES_OF_F = {
    "rule": "meshcut.rule('cos')(lambda op: meshcut.Rule.einsum(op, 'i->i', lower=lambda context, x: x * f()))",
    "rule when split": "meshcut.rule('cos')(lambda op: meshcut.Rule.einsum(op, 'i->i', lower=lambda context, x: "
    "x * f() if context.operand().num_shards(0) > 1 else x))",
    "lowering": "mlir.register_lowering(own_p, lambda c, x: mlir.lower_fun(lambda x: x * f(), False)(c, x))",
}


@pytest.mark.parametrize("use", USES_OF_F)
@pytest.mark.parametrize(
    "source",
    [
        "C, LOG = [?], []\ndef f(): LOG.append(0); return C[0]",
        "C, MEMO = {0: ?}, {}\ndef f(): MEMO[0] = C[0]; return MEMO[0]",
        "C, CALLS = {?}, {'f': 0}\ndef f(): CALLS['f'] += 1; return max(C)",
        "LOG = []\ndef note(log): log.append(0)\ndef f(): note(LOG); return ?",
        "TABLE = {}\ndef fill(): TABLE[len(TABLE)] = ?\ndef f(): fill(); return TABLE[0]",
    ],
)
def test_code_that_fills_containers_counts_by_what_it_computes(source, use):
    def fingerprint_with(number, calls=0):
        (own_p := Primitive("own")).def_abstract_eval(lambda x: x)
        names = {"__name__": "job", "meshcut": meshcut, "mlir": mlir, "own_p": own_p}
        with mock.patch.dict(registry.RULES):
            exec(f"{source.replace('?', str(number))}\n{USES_OF_F[use]}", names)
            for _ in range(calls):
                names["f"]()
            value = Value(ArrayType((8,), np.dtype(np.float32)))
            primitive = own_p if use == "lowering" else lax.cos_p
            return fingerprint(*registry.users_code_for(Op(primitive.name, [value], [value], primitive=primitive)))

    assert fingerprint_with(1) == fingerprint_with(1, calls=2) != fingerprint_with(2)


@pytest.mark.parametrize(
    "use",
    [
        "mlir.register_lowering(own_p, lambda c, x: mlir.lower_fun(lambda x: x * f(), False)(c, x), platform='cuda')",
        "params['callback'] = f; mlir.register_lowering(own_p, "
        "lambda c, x, callback: mlir.lower_fun(lambda x: x * callback(), False)(c, x))",
    ],
    ids=["only for a GPU", "through a parameter"],
)
@pytest.mark.parametrize(("table", "key"), [("{'scale': ?}", "scale"), ("[?]", 0)], ids=["dict", "list"])
def test_a_table_beside_a_log_counts_wherever_it_is_read(use, table, key):
    def fingerprint_with(number):
        (own_p := Primitive("own")).def_abstract_eval(lambda x, **_: x)
        names = {"__name__": "job", "meshcut": meshcut, "mlir": mlir, "own_p": own_p, "params": (params := {})}
        with mock.patch.dict(registry.RULES):
            source = f"C, LOG = {table}, []\ndef f(): LOG.append(0); return C[{key!r}]\n{use}"
            exec(source.replace("?", str(number)), names)
            value = Value(ArrayType((16,), np.dtype(np.float32)))
            primitive = own_p if "own_p" in use else lax.cos_p
            op = Op(primitive.name, [value], [value], params, primitive=primitive)
            return fingerprint(*registry.users_code_for(op))

    assert fingerprint_with(1) == fingerprint_with(1) != fingerprint_with(2)


def test_the_plans_hash_covers_a_table_that_a_rule_reads_only_in_many_shards():
    def hash_with(number):
        names = {"__name__": "job", "meshcut": meshcut}
        with mock.patch.dict(registry.RULES):
            use = USES_OF_F["rule when split"].replace("> 1", "> 8")
            exec(f"C, LOG = {{'scale': {number}}}, []\ndef f(): LOG.append(0); return C['scale']\n{use}", names)
            split = meshcut.jit(lambda x: lax.cos(x), {"d": 16}, P("d"), P("d"))
            return split.plan(jax.ShapeDtypeStruct((1 << 16,), np.float32)).plan_hash

    assert hash_with(2) == hash_with(2) != hash_with(3)


def test_what_jax_has_cached_on_a_type_is_no_part_of_it():
    aval = jax.core.ShapedArray((7, 11, 13), np.float32, weak_type=True)
    before = describe(aval)
    aval.strip_weak_type()
    assert describe(aval) == before
