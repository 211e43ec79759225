"""A fuzzer of whole jobs, which holds the real commands to a plain Python loop over `jax.jit(step)`.

The program fuzzer in the folder above tests the compiler on single functions. This one tests the contract around it:
the user's pytrees, types and data loaders, the flags of a run and of its resumes, the exported files and the memory
bound. It imports nothing from Meshcut, so it cannot share a wrong assumption with it.

    seed -> case.py -> assemble.py -+-> plain_loop.py -------------------+-> judge.py
            (parts,    (one job)    +-> history.py (plan, train, resume, |
             flags)                      export and check, as commands) -+

Every command that exits with 2 or 3 must leave the run as it was, and mistakes.py provokes such refusals. With
`--other-jax DIR`, some of those are resumes under another release of JAX. inputs.py gives one machine other
data, and changes the data, the settings and a helper module between resumes.

`python -m tests.fuzz.jobs --cases 2000` runs a campaign, and `--seed N --cases 1 --keep DIR` repeats one case.
"""
