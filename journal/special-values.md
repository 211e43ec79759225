# Zeros, infinities, NaNs and overflow: an audit of every rewrite

## The problem

An independent review found two wrong answers. `(x.sum(0) / d).sum()` gave NaN where one device gave infinity, because
the division was applied to each device's term, and one term was 0. And `top_k` of `float8_e5m2` returned its padding.
The fuzzer could see neither: it drew small whole numbers, kept divisors positive, and compared only finite results.
Both are identities of the real numbers that floats do not have, so we checked every identity that Meshcut uses.

## The standard

XLA may add the terms of a sum in any order, so whether `big + big - big` overflows is open on one device too. We take
that as the line. **A rewrite may reorder a sum. It may not change where infinities and NaNs appear, unless the
magnitudes of one sum's terms add up to more than the type holds.** [docs/unspecified.md](../docs/tolerances.md#results-that-jax-leaves-unspecified) says so to users.

## The audit

Tests are in `tests/rules/test_special_values.py`. "Fuzzer" and "harnesses" mean their runs with special values.

| Where | Identity | Verdict |
|---|---|---|
| `mul`, `div` | `(a + b) * c = a * c + b * c` | **Wrong** for c infinite, c = 0 in a divisor, and c large. Now only for integers, or a constant that scales by at most 2. |
| convolution | the same, for either operand | **Wrong** likewise. Removed. |
| FFT | `F(a + b) = F(a) + F(b)` | Mixes infinities differently. Removed, since no example's plan got worse. |
| widening cast | `wide(a + b) = wide(a) + wide(b)` | **Wrong**: an overflow to infinity was lost, which loss scaling relies on. Now only if the range is the same. |
| any operation on float16 terms | linearity | **Wrong**: scaled terms underflow at ordinary sizes. A float16 sum is now completed before it is used, as 8-bit ones were. |
| `add`, `sub`, `neg`, sums, `cumsum`, scatter-add, loop carries | linearity | A reordering. Only the sign of a zero changes. |
| moves, `select_n`, `pad` | linearity | Exact, except for the sign of a zero. |
| replicated to partial | `x = x + 0` | The same. |
| padding in matmuls, ragged matmuls and reductions | the identity changes nothing | Right: it is selected into *both* operands, never multiplied in. |
| padding in a split filter | zero taps add nothing | **Wrong**: they met real inputs, and `0 * inf` spoiled other results. Devices now convolve only their real taps. |
| padding in `top_k` | an all-ones NaN ranks last | **Wrong** for `float8_e5m2` and `float8_e8m0fnu`. Narrow floats are now ranked as float32. |
| padding in `lax.reduce` | the initial value is an identity | Allowed by JAX, but its own harnesses start from 3. Elements now carry a flag, and the value counts once. |
| padding in `argmax`, `sort`, pools, cumulative operations | it never wins | Right: by position, by a leading key, and by the identity (harnesses). |
| gather, scatter, `dynamic_slice` | `x OR 0 = x` | **Wrong** for `float8_e8m0fnu`, whose 0.0 is a NaN with all bits set. It now goes as bytes. |
| products, `cumprod`, scatter-mul | regrouping | A reordering. |
| sums of 8-bit floats | computed wide and rounded once | More exact than one device. |
| simplification: casts moved and merged, broadcasts repeated | none | Exact. |
| kept activations | equal operations give equal values | Exact. Constants are compared by their text or bytes, so 0.0 and -0.0 differ. |
| CPU backend: staged sums, column sums as products with ones | reordering, `x * 1 = x` | Right. |
| CPU backend: matmul tiles, absorbed additions, folded slices | reordering | Right: spare lanes are never stored. |
| CPU backend: convolution by phases | holes add nothing | Skips `0 * weight`, which XLA may do too. Listed as unspecified. |
| CPU backend: column maxima in windows, bfloat16 as integers | none | Exact. |
| transport: sum, product, max, min | narrow floats combine in float32 | Right: NaN wins a max, and overflow rounds to infinity. |
| virtual devices | XLA's defaults | **Wrong**: YNNPACK's `max` of 4,096 or more elements drops NaNs. Now switched off. Plain JAX 0.10.2 has this fault too. |

## What may scale a partial sum

| Option | Outcome |
|---|---|
| Nothing | Not built. `total += gradient / 8` in a loop would need an all-reduce on every trip. |
| Any factor, with a run-time guard | Impossible: `sum * inf` depends on the sign of the whole sum, which no device knows. |
| A constant of at most 1 | Built first. `2 * (a.T @ b) - ...` then sent 201 MB in place of 67. |
| A constant of at most 2 | Kept. `x + x` already doubles the terms, so this adds no new way to overflow. |

With the limit at 1, the traffic of twelve examples at their largest size changed by between -3.2% and +0.02%. The full
decoder on 64x8 sends 76,522,306,120 bytes, as before. Plans of the tiny sizes moved both ways (-14% to +53% in bytes,
the worst being the U-Net), since a few messages decide their time.

For the filter, forbidding uneven splits would have gathered images, and a second convolution to find the NaNs would
have doubled the work. Branching on the device costs only code, and nothing when the split is even.

## Exact ties in top-k

One job of [the unseen programs](unseen-programs.md) failed `check` on 2x2x2 because repeated tokens stopped tying.
We guessed that kernels or collectives treat rows differently by position. They do not: through an embedding, a norm, an
MLP and a softmax, on five shapes and two sets of links, no copy of a token differed in any bit.

The scatter-add that combines the experts' outputs does. Two copies of a token sit in different slots, so their terms
are grouped differently. In a model of such a layer, under 16 random strategies, 3 to 14 of 48 tokens came to differ from their twins in
11 of the 13 that split the updates or left them partial, and in none of the other 3. The original job was not kept, so this
is the likely cause and not a proven one. XLA does not specify a scatter's order, and fixing one would mean not splitting
the updates, so at first it was only documented.

It is now fixed (`passes/ties.py`). The pass follows each ranked dimension back through the rules' factors, and a float
scatter-add whose rows it reaches keeps the order of one device. A test with repeated tokens failed before, and passes.

| Option | Why not, or why |
|---|---|
| Keep the order in every float scatter | An embedding's gradient could no longer be split over the batch. |
| Accumulate in a wider type, so that the order hardly matters | It doubles the bytes, float64 has no wider type, and TPUs lack that one. |
| Round the terms to a common grid first, as reproducible BLAS do | Three more scatters and a gather, and infinities need their own path. |
| Keep the order only where the rows are ranked | Kept. The scatter can still be split over its features, its batch and its rows. |

We expected this to cost an all-gather of the updates. For eight expert-choice layers of width 2,048 on 64 devices it cost nothing:
the plans send 2.12 GB with 64 groups of tokens and 2.97 GB with one, before and after. A scatter of scalars has no features to
split, so ranking a weighted histogram does now gather its updates. A count does not, since it is exact. On a GPU, XLA's own scatter
uses atomic additions unless it is asked to be deterministic, so one device does not keep such ties either.

## What the sweeps found afterwards

- **JAX's harnesses** found the initial value of `lax.reduce`, and otherwise only results that JAX leaves open: the order of
  equal keys in an unstable sort, ties in `approx_max_k`, the signs of eigenvectors, and which part of a complex number is NaN.
  Splits are forced by propagation and not chosen by cost, or arrays so small would never be split. All splits of one harness
  are compiled as one program, which takes about half a second.
- **The fuzzer** found that JAX's `ragged_dot` on a CPU spreads an infinity to other groups, while our kernel does not.
- It also found a fault that has nothing to do with special values. With a triangular solve in the same program, XLA gave an
  FFT's operand a column-major layout and then refused to run it, under 126 of 362 random strategies on virtual devices. We
  first blamed the transposes in all-to-alls, and could not reproduce it with those alone. A layout constraint did not help.
  Flattening the operand and the result behind barriers did: none of 104 then failed.
