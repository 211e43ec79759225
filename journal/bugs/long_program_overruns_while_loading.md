# Loading a long program broke the bound

**How it showed.** `long_program_overruns_while_loading.py`: a recurrent net unrolled 400 times took 414 MB against 295.

**Cause.** The estimate was linear, and two things are quadratic. XLA makes an edge for each pair of operations in a sequence that use the
same buffer (26 to 31 bytes for each possible pair, while loading). And jaxlib 0.10 serializes, and keeps, an alias for each pair of values
in one buffer: a gradient that is accumulated in place 800 times has 640,000, at 310 bytes each.

**Fix.** Both are counted from the compiled program (`Code.thunks`, `Code.aliases`), so every machine gets the same figure.

**Test.** `test_loading_a_long_program_stays_within_the_bound`, with one program for each cause.

**Cost.** `Executable` has a new field. `process_bytes` is larger for long programs, and `peak_bytes` is not. All pairs are counted,
although fewer may share a buffer: at 1,000 time steps the bound is 1.4 times the truth on JAX 0.10.2, and twice on 0.12.2.

**What failed.** Measuring the load in a trial process works, but the figure would differ between machines.
