"""`meshcut.jit`: like `jax.jit`, for a mesh of workers."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass
from typing import Any

from meshcut.compiler import Compiled, Options, compile_function
from meshcut.layout import Links


@dataclass
class Partitioned:
    function: Callable[..., Any]
    mesh: dict[str, int]
    in_layouts: Any
    out_layouts: Any
    options: Options

    def plan(self, *arguments: Any) -> Compiled:
        """Compiles for arrays or `jax.ShapeDtypeStruct`s like these, and runs nothing."""
        return compile_function(self.function, arguments, self.mesh, self.in_layouts, self.out_layouts, self.options)


def jit(
    function: Callable[..., Any],
    mesh: Mapping[str, int],
    in_layouts: Any = None,
    out_layouts: Any = None,
    memory: int | None = None,
    links: Links = Links(),
) -> Partitioned:
    return Partitioned(function, dict(mesh), in_layouts, out_layouts, Options(memory, links))
