# What follows from a loaded weight

**The problem.** `--init-from` replaced leaves after all of `init` had run. A float32 master copy kept its random values, and the first
step rounded it over the loaded weights. In the report that showed it the loss went 0.004, 16.0, 19.7, with exit code 0. Names had to be equal, so an unboxed Flax
checkpoint loaded the biases and no kernel. A second `--init-from` silently replaced the first.

## Where the loaded values go in

Only the last option was built, so the others have reasons and no numbers.

| option | |
|---|---|
| copy to leaves with the same last names and shape | Adam's moments have those too, and a transposed or quantised copy does not |
| a hook that the user writes | the default stays wrong |
| make the weights parameters of `init` | the program's hash, the plan file and the resume check would all depend on the flags |
| a further function, `derive`, that runs after `init` and the loading | chosen |

`derive` takes the state, donated, and returns it with the derived leaves computed again. It is planned, verified and certified like any other function, and
it runs on both engines. Like `evaluate`, it is not in `plan_hash`. Leaves that are neither loaded nor derived keep the bits that `init` gave them. It is compiled at
every resume too, from the names in the log, so that a standby which starts later builds the same bundle as the leader.

It costs two more traces of `init`, and `init` still draws numbers that are thrown away. For SmolLM2-135M with 272 derived leaves, on four workers:

| | without weights | with |
|---|--:|--:|
| `plan_hash` | 2542fa66 | the same |
| `peak_bytes` | 1,782,619,936 | the same |
| `process_bytes` | 2,020 MB | 2,033 MB; measured 1,994 MB |

The time to plan could not be told apart on a loaded machine: 15.1 and 12.7 CPU-seconds, one run each, the second with a warm cache.

## The rule

It reads `init`'s graph before any pass has merged or moved an operation, so that two values are one only if they were one in the user's code.

1. Whatever reads a loaded value is computed again. Nothing passes through a PRNG key.
2. A value that a loaded one was cast, transposed or reshaped from is computed back. If it is a wider leaf, it is read from the file, which may have more digits.
3. A leaf that is left with the same draw as a loaded one is refused. Slices of a draw that do not overlap are unrelated.

**The graph does not show everything.** `{"params": z, "ema": z}` and `{"params": z, "momentum": z}`, with one array of zeros, are the same graph. Following every
alias would start the momentum from the bias. Refusing every one would refuse an average of any Flax model, whose biases are zeros. And JAX folds the cast of a scalar while
it traces, so a learnt temperature and its master copy are two unrelated literals. Turning that folding off would change the jaxprs that JAX caches, and so other programs' hashes.
So for constants the rest of the state is the evidence: `ema/b` is a copy of `params/b` if `ema/w` certainly is one of `params/w`. A shared constant without such evidence is refused.
This is the one place where paths count, and it is a guess in the sense that it could be wrong. What NumPy computes from a weight, other than a copy or a cast, stays invisible.

**The first version (4c40352d) was wrong in three ways,** which an independent review found within half an hour. Each gave wrong weights and exit code 0.

| case | cause | change |
|---|---|---|
| `vmap` over layers that each hold a master copy lost the norms and biases | each unbatched leaf gets a broadcast of its own, and the rule did not look behind those | value numbering that sees through casts and rearrangements (`forms.py`). It also fills `jnp.stack` and `lax.map`, which had been refused |
| a student's master took its teacher's `logit_scale` | equal scalars with one last name counted as evidence | separate constants count only in parts whose other leaves all agree |
| with a policy and a reference from one array, the master followed the reference | the nearest loaded leaf won silently | all loaded leaves that reach a value must agree but for rounding, which is measured on the files |

The review then ran 1,000 random `init`s. Only scalar weights still went wrong: a function of one other than a copy kept its first value. That is now refused, after a second run of the review had shown that a reshaped scalar under `vmap` still passed. A scalar in layers that are stacked
together with their copies is refused too, although it could be filled: its broadcast looks like a separate `jnp.ones`.

## Names

Equal names are paired first, and the rest in ever looser rounds: other separators, then Flax's boxes, then `_`. A pair that is not unique in its round is refused.
The guard for a misnamed array was first meant for random leaves only. But a misnamed norm is as wrong as a misnamed matrix, so constants in a part that is
otherwise loaded count too. The price is a false refusal where the optimizer shares a top-level part with the weights and an unused array has a weight's shape.

## Real input

`benchmarks/real_input.py` fine-tunes the published weights of HuggingFaceTB/SmolLM2-135M-Instruct in bfloat16, with a float32 master copy and AdamW. The text is Python's reference
manual: 113,109 tokens, in Megatron's format as int32. It takes 20 steps of 4 x 128 tokens on four workers, and one worker is killed after step 12.

| step | 1 | 2 | 5 | 10 | 11 | 15 | 20 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Meshcut | 2.84798 | 3.03019 | 2.53810 | 2.80263 | 2.64533 | 2.05295 | 2.68610 |
| a plain loop on one device | 2.84802 | 3.03001 | 2.53876 | 2.80366 | 2.64691 | 2.05308 | 2.68553 |

The largest relative difference is 6.0e-4, at step 11. Transformers, in float32, gives 2.84876 for the first batch.

| | commits every 5 steps | the default interval |
|---|--:|--:|
| went on from step | 10 | 5 |
| from the kill to the resume | 0.2 s | 0.1 s |
| command to first step | 47 s | 24 s |
| median step; the plain loop on the same four cores | 2.86 s; 3.03 s | 1.26 s; 2.22 s |
| a worker's memory; its bound | 1,983 MB; 2,024 MB | 1,985 MB; 2,025 MB |
| final digest | d949954fc8381e19 | the same |

Other work shared the cores in both runs, so the times say little. Two attempts before these did not start, because an idle worker was 2 MB over its estimate. They did
once the snapshot was kept out of the heap (d06f60a3). An export of the master copy after one step opens in Transformers 4.57.6 and 5.27.1 with no key missing.
