# Each share of a split 16-bit sum was rounded

**How it showed.** `float16_matmul_overflows_in_its_shares`: `x.T @ g` on two workers was NaN in float16, and 40% off in bfloat16. With `meshcut.jit` on accelerators,
and on TPUs, a ring also rounded at every hop. Tiles, microbatches and stages added in float32, but rounded each term first.

**Cause.** A partial array had the type of its value.

**Fix.** The type in which an array is held now follows from its sharding (`ArrayType.held_in`): a partial sum or product of narrow floats is float32. An operation
that makes one runs with float32 results (`ShardContext.run`), and the reshard that completes it rounds and stores it. A trip's terms go through the same code. The solver, its lower
bound, the choice of reshards and the reports all count four bytes while an array is partial. The verifier refuses a narrower term, also in a rule's own transfers.
The version of the arithmetic is now 4, and runs on accelerators record it too.

**Test.** `tests/rules/test_partial_sums.py`; the bfloat16 cases in `tests/compiler/test_overlap.py` and `tests/spmd/test_verifier.py`; the last test in `tests/runtime/test_old_run.py`;
and `opposed_dtype` in the model fuzzer.

**Cost.** Float32 jobs keep their plans. These are predictions for the 18B decoder on 64x8 CPU workers, from `tests/golden`:

| cap | sent before | sent now | held before | held now | time |
|---|--:|--:|--:|--:|--:|
| 32 GB | 89.3 GB | 133.3 GB | 26.3 GB | 26.3 GB | +0.4% |
| 16 GB | 86.8 GB | 118.7 GB | 13.4 GB | 13.5 GB | +0.2% |
| 8 GB | 207.5 GB | 284.0 GB | 7.0 GB | 7.0 GB | +0.7% |

Under 32 GB the executable's bound is 28.3 GB, as before. Arithmetic is dear on that target, so the time hardly shows the bytes. Where the links limit a step, it will.
Without its checkpoint the decoder fits in 27.5 GB, and sends 564 GB for 432. On H100 it sends 147 GB for 109, and on TPU v4 141 GB for 97.
Every model in the README's table still fits, and sends 1.2 to 1.6 times as much. MaxText's gpt-oss-20b fits in 29.4 GB.
[The hand plans](../../docs/internals/hand-plans.md), and the tests' limits that come from them, were priced again in the same way. A run from before resumes only with `--allow-change numerics`.

**What failed.** The trial gave every 16-bit matmul a float32 result in the graph, split or not. It sent as much, needed 31.0 GB, took 4.3% longer, and got a public model refused.
