# Reviews of changed tests

A test may be replaced only by one as strict. An independent review read every change since 43807c4 to a test that existed then, and to the checker.

## What had become weaker

| Change | Finding |
|---|---|
| `kill-coordinator-in-commit` and `pause-leader-in-commit`, with etcd | They strike one of the leader's next six sends. A commit used to be two sends, and now begins with three reads of two sends each, so the trap was spent before the transaction. Nobody had edited the faults. They now count only the sends that carry an entry, and four of them broke no promise. |
| The postcondition "no barrier is left" | A rule's barriers must be exempt. But the check tells them apart just as the rewrite does, and so cannot see one that is deleted by mistake. Some were, which gave [wrong answers](bugs/optimization_barrier_dropped.md). That is mended. The check still catches a program's barrier that the rewrite overlooks. |
| Limits on the 18B decoder's traffic, from 94.7 to 133.1 GB | Float32 shares add 38.4 GB to the expert's plan, so the old limit was obsolete. On 64x8 the plan sends 133.3 GB and misses the new one by 0.1%. It is held to the hand plan's 137.1 GB, which leaves 2.9% of room where there was 6%. So that test still finds a regression, but no longer shows that the best expert is beaten there. |
| Unrolling the decoder changes its traffic by under 5% | The test was right, and fails on the newest JAX. Both of its bounds remain, but the lower is expected to fail there, and is a known issue. |
| The promise that each machine loads only its rows | It had been amended to allow one other machine's, and no test held several machines to it. The sentence is restored. The check of copies prevents a wrong answer and stays, so it is a known issue with an expected failure. |

## What is as strict

| Change | Why |
|---|---|
| The checker's new faults | Seeds 0 and 1 give every run that they gave before, on both engines, and four more. |
| `LOG_SYNC`, and one more edit in "an unfenced old generation" | The trap still strikes the log's syncs, and the planted bug must remove the new fence too. The sync of the note is not struck; `test_services.py` holds a leader just before it. |
| Machines that differ through `batch` | Hashes now find them first. Each test has a twin that alters the batch after hashing, under the same limits. |
| Two known issues switch hashing off | Both still show their bugs: the aborts came after 27.6 and 37.2 s. |
| A silent machine's copies; five members that rejoin together; a finished run that ends with 0 unverified; NumPy arguments that are split between processes | The old tests demanded the bugs. The new ones demand the opposite, in the same setting. |
| "A save is reported before it is copied" is planted without the recount | The recount now stops that bug by itself. The seeds and the promise that must break are the same. |
| The stuck spare's fault is armed earlier | It strikes the same batch, which the test now asserts. |
| `test_two_lost_disks_…` waits for its member to have run; `test_metrics.py` makes a batch before its grant | Only the setting is completed. The assertions are the same. |
| A program for 512 accelerators has a gather | The planner need not choose one. A second case forces it, and both keep the other assertions. |
| An idle peer's probe uses a plain listener | That is what a paused worker is. `test_gate.py` holds the real listener to the same 2.5 s. |
| TLS in the trial cluster, the checker and its witness; `--trust-network` for GPUs | The assertions are the same. Plain etcd, certificates from files and the refusals each keep a test. |
| The expected failure for a constant list in a bare function that keeps a log | Its very source is the first of the 15 cases that replace it, with the same assertion and one more call. A bare function runs only through a rule or a primitive, and a new case passes it as a parameter. They left out a split that is not traced, and a lowering for accelerators. The first is an expected failure again, and the second [is mended](bugs/accelerator_lowering_is_no_part_of_the_program.md). |
| `SECOND_OPINION_S`, the model fuzzer's seed 0, its discard of large losses, and exports of a chosen step | These are stricter. |
| The rows that commands load, golden plans, the kernels' version, and signatures | They follow the code. The digests, and the rows that each loader loads, are unchanged. |

## The tests of founding, decay and a hung log file

| Change | Verdict |
|---|---|
| `test_new_founds_nothing_while_the_only_member_with_data_is_down` no longer commits before the third member has run | **Weaker.** It is right about new clusters, but the old case still fails for an earlier version's commit. That case is back unchanged, as expected to fail, with a known issue. |
| Its two neighbours make their commit with `await_founding` switched off | As strict. The faults and the assertions are the same, and only so can that state be reached. |
| The decay test runs the scrub and `restore_vanished` in place of a second `heal` | As strict for its promise: it still hides the change from the stamps and compares bytes, adds a flipped header, and checks that no good copy is flagged. Repair now waits for the scrub's pass. |
| The hung log file's test moved to `test_output.py` | **Weaker,** and restored. It gained standard output and the lines' later arrival, but had lost its limit of 3 s, so a write that stalled for 19 s would have passed. |

## The model fuzzer's tolerances

We planted two faults in the gradients of drawn models, from seed 1,900,000 on, and left the loss right. One replaces an example by another, and one scales
every gradient. Of the bfloat16 models, 13 had a reference.

| | bfloat16, 13 models | float32, 12 models |
|---|---|---|
| The widest tolerance, as a share of its leaf's largest element | 4 to 37% | under 0.06% |
| Meshcut's error on two devices, as a share of the tolerance | at most 0.16, and 0.22 to 0.54 with disturbed bits | |
| What ill-conditioning would excuse, in tolerances | 1.4 to 3.6 | at most 1.2 |
| A replaced example misses the tolerance | 13 | 12, by over 2,700 times |
| of which the doubled tolerance passes, and the excuse covers | 2, and 1 | none |
| Gradients too large by an eighth, or in float32 by 1%, miss it | 11 | 11 |
| of which the doubled tolerance passes, and the excuse covers | 4, and 3 | none |

**The doubled tolerance for bfloat16 (c716c78) was not justified, and is gone.** The noise that it allowed for is real, but rare. It called a quarter of these faults clean,
and [did not suffice](model-fuzzer.md) for the deep models that it was meant for. The excuse below measures that noise for each model, and reports the case.
Without the doubling, all 23 disturbed cases that ran of 12 more bfloat16 models, deep ones or with second derivatives, were clean.

**The excuse of ill-conditioning (4ac2175) is sound in float32, and too generous in bfloat16.** It reads nothing from Meshcut, never calls a case clean, and in float32 hid no fault.
In bfloat16 it would excuse up to 125% of a leaf, and a campaign allowed it for 1% of its models, which is more than the 3 in 4,649 that showed [a real fault](model-fuzzer.md#the-campaigns).
So a campaign now fails on any such case whose bits were not disturbed. The disturbed ones are still printed, and should each be replayed.

## The script for an overrun that was never noticed

`overrun_is_never_noticed.py` exits with 2, "could not be made to grow", since the bound is enforced. Its replacement was checked by someone who wrote neither it nor the fix.

- **The reason given is true.** The script makes a worker's libraries resident, and samples `VmHWM` only after it has read them all. The worker passes its bound during that
  reading, says so after its next step, and the run commits step 3 and ends within 0.1 s. The script's own output has the message, with 167 to 183 MB against 146, in three runs of three.
  So it misses a growth that did happen.
- **The replacement is as strict.** It differs in one statement: it reads a MiB at a time, and samples after each. The job, the flags, the pages read and both verdicts are the same, and more samples can
  only raise the figure that convicts. It exits with 1 at 43978e2 (377 MB, exit code 0, nothing said), and with 0 now.
- **No sound behaviour lets the original pass.** It needs a worker that is known to be over its bound to stay alive until the script has finished. That would take a check less often than each step, training on
  until the next commit that was due, or a pause before the workers end. The first two prolong an overrun, and the last would serve only the script.

Neither version looks at the exit code or the commits. `test_an_overrun_that_was_not_refused_…` does.

## A later review

Another independent review read the changes that only their authors had read.

| Change | Verdict |
|---|---|
| `test_a_standby_gets_the_events_…` lost its xfail | **Weaker, and mended.** The fix also raised its wait from 10 to 30 s. The events are sent as the disk refuses them, so the 10 s are back. |
| JAX 0.12.1 does not clear one process's caches | Justified. Two processes with plain `jax.jit` and no Meshcut hang there, and go on with 0.12.2. Every other release keeps the case. |
| A refused probe is silence (`test_links.py`) | As strict. Both engines listen before they give out an address, so only a firewall or a dead worker refuses. An idle peer keeps its 2.5 s. |
| The simulated worker ticks its lease at each heartbeat | It matches `AgentLink`, which ticks before each heartbeat and wakes at the lease's end. |
| The simulated agent's connection leaves out its own pauses | It matches `RedundantChannel.receive`, but for one wait: a real pause counts for up to 0.5 s, and a simulated one for a tick of 0.1 or 0.25 s. So the simulator cannot show a connection that a pause ends within the last 0.4 s of its limit. |
| `test_waiting_for_the_slowest_loader…` | As strict. The code now reads the measured wait for the network, so the test gives one. The loader alone still separates its two assertions. |
| The oracle's 10 s are raised for `--longest-operation 30` | A new test, of what the documents say of that flag. It bounds the abort from both sides, and its twin with no long operation keeps the 10 s. |
| The mocks in `test_search.py` | As strict. They gain an empty table of functions, and the assertions are the same. |
| Six seeds of the model fuzzer run only the cases that failed | A new test, with the campaign's own limit and judge. It does not cover those seeds' other cases, and the three slow ones skip the probes after a refusal. Two are expected to fail on newer JAX, and are known issues. |
| The checker's trap counts only writes of 400 bytes or more | As strict. It applies only to signals at `write`, so no flipped, dropped or repeated message is lost, and a trap that never springs is reported as missed. It depends on an entry being that long, and a read shorter, which no test checks. |

## Two expectations that the newest JAX showed to be stale

- `test_one_long_vector[argsort]` allows two more shares on releases whose unstable sort is not in place. The memory was always used there, and [is now counted](bugs/unstable_sort_scratch_uncounted.md). The oldest release keeps its limit.
- `test_a_tighter_cap_costs_traffic_until_nothing_fits` expected the advice "32 devices". The smallest plan shrank from 122 to 108 MB on JAX 0.12.2, for which 16 are enough. The test expects 32 on the oldest release and 16 on the newest.

An independent review read these two and five other changes, and ran nothing. It accepted the first, the model fuzzer's narrower judge under `as_written`, the two tests of blocked threads, the test of a coordinator's port under Slurm,
and a helper in `test_outages.py`. It found two to be weaker, and both were mended as it advised:

- The second at first derived its count by the product's own formula, so that a wrong constant could have passed.
- `test_an_activation_that_a_custom_backward_pass_scales_again_is_no_gradient` had come to hide its repeat behind two signs, because the plain repeat is now merged earlier. The plain spelling is back as a test of the answer.

## A second reading

Someone who wrote none of these changes read them, and planted bugs where reading could not settle it.

| Change | Verdict |
|---|---|
| The simulator allows 60 s more for each machine or coordinator that a lasting fault has spoiled | No older schedule spoils anything, so their 30 s are unchanged. **But it was too generous for the new ones, and is mended.** One cut of a leader could count twice, and three faults allowed 270 s or more, where the promise is checked at 90 s. Now the 60 s are added once. Of 3,838 seeds none fails that, two needed any of it, and the longest wait for a commit was 88 s. |
| `isolate` in `tests/simulation/faults.py` | As strict. Only its name and docstring changed, and the lasting cuts that now use it must abort in time too. |
| `cluster.coordinators` for `machines[:2]`, in two of the checker's faults | As strict. They are the same machines in every layout but `lone-local`, which gets neither fault. |
| The job fuzzer gave its second machine 10 s to leave, and then killed it | **Weak from the start, and mended.** An agent that hung at its exit, or ended with any code, passed. It must now leave by itself within 60 s, with the code 1 of the run that it served. |
| The mend of `test_a_standby_gets_the_events_…` | Sound. The test is again what it was as an expected failure. |
| The mend of the hung log file's test | Sound. It has the original limit, now for two writes. |
| The mend of the founding beside an earlier version's commit | Sound. The old case is back under a longer name, line for line. |
| The mend of `test_a_tighter_cap_costs_traffic_…` | Sound. Both counts are literals again. |
| The plain spelling of a custom backward pass that scales again | Sound. With `Decisions.conflicts` emptied it gives NaNs and fails. It does not guard `find_meetings`, since an earlier rule resolves it. Its twin with two signs does, and fails without that. |

## Four expected failures of the inputs that became plain tests

Someone who wrote none of these changes compared each with the test that it replaced.

| Change | Verdict |
|---|---|
| "Only in many shards" in `test_fingerprint.py` asks its question of the plan's hash, and no longer of the fingerprint | Sound. The rule is the same, and a fingerprint must not depend on the plan. It fails with `users_code_under` emptied. On five real workers the edit was refused as another `plan`, and the unedited job resumed. So the flag that excuses it is `--allow-change plan`. |
| `test_an_edit_to_any_file_of_a_large_corpus_is_seen` | Stricter. It has the same edit and limits, also sets the time back, and requires an untouched corpus to keep its hash. Its loop waits only for the kernel's clock to tick. It had no honest copy, and so missed [a regression](bugs/requeue_onto_a_new_copy_is_refused.md). |
| `test_such_a_module_is_not_used_again_once_a_file_that_it_missed_has_appeared` | Stricter. Any output but "1 1" used to pass, even a crash. Now two calls must succeed, and the third be refused with its advice. The strict expected failure "in C" shows that making the files is not enough for that. |
| `test_a_resume_notices_a_change_in_a_batch_that_comes_from_no_file` | As strict. The old case is unchanged, and a harder one is expected to fail. It holds only for a run whose batches take under 10 s, which now has an expected failure of its own. |
| `test_a_split_numpy_argument_is_refused_however_late_it_comes` | Stricter. Its first case is the old one with another function, and each case must also give the right sum for a proper array. |

## The tests of the Slurm watcher

Someone who wrote none of these changes read them, and ran them.

| Change | Verdict |
|---|---|
| Two expected failures are now called `test_with_no_watcher_…` | As strict. Their steps, waits and conditions only moved into helpers. Each also has a twin with the watcher that must pass, and the strict xfail shows that the twin's fault really happens. |
| Scenarios kill the watcher unless they are `watched` | As strict, since there was no watcher when they were written, and now it cannot hide a fault of the job's own. But they cannot show harm that the watcher does. The review found [some](bugs/watcher_acts_on_the_wrong_job.md), which has tests of its own. |
| The two "everything" scenarios keep the watcher | Accepted, since that is what users get. It could stand in for a node after the loss of the first, but `the_first_node_is_lost` and `a_node_that_the_job_had_asked_for_is_lost` do without it. |
| `running_first` in `it_is_preempted_again_and_again_…` | The same code and variable, in a helper. |
| `test_with_no_watcher_a_job_that_loses_its_first_node_at_once_…` | New. It looks once and does not wait, so only a fix that leaves a process on the other nodes would turn it. |

That review itself turned `the_scripts_shell_is_killed` into an expected failure, with the same fault, because it [undid that fix](bugs/killed_shell_ends_the_job.md).

## The rounds of `decide_once`

3a15eb5 changed `test_a_value_that_every_trip_of_an_unrolled_loop_repeats_is_merged_in_a_few_rounds` from one loop of 80 trips to five of 40, with the same limit of 10 rounds. Someone who did not write that ran it with planted bugs.

| Change | Verdict |
|---|---|
| 40 trips for 80 | **Weaker, and restored.** A round for every fifth trip would have passed. All five shapes pass with 80 trips, in 3 to 5 rounds. |
| Four more shapes, and a comparison of the results | Stricter. With 40 trips, two shapes take 40 and 42 rounds without the elimination of common subexpressions, and one takes 21 if a chain is not merged at once. The old shape alone notices neither. |
| It counts calls of `Decisions.conflicts`, and not of `find_meetings` | Stricter. A round that ended at an earlier rule was not counted. |
| It runs without disturbed bits | As strict. The rounds are over before any bit is disturbed. |

## The engines' changed tests

Someone who wrote none of these changes read them.

| Change | Verdict |
|---|---|
| `test_it_trains_as_the_native_engine_does` demands that `measured_sent_bytes` equals `sent_bytes`, in place of the expected failure that demanded the same | As strict, on the same job. Both figures changed their meaning, so the new ones were checked: the interface defines `sent_bytes` as payload, the native engine leaves out its headers too, and the one figure comes from the module and the other from Gloo's writes. They were also equal for a new program with nested scans, a sort, an FFT, and complex, boolean and 4-bit arrays. The same bytes travel as before. |
| `moved_bytes()[0]` for `sent_bytes()` in `test_xla_gloo_progress.py` | As strict. It is the same sum. |
| The expected failure for a GPU worker's memory was split into two tests of the host and one of the device | The host's tests are stricter, since they use real stand-ins. **But no test held the default figure against a real GPU's needs, and it [could end honest runs](bugs/gpu_workers_host_memory_is_not_checked.md).** The old case, a real GPU worker with no setting, is an expected failure again. The device's test is weak: it can pass only if a fix asks `cuda.free_bytes`. |
| The checker reads `CHECKER_LOADED_KBIT_S` | As strict, since the default is the old 50,000 and only one test sets it. Whoever exports a higher value gets an easier fault, and the record does not say so. |
| `test_a_slow_link_behind_a_tiny_queue_only_delays` runs the checker's scenario, and only with `--runxfail` | **It shows its bug.** Its scenario had six aborts and no commit in three minutes behind the queue, and the judge found seven violations. The three cores were shared. An earlier start was stopped, because too much else ran on them. CI never runs it, so nothing will say when it breaks or is cured. |

## The second reading's own changes

Someone who wrote none of them read them.

| Change | Verdict |
|---|---|
| The simulator adds 60 s once, however many lasting faults there are | Stricter. It never allows more than before, and with the usual 30 s it makes the promised 90 s. No seed or schedule changed. |
| The job fuzzer's second machine must leave by itself, with code 1 | Stricter. The wait grew from 10 to 60 s, but its end used to be ignored. The run's own exit code is checked as before, and the helper has no other caller. |
| [A service that is killed while its command starts](bugs/service_killed_while_its_command_starts.md) is replaced | It held in seven real runs: the agent killed, the coordinator killed, both killed twice, both sent SIGTERM, SIGSTOP or SIGSEGV, and both killed before a SIGTERM to the command. Six ended with the same digest, and the last with 143. None printed a traceback. |

## The tests of links and rivals

Someone who wrote none of these changes read them.

| Change | Verdict |
|---|---|
| `test_data_that_came_just_before_a_pause_…` asks for `calm_s` in place of `idle_s` | **Weaker, and mended.** Its delivery was not congested, so nothing was dated at all. It passed with the delivery dated now, or at the last acknowledgement. Now the delivery counts as congested, and both planted bugs fail it. |
| The same change in `test_data_that_is_lost_goes_unanswered_…` | As strict. It has the same filter, times and limits. |
| `test_lost_data_aborts_in_time_although_other_links_…` is no longer expected to fail at 4 s | As strict. It has the same numbers, and the other links are now congested for those 4 s, which is the harder case. The new case of 7 s is the known issue. |
| `test_a_coordinator_that_was_often_replaced_…[out of sight]` is no longer expected to fail | As strict. Only the mark is gone. |
| `test_a_standby_that_is_still_compiling_…` shares its set-up with a new test | As strict. It has the same job, flags and assertions. |

## The cause of making batches again, and the killed shell

Someone who wrote none of these changes compared each with the test that it replaced.

| Change | Verdict |
|---|---|
| Three tests in `test_hashing.py` give `remake_history` a cause for `True`, and "" for `False` | As strict. The function tests only whether it is empty. Steps, clocks and assertions are the same. |
| `test_an_edit_to_any_file_of_a_large_corpus_is_seen` unsets `SLURM_JOB_ID` | As strict. Inside a Slurm job it would have hashed the files, and so not tested their times. |
| `the_scripts_shell_is_killed` became a strict expected failure | Sound, as the test of a bug that is open again. The fault is the same, and only `FAILED` is excused. Any other end, or a requeue, turns it red. Whoever fixes the bug must assert the requeue again. |
| `watchers()` moved to `Site`, and leaves out a process whose parent is a watcher | As strict. It always searched the whole site. The child that it leaves out is a Slurm command before its `exec`. |

## The reviews' own changes

Someone who wrote none of them read every change to an existing test since 48e3fc7. None is weaker.

| Change | Verdict |
|---|---|
| `test_data_that_came_just_before_a_pause_…` makes its delivery count as congested | Stricter. It has the same pause and limit. It fails if the delivery is dated now, at the last acknowledgement, or not at all. |
| The test of rounds has 80 trips again | As strict as the original, whose loop, trips and limit of 10 rounds are its first case. All five cases pass. The 16 trips belong only to a new expected failure. |
| `the_scripts_shell_is_killed` became an expected failure | Sound, since its fix was undone. It has the same fault, and excuses only an end as `FAILED`. The changelog still announced that fix, and no longer does. |
| `watchers()` moved to `Site`, and leaves out a watcher's children | As strict. It always searched the whole site, and a child is left out only while its parent is counted. |
| `remake_history` takes a cause in place of a flag, and one test unsets `SLURM_JOB_ID` | As strict. The cases and the assertions are the same, and the case under Slurm has a test of its own. |

The known issues were also held against the expected failures and docs/promises.md. Three gaps in the check of a job's reads had neither a test nor a line in the README,
and nor had the watcher that outlives `submit`. They have both now. docs/promises.md said that only GPUs find faults late, and gave the promise of exit codes an excuse
that nothing needs. Both are mended. That promise names one more reason for code 1 than at 43807c4, a last commit that cannot be verified, which
[used to end with 0](bugs/finished_run_without_shards_exits_0.md). No promise is weaker.

## Two tests of a second founding

Someone who wrote neither read them, and tried their faults on real processes with three and five members.

| Change | Verdict |
|---|---|
| `test_a_second_founding_gives_way_…` replaces the expected failure that forbade the founding | Justified, and as strict about the commit. The old test forbade what no member can tell from an honest first start of two. The new one has the same faults, and asks each of the three for the commit. It does not check that the second cluster refuses a run, on which the fix rests; `test_new_founds_nothing_while_the_only_member_with_data_is_down` does. A writer that kept trying throughout lost nothing. |
| `test_the_only_copy_of_another_history_…` puts a run into the second cluster | As strict. Without a run that cluster now gives way, and the line under test would never be reached. The assertion is the same, and the test above covers the former case. Both clusters having runs was tested only with a running majority, though. With all members stopped, [commits were lost](bugs/etcd_disk_of_an_earlier_cluster_outvotes_commits.md). |

## Three tests of the check of a job's reads

Someone who wrote neither the fix nor the tests read the changes of 3e9826f2, and tried the same faults as an unprivileged owner.

| Change | Verdict |
|---|---|
| The test of a file that appears just before `os.open` accepts `FileNotFoundError` | Sound. It was an expected failure, and has the same race. The file exists by the time of the call, so only the guard can raise that error, and the file is never opened. The call that may create the file stays an expected failure. |
| The test of a stranger's empty file makes a real call | Stricter. It was an expected failure with one mode. The refusal comes before the call, so `fs.protected_regular` has no say. Its lock had only `O_CREAT`, which hid [a false refusal](bugs/check_of_reads_misjudges_libraries_and_locks.md). |
| `test_honest_reads_pass_the_guard` puts its `site-packages` on `sys.path` | Justified. The old case was a stranger's folder that merely had that name, which another test demands be refused. Every other read is kept, and a link and metadata are added. The reviewer then moved that folder among those that the user chose, since one that the job adds is now refused. |

## The tests of what counts as an edit

Someone who wrote none of them read the changes that came with the hash of a job's syntax, and ran edits through both versions.

| Change | Verdict |
|---|---|
| The edits that `batch` can reach, and `test_an_edit_counts_however_…`, ask the hash of the syntax | The same edits, and four former expected failures, must still count. But the tests now hand the hash its text, and so no longer show that it is given every file. [One kind of module had been lost](bugs/edits_that_the_syntax_hash_missed.md). It is found again, and has a test on real processes. |
| For a `meshcut.Job` only four of those fourteen edits must change the hash of its functions | As strict. The other ten are constants, which never counted for a `meshcut.Job`. In a script they now do. |
| `test_any_other_edit_does_not` holds only for a notebook, and a long run is now held up by an unrelated constant | Reversed on purpose, and recorded as a cost. It gives up time and no answer. A comment, a docstring and another node must still hold up nothing, and a path and a second resume are new. |
| `test_a_corpus_is_not_read_…` compares the functions' hash | As strict. It has the same corpus and edit, and fewer things can make that hash differ. |
| `test_an_edit_to_the_code_delays_…` is renamed, and the test of a split NumPy argument also runs `jet` | As strict. The first has the same body. The second keeps its four refusals. |

## Three later changes to the tests of a job's reads

Someone who wrote neither the fix nor the tests read those of b203cdbc, and ran the old tests on the new code and these three on the old.

| Change | Verdict |
|---|---|
| The test of a stranger's empty file also opens it with `r+` | Stricter. Both former modes stay. The old code passes too, as it should: the case shows that the new leave for `O_RDWR` admits only locks. |
| The test of a stranger's bytecode also runs under `pycache_prefix` | Stricter. Without a prefix the stranger makes the same folder and file as before. With one the old code fails. |
| `test_honest_reads_pass_the_guard` has its `site-packages` among the folders that the user chose | Justified. It is the only old test that the new code fails, and only because it added that folder as a job would, which a new test demands be refused. Every read is kept. It sets the folders itself, so a real run with a colleague's `site-packages` on `PYTHONPATH` was tried, and it trained and resumed. |

## Earlier clusters of etcd, and three copies

Someone who wrote none of them read the changes of 983cd399 and 37b410de to existing tests.

| Change | Verdict |
|---|---|
| `test_a_longer_log_of_an_earlier_cluster_…` shares its set-up, and has a case without runs | Stricter. The case with runs has the same 40 entries, faults and assertions. Its earlier log now also has a higher term, so it would win even if the new cluster had needed more elections. |
| `OnDevices` takes the number of copies, and a host for each device | As strict. Every earlier caller names three devices, and so gets the same two ranks, three hosts and two copies. |
| `test_a_machine_that_was_blamed_keeps_a_rank_…` sets `spread` in place of `was_spread` | As strict. Two is what true meant, and the assertions are the same. |

## The move to a late host, and the count of hosts

Someone who wrote neither the fixes nor the tests read the changes of b95d3fea and 37b410de. 73cb9310, a8983d6d, e2c7c801 and a631efe3 only add tests.

| Change | Verdict |
|---|---|
| The simulator's `_place` passes over a disk that has a copy | Sound. `CopyService._replicate_shard` does the same, and also tries a disk's next machine if the first fails. It still needs `copies` successes, now on distinct disks. Where no location is set, every machine is its own disk, so the seeded schedules are as they were. |
| `OnDevices` takes its ranks, hosts and copies from its arguments | The same. Its earlier callers give three devices, and get the two ranks and two copies that they had. |
| `test_a_machine_that_was_blamed_keeps_a_rank_…` sets `spread` from `next_spread` | The same. It follows a renaming, the count of 2 means what `True` did, and no assertion changed. |

## A host that mounts another's directory

Someone who wrote neither the fix nor the tests read the changes of 52e6ba32 to existing tests.

| Change | Verdict |
|---|---|
| The spare in `test_the_agent_that_makes_way_for_another_directory_is_not_the_only_one_on_its_host` is on `a:2`, not `a:1` | The old test was wrong. `b:1` showed a directory of `a:1`, so it demanded a commit with both copies on one file system. The new one is as strict: its time and assertion are the same, the spare still shares host0's host, and it fails if the move does not keep the count of hosts. |
| `test_agents_in_one_directory_still_end_a_run_that_has_no_other` also has that old layout | Stricter. Both cases must now also commit nothing. |
| A mark for an expected failure is named `KNOWN_ISSUE` | The same. |

## Like products, and the cost of a rotation

Someone who wrote neither the fix nor the test read the changes of 9e2ad12c to existing tests.

| Change | Verdict |
|---|---|
| `test_nothing_is_stored_for_a_rotation_…` computes its cosines and sines apart, where it cut them from one table | Weaker, and justified. The old case was not wrong: it guarded a cost that the fix now pays, and the changelog records that. It cannot hold together with "two strided factors", which has the same form and needs its products stored. The assertion is the same, and now covers tables from both `jnp` and NumPy. Nothing guards the cost for one table any more. A gradient through such a rotation kept its peak to 1 KB under three caps and without one, and its smallest plan. |
| Two cases of `test_products_of_parts_of_an_array_keep_its_ties` lose their xfail, and seven are new | Stricter. The data and the assertions are the same. |

## The promise check's `skew` fault

Someone who wrote neither the old fault nor the new one read both, the judge, and the record of [run 40](promise-checks.md#the-check-on-the-final-code). That check is not in this repository.

| Change | Verdict |
|---|---|
| The fault's window lasts until the step with the skewed batch is reached | The old fault was wrong. It took that step to begin within 1 s of the batch's making, but a loader may be 64 batches ahead. In run 40 the window closed at 3.5 s, the step began at 5.5 s, and its right abort was called needless. No rank's abort was timed. |
| Every rank's 10 s count from the report of the step before | As strict. That is the promise. It is a second stricter where the step comes at once, and it is now applied where the step comes late. A step that hangs is still timed from the last report. The judge, the skew, the 2 s and two commits that follow, and the limit on the next commit are the same. |
| An abort of an earlier step is flagged | As strict, with two limits. It is flagged under P47, not P46, and not if the run then ends with code 1. An abort of either of the two steps before the skewed one is let pass. The old window let any abort pass, in about a dozen steps. |

## Failure domains, the audit of data, and the rest of 8 January 2027

An independent review read every change from 66007733 to 03595e88 that removes or alters a line of a test or of the checker. None hides a
failure of the system. It planted eight bugs in what is still promised, and the tests caught each: four in the guard on imports, and one each in the
check of Meshcut's own paths, the comparison of the first batch, the commit before a NaN, and the size of a mirrored part.

| Change | Verdict |
|---|---|
| The simulator's tests of devices and mounts became `test_failure_domains.py` | Weaker in five places, all repaired, and the system passed each at once. Three scenarios had gone: the agents of a domain take turns, a run commits once its only other domain is mended, and a run names the spare that it waits for. The limit for a commit after a domain returns had grown from 10 s to 13 s. Any flaw of the only other domain could end the run; now only missing or different data may. Ending it for those two is new: the old run went back to one host, which is now forbidden. |
| The simulator's old seeds stop agents with `--drain-wait 0` | Weaker, and repaired. With the default of 60 s, 7 of the 78 schedules with a stop on local disks failed. Six only outlast the limit by the documented wait. In seed 1453 the run does say why it waits, but the judge looks only at the last event, which is a deposed leader's commit. A new test plays all 78 with the default, adds the wait to the limit, and allows that one seed's silence. |
| The job fuzzer expects exit code 1 for a change between the first batch and the last | As strict, but it drew a step earlier, so every seed played something else. The old order of draws is back. |
| `await_recovery_on_local_disks` | The old check was wrong there: docs/storage.md already said that a commit may be reported only after healing. The new one still fails if a reported commit is lost, and requires the resumed step to be reported. The failure that led to it was inferred from the code, and not reproduced. |
| A main thread is frozen in a futex wait | As strict, with the same limits. Frozen with the GIL it pauses the whole worker, which cannot report. That cause was inferred too. |
| The mirror test's channel closes after the last line | The old mock was wrong, since it expected sends on a closed channel. The data and the assertions are the same. |
| `--keep 2` in three tests | The same: it was the default. Without it, the commit before a NaN is kept too. |
| The oracle counts domains; the checker has racks; scenarios are also judged one by one | Stricter. |
| The planted "shard from another step" also turns off the comparison of replicas | As strict. The checker must still find the bug by itself. |
| The tests of guessing whether data has changed, and of modules that are imported afresh | Those mechanisms are deleted. The audit's tests change one batch in eight ways and require its number. Every xfail that went either passes in a successor or belonged to a deleted mechanism. |
| The tests of a job's own reads | Withdrawn with the promise, as docs/security.md says. Those of imports and of Meshcut's own paths keep their assertions. |
| On the newest JAX, `make test` runs only tests/between.txt | Less coverage in CI, by design. All tests still run on the oldest. |

## The last changes of 8 January 2027

Someone who wrote none of these changes read them. None hides a failure of the system. The verdicts come from reading alone, and no bug was planted.

| Change | Verdict |
|---|---|
| The large Slurm job's batches are five times slower from step 400 (302c1513) | The old test was wrong, since its job could end before any fault. The new one has the same faults, limits and assertions. It is still a race: the job lasts 280 s, not 120 s, and the short jobs once took 168 s. |
| Ctrl-Z in `test_pool_aborts.py` (09b090f8) | Stricter. A case without processes now stops everything for a minute. The case with processes stays, and the test of a deadlock keeps its beats and assertions. |
| The checker's `has_process` (52a2119f) | As strict. It leaves out only ids that are no longer a process of that machine, and a living worker never leaves its namespace. |
| The planted wrong first step (dd422702), and three planted bugs whose lines moved | The same edits and promises. |
| The two tests of a decayed base (7ef75908) | Stricter. The decay must be found by the next save, not within several. |
| The simulator's `mend` removes the later of two overlapping cuts | The old model was wrong: it restarted a link's silence although nothing had come through. No limit, seed or schedule changed. |
| The two tests of a lifted bar restart the command, and do not cycle the power | As strict. The standby's test loses its xfail, cuts the standby off and asserts the event. |
| A machine that leaves: `waiting` counts from the commit | The old test could miss an event that came before it looked. One commit and the same reason are still required. |
| The straggler's events are read while it is paused | The same times and assertions. A slow test now makes the straggler plainer, where it used to remove the fault. |
| Slurm's `crash` goes on past a process that has died | Stricter, since the rest are now killed too. |
| `test_watching.py` waits for a step time; `test_mistakes.py` does not count lines of progress; the checker's faults are listed on another page | The same assertions otherwise. None is a fault test. |
| Ctrl-C during the imports loses its xfail | Stricter. It also requires exit code 130. |

## The changes since 1bebcaf0

Three independent readings found no change to the checker, the promises or the tolerances. These changes were not judged as strict as what they replace:

| Test | Change | What is lost, and how to get it back |
|---|---|---|
| Model seeds 310023 and 315001 | They are held to 800,000 counted operations and 600 core-seconds, in place of 200 core-seconds. On a slow machine, 310023 took 269 s with 1bebcaf0 too, with the same count | Work that gets slower, or is not counted. Scale the 200 s by a calibration |
| The planted bug "spares are not asked for shards" | It is scripted, since none of 2,000 drawn schedules exposes it any more | Nothing now. The `spares` family of schedules finds it within the 150 seeds that CI plays |
| A lone etcd member's open peer port | It is expected to fail, and its case with TLS is gone | Restore that case, and one off loopback |
| `test_large_models`, on kept activations | It prices attention at 1.5, and the H100 target now has 20 | A case for the real target |

The first three have since been mended. The 200 s are scaled by a measure of the core, up to three times, which is what our slowest machine gets.

Four more independent readings covered the later changes. They found the checker stricter, and these weaker:

| Test | Change | What followed |
|---|---|---|
| An observer beside a job object's `batch`; a stuck `batch` | One kind of overlap was allowed; the retry had 60 s for 8 | Both were tightened again. One overlap is an open bug |
| A stop during a NaN's replay | Its successor was only simulated, and missed a bug | It has real processes again |
| Layers with a NaN | Another half of them was sampled | All of them are |
| Model seed 1200009; a long operation on a GPU | Up to 600 s for 200; an operation of 60 s for 12 | Kept. Neither could fail before, and both are now strict expected failures |
| The large Slurm job | It holds a batch until its faults are due, with `--stall-limit 3600` | Kept, and judged as strict. It is no longer a race |
