# Bugs

Each file says how a bug showed, what caused it, how it was fixed, which test shows it and what the fix cost.
Those that are still open are on [the page of open bugs](../../docs/limits.md#open-bugs).

## Saved

- [A standby led by the flags that it had started with](standby_deletes_commits_with_stale_keep.md)
- [A member that lost its disk founds the cluster again](etcd_new_flag_outlives_the_disk.md)
- [Commits were reported that nobody could read](commits_go_on_without_run_record.md)
- [A stop during `--from-step 0` gave up every commit](stop_during_from_step_0_deletes_commits.md)
- [Two agents in one directory counted one file as two copies](two_agents_keep_both_copies_on_one_disk.md)
- [A step was committed although a machine with its copies had been lost](commit_believes_silent_machine.md)
- [A run ended well with one copy, long after it had seen a holder die](run_ends_with_one_copy_after_known_loss.md)
- [Shards that had been cut short were committed](recount_accepts_emptied_shards.md)
- [A log that had gone back was believed](shorter_log_goes_back_silently.md)
- [A member deletes the only copy of another history](etcd_deletes_the_last_copy_of_a_longer_log.md)
- [Five members lose a commit with two disks](five_etcd_members_lose_commit.md)
- [A power cut tore a finished Orbax export](orbax_export_torn_by_power_cut.md)
- [Orbax could not read some exports](orbax_export_cannot_be_read_back.md)
- [With many kept commits, a lost machine stopped the steps for half a minute](long_history_stops_training_after_a_lost_machine.md)
- [The death of the leader's own disk stopped every commit](leaders_dead_disk_stops_all_commits.md)
- [A read-only disk could not offer its copies](read_only_disk_cannot_offer_its_copies.md)
- [`train --etcd` crashed on a full disk](full_disk_crashes_resume_on_local_disks.md)
- [A copy of another member's disk keeps the log down](etcd_disk_of_another_member_stalls.md)
- [A cancelled resume left `serve` and `export` with different addresses](cancelled_resume_breaks_export.md)
- [A lost generation made the intact commits before it unusable](lost_log_tail_blocks_going_back.md)
- [A flipped bit in one member's key looks like damage](flipped_etcd_key_fakes_damage.md)
- [A disk that was emptied under its agent never pinned a commit again](emptied_disk_never_pins_again.md)
- [A finished run whose shards were gone ended with 0](finished_run_without_shards_exits_0.md)
- [A leader that slept reported an old commit](replaced_leader_reports_an_old_commit.md)

## Answers

- [A healthy jax worker was replaced after an abort](gloo_waits_for_ever_for_half_a_message.md)
- [`decide_once` replaced an array by an unrelated one](gradient_penalty_wrong_under_cap.md)
- [A `custom_vjp` that recomputes gave a wrong gradient, with no cap or flag](custom_vjp_wrong_gradient_as_written.md)
- [Two scans over a `custom_vjp` that recomputes never finished compiling](recomputing_custom_vjp_hangs.md)
- [A saved mask guarded a recomputed value](guarded_sqrt_gives_nan_under_cap.md)
- [Attention was NaN once its logits passed 2e9](attention_with_huge_logits_is_nan.md)
- [A tie was lost after the same function on both sides](tie_after_the_same_function_is_lost.md)
- [Positions wrapped along a dimension of 2^31](long_dimension_wraps.md)
- [Each share of a split 16-bit sum was rounded](float16_matmul_overflows_in_its_shares.md)
- [Convolutions, `ragged_dot` and kernels rounded each share of a sum](narrow_partials_beyond_matmuls.md)
- [The gradient of a bfloat16 table followed the mesh](bf16_embedding_gradient_depends_on_mesh.md)
- [Two matmuls of mixed types crashed or were wrong](mixed_matmul_types_go_wrong.md)
- [A long reduction that was no plain sum ran one term after another](long_reduction_runs_serially.md)
- [The user's optimization barrier was dropped](optimization_barrier_dropped.md)
- [Padding changed the bits of real elements](padding_changes_bits_after_resume.md)
- [`lax.rng_uniform` started again after a resume](rng_uniform_restarts_on_resume.md)
- [The sign of a matmul's NaN depended on the processor](nan_sign_depends_on_processor.md)
- [A Pallas kernel wrote to its input twice](pallas_input_written_twice.md)
- [A Pallas kernel's loop never ended on padding](pallas_loops_for_ever_on_padding.md)
- [A constant PRNG key crashed the compiler](constant_key_crashes_compiler.md)
- [A proposal that did not apply ended planning](unrolled_llama_ends_planning.md)
- [A decomposition ignored a new parameter](random_streams_internal_error.md)
- [Analyses recursed for each operation](long_sum_in_loop_recursion_error.md)
- [Planning time doubled with each layer in nested branches](nested_branches_plan_for_ever.md)
- [The planner's sharding was taken for the user's](planned_sharding_taken_for_batch.md)
- [A primitive that calls itself was not split](nested_library_primitive_is_not_split.md)

## Inputs

- [A step was committed half from each machine's data](machines_that_disagree_on_trips_are_committed.md)
- [Machines with different batches trained different replicas](replicas_that_disagree_are_committed.md)
- [A corpus that had lost a file passed the data check](missing_token_file_goes_unnoticed.md)
- [A batch that drew from one generator was accepted](batch_with_its_own_generator_passes_the_check.md)
- [Sparse batches hid a change of data](sparse_batch_hides_other_data.md)
- [A batch with its leaves in another order was fed by name](reordered_batch_is_fed_by_name.md)
- [Allowing another mesh let a changed step through](mesh_change_hides_a_changed_step.md)
- [A second call in one process ran the first call's code](second_train_in_a_process_runs_stale_code.md)
- [A module that was imported late was not frozen](module_imported_late_is_not_frozen.md)
- [A resume missed an edit to a user's primitive](resume_misses_an_edited_primitive.md)
- [An unfinished download left layers random](unfinished_download_starts_from_random_layers.md)
- [`--init-from` changed values that did not fit](init_from_changes_values_that_do_not_fit.md)
- [`meshcut.jit` dropped half of each process's batch](jit_drops_half_of_each_process_batch.md)
- [`meshcut.jit` crashed on int4 arguments](jit_crashes_on_int4_arguments.md)
- [An evaluation's metrics could not be read in several processes](jit_evaluation_metrics_are_unreadable.md)
- [`meshcut.train` computed on the GPU that worker 0 needs](train_from_python_computes_on_the_gpu.md)
- [A corpus of over a thousand files could not be trained on](thousand_token_files_cannot_train.md)
- [A large NumPy scalar in a batch ended the run](int64_scalar_in_batch_ends_the_run.md)
- [A GPU run could not be resumed without `--target`](gpu_plan_without_target_flag_fails.md)

## Security

- [Another user deletes every commit through etcd](stranger_deletes_every_commit_through_etcd.md)
- [A forged log entry made a resume run a program](stranger_runs_code_through_etcd.md)
- [A forged log entry created files outside the run](log_entry_creates_files_outside_the_run.md)
- [An agent imported another user's module](agent_imports_a_strangers_module.md)
- [A run took over a directory that another user had made first](run_adopts_a_strangers_directory.md)
- [Another user changed committed weights through JAX's coordination service](stranger_changes_weights_on_jax_engine.md)
- [Eight bytes to Gloo's port ended a run](stranger_ends_jax_run_through_gloo.md)
- [Idle connections ended a native run](idle_connections_end_a_native_run.md)
- [Idle connections took a native worker over its memory bound](idle_connections_break_memory_bound.md)

## Memory

- [A worker over its memory bound trained on](overrun_is_never_noticed.md)
- [Each worker started a process that unpacked whole Orbax arrays](orbax_weights_unpacked_whole_for_each_worker.md)
- [Loading a long program broke the bound](long_program_overruns_while_loading.md)
- [One function's freed temporaries stayed beside another's scratch](pooled_temporaries_stay_beside_scratch.md)
- [An unstable sort's scratch was not counted](unstable_sort_scratch_uncounted.md)
- [The tables of FFTs were not counted](fft_plans_stay_cached.md)
- [meshcut.jit on CPU devices exceeded its cap](jit_on_cpu_devices_exceeds_its_cap.md)
- [A long dimension was taken for a mesh](long_dimension_is_taken_for_a_mesh.md)
- [Attention with sinks was refused at four times the memory that it needs](attention_with_sinks_falsely_refused.md)
- [A step that closes over a table was refused although it fits](closed_over_table_falsely_refused.md)
- [A tall QR was refused](tall_least_squares_falsely_refused.md)

## Failures

- [The shared-memory ring deadlocked with no fault](ring_splits_an_element_and_deadlocks.md)
- [A divergence in a long step was found late](divergence_in_long_step_found_late.md)
- [A flipped bit in a large message on a slow link was found late](flipped_bit_on_slow_link_found_late.md)
- [On the jax engine, a thread that blocked inside a collective was found late](jax_blocked_thread_found_late.md)
- [On the jax engine, a starved thread hid a hang](jax_starved_thread_hides_hang.md)
- [A deadlock in `init` was not found while no step was due](deadlock_in_init_with_no_steps.md)
- [A machine that never became ready kept its ranks](unready_machine_keeps_ranks_for_ever.md)
- [A leader that could not reach one machine never gave way](leader_cut_from_one_machine_never_yields.md)
- [A replaced leader never ended](deposed_leader_never_exits.md)
- [With a spare, a slow first batch was never finished](slow_first_batch_livelocks_with_spare.md)
- [A link that lost only large packets ended the run, and the job was blamed](lost_large_packets_end_the_run.md)
- [A firewall on the jax engine ended the run, and the job was blamed](jax_rejected_link_never_gets_spare.md)
- [A recurring fault that named no machine never got the spare](jax_corrupting_link_never_gets_spare.md)
- [A minute without etcd, or with a full disk, ended the run](minute_without_etcd_ends_run.md)
- [An agent exited for good when its machine lost its address](unplugged_machine_agent_exits.md)
- [A recovery without DNS ended a run on the jax engine with "Fix the job"](dns_outage_ends_jax_run.md)
- [The documented range of ports ran out after a few faults](port_range_runs_out_after_aborts.md)
- [Ten kills of the fork server ended the agent](fork_server_kills_end_the_run.md)
- [After a restart of the coordinator, a spare without the data ended the run](spare_without_data_ends_run_after_coordinator_restart.md)
- [A full disk under TensorBoard hung `train`](full_disk_with_tensorboard_hangs_train.md)
- [A full disk under the log file ended the run's history](full_disk_with_log_file_ends_history.md)
- [A blocked standard error stopped all supervision](blocked_output_stops_supervision.md)
- [A full log file ended a member of etcd](full_log_file_ends_etcd_member.md)
- [Lost output changed the exit code](lost_output_changes_exit_code.md)
- [The coordinator crashed when every machine lagged](two_lagging_machines_crash_coordinator.md)
- [`train` crashed for a user with no home directory](no_home_directory_crashes_train.md)
- [The jax engine took a long load for a deadlock](jax_engine_takes_a_long_load_for_a_deadlock.md)
- [Two brief pauses that overlapped aborted a step](two_brief_pauses_abort.md)
- [A link of 10 Mbit/s behind a deep queue aborted a step](slow_link_deep_queue_false_abort.md)
- [Slow commits were blamed on the network](slow_commits_blamed_on_links.md)
- [A new leader reported an old failure](new_leader_reports_stale_failure.md)
- [A restart of the coordinator moved healthy ranks](coordinator_restart_moves_healthy_ranks.md)
- [A leader died between a verdict and its event](leader_dies_between_a_verdict_and_its_event.md)
- [asyncio closed a connection twice](asyncio_closes_a_connection_twice.md)

## Slurm

- [Slurm was told that an unfinished job had completed](lost_node_completes_unfinished_job.md)
- [A requeued job left its local disks behind](requeue_leaves_local_disks_behind.md)
- [A job of one node waited for ever for a second copy](one_node_etcd_job_waits_for_ever.md)
- [A job that lost its first node was never requeued](lost_first_node_ends_requeueing.md)
- [A slow slurmd ended a job at its warning](slow_slurmd_drops_the_requeue.md)
- [An outage of Slurm's controller ended a job](busy_controller_drops_the_requeue.md)
- [A job whose last commit outlasted the warning was not requeued](time_limit_during_last_commit_is_not_requeued.md)
- [A job that was preempted as it started failed for good](preempted_while_starting_fails_for_good.md)
- [A requeued job fought with its own earlier processes](requeued_job_fights_its_predecessor.md)
- [A requeued job of one node failed on its own lock](requeued_one_node_job_fails_on_its_own_lock.md)
- [Two Slurm jobs ran on one directory](two_slurm_jobs_share_one_run.md)
- [A spare's old error failed the job at the next lost node](one_bad_node_turns_a_later_loss_into_failure.md)
- [A job that was always killed was requeued for ever](killed_job_is_requeued_for_ever.md)
- [A `%` in the run's path failed the job with no output](percent_in_run_dir_fails_silently.md)
- [A stopped standby said that nothing was committed](stopped_standby_says_nothing_is_committed.md)

## Found along the way

- [A cap is refused that the plan for a much larger cap would fit](a_larger_caps_plan_fits_a_refused_cap.md)
- [A resume missed an edit to a primitive's lowering for GPUs](accelerator_lowering_is_no_part_of_the_program.md)
- [A large argument or a gradient could miss its own maximum](argument_or_gradient_misses_its_own_maximum.md)
- [The model fuzzer called a right refusal false](as_written_was_judged_falsely_refused.md)
- [A background thread that blocked during long arithmetic was found late](background_thread_found_late.md)
- [A native worker that had blocked in a collective wrote no abort](blocked_native_worker_writes_no_abort.md)
- [A worker whose blocked thread held the interpreter lock was never replaced](blocked_thread_that_holds_the_interpreter_lock.md)
- [The check of a job's reads misjudged some libraries and locks](check_of_reads_misjudges_libraries_and_locks.md)
- [Two checks slowed the start of honest jobs](checks_slowed_a_start.md)
- [A commit has no event if two leaders in a row die just after a commit](commit_event_lost_with_two_leaders.md)
- [The compile cache and etcd used a directory of another user's](compile_cache_and_etcd_trust_a_strangers_directory.md)
- [A constant list in a rule that also kept a log was no part of the fingerprint](constant_beside_a_log_is_missed.md)
- [Another process took a coordinator's port as a Slurm job started](coordinators_port_is_taken_as_a_job_starts.md)
- [Two coordinators that each reached a mesh took turns for ever](coordinators_take_turns_for_ever.md)
- [With etcd, a copy in the original's place retired the original's commits](copy_in_the_originals_place.md)
- [On the jax engine, workers that were slow to find each other seemed deadlocked](crowded_jax_workers_seem_deadlocked.md)
- [Ctrl-C while the command is imported prints a traceback](ctrl_c_during_imports_prints_a_traceback.md)
- [What a custom backward pass computed again could miss its own maximum](custom_backward_pass_misses_its_own_maximum.md)
- [Saves failed for ever beside a free spare](cut_copy_link_never_gets_spare.md)
- [A standby that was cut off as the run was stopped never ended](cut_off_standby_misses_the_stop.md)
- [A change of data or configuration after batch(0) went unnoticed](data_changed_after_the_first_batch.md)
- [A delayed report put off the other machines' abort for lost large packets](delayed_report_hides_lost_large_packets.md)
- [A coordinator that had often been replaced left a leaderless mesh idle for up to 21 minutes](deposed_coordinator_sleeps_through_its_rivals_death.md)
- [Under `jax.grad`, a split NumPy argument was not refused](differentiated_numpy_argument_is_split.md)
- [The doctor passed a worker whose integers were all wrong](doctor_reads_only_rank_0.md)
- [`submit --dry-run --etcd` failed where Slurm is installed but does not answer](dry_run_needs_slurms_controller.md)
- [A dying fork server failed two calls](dying_fork_server_fails_two_calls.md)
- [A long run resumed after an edit that changed its earlier batches](edit_to_batch_in_a_long_run.md)
- [A resume missed an edit to a module that only a later batch imports](resume_misses_a_module_imported_late.md)
- [The hash of `batch`'s code overlooked ordinary edits](edit_to_batch_is_overlooked.md)
- [The hash of a job's syntax missed four kinds of edit, and held up a job that nobody had edited](edits_that_the_syntax_hash_missed.md)
- [A disk from an earlier cluster outvoted the present one's commits](etcd_disk_of_an_earlier_cluster_outvotes_commits.md)
- [Two members of etcd took turns at starting, and never met](etcd_members_take_turns_at_starting.md)
- [A lost majority needs every member, and the log in etcd only grows](etcd_needs_every_member_and_only_grows.md)
- [A member that had never run helped to found a second cluster](etcd_never_started_member_founds_again.md)
- [A member of etcd depended on its temporary directory](etcd_sockets_in_tmp.md)
- [An event could reach another run's history](event_written_to_a_swapped_directory.md)
- [An export could not reach an old commit that had been healed onto other machines](export_misses_a_healed_commit.md)
- [An export to a directory that the user may not write to exited with 1](export_to_a_forbidden_directory.md)
- [Every failed allocation was called a miscount](failed_allocation_always_called_a_miscount.md)
- [A faulty host that came late stopped a healthy run](faulty_late_host_stops_the_run.md)
- [A fingerprint depended on what the process had traced before](fingerprint_follows_a_cache_of_jaxs.md)
- [The fingerprint of a rule missed lists, properties and class attributes](fingerprint_misses_lists_and_properties.md)
- [A finished Slurm job kept its nodes if its command hung as it exited](finished_job_hangs_until_its_time_limit.md)
- [A finished job went back to the queue if its coordinators were slow to exit](finished_job_is_requeued_for_a_slow_exit.md)
- [A job whose first node was lost while it waited for the commit log never went back to the queue](first_node_lost_before_the_steps_start.md)
- [An array could miss a row of its own that was taken at a fixed index](fixed_index_misses_its_own_array.md)
- [Products of two parts of an array could miss a tie](shifted_products_miss_a_tie.md)
- [A function that read only empty constants did not compile](only_empty_constants.md)
- [On GPUs a flipped bit was found late in a step that ran slower than predicted (partly open)](flipped_bit_on_gpus_found_late.md)
- [A flood of TLS handshakes kept new clients out, long after it had ended](flood_of_handshakes_blocks_new_clients.md)
- [What the forward pass computed twice did not always meet itself exactly](forward_pass_computes_a_value_twice.md)
- [Code that a job generates anew at each start counts as an edit](generated_code_counts_as_an_edit.md)
- [A module that a later batch imports is called an edit](late_import_is_called_an_edit.md)
- [Gloo deadlocked while connecting if a connection's first bytes came in pieces](gloo_drops_a_fragmented_connection.md)
- [On the jax engine, a peer that was 30 s late for its first collective aborted the step](gloo_gives_up_on_a_late_peer.md)
- [GPU workers compile again in every recovery](gpu_workers_compile_in_every_recovery.md)
- [A GPU worker's memory outside XLA's pool was not checked (partly open)](gpu_workers_host_memory_is_not_checked.md)
- [A guard of one copy was applied to another that the user wrote beside it](guard_shared_between_copies_side_by_side.md)
- [Healing hid a change to an older commit's data](header_check_renews_a_stamp.md)
- [Idle connections keep new clients out of etcd](idle_connections_fill_etcd.md)
- [The gradient of an integer crashed the compiler](integer_in_custom_vjp_crashes_compiler.md)
- [The jax engine sent more than `sent_bytes`](jax_engine_sends_more_than_sent_bytes.md)
- [`jet` raised on a `meshcut.jit` function with shardings](jet_raises_on_a_jit_with_shardings.md)
- [`meshcut.jit` kept a bystander waiting, and dropped rows through `lower`](jit_bystander_waits_and_lower_drops_rows.md)
- [Under `meshcut.jit`, one process with another shape left the others waiting](jit_hangs_when_one_process_passes_a_new_shape.md)
- [A job with no file resumed on another corpus](job_object_resumes_on_another_corpus.md)
- [A job ended for good when its script's process was killed](killed_script_ends_the_job.md)
- [A Slurm job ends for good if its script's shell is killed](killed_shell_ends_the_job.md)
- [A resume missed an edit to a file of a large corpus](large_corpus_is_compared_by_size.md)
- [A history with large metrics never reached the standby](large_history_never_reaches_the_standby.md)
- [A second host that came late got no copies](late_host_gets_no_copies.md)
- [Two refusals that come late](late_refusals.md)
- [A leader with a dead disk committed, and no history showed it](leaders_dead_disk_hides_its_events.md)
- [In a sweep, a library kept the first call's settings](library_keeps_the_old_copy_of_a_module.md)
- [A batch loader built another job than the command](loader_builds_another_job_than_the_command.md)
- [A log file on a mount that hung kept a command from restarting its processes](log_file_on_a_hung_mount_blocks_supervision.md)
- [On a GPU, one operation of over 6.5 s is taken for a hang (open)](long_operation_on_a_gpu.md)
- [A machine that died whenever it worked was never replaced](machine_that_restarts_quickly_is_never_replaced.md)
- [Many equal values were merged slowly](many_equal_values_are_merged_slowly.md)
- [The transport's message plans were in neither figure](message_plans_uncounted.md)
- [A missed deadline that recurred never tried the spare](missed_deadline_never_gets_spare.md)
- [A module that may register only once failed at a process's second call](module_that_registers_once_fails_again.md)
- [A host that mounted another's directory passed for a second device](mounted_directory_passes_for_a_device.md)
- [A leader that died during a move left no word of why the workers had stopped](move_without_its_event.md)
- [NCCL's ports take no secret (open)](nccl_takes_no_secret.md)
- [A new leader reported a commit that had only one copy](new_leader_reports_a_commit_with_one_copy.md)
- [A resume on another mesh traced the step with the old mesh's globals](old_mesh_leaks_into_the_resumed_step.md)
- [An older copy that decayed was found only when it was read](older_copy_decays_unseen.md)
- [A tight cap gave one microbatch for each row](one_microbatch_for_each_row.md)
- [A colleague's dataset of mode 777 was refused with no way on](open_dataset_refused_with_no_way_on.md)
- [The tables of an Orbax checkpoint stayed in every worker's memory](orbax_tables_stay_resident.md)
- [A standby ended with 1 when the run ended while it compiled](overtaken_standby_exits_1.md)
- [The user's own copies met with other last bits in a step that makes no decision](own_copies_meet_in_a_step_with_no_decision.md)
- [A stale or edited file behind a user's own data went unnoticed](own_data_is_not_watched.md)
- [The ports of a user's own `jax.distributed.initialize` take no secret (open)](own_jax_distributed_takes_no_secret.md)
- [Other links' traffic put off the abort for lost large packets](pause_hides_lost_large_packets.md)
- [Brief pauses of the leader and of an agent added up](pauses_of_leader_and_agent_add_up.md)
- [Planning small models took many minutes](planning_runs_away.md)
- [`meshcut.jit` on workers and `check` waited for ever on a hang](pool_of_workers_hangs.md)
- [A preloaded tcmalloc ended honest runs](preloaded_allocator_ends_an_honest_run.md)
- [A job in /tmp still obeyed a stranger's files](python_call_imports_a_strangers_module.md)
- [With three copies, a rank could be held back from every machine](rank_is_held_back_from_every_host.md)
- [What a backward pass computed again behind the user's barrier did not count as a copy](recomputation_behind_a_barrier_is_no_copy.md)
- [A requeued job was held up or refused for a new copy of its corpus](requeue_onto_a_new_copy_is_refused.md)
- [The ledger ended runs for workspaces that were not counted](reserved_workspace_ends_honest_run.md)
- [A standby that had restarted got no history](restarted_standby_gets_no_history.md)
- [An agent that kept restarting kept the copies from its device](restarting_agent_keeps_copies_from_its_device.md)
- [A resume could stand for hours, in silence or for nothing](resume_stands_for_earlier_batches.md)
- [A reused import ran with the last call's settings](reused_import_runs_stale_code.md)
- [A resume missed an edit to a configuration in Python that the job ran by its path](script_run_by_path_is_not_watched.md)
- [A second fault put off the abort for lost large packets](second_fault_hides_lost_large_packets.md)
- [A second Slurm job with the same `--etcd-name` ended the first](second_job_names_the_same_log.md)
- [`meshcut serve` exited at its start, and worked on a second try](serve_finds_its_port_taken.md)
- [A service that was killed while its command started ended the command](service_killed_while_its_command_starts.md)
- [Silent connections kept new clients of etcd waiting](silent_connections_delay_new_clients.md)
- [In microbatches, an argument could miss its own maximum](sliced_argument_misses_its_own_maximum.md)
- [A slow member is not heard about an entry that another has lost](slow_etcd_member_is_not_heard.md)
- [A GPU that computes slowly is not named (open)](slow_gpu_is_not_named.md)
- [A link of 10 Mbit/s behind a tiny queue aborts steps (open)](slow_link_tiny_queue_false_abort.md)
- [A step was refused because its loops seemed not to pay](small_loops_were_never_built.md)
- [A faulty machine kept its ranks beside a spare that shared a directory](spare_that_shares_a_directory_is_passed_over.md)
- [A starting `train` waited for etcd only once, and waited for mistakes too](start_waits_for_etcd_only_once.md)
- [`status` said that a run had no commit when it could not read the log](status_says_no_commit_without_its_log.md)
- [An agent that was told to stop waited an hour for a save that was stuck](stopped_agent_waits_for_a_stuck_save.md)
- [An agent that was told to stop during an outage of etcd never left](stopped_agent_waits_for_etcd_for_ever.md)
- [A stranger could choose the weights, the tokens or the plan](stranger_chooses_what_is_read.md)
- [A stranger got past the check of a job's own reads](stranger_gets_past_the_check_of_reads.md)
- [A stranger's file passed for a library's, or for one that had been checked](stranger_passes_for_a_library.md)
- [A job that followed a stranger's link first read their file](job_follows_a_strangers_link_first.md)
- [A stranger's Slurm job blocked `submit`](strangers_slurm_job_blocks_submit.md)
- [A stuck batch ended a run beside a free spare](stuck_batch_is_not_replaced_first.md)
- [The plan for a suggested cap fitted the cap that had been refused](suggested_cap_contradicts_refusal.md)
- [Threads that connected to etcd at once corrupted the heap](threads_share_a_tls_context_for_etcd.md)
- [A `train` that started before etcd ended with code 1](train_starts_before_etcd.md)
- [Two agents in one directory end a run that has enough others (open for spares that were blamed or are away)](two_agents_in_one_directory_end_the_run.md)
- [`--init-from` read a checkpoint that Orbax had not finished](unfinished_orbax_checkpoint_is_read.md)
- [A spare that could not load was tried in place of every machine](unloaded_spare_is_tried_for_every_machine.md)
- [A spare that never became ready gave its ranks back to the faulty machine](unready_spare_clears_the_blame.md)
- [A user's lowering that rejects float32 ended the compilation](users_lowering_rejects_float32.md)
- [A user's primitive with a 16-bit result was refused](users_primitive_with_narrow_result_refused.md)
- [Three faults came when no process of a Slurm job was there to act](waiting_job_needs_a_lost_node.md)
- [On a busy machine, Gloo's waking waits hid a deadlock](waking_waits_hid_a_deadlock.md)
- [The Slurm watcher changed another job, and took a booting one for broken](watcher_acts_on_the_wrong_job.md)
- [A leader that wakes reports an old commit after later ones](woken_leader_reports_an_old_commit.md)
- [Three more files could be written through a stranger's link](writes_through_a_strangers_link.md)

## Found at 1bebcaf0 or later

- [`--memory 1e99GB` ended with a traceback](absurd_memory_cap_gives_a_traceback.md)
- [An adapter was exported for a base that the run did not use](adapter_is_exported_for_a_base_that_init_from_replaced.md)
- [An adapter was exported for a base that has other values](adapter_is_exported_for_a_base_with_other_values.md)
- [A file that sorted before the place sent the run back](added_shard_10_sends_unshuffled_files_back.md)
- [A run forgot its first weights when it gained a leaf](adding_a_leaf_forgets_the_first_weights.md)
- [The advice for a relabelled dataset skipped a batch](advice_for_a_relabelled_dataset_skips_a_batch.md)
- [All of etcd is put in one declared rack](all_of_etcd_is_put_in_one_declared_rack.md)
- [Annealed noise was refused a new batch size, and JAX's beta stalled one](annealed_noise_is_refused_a_new_batch_size.md)
- [An assertion on a comparison is refused on Python 3.13](assert_on_a_comparison_is_refused_on_python_313.md)
- [Assigning to a real tensor's `data` crashes](assigning_data_to_a_real_tensor_crashes.md)
- [Augmented images were parted from their labels](augmented_images_are_parted_from_their_labels.md)
- [An autocast that was made at import was ignored](autocast_made_at_import_is_ignored.md)
- [An editor's backup turns the check of a JSON configuration off](backup_file_turns_the_check_of_a_json_config_off.md)
- [A bar was lost with its leader, or escaped by a restarted agent](bar_is_lost_or_escaped.md)
- [A base that was lost at a planned restart left no readable commit](base_lost_at_a_change_of_shapes_loses_the_run.md)
- [A base that was lost during a save ended the run](base_lost_during_a_save_ends_the_run.md)
- [A base that lost every copy during the last save took all commits](base_lost_on_every_local_disk_during_the_last_save.md)
- [`batch` was called before `make`](batch_is_called_before_make_and_its_cache_stays.md)
- [A PyTorch batch lost its strides](batch_loses_its_strides.md)
- [An assignment to a buffer's `data` is ignored](batch_or_scheduler_assigns_a_buffers_data.md)
- [`batch` set autocast, or read a flag that the step resets](batch_sets_autocast_or_reads_a_reset_flag.md)
- [A switch to a third object is ignored](batch_switches_to_a_third_object_tested_with_is.md)
- [A batch that also read call 0 repeated examples](batch_that_also_reads_call_0_repeats_examples.md)
- [`BCELoss` trained on labels of 255](bce_trains_on_labels_out_of_range.md)
- [Cases that break a promise were listed as limits (open)](broken_promises_were_listed_as_limits.md)
- [A call before the first step sees what that step creates](call_before_the_first_step_sees_its_state.md)
- [A call that looks back kept a source from its place](call_that_looks_back_unplaces_a_source.md)
- [A called function freezes Python's random numbers](called_function_freezes_pythons_random_numbers.md)
- [Nothing proved what a row with no key gets](cast_after_the_maximum_changes_padded_rows.md)
- [A cast to `float8_e4m3fn` gave NaN above its range](cast_to_float8_gives_nan_where_pytorch_saturates.md)
- [A change of shapes waited for ever in a bucket with a quota](change_of_shapes_never_passes_in_a_bucket_with_a_quota.md)
- [A change of size hung on a batch that waited for its shard](change_of_size_hangs_on_a_batch_that_waits_for_its_shard.md)
- [Charts lacked the steps of a killed command](charts_lack_a_killed_commands_steps.md)
- [A check in a differentiated scan was never made](check_in_a_scanned_layer_is_never_made.md)
- [`check` of a PyTorch job object could deadlock in its fork](check_of_a_job_object_deadlocks_in_its_fork.md)
- [`check` passes wrong PyTorch jobs](check_passes_wrong_pytorch_jobs.md)
- [SIGHUP ended `train` with no commit](closed_terminal_commits_nothing.md)
- [A coin from a fresh generator is tossed once](coin_from_a_fresh_numpy_generator_is_tossed_once.md)
- [Collection emptied a linked backup](collection_deletes_a_linked_backup.md)
- [A compiled library or another program reads a stranger's file (partly open)](compiled_library_reads_a_strangers_file.md)
- [A coordinator refused the change that its twin had just recorded](coordinator_refuses_its_twins_identical_change.md)
- [A coordinator's port that is taken during `submit --hosts` keeps its host out](coordinators_port_is_taken_during_a_submission.md)
- [A copy from a bucket lost its history](copy_from_a_bucket_loses_its_history.md)
- [A copy on another disk passed for a moved directory](copy_on_another_disk_retires_the_originals_commits.md)
- [A corpus could not be extended twice](corpus_cannot_be_extended_twice.md)
- [A corpus that became rare started over](corpus_that_becomes_rare_starts_over.md)
- [A counter behind a library's registry is frozen](counter_behind_a_librarys_registry_is_frozen.md)
- [A counter in a frozen dataclass with slots crashes](counter_in_a_frozen_slots_dataclass_crashes.md)
- [A counter in a hook's object is recorded for ever](counter_in_a_hook_is_recorded_for_ever.md)
- [A counter in a parameter's private attribute is frozen](counter_in_a_parameters_private_attribute_is_frozen.md)
- [A counter in `divmod` or in a context variable was refused (partly open)](counter_in_divmod_or_a_context_variable_is_refused.md)
- [A stop signal cut a batch short, and the run trained on it](ctrl_c_commits_a_batch_that_it_cut_short.md)
- [Ctrl-C half a second into a command crashed it](ctrl_c_during_an_import_crashes.md)
- [Ctrl-C committed nothing while an evaluation waited for data](ctrl_c_hangs_if_a_stuck_batch_meets_an_evaluation.md)
- [Ctrl-C in a slow batch of an open run trained a stale shard](ctrl_c_in_a_slow_batch_trains_a_stale_shard.md)
- [Ctrl-C in an upload left a mixture of two exports](ctrl_c_in_an_upload_mixes_two_exports.md)
- [`custom_fwd` for CUDA did not cast its inputs](custom_fwd_for_cuda_does_not_cast_its_inputs.md)
- [A `damaged` event was false, and another was missing](damaged_event_is_false_or_missing.md)
- [A dataset that was corrected here and there started over](dataset_corrected_here_and_there_starts_over.md)
- [A dataset with its first leaf edited started over](dataset_with_its_first_leaf_edited_starts_over.md)
- [An index beside the tokens was trained on](datatrove_index_is_trained_on_as_tokens.md)
- [A decay over one pass was refused a new batch size](decay_over_one_pass_is_refused_a_new_batch_size.md)
- [`device_map` and generators need a GPU](device_map_and_generators_need_a_gpu.md)
- [A noise scheduler that `batch` shares is refused](diffusers_noise_scheduler_shared_with_batch_is_refused.md)
- [`doctor` fails a healthy machine under strict promotion](doctor_fails_a_healthy_machine_with_strict_jax_settings.md)
- [`doctor` fails a healthy machine with 64-bit types](doctor_fails_a_healthy_machine_with_x64.md)
- [`doctor` hangs if a machine cannot save](doctor_hangs_if_a_machine_cannot_save.md)
- [A resume had to name a dropped check](earlier_releases_run_is_told_that_its_data_or_leaves_changed.md)
- [An edit during planning is trained](edit_during_planning_is_trained.md)
- [Spawned workers import an edit by a computed name, or after files were moved](edit_of_a_module_named_by_a_setting_reaches_spawned_workers.md)
- [An edit reaches a module outside the job's folder that is imported late](edit_reaches_a_module_that_is_imported_late.md)
- [An edit reaches a running job through its loader's spawned workers](edit_reaches_a_running_job_through_spawned_workers.md)
- [An edit reaches joblib's workers, and a Python that the job starts](edit_reaches_joblibs_workers.md)
- [An edited module is trained after a lost connection](edited_module_is_trained_after_a_lost_connection.md)
- [An endless run on a terminal ended with a traceback](endless_run_on_a_terminal_ends_with_a_traceback.md)
- [An enum in a batch ended the run without a line](enum_in_a_batch_ends_the_run_without_a_line.md)
- [An epoch that was added or removed later was ignored](epoch_added_after_a_change_of_size_trains_on_held_out_rows.md)
- [An epoch was missed if its stage ended soon after](epoch_is_missed_if_its_stage_ends_before_the_next_look.md)
- [An epoch's end was missed when the search gave up](epoch_is_missed_when_the_search_gives_up.md)
- [`log(1 - p + 1e-8)` lost its epsilon](epsilon_in_log_of_one_minus_p_is_optimized_away.md)
- [An error in a probe left a half-filled cache](error_in_a_probe_is_swallowed.md)
- [An odd error in `batch` killed the loader or hung the run](error_in_batch_that_cannot_be_sent.md)
- [The error of a later batch failed an earlier evaluation](error_of_a_later_batch_fails_an_earlier_evaluation.md)
- [An error that the caller never saw left a half-filled cache for the next run](error_that_the_caller_never_saw_leaves_a_half_filled_cache.md)
- [etcd's members call each other through the web proxy](etcd_members_call_each_other_through_the_web_proxy.md)
- [A fork's step 0 was evaluated from its own `init`](eval_of_a_forks_step_0_is_a_state_that_no_run_had.md)
- [An evaluation freezes NumPy's random numbers](evaluation_freezes_numpys_random_numbers.md)
- [An evaluation could stand still with no fault](evaluation_hangs_the_run_with_no_fault.md)
- [An evaluation mixed two machines' different files](evaluation_mixes_machines_stale_files.md)
- [An evaluation sorts its sampler](evaluation_sorts_a_loaders_sampler.md)
- [An evaluation weighs packed batches by their offsets](evaluation_weighs_packed_batches_by_their_offsets.md)
- [A PyTorch evaluation's batches were cut as JAX's containers](evaluations_last_batch_goes_through_jaxs_containers.md)
- [Every batch of an evaluation draws the same numbers](every_batch_of_an_evaluation_draws_the_same_numbers.md)
- [An `except ZeroDivisionError` was never taken](except_for_a_division_by_zero_is_never_taken.md)
- [The experiment on seeds spoilt a cache](experiment_on_seeds_spoils_a_cache.md)
- [Rows that were sorted by gate too ended planning](experts_sorted_by_gate_crash_the_compiler.md)
- [An export gives the local trial in place of the submitted run](export_after_submit_gives_the_earlier_local_trial.md)
- [An export cuts 64-bit tensors to 32](export_cuts_64_bit_tensors_to_32.md)
- [An export deleted files that it had not looked at](export_deletes_what_was_added_while_it_ran.md)
- [An export has another model's tokenizer](export_has_another_models_tokenizer.md)
- [An export lacked some of its tokenizer's files](export_lacks_a_tokenizers_files.md)
- [An export leaves out a model that the step freezes in turn](export_leaves_out_a_model_that_the_step_freezes_in_turn.md)
- [The export of a released run's adapter lacked its base](export_of_a_released_runs_adapter_lacks_its_base.md)
- [The export of a renamed run gives another run's weights](export_of_a_renamed_run_gives_another_runs_weights.md)
- [`export` says that an older Slurm run on local disks has no commit](export_of_an_older_slurm_run_says_nothing_is_committed.md)
- [An export paired a commit with another command's config](export_pairs_a_commit_with_another_jobs_config.md)
- [An export that waited five minutes called its commit damaged](export_that_waits_five_minutes_calls_its_commit_damaged.md)
- [An export that was cut short looked whole](export_to_a_url_writes_its_config_too_early.md)
- [An exported adapter loses its seeded indices](exported_adapter_loses_its_seeded_indices.md)
- [An extended dataset lost its place after the first pass](extended_dataset_loses_its_place_after_the_first_pass.md)
- [A failed export to a URL deleted the earlier one](failed_export_to_a_url_destroys_the_earlier_export.md)
- [A failed upload of an Orbax checkpoint blocked its retry](failed_orbax_upload_blocks_its_retry.md)
- [One failed save before a NaN lost the good steps](failed_save_before_a_nan_loses_the_good_steps.md)
- [Failed saves after a lost base dropped the only whole state](failed_saves_after_a_lost_base_drop_the_only_state.md)
- [A failed upload of an adapter with its base destroyed the earlier export](failed_upload_of_an_adapter_destroys_the_earlier_export.md)
- [A finished run on local disks ignored its reserve](finished_run_on_local_disks_ignores_its_reserve.md)
- [The first batch of each loader gets other augmentations](first_batch_of_each_loader_gets_other_augmentations.md)
- [A fixed call kept a source from its place](fixed_call_keeps_a_source_from_its_place.md)
- [A caller's flag for a PyTorch scheduler was dropped](flag_for_a_torch_scheduler_is_silently_dropped.md)
- [`batch["flag"] is True` was always false](flag_of_a_batch_is_never_true.md)
- [Attention that was cast to float32 ran in bfloat16](float32_attention_is_computed_in_bfloat16.md)
- [A PyTorch job's float32 matmuls would have run in TF32 on GPUs](float32_matmuls_of_pytorch_ran_in_tf32.md)
- [Float64 weights are loaded through float32](float64_weights_are_loaded_through_float32.md)
- [A softmax with floors lost its rows of zeros](floored_softmax_loses_its_zero_rows.md)
- [Fork after given batches goes back in the data](fork_after_given_batches_goes_back_in_the_data.md)
- [A fork in a long first epoch took rows beyond it](fork_in_a_long_first_epoch_leaves_its_rows.md)
- [A fork of a commit of format 1 skipped examples](fork_of_an_old_run_skips_examples.md)
- [A fork after a schedule's change skipped or repeated examples](fork_or_resume_after_a_schedule_loses_the_place.md)
- [A fork skipped the initialisation of a new average](fork_skips_the_first_step_initialisation_of_a_new_ema.md)
- [A fork began lazy state at zero](fork_starts_lazy_optimizer_state_at_zero.md)
- [A dataset whose first example changed began a new pass](fork_that_adds_a_column_starts_the_dataset_over.md)
- [Fork to new data is refused if its first label is the same](fork_to_new_data_is_refused_if_its_first_label_is_the_same.md)
- [A fork's export lacked the weights that its parent had trained](forks_export_lacks_the_weights_that_its_parent_trained.md)
- [FP8 weights were loaded without their scales](fp8_weights_load_without_their_scales.md)
- [A full disk at a change of shapes ended the run](full_disk_at_a_change_of_shapes_ends_the_run.md)
- [A fused AdamW lost its weight decay in bfloat16](fused_adamw_is_replaced_by_one_that_rounds_more.md)
- [A gateway's 404 was called damage](gateway_outage_is_called_damage.md)
- [A gateway's 404 was taken for a damaged commit](gateways_404_is_taken_for_a_damaged_commit.md)
- [Going back with too few steps gave up commits](going_back_with_too_few_steps_gives_up_commits.md)
- [XLA could drop a job's rounding on GPUs](gpu_drops_a_jobs_rounding.md)
- [A skipped step is counted](grad_scaler_counts_a_skipped_step_in_param_groups.md)
- [A skipped step runs its hooks](grad_scaler_runs_the_hooks_of_a_skipped_step.md)
- [The gradient of `x / (total + 1e-20)` was NaN at zero](gradient_of_a_quotient_by_an_epsilon_is_nan.md)
- [A fork to another slice of a Grain source began in its middle](grain_fork_to_another_slice_starts_in_its_middle.md)
- [A Grain mixture's stage skipped the start of its new corpus](grain_mixture_stage_skips_the_start_of_its_new_corpus.md)
- [`grid_sample` and the margin losses had wrong gradients at their kinks](grid_sample_has_a_gradient_at_the_border.md)
- [`gumbel_softmax` gave NaN once in 8 million draws](gumbel_softmax_gives_nan_once_in_8_million_draws.md)
- [A hand-over during a long evaluation committed nothing](hand_over_during_a_long_evaluation_commits_nothing.md)
- [A hand-over exited with 143 although its save had failed](hand_over_exits_143_although_its_save_failed.md)
- [A backup of hard links shared the run's history](hard_linked_backup_shares_its_history.md)
- [A host with a new address cannot resume](host_with_a_new_address_cannot_resume.md)
- [`--hosts` takes `alpha:8` and `node[01-02]` for names](hosts_of_mpich_and_slurm_are_taken_for_names.md)
- [`--init-from` mistook the first step](init_from_mistakes_the_first_step.md)
- [A mask of integers was added to attention's scores, and `ctc_loss` refused lists](integer_mask_is_added_to_attention.md)
- [An interrupted batch of an open run was made again](interrupted_batch_of_an_open_run_is_made_again.md)
- [An interrupted upload of an adapter with its base left a folder with no config](interrupted_upload_leaves_a_folder_with_no_config.md)
- [`max` of a sequence of `.item()`s was refused](item_in_max_of_a_deque_or_np_clip_is_refused.md)
- [A fault in an optional rewrite ended planning](jacrev_through_attention_crashes_the_compiler.md)
- [Processes disagreed after one of them cleared its caches](jit_falsely_disagrees_after_one_process_traces_again.md)
- [`meshcut.jit` mixed the processes' own NumPy batches](jit_splits_each_process_own_numpy_batch.md)
- [A Slurm array trains an edit, and its last task fails](job_array_trains_an_edit.md)
- [A submitted job failed on a file that it had written itself](job_fails_on_a_file_that_it_wrote_itself.md)
- [A job object trained on a cache that an error had left half filled](job_object_trains_on_a_half_filled_cache.md)
- [A job object's batch of over 1 GiB ended the run](job_object_with_a_batch_over_1_gib_crashes.md)
- [A job object's stuck batch was never tried again](job_objects_stuck_batch_is_never_tried_again.md)
- [A job runs the script that an earlier run wrote](job_runs_the_script_that_an_earlier_run_wrote.md)
- [A job trained an edit after sbatch had timed out](job_trains_an_edit_after_sbatch_timed_out.md)
- [A job with noise was refused a new corpus](job_with_noise_is_refused_a_new_corpus.md)
- [A job's signal handlers kept a stop from committing](jobs_signal_handler_disables_the_stop.md)
- [A joined batch kept the attributes of one batch](joined_batch_keeps_one_batchs_attributes.md)
- [Plain attention got cuDNN's rounding on GPUs](k06_cudnn_rounds_plain_attention.md)
- [On GPUs, fused attention made and lost NaNs](k07_cudnn_moves_nans.md)
- [A job file trained without its caller's Gin bindings](k09_job_file_misses_gin_bindings.md)
- [One given batch ended the audit of all earlier ones](k11_resume_skips_the_audit_after_a_given_batch.md)
- [`run.call` kept a JAX function's first values](k11_run_call_keeps_a_closures_first_values.md)
- [The commits of a failed audit were exported](k12_commits_of_a_failed_audit_are_exported.md)
- [A renamed leaf lost its training](k13_renamed_leaves_lose_their_training.md)
- [A raw file of 32-bit tokens was read as uint16](k14_raw_tokens_are_taken_for_uint16.md)
- [A stop gave up on a slow upload](k18_stop_gives_up_on_a_slow_upload.md)
- [A commit that a lab's etcd had lost could not be read](k19_labs_etcd_loses_commits_after_one_restore.md)
- [Two guests on one drive count as two failure domains](k20_copies_of_two_guests_share_one_drive.md)
- [A disk that holds the commit log is called no longer needed](k20_drained_disk_holds_the_commit_log.md)
- [A lifecycle rule deleted commits unannounced](k21_lifecycle_rule_deletes_commits_unannounced.md)
- [A restored directory went back silently](k21_restored_directory_goes_back_silently.md)
- [A stranger's file or module is trained](k23_strangers_file_or_module_is_trained.md)
- [A message between workers can be altered together with its checksum](k24_arrays_and_metrics_are_open.md)
- [A disk with no free block committed nothing more](k25_disk_with_no_free_block_commits_nothing_more.md)
- [A full etcd committed nothing more](k25_full_etcd_commits_nothing_more.md)
- [A standby that was still starting missed the stop](k26_standby_that_is_starting_misses_the_stop.md)
- [With no watcher, a Slurm job idles if it loses its first node as it starts](k28_job_with_no_watcher_idles_without_its_first_node.md)
- [`calibrate` waits for ever, and a pod that keeps failing is replaced for ever](k31_calibrate_and_failing_pods_never_end.md)
- [Two fuzzed models raised an error](k32_model_seed_raises_an_error.md)
- [A machine whose NumPy rounded differently ended the run](k34_last_bit_of_one_machines_batch_ends_the_run.md)
- [Before Linux 6.15, a full window hid a cut](k35_full_window_hides_a_cut.md)
- [A slow store deposed the leader](k38_slow_store_deposes_the_leader.md)
- [A wrong clock blocked commits to a bucket](k38_wrong_clock_blocks_commits.md)
- [Steps that fit were refused](k40_steps_that_fit_are_refused.md)
- [A paused leader repeated a `commit` line](k41_paused_leader_repeats_a_commit_line.md)
- [An export with no right to write lost its commit](k41_read_only_export_loses_its_commit.md)
- [`machine_sent_bytes` was too low on the jax engine](k42_machine_sent_bytes_is_too_low.md)
- [`--keep-every` on a resume deleted the multiples that existed](keep_every_on_a_resume_deletes_the_multiples_that_exist.md)
- [A lab's etcd with an open peer port is accepted](labs_etcd_has_an_open_peer_port.md)
- [A resume jumped over a lambda's late milestone](lambda_with_a_late_milestone_forgets_it.md)
- [The large Slurm test raced with its own job](large_slurm_test_races_with_its_job.md)
- [A last step that was already committed was not evaluated](last_step_that_is_already_committed_is_not_evaluated.md)
- [A late refusal of a batch exits with 1](late_breach_of_rule_3_exits_with_1_after_three_restarts.md)
- [A late upload overwrote a committed shard](late_upload_overwrites_a_retried_save.md)
- [A worker trained on the wrong rows after a leader was lost during a resize](leader_lost_while_growing_trains_on_the_wrong_rows.md)
- [A leader with a stuck disk reported nothing anywhere](leader_with_a_stuck_disk_reports_nothing_anywhere.md)
- [The length of a dataset that reshuffles is refused](len_of_a_dataset_that_caches_or_reshuffles_is_refused.md)
- [The lengths of documents are trained on from a bucket](lengths_beside_tokens_are_trained_on_from_a_bucket.md)
- [What a skipped step would have made was NaN, or ended the run](logging_hook_ends_the_run_when_scaler_skips_step_1.md)
- [A lone host's disk is taken for a shared directory](lone_first_host_keeps_one_copy_and_shuts_the_others_out.md)
- [A fork with a longer length repeated its parent's tokens](long_context_fork_trains_on_the_parents_tokens_again.md)
- [A long export did not wait out a short outage](long_export_does_not_wait_out_a_short_outage.md)
- [A stranger's long link turns the check of reads off](long_link_turns_the_guard_off.md)
- [The manual's recipe for adding LoRA to a fork was refused](lora_fork_by_the_manuals_recipe_is_refused.md)
- [A leader that died as it barred a machine never said which commits are in doubt](lost_leader_never_reports_its_bar.md)
- [A machine that could not read held up a run that might have shrunk](machine_that_cannot_read_blocks_a_run_that_may_shrink.md)
- [Machines that were slow by turns were replaced for no gain](machines_that_are_slow_by_turns_are_replaced.md)
- [`make` scaled a large array twice](make_changes_a_large_array_twice.md)
- [`make` was refused for scaling codes by `.item()`](make_that_dequantizes_with_item_is_refused.md)
- [`--min-workers` does not start without one of etcd's hosts](min_workers_does_not_start_without_an_etcd_host.md)
- [Machines with different builds aborted step 1 for ever](mixed_builds_abort_for_ever.md)
- [Sources after the 64th lost their places](mixture_of_over_64_sources_loses_places.md)
- [A module that `mv` had replaced was trained](module_replaced_by_an_older_file_is_trained.md)
- [A move to a computed "cpu" made no copy](move_to_a_computed_cpu_makes_no_copy.md)
- [A name that is not UTF-8 ends in a traceback](name_that_is_not_utf8_crashes.md)
- [Naming a job file deleted the caller's temporary folder](naming_a_job_file_deletes_the_callers_temporary_folder.md)
- [A NaN or an infinity reached other results than in eager PyTorch](nan_spreads_otherwise_than_in_pytorch.md)
- [A new shape forgets what the first step noted](new_batch_size_forgets_what_the_first_step_noted.md)
- [A new corpus was parted from rows of the same step](new_corpus_is_parted_from_rows_of_the_same_step.md)
- [A new dataset with an index leaf began in its middle](new_dataset_with_an_index_leaf_starts_in_its_middle.md)
- [New labels are parted from their inputs](new_labels_are_parted_from_their_inputs.md)
- [A new run inside a nodes' `--volume` starts over on a node that lacks the mount](new_run_on_a_nodes_volume_starts_over.md)
- [A new shard and a lost loader ended the run](new_shard_and_a_lost_loader_end_the_run.md)
- [A shard with the same file names began in its middle](next_shard_with_the_same_file_names_starts_in_its_middle.md)
- [Noise was refused a new batch size](noise_is_refused_a_new_batch_size.md)
- [A job object's second corpus lost its place](notebook_mixture_loses_its_place_at_a_new_batch_size.md)
- [Numba's cache swaps a submitted text and its edit](numbas_cache_swaps_a_submitted_text_and_its_edit.md)
- [A number of the wrong type makes a run unresumable](number_in_settings_makes_a_run_unresumable.md)
- [A leaf that NumPy derived from a loaded weight kept its random value](numpy_derived_leaf_ignores_loaded_weight.md)
- [An observer drew a job object's random numbers](observer_runs_beside_a_job_objects_batch.md)
- [Odd values ended with a traceback](odd_values_end_with_a_traceback.md)
- [Old code's bundles were cached for the new release](old_code_is_cached_under_the_new_codes_name.md)
- [An earlier commit could not be forked once a leaf had been loaded](old_commit_cannot_be_forked_after_leaves_were_loaded.md)
- [Old shards were loaded in place of a newer `model.safetensors`](old_shards_win_over_a_newer_single_file.md)
- [An older machine at a resume spoilt the audit for good](older_machine_at_a_resume_spoils_the_audit_for_good.md)
- [One NaN spoilt a whole interpolated image](one_nan_spoils_a_whole_interpolated_image.md)
- [One stuck host hangs `submit`](one_stuck_host_hangs_submit.md)
- [An open run's loop did not see what `make` had set](open_loop_does_not_see_what_make_has_set.md)
- [`run.step()` on a cluster ignored the place](open_on_a_cluster_forgets_the_place_in_the_data.md)
- [A new function restarted the workers from a commit whose base was lost](open_restarts_from_a_commit_with_a_lost_base.md)
- [An open run hung on a lock that its observer shared](open_run_hangs_on_a_lock_that_an_observer_shares.md)
- [An open run made its batches without the caller's settings and locks](open_run_makes_its_batches_on_another_thread.md)
- [Other hosts start a noted run over](other_hosts_start_a_noted_run_over.md)
- [Two exports to one URL could mix their shards](overlapping_exports_to_one_url_leave_no_weights.md)
- [A padded token file was taken for a mask](padded_token_file_is_taken_for_a_mask.md)
- [A part of a PyTorch batch stayed that of batch 0, or was dropped](part_of_a_batch_stays_that_of_batch_0.md)
- [A passing error in the planner kept a run from ever shrinking](passing_read_error_in_the_planner_ends_shrinking.md)
- [A pod trained the image's installed copy of a submitted module, or none](pod_trains_the_images_copy_of_a_module.md)
- [A pod trains the image's job](pod_trains_the_images_job_instead_of_the_volumes.md)
- [An observer that polls for the loop stalls an open run](polling_observer_stalls_an_open_run.md)
- [A source that a thread called lost its place](prefetch_thread_skips_data_after_batch_change.md)
- [The release of format 1 deleted an upgraded run's commits](previous_release_deletes_an_upgraded_runs_commits.md)
- [A print in `batch` ended the run once its reader had left](print_in_batch_ends_the_run_when_its_reader_leaves.md)
- [Prints piled up in `train` on a terminal](prints_pile_up_in_train_on_a_terminal.md)
- [A batch's private setting was hidden from the step](private_setting_of_a_batch_is_hidden.md)
- [A Python number was wrapped to a narrow tensor's dtype](python_number_is_cast_to_the_tensors_narrow_type.md)
- [`--on-nan continue` hid the errors of a PyTorch step](pytorch_errors_are_ignored_under_on_nan_continue.md)
- [A PyTorch job that holds a `Path` failed on Python 3.13](pytorch_job_with_a_path_fails_on_python_3_13.md)
- [A queued job trained an edit of settings that a program renders](queued_job_trains_an_edit_that_a_program_renders.md)
- [A queued job trains an edited JSON file](queued_job_trains_an_edit_that_the_walk_misses.md)
- [A queued job trained edited settings that were called data or a cache](queued_job_trains_settings_that_are_called_data_or_cache.md)
- [Rare labels, and those of an uneven mixture, were parted from their source](rare_labels_are_parted_from_a_moved_source.md)
- [A rare source among thousands lost its place](rare_source_of_thousands_loses_its_place.md)
- [A rare source that older rules had moved failed the check of the data](rare_source_that_older_rules_moved_fails_the_audit.md)
- [A rare source's own shift was undone](rare_sources_own_shift_is_undone.md)
- [A reboot before the mount starts a submitted run over](reboot_before_the_mount_starts_the_run_over.md)
- [A recovery restored a snapshot in which a bit had flipped](recovery_restores_a_decayed_snapshot_twice.md)
- [A refused submission breaks the export](refused_submission_breaks_export.md)
- [A remounted disk ended `train` with a traceback](remounted_disk_ends_train_with_a_traceback.md)
- [A reopened run took wrong learning rates](reopened_torch_run_takes_a_wrong_learning_rate.md)
- [A reopened run changed its loop's random numbers](reopened_torch_run_tampers_with_the_loops_random_numbers.md)
- [A date or a `Decimal` that counts looks unchanged](replaced_object_in_c_looks_unchanged.md)
- [A replay beside a source made it skip examples](replay_beside_a_source_skips_examples.md)
- [A replay could not save an activation of a run with a schedule](replay_cannot_save_an_activation_of_a_scheduled_run.md)
- [Replay of a job with epochs takes other batches](replay_of_a_job_with_epochs_takes_other_batches.md)
- [A replay saved values that the run never had](replay_saves_values_that_the_run_never_had.md)
- [A requeue uses `--allow-change` again, and trains other data](requeue_reuses_allow_change_and_trains_other_data.md)
- [A reserve on local disks had one copy, and a drain did not hand it over](reserve_on_local_disks_has_one_copy.md)
- [Reserves filled the disk, and no later save succeeded](reserves_fill_the_disk.md)
- [Commits slowed down as kept commits piled up](commits_slow_down_as_kept_commits_pile_up.md)
- [With no room for reserves, a restart cannot outlive its base](restart_with_no_room_cannot_outlive_its_base.md)
- [A restarted coordinator repeats stale orders](restarted_coordinator_repeats_stale_orders.md)
- [A generator that is put back draws anew](restored_generator_draws_anew.md)
- [A submission from another machine starts the run over](resubmission_from_another_machine_starts_over.md)
- [A run with a commit trains an edit of its configuration](resubmitted_run_trains_an_edit_of_a_file_run_by_path.md)
- [A resume that added a PyTorch evaluation was refused](resume_that_adds_a_pytorch_evaluation_is_refused.md)
- [A resumed copy deleted the original's commits](resumed_copy_deletes_the_originals_commits.md)
- [A resumed open run hung on a lock that its observer shared](resumed_open_run_hangs_on_a_shared_lock.md)
- [Retired commits stayed in a bucket](retired_commits_stay_in_a_bucket.md)
- [A batch that had raised was tried again in the same process](retry_of_a_batch_that_raised_trains_on_stale_data.md)
- [A return to an earlier length went back in the corpus](return_to_an_earlier_length_goes_back_in_the_corpus.md)
- [Copies of a row got different bits](routed_experts_break_ties_between_copies.md)
- [Rows from a file were parted from a moved source](rows_from_a_file_are_parted_from_a_moved_source.md)
- [A rule for every leaf refuses a PyTorch job with an evaluation](rule_for_every_leaf_refuses_a_pytorch_evaluation.md)
- [Run call keeps the first steps done](run_call_keeps_the_first_steps_done.md)
- [Run call misses values read by a constructor](run_call_misses_values_read_by_a_constructor.md)
- [A run in a bucket filled the temporary folder with its history](run_in_a_bucket_fills_tmp_with_its_history.md)
- [A submitted run on local disks cannot go back, and seems to have no commits](run_on_hosts_can_neither_go_back_nor_fork.md)
- [`safetensors.torch.load_model` failed in `make`](safetensors_load_model_fails_in_make.md)
- [A saturated float32 head got noise for its gradient](saturated_head_gets_noise_for_a_gradient.md)
- [An array of no dimensions was refused as a number](scalar_array_is_refused_as_a_number.md)
- [Schedule of epochs trains on held out rows](schedule_of_epochs_trains_on_held_out_rows.md)
- [A mixture's stage with a longer length repeated tokens](schedule_of_mixtures_with_a_longer_length_repeats_tokens.md)
- [A schedule started a rare source over](schedule_starts_a_rare_source_over.md)
- [A stage that added files started the corpus over](schedule_that_adds_files_starts_the_corpus_over.md)
- [A scheduled integer above 2^24 was rounded](scheduled_integer_is_rounded.md)
- [A scheduler sees the step's counter stand still](scheduler_reads_a_counter_of_the_step.md)
- [A variable that a scheduler anneals is ignored](scheduler_that_anneals_a_variable_is_ignored.md)
- [A schedule's probe filled a cache with a stream's first batch](schedules_probe_fills_a_cache_with_a_streams_first_batch.md)
- [A second call of `make` skipped a new token's row](second_call_of_make_skips_the_new_tokens_init.md)
- [A schedule's second corpus began in its middle](second_corpus_of_a_schedule_starts_in_its_middle.md)
- [A second `doctor` on local disks never ends](second_doctor_on_local_disks_never_ends.md)
- [A second evaluation sees the first one's flags](second_evaluation_sees_the_first_ones_flags.md)
- [A second `meshcut.open` trains the first one's configuration](second_open_trains_the_first_job.md)
- [A second sort by the same experts was dropped](second_sort_by_the_same_experts_is_dropped.md)
- [A secret variable is printed in the Job](secret_variable_is_printed_in_the_job.md)
- [A setting that a scheduler adds is ignored](setting_that_a_scheduler_adds_to_a_group_is_ignored.md)
- [A growing cache fails a queued job, and a new configuration file is trained (partly open)](shared_cache_fails_a_queued_job.md)
- [An outage of the corpus's store ended the run within ten minutes](short_outage_of_the_corpus_store_ends_the_run.md)
- [A Slurm job that may shrink waits for ever for rebooted nodes](shrunk_slurm_job_waits_for_ever_for_rebooted_nodes.md)
- [A skipped step returns the optimizer's result](skipped_scaler_step_returns_the_optimizers_result.md)
- [A slow incoming link was blamed on the sender](slow_incoming_link_is_blamed_on_the_sender.md)
- [A slow observer ended a run at its step deadline](slow_observer_ends_a_run_at_its_deadline.md)
- [A slow observer kept a dead coordinator from being replaced](slow_observer_keeps_a_dead_coordinator_from_being_replaced.md)
- [A slow observer made `train` ignore SIGTERM](slow_observer_makes_train_ignore_sigterm.md)
- [Under `open`, a slow observer spoilt a draw that `batch` cached (partly open)](slow_observer_spoils_a_cached_draw.md)
- [A slow reboot of two hosts ends the command](slow_reboot_of_two_hosts_ends_the_command.md)
- [A Slurm job completes on an empty mount point](slurm_job_completes_on_an_empty_mount_point.md)
- [A Slurm job held its nodes for ever, on a full disk or with expired keys](slurm_job_waits_for_ever_before_it_starts.md)
- [`status` of a Slurm job on local disks says that nothing is committed](slurm_status_says_nothing_is_committed.md)
- [A source that was called inside lazy rows was not placed](source_called_inside_lazy_rows_is_not_placed.md)
- [A spare was blamed for the machine that it replaced](spare_is_blamed_for_the_machine_that_it_replaced.md)
- [A stage after a synthetic warm-up skipped its first examples](stage_after_a_synthetic_warm_up_skips_its_first_examples.md)
- [A standby that started after a change of batch size missed the stop](standby_restarted_after_a_schedules_change_misses_the_stop.md)
- [A standby that was about to lead abandoned its agents](standby_that_is_about_to_lead_abandons_its_agents.md)
- [A standby trained on after a stop](standby_trains_on_after_a_stop.md)
- [A standby that is still starting loses a stop's commit](starting_standby_loses_the_stops_commit.md)
- [`status` of a fork counts its parent's steps](status_of_a_fork_counts_its_parents_steps.md)
- [`status` showed a step that was given up](status_shows_a_step_that_was_given_up.md)
- [State in a package's registry or in C was frozen](step_counts_where_no_snapshot_looks.md)
- [A step froze a tokenizer's settings, a shared registry and a compiled library's variables (partly open)](step_freezes_a_tokenizer_a_shared_registry_or_a_compiled_library.md)
- [A step keeps what it first read from files, the environment and packages](step_freezes_files_and_packages_globals.md)
- [A step reads a scheduler that never advances](step_reads_a_scheduler_that_never_advances.md)
- [`is_compiling()` was true in the user's step](step_that_asks_is_compiling_goes_the_compiled_way.md)
- [A step that keeps its last two outputs is refused](step_that_keeps_its_last_two_outputs_is_refused.md)
- [A step that logs through Rich was refused](step_that_logs_with_rich_is_refused.md)
- [A step waits for the result of an evaluation](step_waits_for_the_result_of_an_evaluation.md)
- [A step's write to a slice of the data was lost](step_writes_to_a_tensor_that_batch_reuses.md)
- [A stop committed to a disk that was "no longer needed"](stop_commits_to_a_disk_that_is_no_longer_needed.md)
- [A stop during the replay of a NaN dropped reported steps](stop_during_the_replay_of_a_nan_drops_reported_steps.md)
- [A stop exits with 130 although nothing was saved](stop_exits_130_although_nothing_was_saved.md)
- [A stop gave up on a store that answered slowly](stop_gives_up_on_a_store_that_answers_slowly.md)
- [A stop in a short outage of the log dropped reported steps](stop_in_a_short_outage_drops_reported_steps.md)
- [A stop in an outage of the log was forgotten](stop_in_an_outage_of_the_log_is_forgotten.md)
- [A stop just before a NaN was seen committed nothing](stop_just_before_a_nan_is_seen_commits_nothing.md)
- [A stop near a failure dropped reported steps](stop_near_a_crash_drops_reported_steps.md)
- [An upload on a slow link began again for ever](stop_never_ends_on_a_slow_link_to_the_store.md)
- [A stop skipped an evaluation for good, and a drain dropped steps](stop_skips_an_evaluation_for_good.md)
- [A stop that lost reported steps exited as if it had committed them](stop_that_lost_reported_steps_exits_as_if_it_had_committed.md)
- [A stop that reached an agent first lost the replay](stop_that_reaches_an_agent_first_loses_the_replay.md)
- [A `train` that was stopped as it started did not say that its disk must be kept](stopped_command_does_not_say_to_keep_its_disk.md)
- [An outage of the store ends `submit --hosts`](store_outage_ends_submit_on_hosts.md)
- [A stranger takes a host's turn](stranger_takes_a_hosts_turn_and_blocks_the_run.md)
- [A stranger's link to a folder chooses the job's data](strangers_link_to_a_folder_chooses_the_jobs_data.md)
- [A Stream of `BatchEncoding`s lost its place](stream_of_batch_encodings_loses_its_place.md)
- [A stuck batch kept a drain from handing over its copies](stuck_batch_keeps_a_drain_from_handing_over.md)
- [A stuck loader was not replaced during an evaluation](stuck_loader_is_not_replaced_during_an_evaluation.md)
- [A stuck local disk aborted a step before the stall limit](stuck_local_disk_aborts_before_the_stall_limit.md)
- [A job that is submitted from an interactive one never trains](submit_from_an_interactive_slurm_job_never_trains.md)
- [A submitted fork begins at another step](submitted_fork_begins_at_another_step.md)
- [A queued job trains an edit of a file that it runs by its path](submitted_job_trains_an_edit_of_a_file_run_by_path.md)
- [A queued job trains an edit of a `torch.jit.script` function](submitted_job_trains_an_edit_of_a_scripted_function.md)
- [A queued job trains an edit of a module under jaxtyping's import hook](submitted_job_trains_an_edit_under_jaxtyping.md)
- [The singular vectors of a matrix with an infinity were never found](svd_of_an_infinity_never_ends.md)
- [A taken port locks a run out](taken_etcd_port_locks_a_run_out.md)
- [A step could not write to a global tensor](tensor_in_a_global_updated_in_place_is_refused.md)
- [A tensor that was moved to the CPU was not a copy](tensor_moved_to_the_cpu_is_not_a_copy.md)
- [TensorBoard lost steps when the lead came back](tensorboard_loses_steps_when_the_lead_comes_back.md)
- [TensorBoard merged two metrics](tensorboard_merges_two_metrics.md)
- [TensorBoard silently lacked the end of a run](tensorboard_silently_lacks_the_end_of_a_run.md)
- [`tokenize` took a Chinese text whole](tokenize_takes_a_chinese_text_whole.md)
- [A called function keeps an old setting](torch_call_keeps_an_old_sampling_setting.md)
- [A variable that a later batch sets is ignored](torch_curriculum_set_by_batch_is_ignored.md)
- [A float64 batch is rounded](torch_float64_batch_is_rounded.md)
- [A called PyTorch function kept an old `steps_done`](torch_run_call_keeps_an_old_steps_done.md)
- [A step can tell its tensors from real ones](traced_tensors_are_told_from_real_ones.md)
- [A tripwire stayed in a dict that both sides fill](tripwire_stays_in_a_dict_that_both_sides_fill.md)
- [Two submissions share one run](two_submissions_share_one_run.md)
- [Unchanged fork at a change of corpus trains on other rows](unchanged_fork_at_a_change_of_corpus_trains_on_other_rows.md)
- [Unchanged fork of epochs trains on held out rows](unchanged_fork_of_epochs_trains_on_held_out_rows.md)
- [An unmounted local disk was taken for an emptied one](unmounted_local_disk_is_taken_for_an_emptied_one.md)
- [A config.json that was not understood leaves a tied head random](unread_configuration_leaves_a_tied_head_random.md)
- [A base that gave read errors was dropped with no event](unreadable_base_is_dropped_silently.md)
- [An unreadable module that is never imported stops `train`](unreadable_module_that_is_never_imported_stops_train.md)
- [Upgrade cannot resume a schedule that adds a source](upgrade_cannot_resume_a_schedule_that_adds_a_source.md)
- [The changelog did not say that `**` had changed its meaning](upgrade_changes_what_a_double_star_matches.md)
- [A dataset that had grown since format 2 began again](upgrade_with_a_grown_dataset_starts_it_over.md)
- [Waiting for a shard's only copies ended the run](waiting_for_the_only_copies_ends_the_run.md)
- [A warm-up beside a table was refused a new batch size](warm_up_beside_a_table_is_refused_a_new_batch_size.md)
- [The watcher of an array exited once a task ran](watcher_of_an_array_exits_at_once.md)
- [A worker that woke after it was replaced stopped the next evaluation](worker_paused_in_an_evaluation_hangs_the_run_when_it_wakes.md)
- [A write to a tensor missed its NumPy array](write_to_a_tensor_misses_its_numpy_array.md)
- [Rows that the code sets to zero became NaN](zeroed_rows_of_attention_become_nan.md)

## Fixed or found on the way to 0.4.0

- [A Slurm submission started over after etcd was lost](slurm_submission_starts_over_after_etcd_is_lost.md)
- [A `yield` under an `if` on data always yielded](yield_in_a_branch_always_yields.md)
- [A backup went unnoticed under another path, and by a standby](backup_goes_unnoticed_under_another_path.md)
- [A batch without labels made a trainer's loss NaN](one_batch_without_labels_makes_a_trainers_evaluation_nan.md)
- [A branch had effects in steps that did not take it](branch_has_effects_that_are_never_undone.md)
- [A bucket's history lagged by up to four seconds](lost_leader_leaves_committed_evaluations_out_of_a_buckets_history.md)
- [A busy fork was taken for a stuck one](busy_fork_is_taken_for_a_stuck_one.md)
- [A changed step was resumed for shapes after a declared change](changed_step_is_resumed_silently_for_shapes_after_a_declared_change.md)
- [A choice between a tensor and a number is always a tensor](number_that_is_selected_with_a_tensor_becomes_a_tensor.md)
- [A collator saw a trainer that never stepped](collator_sees_a_trainer_that_never_steps.md)
- [A command ended in a traceback if a fork ended while it was listed](command_ends_in_a_traceback_if_a_fork_ends_while_it_is_listed.md)
- [A commit was exported with a later command's config](adapter_is_exported_with_a_later_commands_config.md)
- [A counter that two functions name was refused](global_counter_that_a_helper_reads_is_refused.md)
- [A dataset never heard of its sampler's epoch](dataset_never_hears_of_its_samplers_epoch.md)
- [A decayed entry in a copy of the log was never mended](decayed_entry_in_a_copy_of_the_log_is_never_mended.md)
- [A deletion that hung held every save, and a stop never ended](hung_deletion_holds_every_save.md)
- [A drain on full storage ends as if all were safe](drain_on_full_storage_ends_as_if_all_were_safe.md)
- [A drained machine left with the only copy of its kept step](drained_machine_leaves_with_its_kept_step.md)
- [A feed rounded a dataset's float64 tensors](feed_rounds_a_datasets_float64_tensors.md)
- [A fork with another step for a later shape ended in mid-run](fork_with_a_changed_step_for_a_later_shape_ends_in_mid_run.md)
- [A full disk aborted the step by way of the copy of the log](full_disk_aborts_the_step_through_the_copy_of_the_log.md)
- [A gate that closed as its last caller left cost a worker](gate_that_closes_as_its_last_caller_leaves_costs_a_jax_worker.md)
- [A given batch passed over one of the job's own](given_batches_make_an_open_run_skip_its_own_data.md)
- [A killed coordinator leaves committed steps and evaluations out of the history](killed_coordinator_leaves_a_committed_evaluation_unreported.md)
- [A killed or signalled compiler ended the whole run](killed_compiler_of_a_new_shape_ends_the_whole_run.md)
- [A launcher forgot what the run remembered](resubmitted_job_forgets_that_it_may_shrink.md)
- [A loader swapped the fields of examples whose keys had another order](loader_swaps_the_fields_of_examples_with_another_key_order.md)
- [A loader that cannot run in a fork could not resume after its first epoch](loader_with_a_thread_pool_and_a_generator_cannot_resume.md)
- [A loader with buckets of several sizes ended the run](loader_with_buckets_of_several_sizes_ends_the_run.md)
- [A loader's workers had other seeds than PyTorch gives them](a_loaders_workers_have_no_common_base_seed.md)
- [A loader's workers left folders behind](killed_workers_leave_their_folders.md)
- [A loader's workers printed a traceback as a good run ended](workers_of_a_loader_print_a_traceback_as_a_good_run_ends.md)
- [A loop outside a fork is advanced by its checks](loop_that_runs_here_is_advanced_by_its_checks.md)
- [A machine that `restore --step` had done without ended the restored run](machine_that_was_done_without_ends_the_restored_run.md)
- [A machine whose copies were slow held up every step, and stayed](machine_with_slow_copies_is_never_replaced.md)
- [A move brought back machines that were as slow](move_brings_back_a_machine_that_is_as_slow.md)
- [A move stopped all steps for far longer than it could gain](move_stops_all_steps_until_the_slow_machine_has_saved.md)
- [A number that a step keeps in a pair was refused](counter_in_a_tuple_is_refused.md)
- [A paced copy starved on a slow link that the steps fill](paced_copy_starves_on_a_link_that_the_steps_fill.md)
- [A pre-empted loop waited a minute, and then denied its commit](preempted_loop_waits_a_minute_and_denies_its_commit.md)
- [A published model with a batch norm was refused](trainer_of_a_published_resnet_is_refused.md)
- [A recovery waited for the upload of an aborted save](recovery_waits_for_the_upload_of_an_aborted_save.md)
- [A refusal depended on the machine's load](late_batches_are_compared_by_the_clock.md)
- [A replaced machine that returned hung an open run](replaced_machine_that_returns_hangs_an_open_runs_large_results.md)
- [A requeued job fails once its settings file is renamed, or its plan is overwritten](requeued_job_fails_once_its_config_is_renamed.md)
- [A restored run deletes a commit that it was not told of](restored_run_deletes_a_commit_that_it_was_not_told_of.md)
- [A resume forgot a flag about the last batch](flag_about_the_last_batch_is_forgotten_by_a_resume.md)
- [A resume forgot a flag that a step had set from a batch's text](resume_forgets_a_flag_from_a_batchs_text.md)
- [A run of 0.2.0 could not be exported once etcd was lost](run_of_the_last_release_cannot_be_exported_once_etcd_is_lost.md)
- [A run with room for two saves was accepted, and never made a third commit](room_for_two_saves_is_accepted_but_never_commits_again.md)
- [A sampler that draws in `set_epoch` gave one pass for ever](sampler_that_draws_in_set_epoch_gives_one_pass_for_ever.md)
- [A save that an export had pinned kept its room for good](export_pins_a_retired_save_for_good.md)
- [A scheduled decay near 1 lost its digits](scheduled_decay_near_one_loses_its_digits.md)
- [A script exported a half-trained model after SIGTERM](script_exports_a_half_trained_model_after_sigterm.md)
- [A second reading gave another epoch of a curriculum](second_reading_gives_a_later_epoch_of_a_curriculum.md)
- [A second resume during a recheck needs one more save of room](second_resume_in_a_recheck_needs_more_room.md)
- [A seeded masking collator could not have workers](a_seeded_masking_collator_cannot_have_workers.md)
- [A sink got its gradient from the rounded result](sink_gets_a_coarse_gradient_from_the_rounded_result.md)
- [A slow deletion counted against the step's deadline](slow_deletion_trips_the_step_deadline.md)
- [A source was rounded to the first source's dtype](float32_source_is_rounded_to_the_first_sources_float16.md)
- [A spare wrote whole saves of frozen weights, and none fitted](spare_forgets_the_frozen_base.md)
- [A spare's first step waited for all the copies that it was to keep](spare_restores_behind_all_the_copies_it_is_to_keep.md)
- [A step that rewound its generator still drew new numbers](step_that_rewinds_its_generator_draws_anew.md)
- [A stop dropped reported steps while an evaluation's short batch was compiled](stop_drops_reported_steps_while_a_short_evaluation_batch_compiles.md)
- [A stop during a new shape's compilation changed the run's bits](stop_during_a_new_shapes_compilation_changes_the_runs_bits.md)
- [A stop never ended if a worker's confirmation crossed a grant](stop_never_ends_if_a_workers_confirmation_crosses_a_grant.md)
- [A stop waited for two saves, and outlasted its warning](stop_waits_for_two_saves_and_outlasts_its_warning.md)
- [A stranger's cache folder overwrote a file of the user's](strangers_cache_folder_overwrites_a_file_of_the_user.md)
- [A stream of whole batches was never told its epoch](stream_of_whole_batches_is_never_told_its_epoch.md)
- [A stream that counts its epochs repeated its first pass](stream_with_a_state_repeats_its_first_pass.md)
- [A stream that ended early twice repeated its start](stream_that_ends_early_twice_repeats_its_start.md)
- [A stream's epochs were never evaluated](a_trainers_stream_is_not_evaluated_after_each_epoch.md)
- [A streamed dataset hung its loader's workers](streamed_dataset_in_torch_format_hangs_its_loaders_workers.md)
- [A streamed evaluation set was refused](a_trainer_with_a_streamed_evaluation_set_is_refused.md)
- [A submission was refused for the room on the machine that submits](submit_is_refused_for_the_submitters_room.md)
- [A table's state in float8 ended planning](float8_state_of_a_table_ends_planning.md)
- [A text in a batch had a first step of other shapes refused](text_in_a_batch_refuses_a_first_step_of_other_shapes.md)
- [A thread that was late to drop a view ended the run for memory](late_copy_thread_ends_the_run_for_memory.md)
- [A trainer whose dataset kept a connection open was refused](trainer_with_a_kept_alive_connection_is_refused.md)
- [A trainer's `log` was given no metrics](a_trainers_own_log_method_is_given_no_metrics.md)
- [A trainer's evaluation was collated in training mode](trainers_evaluation_is_collated_in_training_mode.md)
- [A trainer's evaluation weighed its batches otherwise](seq2seq_trainers_evaluation_loss_is_averaged_otherwise.md)
- [A trainer's later epochs had other data](trainer_never_calls_the_datasets_set_epoch.md)
- [A trainer's place counted steps](trainer_resumed_with_another_batch_size_skips_examples.md)
- [A trainer's weight lost its hooks](trainer_loses_a_gradient_hook_of_a_published_weight.md)
- [A used generator did not give PyTorch's first pass](first_pass_is_not_pytorchs_after_a_random_split.md)
- [A variable kept the value of the last branch that ran](branch_assigns_variables_that_are_never_selected.md)
- [A wait with a limit hid that a fork lacks the job's threads](timeout_on_a_thread_of_the_jobs_trains_on_the_fallback.md)
- [A worker could not leave a slow restore, and its machine was blamed](worker_in_a_slow_restore_cannot_abort_and_is_blamed.md)
- [All lanes drew the same corpus of a mixture](lanes_all_draw_the_same_corpus_of_a_mixture.md)
- [Allowing another mesh hid a changed step](allowing_a_mesh_hides_a_changed_step_for_later_shapes.md)
- [An LSTM's projection got zeros for no gradient](lstm_decays_a_projection_that_has_no_gradient.md)
- [An aborted save between two commits was not deleted](aborted_save_between_two_commits_is_not_deleted.md)
- [An adapter is exported without a look at its base](adapter_is_exported_without_a_look_at_its_base.md)
- [An adapter was exported onto a base that had been replaced](adapter_opens_on_a_base_that_was_replaced.md)
- [An agent on a slow file system was killed for ever](agent_on_a_slow_file_system_is_killed_for_ever_in_silence.md)
- [An average of the weights was never computed or saved](average_of_the_weights_is_never_computed_or_saved.md)
- [An edit reached a file whose name begins like the tokens' folder](edit_reaches_a_file_whose_name_begins_like_the_tokens_folder.md)
- [An emptied disk vouched for its copy of the log](emptied_disk_vouches_for_its_copy_of_the_log.md)
- [An evaluation broadcast a metric of another shape](evaluation_broadcasts_a_metric_of_another_shape.md)
- [An evaluation counted examples that its collator had dropped](evaluation_counts_examples_that_its_collator_has_dropped.md)
- [An evaluation did not get its loader's own batches](evaluations_dataset_keeps_drawing_from_its_generator.md)
- [An evaluation got lists of tokens transposed](evaluation_gets_a_datasets_token_lists_transposed.md)
- [An evaluation saw a scheduled setting's first value](evaluation_and_call_see_the_schedules_first_value.md)
- [An evaluation used its first batch's static fields](evaluation_uses_the_first_batchs_static_fields.md)
- [An export turned to an old copy of the log once etcd was new](export_turns_to_a_stale_copy_of_the_log_once_etcd_is_new.md)
- [An inexact `len` repeated a trainer's data, or ended its run](one_epoch_of_a_packing_stream_is_three_passes.md)
- [An upgrade reshuffled a trainer's epoch](upgrade_reshuffles_a_trainers_epoch.md)
- [An upgraded run was told that its plan is for other flags](upgraded_run_is_told_that_its_plan_is_for_other_flags.md)
- [Ctrl-C in a collector's callback was lost](ctrl_c_in_a_collectors_callback_is_lost.md)
- [Ctrl-C spoilt an open PyTorch run](ctrl_c_in_run_step_spoils_an_open_pytorch_run.md)
- [Diffusers' `EMAModel` was refused](average_of_diffusers_is_refused.md)
- [Every worker read the whole of a DataPipe](every_worker_reads_the_whole_of_a_datapipe.md)
- [Forks overwrote an order in shared memory](forks_overwrite_a_large_shared_order.md)
- [Forks took each other's answers](forks_share_a_kept_alive_connection.md)
- [Grain's batches were cut anew](grain_batches_of_varying_size_are_cut_anew.md)
- [Joined parts had another loss](joined_parts_lose_a_term_of_the_models_own_loss.md)
- [Machines were called slow, and moved, for saves that no step waited for](slow_events_name_machines_that_nobody_waits_for.md)
- [NumPy and PyTorch drew the same numbers for an example](numpy_and_pytorch_draw_the_same_numbers_for_an_example.md)
- [On full disks each shard was sent to every machine in turn](full_disks_send_each_shard_to_every_machine.md)
- [One seed gave `make` and the step other numbers](one_seed_gives_make_and_the_step_other_numbers.md)
- [Python's `max` sent zeros into the operand that lost](max_of_two_losses_also_updates_the_losing_head.md)
- [Python's division by zero did not end the run](division_by_zero_in_python_does_not_end_the_run.md)
- [Raising the cap twice ended a run](raising_the_cap_twice_ends_a_run_and_blames_the_release.md)
- [Steps crawl behind the copies of a save](steps_crawl_behind_the_copies_of_a_save.md)
- [Surplus copies filled the disks, and the run never committed again](stop_and_resume_fills_the_disks_and_the_run_never_commits_again.md)
- [Tests and the checker followed ids that had been reused](tests_follow_reused_process_ids.md)
- [The accuracy of a contrastive loss ended compilation](accuracy_of_a_contrastive_loss_crashes_the_compiler.md)
- [The batches had another table of labels than the step](loader_builds_another_table_of_labels_than_the_step_has.md)
- [The check missed a late step that replaced a module](check_misses_a_late_step_that_replaces_a_module.md)
- [The checker counted a slot file twice](checker_counts_a_slot_file_twice.md)
- [The judge took a successor's report for a second history](judge_takes_a_successors_report_for_a_second_history.md)
- [The judge wanted an abort from a worker that had not begun](judge_wants_an_abort_from_a_worker_that_had_not_begun.md)
- [The old run went on committing with its spare after `restore`](old_run_commits_with_its_spare_after_restore.md)
- [The result of `max` always required a gradient](result_of_max_always_requires_a_gradient.md)
- [The resume of a loader with an endless sampler hung](resume_of_a_multi_epochs_loader_hangs.md)
- [The sources of a feed drew the same noise](sources_of_a_feed_draw_the_same_noise.md)
- [The step deadline ended a run whose saves were only slow](step_deadline_ends_a_run_whose_saves_are_only_slow.md)
- [Three ways round the refusal of a gradient that may be None](loser_of_max_is_not_none_for_the_steps_own_test.md)
- [Two restorations took the same jump, and a killed one left no floor](two_restorations_take_the_same_jump.md)
- [What a trainer held of its weights got no gradient](trainer_penalises_stale_copies_of_the_weights.md)
- [What a trainer's step told its collator or its loop was dropped](setting_of_the_trainers_collator_is_swallowed.md)
- [`generate` from padded embeddings penalised other tokens](generate_from_embeddings_with_a_penalty_differs.md)
- [`generate` returned columns of padding that eager PyTorch does not](generate_returns_columns_of_padding.md)
- [`max(a, b) + min(a, b)` of two heads was refused](max_plus_min_of_two_heads_is_refused.md)
- [`restore` passed over a listed machine that did not answer](restore_passes_over_a_listed_machine_that_does_not_answer.md)
- [`restore` printed a traceback on a full disk](restore_prints_a_traceback_on_a_full_disk.md)
- [`scancel` cuts a long save short](scancel_with_a_slow_save_drops_reported_steps.md)
- [`set_rng_state` in a branch always happened](set_rng_state_in_a_branch_always_happens.md)
- [`status` printed a traceback for hosts of another release](status_prints_a_traceback_for_hosts_of_the_last_release.md)
- [`submit --hosts` went on from an etcd that had been given up](submit_goes_on_from_the_old_etcd_of_a_host_that_is_back.md)
- [cuDNN replaced attention that does more than it](cudnn_replaces_attention_that_does_more.md)
