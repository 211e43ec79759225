"""Defines `meshcut.jit`."""

from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any, Unpack

import jax

from meshcut.api.in_child import axis_sizes
from meshcut.api.jitting import boundary
from meshcut.api.jitting.calls import Parameters
from meshcut.api.jitting.on_devices import JitFunction
from meshcut.api.jitting.on_workers import PartitionedFunction
from meshcut.api.jitting.specialization import Definition
from meshcut.api.plan_options import PlanOptions, option_fields
from meshcut.errors import BadInput


def jit(
    function: Callable[..., Any] | None = None,
    mesh: jax.sharding.Mesh | jax.sharding.AbstractMesh | Mapping[str, int] | None = None,
    in_shardings: Any = None,
    out_shardings: Any = None,
    *,
    static_argnums: int | Sequence[int] | None = None,
    static_argnames: str | Iterable[str] | None = None,
    donate_argnums: int | Sequence[int] | None = None,
    donate_argnames: str | Iterable[str] | None = None,
    # It lets an argument that is never read be donated; that gain was not measured. It is off as in `jax.jit`, since it
    # deleted arrays that callers still held. Turn it on to reuse such memory (journal/compiler-review.md).
    keep_unused: bool = False,
    device: Any = None,
    backend: str | None = None,
    inline: Any = False,
    **options: Unpack[PlanOptions],
) -> Any:
    """Like `jax.jit`, but Meshcut partitions the function. docs/jax.md has examples.

    Args:
        function: A function of pytrees of arrays, written for one device. Without it, a decorator is returned.
        mesh: A `jax.sharding.Mesh`, on whose devices the function then runs as it would under `jax.jit`. By default it
            is the mesh of the shardings, of `jax.set_mesh` or of the arguments, and failing those one device.
            With axis sizes instead, such as `{"data": 4, "model": 2}` or an `AbstractMesh`, the function runs on
            Meshcut's own worker processes.
        in_shardings: `PartitionSpec`s or `NamedSharding`s, as a pytree prefix of the positional arguments that are not
            static. Where there is None, an argument that is on the mesh keeps its sharding, and otherwise Meshcut
            chooses. It also chooses for `PartitionSpec.UNCONSTRAINED`.
        out_shardings: The same for the results. By default, a result that updates an argument is sharded like it.
        static_argnums: As for `jax.jit`, and so are the next three. Donation needs a `jax.sharding.Mesh`.
        keep_unused: Whether an argument that the function never reads is passed, and so perhaps donated, all the same.
        inline: Accepted as for `jax.jit`, with no effect.
        device: The one device to run on, in place of a mesh. `backend` names the first device of a platform.
        options: The fields of `PlanOptions`, such as `memory="32GB"` and `compiler_options`.
    """
    option_fields(options)  # A misspelt option is reported here, and not at the first call.
    if device is not None or backend is not None:
        if mesh is not None or None not in (device, backend):
            raise BadInput("meshcut.jit got more than one of mesh, device and backend. Give only one.")
        mesh = boundary.mesh_of_one(device or jax.local_devices(backend=backend)[0])
    in_shardings, out_shardings = map(boundary.as_named, (in_shardings, out_shardings))

    def wrap(function: Callable[..., Any]) -> JitFunction | PartitionedFunction:
        if not callable(function):
            raise BadInput(
                f"meshcut.jit got a {type(function).__name__}. As a decorator, write @meshcut.jit(mesh=...)."
            )
        parameters = Parameters.of(function, static_argnums, static_argnames, donate_argnums, donate_argnames)
        if mesh is None or isinstance(mesh, jax.sharding.Mesh):
            return JitFunction(
                Definition(function, parameters, mesh, in_shardings, out_shardings, options, keep_unused)
            )
        if parameters.donated_numbers or parameters.donated_names:
            raise BadInput(
                "Donation needs a jax.sharding.Mesh of devices, and this mesh has only axis sizes. "
                "Pass a Mesh, or leave it out."
            )
        return PartitionedFunction(function, parameters, axis_sizes(mesh), in_shardings, out_shardings, options)

    return wrap if function is None else wrap(function)
