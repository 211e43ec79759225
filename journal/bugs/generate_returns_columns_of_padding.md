# `generate` returned columns of padding that eager PyTorch does not

**Found by** an independent test. It was listed as an open bug.

**How it showed.** If all rows stopped early, the result still had `max_new_tokens` columns, so a loss or a length over it differed.

**Cause.** A compiled loop's result has a fixed shape.

**Fix.** In `run.call`, [the function goes on with the true width](../generate.md) once the workers have answered. A step or an evaluation cannot, and is refused if its rows may stop. It can call `meshcut.torch.generate`, which pads in eager PyTorch too. That name stays because it is the refusal's only remedy.

**Test.** `test_the_result_ends_with_its_longest_row`.

**Cost.** A step that masked the padding rightly must change that one call.
