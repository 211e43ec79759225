# Tests that fail by chance

## The problem

A run of CI failed one test of about 9,900, which had passed in the run before on the same source. An earlier test had registered an attention function with Transformers,
and a later one read that registry. xdist hands each test to whichever worker is free, so the tests that share a process depend on the machine's speed. A run that passed said little about the next.

## What tests leave behind

A throwaway plugin compared the process before and after each test: the environment, the working directory, `sys.path`, signal handlers, threads, JAX's and PyTorch's settings,
and the attributes of every module and class of Meshcut, the tests, `torch.nn`, `torch.optim`, Transformers, TRL, PEFT and Accelerate. It ran on 680 shuffled tests, and then on the lanes below.

**Our wrong guess was that tests would leave settings behind.** None left a setting of JAX or PyTorch, a working directory or a hook for all modules. Nearly all the state is the libraries' own, and cannot be put back.

| What stays | Left by | Now |
|---|---|---|
| New methods on `Module` and on every optimizer; Accelerate's singletons; a handler of SIGCHLD | The first use of `torch.cond`, an optimizer, a trainer or a `DataLoader` | Lanes |
| PyTorch's generator, which each process seeds at random | Any test that draws without a seed, and so had other data on each run | Each test in `tests/torch` starts from a hash of its name |
| Grain's threads, which go on reading ahead | One case of a test whose other cases count the reads | Those reads are not counted |
| The class of any object in C that was too large to compare | **Meshcut's own check of a PyTorch step,** which then skipped small objects of that class too | It remembers the object, and not its class |

## The options

| Option | Why or why not |
|---|---|
| Put everything back after each test | The libraries patch themselves once, and remember that they have |
| A process for each test | Collecting the tests takes 19 to 43 core-seconds, and a fork is not safe once JAX has its threads. Not tried |
| A fixed worker for every test | The fuzzers' cases take minutes, so the slowest worker would decide CI's time |
| A lane for each file | It would share the most set-up, but our recorded times cannot balance files, and a new balance would move every test |
| **A lane by a hash of the test's name, and then the shared queue** | Chosen. A new test moves no other, so a run that passed still speaks for a commit that differs little. The queue evens out the end |

Lanes make a leak fail on every run or on none. They do not remove it, and a machine with another number of workers has other lanes. The tests of the shared queue still have no fixed predecessors.

We ran 14 of the idle queue's 24 lanes one by one, and all passed. Twelve that were timed whole took 390 to 730 core-seconds, where a worker's even share of that queue is about 710.
So the longest lane may add a little to CI's time. In the timed queue the lanes put off the checker's campaign by an estimated six minutes, which should still end with the others.

## Three failures that were each seen once

**A standby coordinator died just after its start, with no message.** We did not reproduce it. Its test passed three times on four crowded cores. We watched two of those runs, and no coordinator was silent for even a second.
The lobby releases several agents at once, so we suspected the first use of a bucket from several threads. 203 fresh processes that did that on four threads all ended well.
Reading found two ways in which it could have happened, and both are closed. That either was the cause is a guess.

- A test kills workers in bursts, and could signal the id of one that it had killed up to 0.3 s before. Where there are only 32,768 ids, CI uses them up within seconds, and a signal to a thread's id kills its whole process.
  The victim would be a process that has just started a thread. That would also explain [the checker's command that was killed by nobody](ci-time.md). The test now signals only its own run's processes, with the same draws and times. A second reader found it as strict.
- A command gives a silent child a minute if it is runnable. But it looked 20 times a second, and the first look that found it asleep ended that patience. Now only the silence in which the child is not runnable counts.

**The checker's `guarded` scenario failed once.** It passed three times side by side on two cores. The likeliest cause is the slot that was counted twice, which has been mended since.
The checker could also still ask for the size of a descriptor that the agent had just closed, and now looks once.

**Model seed 315001** takes about 140 core-seconds where its limit comes to 580, so the clock is no danger. Its count of operations is the near limit, and only a change to the compiler moves that.

## Two more, on an overloaded machine

The first full run with lanes, at f24b5fae, shared its 32 cores with other fault tests, at a load of 160. Two tests of the timed queue failed. Neither was changed.

- **A pod's command was killed by SIGKILL as it started,** in `test_a_pod_trains_the_submitted_text`. The kernel logged no lack of memory. This is the third such death, and it came after both fixes above, so they were not the whole cause.
  We read Meshcut's own kills again. They go to its unreaped children and their descendants, but for the doctor's, of a worker that has just stepped. A stale id in some test or in Slurm's daemons remains our guess.
  A larger `kernel.pid_max` would test that guess, but would also hide a stale id of Meshcut's own.
- **A step ran again after the coordinator was killed,** in `test_a_loop_around_open_goes_on_from_its_last_step_after_a_kill`. The results were right. The test expects every step of 0.4 s to be kept,
  which holds only while filling a slot is timed at under 6 ms. That the load made it longer is a guess.

Both passed in the next run, where **the checker's campaign reported two workers over their memory bound.** Each had held 203 MB and 17 files. Then, at one instant, both showed the same 723,476,480 bytes and 11 files.
So we infer that their ids had gone to two threads of one other process, whose memory `/proc` shows under a thread's id too. The checker now passes over an id that is a thread's, which no worker's can be. An id that another process takes is still mistaken.

## Waste

We found none that is both large and safe to remove, so CI's time is as it was.

- The profile of the idle queue is flat: half is Python, and 30% is XLA's compiler. Collecting garbage is 3%. The dearest file is the stand-in for Hopper's kernels, at about 5% of the queue.
- One test in 16 starts XLA's compiler again, because an idle one ends after 5 s. Keeping them could save an estimated 3% of CI, but each holds memory in each of 40 workers.
- A three-step command still takes 7 core-seconds, spread over the imports of many processes.

## Ids that come round

The guess about stale ids was right. An independent test measured 1,050 new ids a second under the suite, so 32,768 of them last 31 s, and it [forced three of the failures](bugs/tests_follow_reused_process_ids.md).

| Option | Why or why not |
|---|---|
| Mend each use of a bare id | The tests have about 150 uses. Two rounds of such mending were each followed by another death |
| Raise `kernel.pid_max` | It changes the user's machine |
| A PID namespace for each test | A process cannot enter one, so each test would need a new process and its collection |
| **A PID namespace for each of pytest's workers** | Chosen, through the interpreter that xdist starts. No test can see another worker's process. Since Linux 6.14 a new namespace also has 4 million ids, and before that its own 32,768 last about 40 times longer |
| Two cores of its own for each worker of the timed queue | Not tried yet. A timed test averages 1.2 cores but starts up to dozens of processes at once, and several of Meshcut's choices follow the number of cores |

Without root there is no namespace, so the shared helpers follow processes by pidfd.

## The other tests that could fail now and then

| Test | Now |
|---|---|
| Scenarios that kill the leader on local disks | [The judge is corrected](bugs/judge_takes_a_successors_report_for_a_second_history.md) |
| Tests that count coordinators or agents | [A service that imports is waited for](bugs/agent_on_a_slow_file_system_is_killed_for_ever_in_silence.md) |
| `test_workers_outlive_aborts` | [The gate is mended](bugs/gate_that_closes_as_its_last_caller_leaves_costs_a_jax_worker.md) |
| `test_a_gpu_that_computes_slowly_is_named` | Only an event that names the 0.3 s which the test adds counts as the bug's end |
| `test_a_setting_that_shows_only_in_a_late_batch_is_refused` | [The product no longer depends on the load](bugs/late_batches_are_compared_by_the_clock.md) |
| `test_losing_the_batch_loader_aborts_nothing` | It took the child with the lowest start time and id for the loader. That is a worker if both start within 10 ms and the ids wrap between them. It now leaves out the workers. That this caused its one failure is a guess |
| Tests that only compute, and the fuzzers' campaigns | The wait for a core no longer counts towards their limits |
| Tests with Hypothesis | They draw the same examples everywhere |
| test_placement.py | Its limits are already in processor time |
| `await_aborts`, the judge of slow machines, and the minute of a store that never answers | Unchanged. These limits are promises |

The tests of one suite still share one cache of plans, which starts empty. A cache for each test would compile the common job about a thousand times.

## The first full run after that

It shared its cores with other work, at a load of 130. No process was killed by a stranger, and each failure had a cause.

| Failure | Cause |
|---|---|
| `test_ctrl_c_while_jaxlib_is_imported_does_not_crash` | [The product's](bugs/ctrl_c_in_a_collectors_callback_is_lost.md), and rare |
| `0-kept-shared`, and so the campaign's summary | [The judge's](bugs/judge_wants_an_abort_from_a_worker_that_had_not_begun.md), and rare |
| `test_each_machine_checks_the_rows_of_the_next` | Its mock lacked a field that the saves now read |
| `test_no_child_python_imports_from_the_current_directory` | The command now starts itself again as it was typed, to fix its hash seed. The test exempts that one call, which adds nothing to the path |
| `test_nothing_is_loaded_from_or_kept_in_a_strangers_cache` | It reached into the cache's folder, which now checks its owner |

The next run failed in `test_a_standby_on_its_own_disk_ends_well_if_the_run_ends_while_it_compiles`. Its job lay in one folder with etcd's database, which so became a file of the project, and the standby was refused because the database had changed. The job now has a folder of its own. Why the watch took the database for read is not confirmed. It suspects every changed file once the kernel has lost events, and it cannot tell a program's reads from a stranger's. That needless refusal is still open.

The run after that failed in `test_growth_stays_within_the_bound`, at 75.6 MB against a bound of 51.7 MB. The test took the peak of all resident pages and subtracted the libraries' pages as they stood at the end, so any that the kernel evicted in between counted as growth. The machine was running two suites and had evicted many. Evicting jaxlib's pages by hand gives 114 MB with that measurement, and 51.2 MB with the new one, which subtracts the most that it saw. Without an eviction the two agree. That an eviction caused this one failure is an inference: 240 further calls stayed within the bound.

The next run failed on [a traceback from a loader's worker](bugs/workers_of_a_loader_print_a_traceback_as_a_good_run_ends.md), which was the product's.

The one after that failed in `test_batches_go_on_through_passes_and_resumes[iterator]`, which counts the records that a resume reads again. The fork had read ahead into the next pass before the count, as it may.
A pause of 1.5 s before the count makes four of its five cases fail every time. The fork is now kept within its pass while it is counted, and they pass with that pause. A replay of the pass is counted as before.
Our first guess, threads of Grain's left from an earlier test, was wrong.

That run also failed on two bugs of the product's: [a listing of processes](bugs/command_ends_in_a_traceback_if_a_fork_ends_while_it_is_listed.md), and a loader that gave other records in its second fork.
We infer that the second was [a busy fork that was taken for a stuck one](bugs/busy_fork_is_taken_for_a_stuck_one.md), which does show by hand. With these fixes the next run passed, in 33 minutes.

Outside CI, `test_grpo_learns…` once waited for two agents for ever. The source was edited while it ran, so the second coordinator was probably another build, which agents pass over. Their output was not kept.
