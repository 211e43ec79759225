"""Runs a user's eager PyTorch code inside a JAX trace, on tensors that have no data.

    def double(array):
        with Replay(jax.random.key(0)) as replay:
            x = replay.tensor(array).requires_grad_()
            (x * x).sum().backward()
            return replay.read(x.grad)

interpreter.py gives each operator its meaning. This file adds what a whole step needs: the user's lines, the marks of a
backward pass, the barriers of checkpointing, random numbers, and the errors that eager PyTorch would raise as it ran.
"""

import re
import sys
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, ExitStack, contextmanager, nullcontext
from functools import cache, partial, reduce
from typing import Any, Self
from unittest import mock

import jax
import jax.numpy as jnp
import numpy as np
import torch
from jax.extend import source_info_util
from jax.extend.core import primitives
from torch.compiler import is_compiling

from meshcut.errors import BadInput
from meshcut.frontend.sources import BACKWARD_NAMES, RECOMPUTED_NAMES, model_frames
from meshcut.frontend.torch import private
from meshcut.frontend.torch.batches.batch_layout import FOR_ANY_BATCH, OTHER_LAYOUT, BatchLayout, all_equal
from meshcut.frontend.torch.operators.random import truncated_normal
from meshcut.frontend.torch.patching import replaced
from meshcut.frontend.torch.state.seeds import CudaGenerator, Seeds
from meshcut.frontend.torch.state.shared_memory import SharedMemory
from meshcut.frontend.torch.symbolic import conditionals, kernels, refusals, tensors, values
from meshcut.frontend.torch.symbolic.callers import is_called_by_autograd, is_compiling_for_caller, is_only_shown
from meshcut.frontend.torch.symbolic.dtypes import Array, array_of, to_torch
from meshcut.frontend.torch.symbolic.numbers import Number
from meshcut.frontend.torch.symbolic.recordings import Numbering
from meshcut.frontend.torch.symbolic.tensors import Contents, TracedTensor
from meshcut.frontend.torch.symbolic.values import Origin, Routine, Value
from meshcut.frontend.torch.symbolic.views import Geometry
from meshcut.frontend.torch.tracing import devices, unflattening
from meshcut.frontend.torch.tracing.guarded_functions import GuardedFunctions
from meshcut.frontend.torch.tracing.interpreter import Interpreter, computes
from meshcut.frontend.torch.tracing.loss_scaling import Scaling
from meshcut.frontend.torch.tracing.memo import Memo
from meshcut.frontend.torch.tracing.random_draws import Draws
from meshcut.frontend.torch.tracing.unwatched import unwatched


class Replay(Interpreter):
    """A context in which PyTorch's operators are recorded, so that `read` can compute any tensor in JAX.

    Its tensors may be used again in a later JAX trace or by another `Replay`, once those that are not known are bound.
    """

    def __init__(self, key: Any, namespaces: Sequence[dict[str, Any]] = ()) -> None:
        """`namespaces` are the globals of the user's code."""
        super().__init__(key)
        self._namespaces = [vars(torch.compiler), *namespaces]
        self.random, self._cuda = Draws(is_step=False), CudaGenerator()
        self.conditions: dict[str, list[Value]] = defaultdict(list)
        """The booleans that are false if eager PyTorch would raise an error in this step, by its line and message."""
        self.foresee: Callable[[torch.Tensor], Any] = lambda tensor: None
        """Returns the value of a scalar that is not known, if the caller can vouch for it in every step, or None."""
        self.layout: BatchLayout | None = None
        """What the batches of the present step have in common."""
        self.memory = SharedMemory()
        self.scaling = Scaling()
        self.memo: Memo | None = None
        """A rerun has one."""
        self._forward_lines: dict[int, Any] = {}
        self._refusal: BadInput | None = None
        self._segment: object = None
        self._segment_start, self._is_recomputing = 0, False
        self._gradients: dict[tuple[int, ...], Contents] = {}

    def __enter__(self) -> Self:
        with ExitStack() as stack:
            stack.enter_context(self.random.seeded())
            stack.enter_context(self._cuda.standing_in())
            stack.enter_context(private.as_compiling())
            stack.enter_context(replaced({is_compiling: is_compiling_for_caller}, self._namespaces, False))
            stack.enter_context(self._showing_known_masks())
            stack.enter_context(private.without_mkldnn())
            stack.enter_context(tensors.with_subclasses_of_parameter())
            stack.enter_context(private.checking_by(self._checked_in_step))
            stack.enter_context(private.scaling_with(lambda *given: self.scaling.step(*given)))
            stack.enter_context(mock.patch.object(torch.nn.modules.batchnorm, "float", _as_float, create=True))
            stack.enter_context(private.replacing_truncated_normal(truncated_normal))
            stack.enter_context(devices.as_on_gpu(GuardedFunctions(self)))
            stack.enter_context(self.resumed())
            self._exit = stack.pop_all()
        return self

    def __exit__(self, kind: Any, error: Any, traceback: Any) -> None:
        self._exit.close()
        self._raise_caught_refusal(error)

    @contextmanager
    def raising_caught_refusals(self) -> Iterator[None]:
        """Returns a context that ends as this one does, so that more can be recorded after a refusal."""
        try:
            yield
        finally:
            self._raise_caught_refusal(sys.exception())

    def _raise_caught_refusal(self, error: BaseException | None) -> None:
        refusal, self._refusal = self._refusal, None
        # Code that caught the refusal has taken a path that it would not take in eager PyTorch.
        if refusal and refusal is not error and (error is None or isinstance(error, Exception)):
            raise refusal from None

    def _showing_known_masks(self) -> AbstractContextManager[Any]:
        """Lets Transformers look at a mask that is known. It then asks for causal attention, and builds no mask."""
        if "transformers" not in sys.modules:
            return nullcontext()
        return mock.patch("transformers.masking_utils.is_tracing", lambda x=None: x is None or not self.is_known(x))

    def begin_step(self, key: Any, serial: int = 1) -> None:
        """Starts a step that draws from `key`, with no checks. No other step may have its `serial`."""
        self.key = values.given(key)
        self.random = Draws(is_step=True, serial=serial, earlier=self.random)
        self.random.seed()
        self._cuda.reset()
        self.conditions.clear()
        self._forward_lines.clear()
        self._gradients.clear()

    def seeds_of_run(self, before: Seeds) -> Seeds:
        """Returns the seeds that decide a run, if this context has run `make` and no step."""
        return self.random.seeds_of_run(before, self._cuda.seed)

    def bind(self, tensor: torch.Tensor, array: Any) -> torch.Tensor:
        """Gives a traced tensor the elements of a JAX array or a `Value`, cast to its dtype, and returns it."""
        with private.without_function_modes():
            self.origin = Origin()
            value = array if isinstance(array, Value) else values.given(_strongly_typed(array))
            value = self.converted(value, tensor.shape, tensor.dtype)
            geometry, contents = Geometry.of(tensor), tensors.contents_of(tensor)
            if contents and self._objection(contents):  # Other views of the storage may be bound next.
                tensors.attach(tensor, None)
            self.write(tensor, value, geometry)
            self.memory.note_bound(tensor)
        return tensor

    def tensor(self, array: Any, dtype: torch.dtype | None = None) -> torch.Tensor:
        """Returns a new tensor with the elements of a JAX array."""
        return self.bind(tensors.empty(Geometry.contiguous(array.shape, dtype or to_torch(array.dtype))), array)

    def number(self, array: Any) -> Number:
        """Returns something that acts as a Python number, with the value of a JAX scalar."""
        return Number(self.tensor(array))

    def value(self, tensor: torch.Tensor) -> Value:
        """Returns a tensor's present elements. The same object is returned until its storage is written."""
        with private.without_function_modes():
            self.origin = Origin(source_info_util.current().traceback)
            try:
                return super().operand(tensor)
            except refusals.Untraceable as refusal:
                raise self.refuse(refusal) from None

    def read(self, source: Any) -> Any:
        """Returns a tensor, a `Value` or a number as an array of the current JAX trace."""
        source = source.tensor if isinstance(source, Number) else source
        if not isinstance(source, torch.Tensor | Value):
            return jnp.asarray(source)
        try:
            return self.array(source if isinstance(source, Value) else self.value(source))
        except refusals.Untraceable as refusal:
            raise self.refuse(refusal) from None

    def is_known(self, tensor: torch.Tensor) -> bool:
        """Tells whether no bound array and no random draw feeds a tensor, so that Python may look at it."""
        contents = tensors.contents_of(tensor) if isinstance(tensor, TracedTensor) else None
        return contents is None or contents.value.is_known

    def concrete(self, tensor: torch.Tensor) -> Array:
        """Returns the elements of a known tensor, and raises BadInput for any other."""
        if (value := self.value(tensor)).is_known:
            return values.contents(value)
        if (array := self.from_layout(tensor)) is None:
            raise self.refuse(refusals.python_reads_data())
        return array

    def from_layout(self, tensor: torch.Tensor) -> Array | None:
        """Returns a tensor's elements if a library may take them to be the same for every batch (batch_layout.py)."""
        with private.without_function_modes():
            if (array := self._in_common(tensor)) is not None:
                value = super().operand(tensor)
                (holds,) = self.apply(all_equal(value.shape, value.dtype), [value, values.constant(array)])
                self._record_check(OTHER_LAYOUT, holds)
            return array

    def _in_common(self, tensor: torch.Tensor) -> Array | None:
        self._locate()
        where = self.origin.traceback
        if not self.layout or tensor.is_floating_point() or not refusals.is_in_library(where):
            return None
        return None if refusals.innermost_file(where) in FOR_ANY_BATCH else self.layout.common(super().operand(tensor))

    def has_count(self, mask: torch.Tensor) -> bool:
        """Tells whether Python may know how many elements a mask keeps."""
        if self.is_known(mask):
            return True
        total = mask.count_nonzero()
        with private.without_function_modes():
            return self._in_common(total) is not None

    def are_equal(self, one: torch.Tensor, other: torch.Tensor) -> bool:
        """Tells whether two tensors are the same function of the same inputs."""
        number = Numbering()
        return one is other or number(self.value(one)) == number(self.value(other))

    def checks(self) -> dict[str, Any]:
        """Returns a JAX boolean for each error that eager PyTorch might raise in this step. It is false if it would."""
        return {text: reduce(jnp.logical_and, map(self.read, each)) for text, each in self.conditions.items()}

    def assume(self, condition: torch.Tensor, outcome: bool, message: str) -> None:
        """Makes the step fail unless a tensor of one element has this truth value."""
        holds = self.value((condition != 0).reshape(()) if outcome else (condition == 0).reshape(()))
        self._record_check(message, holds)

    def _checked_in_step(self, condition: Any) -> Any:
        if not isinstance(condition, Number):
            return condition
        self.assume(condition.tensor, True, "a condition of torch._check does not hold")
        return True

    def require_unread_text(self) -> None:
        """Refuses text that is made of an unknown value, if the user's code might compute with it."""
        if not is_only_shown():
            self.origin = Origin(source_info_util.current().traceback)
            raise self.refuse(refusals.text_from_data())

    def refuse(self, refusal: refusals.Untraceable) -> BadInput:
        """Returns the error to raise for the current call. It is raised again at the end if it is caught."""
        error = refusal.at(self.origin.traceback or source_info_util.current().traceback)
        self._refusal = self._refusal or error
        return error

    def later(self, refusal: refusals.Untraceable) -> Callable[[], BadInput]:
        """Returns a function that refuses the current line, for when its result is used."""
        origin = Origin(source_info_util.current().traceback)

        def refuse() -> BadInput:
            self.origin = origin
            return self.refuse(refusal)

        return refuse

    def withdraw(self, refusal: BadInput) -> None:
        """Forgets a refusal, once Meshcut itself has undone what led to it."""
        self._refusal = None if self._refusal is refusal else self._refusal

    def __torch_dispatch__(self, op: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if tensors.has_wrapper(types):
            return NotImplemented
        with private.without_function_modes():
            try:
                if self.memo and computes(op):
                    return self._remembered(self.memo, op, args, kwargs or {})
                return unwatched(self.dispatch, op, args, kwargs or {})
            except refusals.Untraceable as refusal:
                self._locate()
                raise self.refuse(refusal) from None

    def _remembered(self, memo: Memo, op: private.Operator, args: Any, kwargs: dict[str, Any]) -> Any:
        """Does what `dispatch` does. In a recomputation, an operand from before it may need a barrier first."""
        node = self._follow_autograd()
        if node is None or self._is_recomputing:
            self._note_line()
        name, least = (op, node is None, kernels.settings()), self._segment_start if self._is_recomputing else 0
        run = partial(self.dispatch, op, args, kwargs)
        result = memo.call(name, (*args, *kwargs.items()), run, self.add_condition, least)
        if node is not None and not self._is_recomputing and isinstance(result, TracedTensor):
            if op in unflattening.MATMULS and unflattening.applies(args, kwargs):
                shape = self.contents(result).base.shape  # The contraction's own result is what `compute` notes.
            else:
                shape = tuple(result.shape)
            self._gradients[shape] = Interpreter.contents(self, result)
        return result

    def dispatch(self, op: private.Operator, args: Any, kwargs: dict[str, Any]) -> Any:
        if private.backward_node() is None:
            self._note_line()
        return super().dispatch(op, args, kwargs)

    def _note_line(self) -> None:
        """Notes where autograd's newest node was made."""
        number = private.newest_node_number()
        if number not in self._forward_lines:
            self._forward_lines[number] = source_info_util.current().traceback

    def apply(self, routine: Routine, operands: Sequence[Value]) -> list[Value]:
        return self.memo.apply(routine, operands, self.origin) if self.memo else super().apply(routine, operands)

    def compute(self, op: private.Operator, args: Any, kwargs: dict[str, Any]) -> Any:
        self._locate()
        if (settled := self.random.settled(self, op, args)) is not None:
            return settled
        if "generator" in kwargs and (drawn := self.random.in_pytorch(op, args, kwargs)) is not None:
            written = kernels.written_by(op, args, kwargs)
            self.write(result := next(iter(written), tensors.empty(Geometry.of(drawn))), values.given(array_of(drawn)))
            return result
        try:
            result = super().compute(op, args, kwargs)
        except refusals.NeedsData:
            if not (arguments := self._with_layout(op, args, kwargs)):
                raise
            return self.compute(op, *arguments)
        if self.random.repeats_make(result):
            raise refusals.repeats_a_draw_of_make()
        self.random.note(op, args, result)
        if op is torch.ops.aten.lift_fresh.default and not args[0].untyped_storage().resizable():
            self.contents(result).shared = args[0]
            self.memory.lend(result, args[0])
        if self.origin.names is BACKWARD_NAMES and isinstance(result, TracedTensor):
            self._gradients[tuple(result.shape)] = self.contents(result)
        return result

    def positions_in(self, mask: torch.Tensor) -> Callable[[], torch.Tensor] | None:
        """A mask may differ from batch to batch, if its count does not."""
        if self.is_known(mask):
            return mask.nonzero
        with self.resumed():
            total = mask.count_nonzero()
        count = self.from_layout(total)
        return None if count is None else partial(torch.nonzero_static, mask, size=int(count))

    def _with_layout(self, op: private.Operator, args: Any, kwargs: dict[str, Any]) -> Any:
        """Returns a call's arguments with one more operand known, if the batches' layout decides one."""
        operands: list[torch.Tensor] = []
        kernels.signature((args, tuple(kwargs.values())), operands)
        written = set(map(id, kernels.written_by(op, args, kwargs)))
        for at, x in reversed(list(enumerate(operands))):  # Indices and sizes come after what they apply to.
            if id(x) not in written and not self.is_known(x) and (array := self.from_layout(x)) is not None:
                operands[at] = self.new_tensor(Geometry.contiguous(x.shape, x.dtype), values.constant(array))
                return kernels.substitute((args, kwargs), iter(operands))
        return None

    def _locate(self) -> None:
        """Works out the line and the pass of the current call. A gradient is charged to its forward line."""
        if (node := self._follow_autograd()) is None:
            self.origin = Origin(source_info_util.current().traceback)
        elif not self._is_recomputing:
            line = self._forward_lines.get(private.node_number(node))
            self.origin = Origin(line or source_info_util.current().traceback, BACKWARD_NAMES)
        else:
            self.origin = Origin(source_info_util.current().traceback, RECOMPUTED_NAMES)
            self._forward_lines.setdefault(private.newest_node_number(), self.origin.traceback)

    def _follow_autograd(self) -> Any:
        """Returns the node of autograd that is running, if any, and notes which segment that is recomputing."""
        node = private.backward_node()
        segment = node and private.recomputation(node)
        self._is_recomputing = segment is not None
        if self._is_recomputing and segment is not self._segment:
            self._segment, self._segment_start = segment, values.next_serial()
        return node

    def operand(self, tensor: torch.Tensor) -> Value:
        if not isinstance(tensor, TracedTensor):
            self.memory.require_current(tensor)
            return super().operand(tensor)
        if refusal := getattr(tensor.untyped_storage(), "refusal", None):
            raise refusal
        contents = self.contents(tensor)
        if contents.shared is not None:
            now = super().operand(contents.shared)
            if values.contents(now).tobytes() != values.contents(contents.value).tobytes():
                contents.value, contents.views = now, {}
        if self._is_recomputing and self._is_activation(tensor, contents):
            self._fence(contents)
        return super().operand(tensor)

    def contents(self, tensor: torch.Tensor) -> Contents:
        contents = super().contents(tensor)
        if objection := self._objection(contents):
            raise objection
        return contents

    def _objection(self, contents: Contents) -> refusals.Untraceable | None:
        if contents.refusal:
            return refusals.Untraceable(contents.refusal, "")
        if contents.stands_for and tensors.contents_of(contents.stands_for[0]) is not contents.stands_for[1]:
            return refusals.view_at_unknown_index()
        if self.memo and self.memo.is_left_over(contents):
            return refusals.outlives_its_step()
        trace = contents.value.call.trace
        return refusals.outlives_its_step() if trace is not None and trace != values.current_trace() else None

    def write(self, tensor: torch.Tensor, value: Value, view: Geometry | None = None) -> None:
        if view is None and (old := tensors.contents_of(tensor)) and old.stands_for:
            raise refusals.view_at_unknown_index()
        super().write(tensor, value, view)
        if view is None:
            tensors.note_written(tensor)
            self.memory.note_written(tensor, lambda view: self.elements(self.contents(tensor), view))

    def _require_writable(self, tensor: torch.Tensor) -> None:
        if not isinstance(tensor, TracedTensor):
            self.memory.note_real_write(tensor)
        super()._require_writable(tensor)

    def _is_activation(self, tensor: torch.Tensor, contents: Contents) -> bool:
        """Tells whether the forward pass computed this. A barrier on a weight would have it gathered once more."""
        value = contents.value
        is_computed = value.call.routine is not None and not value.is_known and contents.serial < self._segment_start
        return is_computed and jnp.issubdtype(value.dtype, jnp.inexact) and not isinstance(tensor, torch.nn.Parameter)

    def _fence(self, saved: Contents) -> None:
        """Puts a saved activation behind a barrier, as `jax.checkpoint` does, so that the recomputation stays apart.

        The gradient that has just arrived goes behind it too, so that the recomputation cannot start any earlier.
        """
        gradient = self._gradients.pop(saved.value.shape, None)
        fenced = [saved] if gradient in (None, saved) else [saved, gradient]
        before = [each.value for each in fenced if each]
        origin, self.origin = self.origin, self.origin._replace(names=BACKWARD_NAMES)
        after = self.apply(_barrier(tuple((each.shape, each.dtype) for each in before)), before)
        for each, value in zip(filter(None, fenced), after, strict=True):
            each.value, each.views, each.serial = value, {}, values.next_serial()
        self.origin = origin

    def draw(self, arguments: Sequence[Any]) -> Value:
        if self.memo:
            self.memo.note_draw()
        with self._cuda.drawing():
            number, is_fixed = self.random.next(arguments)
        with jax.core.eval_context():
            key = values.given(jax.random.key(0)) if is_fixed or not self.key else self.key
        return self.fold_in(key, number)

    def check(self, message: str, holds: Value) -> None:
        if not self._is_recomputing and not is_called_by_autograd():  # These use the forward pass's indices again.
            self._record_check(message, holds)

    def _record_check(self, message: str, holds: Value) -> None:
        for is_taken in conditionals.enclosing.get():
            with private.without_function_modes():
                (holds,) = self.apply(_implication(), [super().operand(is_taken), holds])
        frames = model_frames(self.origin.traceback)
        self.add_condition(f"{frames[-1].file}:{frames[-1].line}: {message}" if frames else message, holds)

    def add_condition(self, text: str, holds: Value) -> None:
        """Makes the step fail unless a boolean holds."""
        self.conditions[text].append(holds)
        if self.memo:
            self.memo.note_check(text, holds)


def without_lines(conditions: Mapping[str, list[Value]]) -> dict[str, list[Value]]:
    """Returns some `Replay.conditions` by their messages alone."""
    found: dict[str, list[Value]] = {}
    for text, each in conditions.items():
        found.setdefault(re.sub(r"^.*:\d+: ", "", text), []).extend(each)
    return found


def _as_float(x: Any) -> Any:
    """Stands in for `float` where BatchNorm divides by the number of batches so far, if its momentum is None."""
    return x.item() * 1.0 if isinstance(x, TracedTensor) else float(x)


def _strongly_typed(array: Any) -> Any:
    if not isinstance(array, jax.Array):
        return np.asarray(array)
    return jax.lax.convert_element_type(array, array.dtype) if jax.typeof(array).weak_type else array


@cache
def _implication() -> Routine:
    return Routine(lambda premise, holds: [~premise | holds], [jax.ShapeDtypeStruct((), bool)] * 2)


@cache
def _barrier(types: tuple[tuple[tuple[int, ...], Any], ...]) -> Routine:
    """Returns the barrier of `jax.checkpoint`. Unlike `lax.optimization_barrier`, it lets a cast be moved through."""

    def fence(*arrays: Any) -> Any:
        identity = jax.make_jaxpr(lambda *operands: operands)(*arrays).jaxpr
        return primitives.remat_p.bind(*arrays, jaxpr=identity, prevent_cse=True, differentiated=True, policy=None)

    return Routine(fence, [jax.ShapeDtypeStruct(*each) for each in types])
