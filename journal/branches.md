# A branch is observed, and not read

## The problem

An `if` on data runs both branches, and selects between what they leave. What a branch could change was read from its text: the names that it loads were watched, and those that it assigns were selected.
Independent tests found 16 ways past that, such as `super().step()`, `import`, `case`, a hook and `view._base`. Each trained on with a wrong answer. Earlier fixes had added one case each, for `backward` and for `:=`.

## The design (`tracing/forks.py`)

| What a branch can change | How it is seen | What then happens |
|---|---|---|
| A tensor's elements | Every write goes through `tensors.attach`, which notes the older storages | The whole storage is selected, whatever view was written to |
| Its own variables | The frame, before and after | Selected through the frame. One that only the branches name, and that cannot be selected, gets a tripwire |
| Any other object | A snapshot of all roots and all running frames | Numbers and tensors are selected, and the rest is refused |
| A tensor's `data` | The same snapshot | Selected into a new storage, which is entangled with both |
| Hooks that C++ keeps | Each makes a `RemovableHandle` | One that is called after its branch is refused |
| Autocast's cache | A cast of a value that the branch has written | Refused |
| The flow of control | The branch is left open | Refused. `yield` and `await` are never rewritten |

A full snapshot for each `if` is quadratic in a step that has one for each weight. So a branch of listed syntax first gets a snapshot of its own variables. That will do if all that it reaches is listed too:
numbers, leaves of autograd, lists, dicts, the user's functions, `torch` and `math`. Processor seconds for 100 parameters, one run each on a busy machine:

| | 0.3.0 | Shortcut for numbers and leaves only | As built |
|---|--:|--:|--:|
| `if loss.isfinite(): optimizer.step()`, to record | 3.1 | 1.7 | 1.3 |
| The same, to check a step | 0.11 | 0.11 | 0.10 |
| An `if` for each weight that calls a helper, to record | 4.7 | 25.2 | 3.1 |
| The same, to check a step | 0.34 | 2.65 | 0.24 |

An `if` for each weight that names an object of any other class pays the middle column. If that is the optimizer or the model, it did so before.

| Weighed | Why it lost |
|---|---|
| Refuse all but listed syntax | A `def` after an early `return` is in a branch, and is harmless. |
| Refuse a write to a storage that no snapshot has, and any `p.data = ...` (a trial) | Both train rightly today in ordinary cases, and can be selected. |
| Forbid every tensor that a branch has made and that was not selected | It would catch any leak through C++, but a variable that one branch binds is such a tensor. |
| Clear autocast's cache after a branch | Eager PyTorch keeps stale casts, and a job means what eager PyTorch does. |

We guessed that marks on storages, which forbid a twin after a write, needed no undoing. Five of the first 30 drawn steps were then refused, one of them only at its second step.
Marks are now undone with a branch, and put back with a moment.

## `max` and `min`

Python returns one operand, so the other leaves autograd's graph. A trial refused any gradient through them, which refused a hinge.
Instead (`symbolic/extremes.py`), each node gets the condition under which eager PyTorch would run it: a set of terms, in which both sides of a choice add up to the choice's own condition.
Gradients are masked only where a node's condition is not that of the next. If no leaf is reached, eager PyTorch raises an error, so a leaf that is reached whenever any is counts as certain. That is what lets a sum of hinges be the whole loss.

A leaf that is not certain may have None. The user's code may not fetch its gradient, since it might only test `is not None`. PyTorch's own updates are undone for it unless it was reached (`tracing/losers.py`).
That happens in the functions that take lists of weights, and not around `step`, which would call the optimizer's hooks once for each condition. A check that two losses never tie was weighed for `max(a, b) + min(a, b)`, but two heads that begin as copies tie at once.
We first found those functions by the module of the optimizer's class. `Adafactor` and `Muon` claim `torch.optim` as theirs, so they silently stepped with zeros, and an optimizer that a step makes was missed. All of `torch.optim` is now covered.

If no leaf is reached after all, the run ends, except under SGD with neither momentum nor decay. A hook on such a leaf is refused.
Autograd does not show the hooks further up, but each has made a `RemovableHandle`. So during the pass each hook of the step, and each custom `backward`, asks which node is running, and runs as a branch if that node is not certain.
Tracing the pass with `sys.setprofile` would have found them too, at a cost to every operator.

## The class of a choice

One tensor stands for "this tensor or that number", and carries the condition under which it is a tensor (`symbolic/mixed.py`). Python's operators pass that on. `isinstance` answers with it, so the `if` that follows is selected as any other.

| Weighed | Why it lost |
|---|---|
| Refuse the question | `x.item() if torch.is_tensor(x) else x` is right, and common. |
| Replace the builtin `isinstance` | It slows the whole interpreter and all threads. Only the user's modules get the stand-in. |
| Let every `if` choose between tensors that need gradients | It would spread the leads below. An `if` may do so only after such an answer, as in `if not torch.is_tensor(x): x = torch.tensor(x)`. |

## Leads that are left

An independent test saw these in one process, and none has been fixed: `0.0 if c else -0.0` loses its sign, an integer above 2**53 that is selected with a float is rounded,
and, by reading, a Python counter in a checkpoint's function also counts a recomputation that only a loser needs. An unread Python integer that passes 64 bits can now end a run.
