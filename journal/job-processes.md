# A job file runs in a fresh process

## The problem

`meshcut.train("job.py")` ran the file in its caller's process. To make a second call see the files as they were then, Meshcut unloaded modules, put their globals
back, and recorded every file and module that they looked for. It still reused stale code after a lookup in C, and failed on an edit to code that registers a name.
A sweep that set `config.RATE = np.float32(0.05)` trained with 0.01 and no warning, since only plain data was compared.

## The design (7b6cf67b)

Each call starts a child, and gives it the caller's directory, environment, `sys.path` and settings of JAX. Observers stay in the caller, and the child
waits for each, so an observer's exception ends the run as before. The caller of `train` no longer imports JAX.

**`Plan`.** Its explanations need the graphs, which hold JAX's primitives and cannot be pickled. A child for each plan would cost a sweep a whole compiler
for each. So the latest two are kept, and an older plan replays itself from the frozen source when it is asked.

**Assignments.** Using the caller's value was rejected: a difference may be an assignment, an edit on disk or a changed variable, and only the first should
win. It would also send pickles to other machines. So a difference is refused. Python records no assignments, so another child imports the modules that the caller
and the job share, and the globals are compared by hashes. The job's own child will not do, since the job may assign to those modules itself. The walker in
`ir/fingerprint.py` will not do either: it leaves out what libraries' objects hold, such as the rate inside `optax.adam`.

The first version passed over attributes that looked like caches. An independent review then assigned through a property, to a `cached_property`, by `del`, to a
`ContextVar`, to a submodule's name and to `sys.modules`, and each was ignored (ff65c7e0, and the commit of this entry). Now an attribute is passed over only if it is
shown to be a cache. A wrong refusal costs a `reload`, and a wrong acceptance costs a sweep.

**What has no fix.** A global that no two imports agree on, such as a time, cannot be told from one that was assigned. Refusing it would refuse every module with a
start time, so the first call warns, and later calls refuse a change. State inside an installed library, such as Gin's bindings, is not the job's module, and
nothing lists it. Both are under the README's limits.

## Measured

Seconds for calls in one process, in this order, on a small job with a warm compile cache. Old (66007733) and new ran alternately, three times each, on four
cores of a loaded machine.

| Call | Old | New |
|---|---|---|
| `plan`, with the imports | 1.1–1.6 | 2.5–3.5 |
| `plan` again | under 0.05 | 1.4–1.9 |
| `train`, 20 steps | 1.7–2.2 | 2.8–3.4 |
| `train` again | 1.5–1.8 | 2.2–3.1 |

Each call pays for importing JAX and the compiler. The first `plan` pays twice, since the caller imports them before it starts the child. A `meshcut.Job` and the commands pay nothing.

## Size

The review expected these changes and [the audit](audit.md) to delete about 650 lines, and 270 more with the patches to `open` and `realpath` (9776322f). They did not.
The 11 files that were deleted or rewritten had 1,882 lines in all, and the 16 that replace them have about 2,050. The guesses are gone, but spreading the audit over
machines, keeping places and refusing assignments are new work that the estimate had left out.
