# Cutting the manual by more than half

## The problem

The manual had grown by a sentence for each fix, to 49 pages. Much of it described corner cases that an error message explains when they happen, or mechanisms on which a user cannot act.
One topic was often on three pages: memory, rewrites and stages, or SSH, Slurm and Kubernetes. The limit was about 25 pages and 30,000 words.

| Words, by `wc -w`, which counts code and tables' bars | Before | After |
|---|--:|--:|
| The manual, without its figures | 58,744 in 48 pages | 25,949 in 25 |
| README | 1,464 | 1,005 |
| Changelog | 8,900 | 5,355 |
| Internals | 28,332 | 28,210 |

## The choice

Trimming sentences would have kept the structure and made the prose denser, so each page was written again round one thing that a user looks up. The promises kept their wording, and so did the rows of open bugs and the tutorial.

| Page | What it took in |
|---|---|
| `README.md` | the glossary |
| `jax.md` | libraries, jit, jax-versions |
| `data.md` | shapes |
| `pytorch.md` | pytorch-operators, padding |
| `huggingface.md` | trainers, generate, pytorch-exports |
| `planning.md` | memory, rewrites, stages, attention, experts |
| `accelerators.md` | training-on-gpus, the kernels of attention and experts |
| `tolerances.md` | unspecified |
| `resuming.md` | stopping and resuming, forks, project |
| `recovery.md` | resizing, wrong-arithmetic |
| `monitoring.md` | events |
| `cluster.md` | doctor, engines |
| `submit.md` | hosts, slurm, kubernetes |
| `storage.md` | buckets, local-disks |

The exact rules for fusing attention, for splitting Pallas kernels and for a pipeline's state went to the internals, which lost as much repetition. The steps for a new release of JAX went to `CONTRIBUTING.md`.
The changelog lost its lists of fixes, which [the bugs' index](bugs/README.md) has, except for those that could have changed a result. It also lost 18 steps of 0.2.0 that 0.3.0 has replaced.

## What was dropped, and is only in the repository's history

- Flags whose `--help` says the same, and lists of refusals whose messages give the remedy: a trainer's arguments, `generate`'s processors, and the cases of an edited project.
- Most rows of the launchers' and buckets' tables of failures, in which the run recovers by itself.
- Sample output, the list of the doctor's checks, the tracks of a trace, and the rarer spellings that attention, experts and `--init-from` recognise.

## What we got wrong

The first draft was 3,000 words under the limit, and had cut too much. It lacked formats on which scripts depend, such as the keys of events and of `--json` and Prometheus' names.
It also lacked limits that can affect an answer, such as that `jax.jit` freezes a called function's variables. Reading old beside new found most of those. The rest came from listing every name in code font
that the old pages had and the new ones lacked.
