# The redesign: passes, one search, one estimator, and the field's words

## The problem

A review found three obstacles. The code used private words (crew, scribe, rent, tick). There was no place for a graph
transformation, and every planned feature is one. And the cost model and the accelerator path were built on the CPU's.

## Order: record, move, then restructure

We first recorded every example's plan as text (`tests/golden`). Then one script did all the moves and the renames that cross
packages, in a commit with no change of logic (f779030). All 14 golden plans stayed the same, and so did the plan hashes and
state digests of three runs (decoder on both engines, and moe).

The script missed three things that types could not catch: two attribute names that the C++ transport reads from Python, and a
file that is started by name. Any real run found them. We also nearly changed the golden text by accident, because the printer
took an instruction's name from its class.

Names on disk keep their old spelling (`epoch`, `layout`, `links`), and the serialisers map them. A new format would have bought
nothing but tidiness.

## Control flow

| Option | Why not, or why |
|---|---|
| Keep strings, and add helper functions for the index arithmetic | Nothing would stop the next `op.name == "scan"`. |
| Store a scan's groups as separate lists | Every generic pass would need a case for scans. |
| **Flat operand lists, with typed views** (`Scan.carries`, `Scan.rewire`) | Generic code stays generic, and a pass never counts positions. |

## Passes

A pass is a frozen struct whose fields are its choices, so storing a plan is storing a list of passes. Before, the plan stored a
byte budget from which the kept activations were chosen again on replay. That choice now depends on the target's rates, so the
plan stores the choice itself. When to try a pass is a separate question, answered by a proposer in `compiler/`, because it
needs solved plans and the passes sit below the planner.

The graph verifier runs after every pass. It is one walk, and we have not seen it in a profile.

## One search

There were four nested retries in four files. Not all of them could go. The solver's local search and the Lagrangian price on
memory are algorithms, and they stay where they are. What was scattered was the policy: which budget, which rewrites, and when to
build again. That is now `compiler/search.py`, with the choice of rewrites for one budget in `rewrite_search.py`. Using spare room
and backing off after a miss turned out to be the same formula with different margins.

## One estimator

The planner and the bucketing pass each had a liveness analysis. We considered passing the planner's figure down and deleting the
other, but moving a stream earlier needs to compare two orders of one body, which a single number cannot do. So one analysis now
reads both kinds of code through a small `Dialect`. The executable's own bound is a certificate and not an estimate, and stays in
the backend.

The old program-level estimate counted a barrier's operands and results twice, so the new one is lower. Bucketing's slack is a
fraction of it, and the tiny decoder went from 14 collectives to 15. Raising the fraction from 5% to 6% restored that, and took
`long_context` from 15 to 14.

## An independent reader

Does the code explain itself? An independent reader, who knew JAX, GSPMD and Raft but not Meshcut, drew twenty modules of over 40
lines at random. They explained each in three sentences from its own text and the glossary, and only then checked the explanations
against the callers. By their own marking, 16 were right, 4 partly right and none wrong. Nearly every module still had a word or a
sentence that had to be guessed.

| Module | What was misread |
|---|---|
| `passes/base.py` | They took every module beside it for a `Pass`. Several are functions that `Simplify` calls. |
| `runtime/services/event_loop.py` | They took the congestion guard to lengthen timeouts. It paces TCP senders. |
| `planner/strategies.py` | They thought that the solver calls `is_valid`. Propagation and the replay of a plan do. |
| `sharding/collective_plan.py` | They thought that its byte counts drive the planner's search. They go to reports and the traffic analysis. |

The misreadings were about a module's place among its neighbours, and not about its algorithm. The guesses were mostly terms used
before their definition ("followed", "cut", "site") and sentences cut too short ("A device keeps where its two blocks meet").
Most of those are rewritten, and the glossary gained graph, region, overlap, site, term, trip and window.

From the documents alone, they then wrote two sharding rules, one of which communicates, and a pass. The code was right the first
time, but the guide's one-line check failed twice in a script: it needs the checkout on the path, and 12 virtual devices. They also
had to guess what `DeviceGroup.all_gather` returns and how a constant looks in the graph. The guides now say all four.

"Slab" had two meanings. It now belongs to streams, and the checkpoint's is a *strip* ("chunk" was taken, by replication and by
Zarr). "Portion" now belongs to checkpoints alone. "Piece", "slot", "node", "port" and "sweep" each still have a second meaning.
The glossary gives both, which falls short of one meaning for each word.

A script found no public class or module-level function without a docstring, and 120 public methods, mostly one-line properties
and implementations of a documented protocol. Thirteen whose names do not explain them got one. Five docstrings that began in
mid-sentence were rewritten.

## A second independent reader

A second independent reader repeated the exercise on twenty other modules, drawn at random. By their own marking against the
callers, 18 explanations were right, 2 partly right and none wrong. All but two modules had something that had to be guessed.

| Module | What was misread |
|---|---|
| `passes/pieces/sites.py` | They thought that loops over pieces open scans. Only microbatching does. |
| `runtime/worker/train_loop.py` | They thought that a worker outlives every abort, as its docstring said. Some devices need a new process. |

Again the misreadings were about a module's neighbours. The guesses were now mostly unexplained expressions, such as
`wait(lambda: None)`, which never returns, and a property that is read only because it may raise. Most now have a comment.

From the documents alone, a rule that communicates (an RMS norm) and a pass both ran the first time. They had to guess that an
operation's operands may be assigned, and the tour named a file that had been renamed. Both are mended.

A search for the old vocabulary found one real fault: `benchmarks/kernels.py` still imported `Layout`, and could not start. The
type checker covers only `src/`, and no test had caught it. The rest were a few local names, test names and comments. Some old
words stay on purpose: "epoch" and "layout" in stored formats, and the thread names `mc-products` and `mc-net-lane`, by which the
checker finds its targets. In the checker, a "layout" is an arrangement of machines.
