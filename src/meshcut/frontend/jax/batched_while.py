"""Rewrites a `while` loop whose test returns an array into one whose test returns a scalar.

`vmap` of a loop gives it one test for each example, and JAX resolves that only when it lowers the loop. The rewritten
loop runs until every example is done, and an example that has finished keeps its carries. If three examples need 1, 3
and 2 trips, there are 3 trips, with the masks [1, 1, 1], [0, 1, 1] and [0, 1, 0].
"""

from collections.abc import Callable
from typing import Any

import jax.numpy as jnp
from jax import lax
from jax.extend.core import jaxpr_as_fun


def with_scalar_test(params: dict[str, Any]) -> Callable[..., Any]:
    """Takes the parameters of a `while` equation, and returns a JAX function of its operands with the same results."""
    test, body = jaxpr_as_fun(params["cond_jaxpr"]), jaxpr_as_fun(params["body_jaxpr"])
    body_start = params["cond_nconsts"]
    carry_start = body_start + params["body_nconsts"]

    def loop(*operands: Any) -> Any:
        test_consts, body_consts = operands[:body_start], operands[body_start:carry_start]

        def is_running(carries: list[Any]) -> Any:
            return test(*test_consts, *carries)[0]

        # The mask is carried. If the test and the body each computed it, a last bit could keep the loop going for ever.
        def advance(state: tuple[Any, list[Any]]) -> tuple[Any, list[Any]]:
            mask, carries = state
            carries = [
                lax.select(lax.broadcast_in_dim(mask, old.shape, range(mask.ndim)), new, old)
                for new, old in zip(body(*body_consts, *carries), carries, strict=True)
            ]
            return is_running(carries), carries

        initial = list(operands[carry_start:])
        return lax.while_loop(lambda state: jnp.any(state[0]), advance, (is_running(initial), initial))[1]

    return loop
