# Padding is proved from the recordings

This was built, and [taken out](additions.md) before any release.

**The problem.** `lengths=` and trainers padded a batch if `ignores_padding` liked the model: a class of Transformers, with no hook, no patch and a listed kind of positions. Trainers also joined the parts of a step on its word. Tests broke it three times, and each fix added a case.

It was wrong for an untouched library too. A small DeepSeek V3.2 that picks 8 keys passes that list. In eager PyTorch, padding 24 tokens to 64 changed its loss for 18 of 20 seeds, by up to 2%, because `topk` breaks ties differently.

It also made one test depend on another, which failed a release's CI. One test registered an attention function and left it. The list searched whole libraries for the user's functions, so no later trainer of that process was padded.

## The options

| Option | Why not, or why |
|---|---|
| Compare losses and gradients on a few short rows | It was [built once](additions.md), and broken by four jobs. It also misses DeepSeek: at 6 tokens, none of the 20 seeds differs. |
| The same at the real widths | It is still a sample of weights and data, so it misses a hinge. It needs the model in every loader, so large models would never be padded. And a tolerance can decide differently on another processor. |
| Never pad | It is right, and each shape is then compiled. |
| Prove it for the shortest and the longest width only | It saves the recording of each width. But Python can treat any one width differently, so it is no proof for the others. Trainers use it all the same, as told below. |
| **Prove it for each shape, from the two recordings** | Chosen. It holds for all weights and data, takes no tolerance and no memory, and depends on no order, so a resume decides the same. |

## The proof

`frontend/torch/padding` walks both graphs side by side, the backward pass and the update included. For each pair of arrays it knows whether the real elements agree, and bounds on the padding. A mask's zero becomes `-inf`, then a weight of zero, and a sum over padding is allowed only if its terms are zero. An earlier entry took this for too hard. It is about a dozen rules, and takes 0.1 to 1.4 s for 30 layers.

The user's Python never sees padding, since the tape checks the batch with its own shapes. A test draws programs from 47 operations, and compares each claim of the proof with real arrays.

- **It takes unknown numbers to be finite.** If arithmetic on the padding overflows where the real rows do not, the run gets a NaN. An independent test reached that with the first filler, token 0, whose embedding was zero, and a guard then skipped each padded step in silence. So a row now repeats its own last token.
- **It covers the later steps.** So the first step is not padded, and nor is a batch with the first shapes. The one step that makes a fork's new lazy state is not proved by itself.
- **Not proved, and so not padded:** dropout, whose bits depend on the shape; experts' sorts; a step whose Python differs when `GradScaler` skips it; and eager attention, where a query that sees no key spreads over the padding.
- **Parts are no longer joined.** The union's loss is another graph than the sum of the parts', and nothing shows that they are equal. So accumulation multiplies the recording, and the widths of its parts multiply the shapes.

Two things of TRL's needed help. Packed rows have no mask, so their added positions are later than all real ones. And it counts packed tokens by a shape, so it is given that count as a leaf.

## What it costs

Each new shape is recorded, although it is not compiled. For SmolLM2-135M with two parts that took 12 to 19 s, and its first check 6 to 16 s.

**That was too slow for trainers.** The widths of four parts hardly ever come twice. An independent test saw a tiny model go from 0.3 s a step to 5 to 12 s, for every step. So a trainer's default lengths are `Probed`: two mixes, in which each part has 5 tokens once and the length less one once, stand for all widths. A constant that follows the length, or a switch at a length, still shows. Code that singles out a width or a band between the two does not, and docs/limits.md says so. If a probe fails, the batch's own shapes are tried. `lengths=` that the user gives are always proved for each shape.

These are single runs of TRL's usual script, with LoRA, packing and two parts, on four cores with an empty cache. All ten losses agree to 3e-7.

| | To the first step | Ten steps and two evaluations |
|---|--:|--:|
| The inspection, with joined parts | 121 s | 174 s |
| A proof for each shape | 170 s | 380 s |

With probes it was not timed on free cores. It still records two parts, and compiles the first shapes and the padded ones, at 50 s each. Never padding was not timed.
