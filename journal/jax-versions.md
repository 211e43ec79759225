# Supporting more than one release of JAX

## The problem

Meshcut pinned JAX 0.10.2, the last release for Python 3.11. It could not be installed beside current model libraries, and
on 0.11 or later every `scan` crashed.

## What had changed by 0.12.2

| Change in JAX | How it showed | Answer |
|---|---|---|
| `scan` has `ft_in` in place of `num_consts` and `num_carry` | a crash | `scan_arity` |
| `Jaxpr` and `ClosedJaxpr` are one class | by reading: a rewrite that unwraps one would never end | `with_equations` |
| Constants over 1 KiB become hidden leading arguments | workers passed 5 arguments to a program that wanted 14 | `to_stablehlo` embeds them; Meshcut hoists large ones itself |
| An `AbstractMesh` has explicit axes by default | sharding constraints turned into assertions | `abstract_mesh` |
| 14 elementwise primitives, `eval_jaxpr`, `random_poisson`, `random_gamma_grad` | the list of public primitives, and a comparison of all `Primitive` objects | rules and decompositions |
| High-level primitives inside the jaxprs of `custom_linear_solve` | "no rule" for conjugate gradients | decompositions are lowered too |
| Operations are no longer found by their Python class | nothing failed, but the memory bound was exceeded | the rewrites match by name and have postconditions |

`dot_general_ext`, a block-scaled or sparse matmul, has no rule yet, so a large one is refused.

## Decisions

- **No upper bound.** A bound would repeat the problem with every release. A later JAX gets one warning, and one whose private
  modules have moved gets a message in place of an `ImportError`.
- **One build, with the oldest headers.** jaxlib 0.10.2 has FFI version 0.3 and 0.12.2 has 0.6. Handlers built with the first
  run on the second, so the build pins the oldest jaxlib and the installed one is free. The tests on the newest use that build.
- **Golden texts for the oldest release only.** On 0.12.2 all 13 examples that ran had other graphs, and the traffic of their
  tiny plans moved by -21% to +27%. A second set of texts would double every review of a diff. On other releases the test asks
  only that every operation has a rule and that the traffic is within half as much again. The main model on 512 devices sends
  76.5 GB a step on both.

## A wrong guess

The unrolled decoder first sent 84.5 GB on 0.12.2 against 76.3 GB, and I expected a missing rule. It went away when the matmul
rewrite matched again, so the likelier cause was XLA's extra memory, which made the search give up traffic to fit.

## Every release in between

Testing the two ends was a wrong guess: each of these passed on both 0.10.2 and 0.12.2.

| Release | What failed | Answer |
|---|---|---|
| 0.11.0, 0.11.1 | `lax.composite` and `scaled_dot` crashed. The parameter was renamed in 0.11.2, and we had guessed 0.11 | the right release in `COMPOSITE_BODY` |
| 0.11.2 | XLA crashed on any `shard_map` that reads an array with no elements, which `x.at[:].set(y)` makes. Plain JAX does too | the body makes such arrays itself (`avoid_empty_operands`) |
| 0.12.1 | every job that closed over an array was refused, because a limit of -1 on embedded constants means "none" there and "all" in 0.12.2 | a very large limit, which means the same everywhere |
| 0.12.1 | JAX's harnesses bind `reduce_max` without its new `out_sharding`, which only one device forgives | the importer adds it |
| 0.11.0 | draws from `threefry4x32` keys never finish on a CPU, under plain `jax.jit` as well | none; it is documented |

For the crash I first blamed the number of operands, since there were just over 57, which is what LLVM's small bit vector holds.
Two hundred operands compiled, and one empty constant did not.

The whole suite on six more releases would take hours. `tests/between.txt` has the tests of whatever reads JAX's private
structures or XLA's output. Each release is installed without dependencies and put on `PYTHONPATH`, so that all share one
environment and one build.
