# Prints and checks

**The problem.** Every host callback was refused. So `jax.debug.print` could not be used, and a model with one `error_if` in a library could not train.

| Option | Why not |
|---|---|
| Real callbacks in the workers | Workers do not have the job's Python. Each pass would have to keep an effect in its place: recomputation and microbatches would repeat it, and on parts of the batch. |
| A leaf of the state that turns NaN, as PyTorch's checks have | It changes what is saved, and carries no values. |
| **Further results of the function** | Chosen. |

The front end lifts each argument out of its loops and branches, so the passes see only a function with more metrics. None of them had to change,
and a job printed the same text with no flag but `--microbatches 2` as with `--stages 2`. The price is that text appears only when the step has ended, and
that a print in a scan keeps all its trips, hence the limit on size.

The text is a template that is made while compiling, by running the library's own formatting on stand-ins for the arrays. The tests compare it with what JAX prints.

**A trap.** In JAX 0.10, checkify numbers its errors with one counter for the whole process, and those numbers are constants in the graph. Tracing a step twice would give
two programs, and a resume would be refused. Each trace now counts from the same start.

Equinox drops an `error_if` whose result is unused, and its `assert_dce` relies on that. So those checks are lifted only after dead code is gone.
