# Fuzzing the compiler

**The problem.** A partitioner goes wrong silently, and only for some combination of shape, mesh and layout. The planner
picks few of those for any one program, so tests that trust it leave most of each rule unrun.

    python -m tests.fuzz --cases 20000 --jobs 10 --seed 1

Hypothesis draws a program of up to five steps, with loops, branches, `vmap`, `grad` and checkpoints nested two deep, and a
mesh of up to 16 devices. Each case is compiled in one of six ways and compared with one device:

| way | strategies | runs on | padding |
|---|---|---|---|
| `forced`, `forced_native` | random, however bad | virtual devices; native workers | poisoned after every instruction |
| `forced_unpoisoned` | random | virtual devices | poisoned in the arguments only |
| `planned` | the search, with no cap, a tight one or an impossible one | virtual devices | poisoned after every instruction |
| `compiled_native`, `compiled_jax` | the whole compiler, as a user gets it | workers | as it falls |

Every program passes the verifier, and replicas must agree bit for bit. CI runs each generator until it has drawn all the
primitives that it answers for, and 15 drawn programs in each way.

## Decisions

**Floats are compared exactly, where they can be.** A tolerance loose enough for a bfloat16 sum hides a missing term, and
no tolerance survives a sort. So inputs are small whole numbers, each value carries a bound, and it counts as exact while
that bound fits its mantissa. Only rounded values get a tolerance, and they feed only smooth operations.

**Plant bugs to test the fuzzer.** Seven are planted in `test_planted_bugs.py`. One was missed in 60 cases: a product
that claims to be linear in both operands at once. Most pending sums in a random plan are `(x, 0, 0)`, for which the claim
is true. The fuzzer now moves 1 between the terms after every instruction, and finds it.

**Poison can hide faults too.** Its selects keep XLA from merging neighbouring operations. XLA's merging of nested dynamic
slices gave a wrong answer that only an unpoisoned way could see, so there are now three of those.

**Compile time is the cost.** XLA's older fusion emitters halved it (45 to 21 s for 25 cases), so virtual devices use them
in tests. Workers use the real settings.

## What it found

| fault | whose |
|---|---|
| a list passed to `lax.fft`; a NumPy integer taken for a traced offset | rules |
| NumPy integers in a slice's bounds could not be shipped, so the compile crashed | transfers |
| an index outside a device's block read its neighbour's elements, through merged dynamic slices | XLA; avoided |
| collectives deadlocked, and replicas differed after an exchange ([jax-engine.md](jax-engine.md)) | jax engine |
| XLA cannot compile `mulhi` in a `shard_map`, or in some fusions | XLA; spelled out |
| XLA's simplifier crashed on the select that ordered collectives; we never found the exact condition | XLA; avoided |

The reference was wrong in three ways. Plain JAX miscomputes a grouped convolution with negative padding, which we confirmed
against NumPy, and it merges dynamic slices too; the tests' reference avoids both. It can also lose updates of a scatter whose
index vector is empty, so those are not drawn. Three other mismatches were the fuzzer's own
fault: it compared eigenvectors with their signs, sorted zeros whose sign a deferred sum had changed, and allowed too little
for a long float16 sum, which XLA adds in float16.

## Every run

A batch is 100 cases, and stops at its first failure. All ran on a 32-core machine at loads of 40 to 260. Before these,
about 2,000 cases were run from plain seeds while the rules were being written.

| run | commit | first seed | passed | failures |
|---|---|---|---|---|
| 1 | after ba2bfe1 | 1000 | 1,500 | the reference's convolution |
| 2 | f3c462b | 2000 | 2,000, stopped | three errors in generators |
| 3 | 3c37fa5 | 3000 | 400, stopped | eigenvector signs |
| 4 | e81a89c | 4000 | 5,300, stopped | NumPy integers; replicas differed |
| 5 | 350957a | 5000 | 3,500, stopped | `mulhi`; XLA's crash; the float16 tolerance |
| 6 | dd002ea | 6000 | 19,900 | one batch of 200, by a rounding that the fuzzer itself had added |
| 7 | cc049fd | 7002 | 1,800 | none |
| 8 | 9b2eab7 | 6000 | 20,000 | none |

**Run 8 is the clean run of 20,000:** the seeds of run 6 again, on the final code, in 11 minutes on an idle machine. Run 6 took 34 minutes and 5.6 core-hours. Its 19,900 cases were 18,581 distinct
ones of 189,239 operations, and each of the 181 primitives was in at least 7. JAX could not run 8 more on one device. In its
one failure a result was off by 3.7e-4 where 2.4e-4 was allowed. The gradient of an FFT scales a pending sum by 1/384 and back,
which magnified the rounding from our own shifting of terms. Floats are now shifted only in exact cases, and with no other
change that batch passes. Run 7 is a short one with fresh seeds.

Resharding is checked apart: all 5,139 pairs of the 92 layouts of a matrix on a 2x3x2 mesh, pending sums included, for an
even and an uneven shape. CI runs all of them on the native transport, and one in 16 on the jax engine (`--every-pair` runs all).

The verifier takes 20 ms for the 1,144 instructions of the full decoder's step, so it runs on every compile.
