# The journal

Each entry records one design decision: the problem, the options with their numbers, the choice, and what we got wrong. Entries describe the project as it was when they were written, so their
paths and figures may be out of date. [The manual](../docs/README.md) describes it as it is.

Start with [the main job](00-main-job.md), which says what Meshcut is measured by. [Single bugs](bugs/README.md) have an index of their own.

## The whole project

- [The main job, its number and its target](00-main-job.md)
- [The redesign: passes, one search, one estimator, and the field's words](redesign.md)
- [A first user, and a first reader](first-user.md)
- [CI in twenty minutes](ci-time.md)
- [What CI's time is made of](ci-floor.md)
- [Tests that fail by chance](ci-order.md)
- [What 0.4.0 took from the work that CI had refused](fixes-only.md)
- [The tree: one place for each thing](tree.md)
- [Why deleting dead code does not shrink the source](shrinking.md)
- [Switches that are off by default](switches.md)
- [Supporting more than one release of JAX](jax-versions.md)
- [Cutting the manual by more than half](manual.md)
- [Figures that the manual used to give](earlier-figures.md)
- [The targets of 0.1.0](targets.md)

## Shardings and rules

- [Layouts are made of prime parts, and every collective is one Transfer](prime-parts.md)
- [One range exchange for every operation that shifts data](range-exchange.md)
- [Gather and scatter when everything is large](indexing.md)
- [`top_k` over a split dimension with many rows](top-k.md)
- [Running library code as it is published](library-code.md)
- [Programs that Meshcut was not built on](unseen-programs.md)

## Choosing a plan

- [How layouts are chosen](search.md)
- [One search, a lower bound, and a timeline](one-search.md)
- [The plans, beside JAX's and an expert's](plans.md)
- [An expert's plan for large models](large-models.md)
- [The predicted step against 8 machines](prediction.md)
- [Fitting the cap, and spending what is left](fitting-memory.md)
- [A refusal that a smaller cap cannot contradict](refusals.md)
- [Planning that a researcher can wait for](planning-time.md)
- [Compile time: what XLA does with 48 unrolled layers](compile-time.md)
- [One fingerprint, and whose settings apply](fingerprint.md)

## Rewrites

- [Recomputing activations without being told to](rematerialization.md)
- [Loops over pieces, and exact microbatches](loops-over-pieces.md)
- [Rolling unrolled layers up into scans](rolling-up.md)
- [Fused attention from plain code](fused-attention.md)
- [Dropless mixtures of experts](experts.md)
- [A grouped kernel, lent experts, and waste in the compiled steps](grouped-experts.md)
- [Pipeline stages](stages.md)
- [Pipelines with small bubbles](bubbles.md)
- [Which schedule for a pipeline](pipeline-schedules.md)
- [Why the step at 512 workers was not halved](halving-the-step.md)

## The same bits

- [Pinning numerics](pinned-numerics.md)
- [A copy of a value is not that value](decisions.md)
- [Rounding every product](rounded-products.md)
- [Zeros, infinities, NaNs and overflow: an audit of every rewrite](special-values.md)

## Memory

- [Making the memory bound true, and tight](worker-memory.md)
- [Memory that XLA's figures do not show](memory-outside-xla.md)

## The step on CPUs

- [Local arithmetic: one product kernel, and rewrites of StableHLO](local-arithmetic.md)
- [The CPU step against the processor's limit](cpu-step.md)
- [Models that nobody had tuned](untuned-models.md)
- [The CPU kernel for attention](cpu-attention.md)
- [bfloat16 on Intel's matrix unit](amx.md)
- [Tuning the CPU kernels](matmul-tuning.md)
- [Lending cores](lending-cores.md)
- [Polling in waits for other machines](staying-awake.md)
- [Goodput on one machine](goodput.md)
- [What the new checks cost a step](cost-of-the-checks.md)
- [The waits besides planning](waits.md)

## Communication

- [The transport](transport.md)
- [Overlapping transfers with arithmetic](overlap.md)
- [Where the main job's time goes](where-the-time-goes.md)
- [Streams, short queues, and the step on 64 machines](streams.md)
- [A slow link must only delay steps](slow-links.md)
- [A flipped bit must not reach a commit](flipped-bits.md)

## Backends and accelerators

- [One backend interface, and a platform that is handed in](backend-interface.md)
- [The jax engine: the same program on JAX's own collectives](jax-engine.md)
- [Finding faults on the XLA backend without Gloo's sockets](xla-hang-detection.md)
- [Planning and lowering for accelerators](accelerators.md)
- [A lean module for GPUs](gpu-module.md)
- [Replaying XLA's schedule](replayed-schedules.md)
- [Our own order of kernels and collectives](own-order.md)
- [Planning float8](float8.md)
- [Published models at their true size](published-plans.md)
- [Where the wait for a large plan goes](planning-waits.md)
- [What is left between the GPU plans and their targets](gpu-gaps.md)
- [Workers on GPUs, and the doctor](gpu-workers.md)
- [The first run on a GPU](first-gpu.md)
- [Attention kernels for GPUs](gpu-attention.md)
- [The model's flops, and an honest utilisation](model-flops.md)
- [Every release that is allowed, wherever it is installed](lowest-releases.md)

## Faults and recovery

- [The runtime](runtime.md)
- [Libraries for starting and watching processes](process-libraries.md)
- [Stopping, and what a stop owes](stopping.md)
- [Slots: keeping finished steps in memory](slots.md)
- [Copying slots to a partner](partners.md)
- [Where the seconds go when a run has faults](lost-seconds.md)
- [Divergence and deadlock](deadlocks.md)
- [A stuck disk, or a hung thread?](stalls.md)
- [One slow machine](slow-machines.md)
- [What a move costs, and what a spare does first](moves.md)
- [Going on with fewer machines](resizing.md)
- [Finding a machine that computes wrongly](repeats.md)
- [Comparing replicas at each save](replicas.md)

## Saved state

- [Who owns a disk's room](room.md)
- [Shards and the commit log](storage.md)
- [One converter for stored runs](stored-format.md)
- [A run's identity, and refusals that change nothing](run-identity.md)
- [Saved state in unkind surroundings](surroundings.md)
- [How often to commit](commit-interval.md)
- [`commit` events follow from the log](commit-events.md)
- [A run keeps a few older commits](older-commits.md)
- [Writing a frozen leaf once](unchanged-leaves.md)
- [Keeping a run in a bucket](buckets.md)

## Local disks

- [One verdict on whether a log is the run's latest](latest-log.md)
- [What Meshcut cannot see must be declared](what-cannot-be-seen.md)
- [Failure domains are declared, and not inferred](failure-domains.md)
- [A run survives the loss of one failure domain, or the user says that it need not](survival.md)
- [A directory that is restored whole cannot be noticed everywhere](restored-directories.md)
- [A machine that is drained hands its copies over](drain.md)
- [Large saves on local disks](large-saves.md)
- [Copies beside the steps](copies-give-way.md)
- [Can etcd's own tools keep an old disk from voting?](etcd.md)
- [Keeping etcd flat](log-compaction.md)

## Clusters

- [On real machines](cluster.md)
- [4,096 workers](large-run.md)
- [Starting and recovering on many machines](restart.md)
- [One leader for 512 machines](leader-load.md)
- [Starting a cluster with one command, over SSH or on Kubernetes](launchers.md)
- [What Slurm really does](slurm.md)

## Security

- [Proving the secret](channels.md)
- [Why workers do not authenticate each other with TLS](handshake.md)

## Jobs, data and weights

- [Run the user's own loop, and prove each skip](own-loop.md)
- [One program for every step](one-program.md)
- [A job file runs in a fresh process](job-processes.md)
- [Batches that stall, crash or change](input.md)
- [A resume always checks its earlier batches](audit.md)
- [Reading and writing files of tokens](token-files.md)
- [Schedules of batch sizes and lengths](schedules.md)
- [New shapes and functions, with no restart](additions.md)
- [`generate` as one step in a loop](generate.md)
- [What follows from a loaded weight](initial-weights.md)
- [Forks](forks.md)

## PyTorch, and loops of your own

- [A branch is observed, and not read](branches.md)
- [A trainer's own loop gives its batches](trainers-loop.md)
- [A PyTorch job: state, the first step, and the round trip](pytorch-job.md)
- [The interpreter of the PyTorch front end](pytorch-interpreter.md)
- [Published PyTorch models, as users train them](pytorch-breadth.md)
- [The PyTorch front end against its targets](pytorch-targets.md)
- [Padding is proved from the recordings](padding.md)
- [The start of a PyTorch job](pytorch-start.md)
- [Trainers, and the branches that they need](trainers.md)
- [A loop of the user's own around a run](open.md)
- [`meshcut.jit` as a stand-in for `jax.jit`](jit-stand-in.md)

## Looking into a run

- [Watching a run: usage, media, and a profile on request](watching.md)
- [A run of months must not need its whole history](history.md)
- [Evaluating whole data sets](evaluation.md)
- [NaNs](nans.md)
- [Tracing a NaN to its line](first-nan.md)
- [Prints and checks](prints-and-checks.md)
- [Making `check` trustworthy in both directions](trusting-check.md)

## Keeping to what was given

- [A feed with a cursor, in place of probes](feed.md)
- [Taking data as people have it: DataLoaders, Hugging Face and Grain](sources.md)
- [The place in the data, as the probes found it](places.md)
- [One way in for every batch](one-feed.md)
- [A job runs in a copy, and a job object on its caller's thread](project-copy.md)
- [A job runs in place, and its reads are held to a copy](project-in-place.md)
- [Keeping a PyTorch job's Python honest for the whole run](pytorch-wall.md)
- [Running a PyTorch step's Python for each batch, what a step gets, and its seeds](pytorch-tape.md)
- [Every place that deletes or overwrites](what-is-deleted.md)
- [Proving that an export opens as the trained model](proving-exports.md)

## Testing and reviews

- [The promises, and their verdicts](promises.md)
- [Checking the promises from outside](promise-checks.md)
- [Every reproduction of a known bug, run again](reproductions.md)
- [Nine leads that independent tests left open](late-leads.md)
- [The simulator, the parsers, and what they found](simulation.md)
- [Fuzzing the compiler](fuzzing.md)
- [Fuzzing models' training steps](model-fuzzer.md)
- [Fuzzing whole jobs](job-fuzzer.md)
- [An independent review of the compiler](compiler-review.md)
- [Reviews of changed tests](test-reviews.md)
