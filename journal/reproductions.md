# Every reproduction of a known bug, run again

Independent reviews have left 170 scripts, each of which shows one bug on the real commands. Most had not been run since buckets, resizing, repeated steps and the new launchers were added.
All but one were run twice: at 147b22a5, and at d86a976d, after [the late fixes](late-leads.md) and the splitting of the protocol's files. Six ran at a time on four cores, which took about 20 minutes.

**No bug has come back.** 166 scripts exited with 0 both times. These are the others:

| Script | 147b22a5 | d86a976d | Why |
|---|---|---|---|
| `slow_link_deep_queue_false_abort` | **failed** | passed | It is [an open bug](bugs/slow_link_deep_queue_false_abort.md), which shows in some runs. To see whether it had grown, it was run alone, four times each in turns: the release failed once, and the new code never. That is too few to tell them apart |
| `jax_blocked_thread_found_late` | no set-up | no set-up | [The script is outdated](bugs/jax_blocked_thread_found_late.md). It gives one machine another batch, which now ends the run, so the worker that it wants to block has gone. A test stands for it |
| `overrun_is_never_noticed` | no set-up | passed | The script races with the check that it tests: in the first run its own output has the overrun's message. [Its reviewed replacement](test-reviews.md#the-script-for-an-overrun-that-was-never-noticed), written again, passed at d86a976d |
| `many_machines_never_start` | not run | not run | It needs 8 cores and 28 GB, which these runs did not have |

After the last change to the source, at 86f5a85f, all 170 ran once more. 169 passed, and the outdated script again could not set up its fault.

## The scripts that passed

Some need more than the usual environment, and count with the result that they had in theirs. `random_streams_internal_error` and `unstable_sort_scratch_uncounted` need JAX 0.12.2, where the first run already had most of the late fixes.
`gpu_plan_without_target_flag_fails` and `stranger_runs_code_through_etcd` need `meshcut[cuda]`. `weights_hub_nested_state` and `export_to_transformers` could not download their models, and read copies on disk.
The second of those had Transformers 5, though it was written for 4. `drained_machines_leave_with_the_last_copy` also passed with its argument `together`, at 147b22a5.

**Right**

`commit_in_memory_is_called_saved`, `data_batch_size_changes_at_resume`, `drained_machines_leave_with_the_last_copy`, `export_to_transformers`,
`flipped_bit_in_a_replica_is_committed`, `job_imports_torch`, `job_version_is_a_str_subclass`, `lost_rack_takes_every_commit`, `megatron_862_master_weights`,
`misnamed_weight_starts_from_random`, `orbax_unboxed_into_boxed_state`, `pytorch_14390_loader_with_forked_workers`, `sweep_trains_the_wrong_setting`, `tokens_empty_raw_shard`,
`tokens_headerless_npy`, `tokens_llmc_uint16`, `tokens_megatron_int32`, `tokens_packed_rows`, `tokens_recursive_pattern`, `url_is_taken_for_a_folder`, `weights_from_two_sources`,
`weights_hub_nested_state`, `weights_newer_dtype_unused`, `weights_sharded_beside_a_variant`, `weights_tied_alias`

**Services**

`etcd_37_flags`, `etcd_cannot_move_to_new_addresses`, `etcd_with_users_and_roles`, `slurm_export_none`, `slurm_mem_per_cpu`, `slurm_newer_node_states`

**Saved**

`cancelled_resume_breaks_export`, `commit_believes_silent_machine`, `commits_go_on_without_run_record`, `emptied_disk_never_pins_again`,
`etcd_deletes_the_last_copy_of_a_longer_log`, `etcd_disk_of_another_member_stalls`, `etcd_new_flag_outlives_the_disk`, `finished_run_without_shards_exits_0`,
`five_etcd_members_lose_commit`, `flipped_etcd_key_fakes_damage`, `full_disk_crashes_resume_on_local_disks`, `leaders_dead_disk_stops_all_commits`,
`long_history_stops_training_after_a_lost_machine`, `lost_log_tail_blocks_going_back`, `orbax_export_cannot_be_read_back`, `orbax_export_torn_by_power_cut`,
`read_only_disk_cannot_offer_its_copies`, `recount_accepts_emptied_shards`, `replaced_leader_reports_an_old_commit`, `run_ends_with_one_copy_after_known_loss`,
`shorter_log_goes_back_silently`, `standby_deletes_commits_with_stale_keep`, `stop_during_from_step_0_deletes_commits`, `two_agents_keep_both_copies_on_one_disk`

**Answers**

`attention_with_huge_logits_is_nan`, `bf16_embedding_gradient_depends_on_mesh`, `constant_key_crashes_compiler`, `custom_vjp_wrong_gradient_as_written`,
`float16_matmul_overflows_in_its_shares`, `gradient_penalty_wrong_under_cap`, `guarded_sqrt_gives_nan_under_cap`, `long_dimension_wraps`, `long_reduction_runs_serially`,
`long_sum_in_loop_recursion_error`, `mixed_matmul_types_go_wrong`, `nan_sign_depends_on_processor`, `narrow_partials_beyond_matmuls`, `nested_branches_plan_for_ever`,
`nested_library_primitive_is_not_split`, `optimization_barrier_dropped`, `padding_changes_bits_after_resume`, `pallas_input_written_twice`, `pallas_loops_for_ever_on_padding`,
`planned_sharding_taken_for_batch`, `random_streams_internal_error`, `recomputing_custom_vjp_hangs`, `rng_uniform_restarts_on_resume`, `tie_after_the_same_function_is_lost`,
`unrolled_llama_ends_planning`

**Inputs**

`batch_with_its_own_generator_passes_the_check`, `gpu_plan_without_target_flag_fails`, `init_from_changes_values_that_do_not_fit`, `int64_scalar_in_batch_ends_the_run`,
`jit_crashes_on_int4_arguments`, `jit_drops_half_of_each_process_batch`, `jit_evaluation_metrics_are_unreadable`, `machines_that_disagree_on_trips_are_committed`,
`mesh_change_hides_a_changed_step`, `missing_token_file_goes_unnoticed`, `module_imported_late_is_not_frozen`, `reordered_batch_is_fed_by_name`,
`replicas_that_disagree_are_committed`, `resume_misses_an_edited_primitive`, `second_train_in_a_process_runs_stale_code`, `sparse_batch_hides_other_data`,
`thousand_token_files_cannot_train`, `train_from_python_computes_on_the_gpu`, `unfinished_download_starts_from_random_layers`

**Security**

`agent_imports_a_strangers_module`, `idle_connections_break_memory_bound`, `idle_connections_end_a_native_run`, `log_entry_creates_files_outside_the_run`,
`run_adopts_a_strangers_directory`, `stranger_changes_weights_on_jax_engine`, `stranger_deletes_every_commit_through_etcd`, `stranger_ends_jax_run_through_gloo`,
`stranger_runs_code_through_etcd`

**Memory**

`attention_with_sinks_falsely_refused`, `closed_over_table_falsely_refused`, `fft_plans_stay_cached`, `jit_on_cpu_devices_exceeds_its_cap`, `long_dimension_is_taken_for_a_mesh`,
`long_program_overruns_while_loading`, `orbax_weights_unpacked_whole_for_each_worker`, `pooled_temporaries_stay_beside_scratch`, `tall_least_squares_falsely_refused`,
`unstable_sort_scratch_uncounted`

**Failures**

`blocked_output_stops_supervision`, `coordinator_restart_moves_healthy_ranks`, `deadlock_in_init_with_no_steps`, `deposed_leader_never_exits`, `divergence_in_long_step_found_late`,
`dns_outage_ends_jax_run`, `flipped_bit_on_slow_link_found_late`, `fork_server_kills_end_the_run`, `full_disk_with_log_file_ends_history`, `full_disk_with_tensorboard_hangs_train`,
`full_log_file_ends_etcd_member`, `jax_corrupting_link_never_gets_spare`, `jax_engine_takes_a_long_load_for_a_deadlock`, `jax_name_outage_ends_the_run`,
`jax_rejected_link_never_gets_spare`, `jax_starved_thread_hides_hang`, `jax_unplugged_machine_never_returns`, `leader_cut_from_one_machine_never_yields`,
`lost_large_packets_end_the_run`, `lost_output_changes_exit_code`, `machine_without_workers_blocks_run`, `minute_without_etcd_ends_run`, `new_leader_reports_stale_failure`,
`no_home_directory_crashes_train`, `port_range_runs_out_after_aborts`, `ring_splits_an_element_and_deadlocks`, `slow_commits_blamed_on_links`,
`slow_first_batch_livelocks_with_spare`, `spare_without_data_ends_run_after_coordinator_restart`, `two_brief_pauses_abort`, `two_lagging_machines_crash_coordinator`,
`unplugged_machine_agent_exits`, `unready_machine_keeps_ranks_for_ever`

**Slurm**

`busy_controller_drops_the_requeue`, `killed_job_is_requeued_for_ever`, `lost_first_node_ends_requeueing`, `lost_node_completes_unfinished_job`,
`one_bad_node_turns_a_later_loss_into_failure`, `one_node_etcd_job_waits_for_ever`, `percent_in_run_dir_fails_silently`, `preempted_while_starting_fails_for_good`,
`requeue_leaves_local_disks_behind`, `requeued_job_fights_its_predecessor`, `requeued_one_node_job_fails_on_its_own_lock`, `slow_slurmd_drops_the_requeue`,
`stopped_standby_says_nothing_is_committed`, `time_limit_during_last_commit_is_not_requeued`, `two_slurm_jobs_share_one_run`
