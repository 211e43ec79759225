# A starting `train` waited for etcd only once, and waited for mistakes too

**How it showed.** In an independent review, with real processes.

- A new run with a standby, started before etcd, ended with 1 after 8 s. So did any `train` if etcd went away while it compiled.
- With a wrong secret for etcd it waited five minutes.
- On the jax engine, a misspelt `--host` aborted the first step again and again, as if the names were out.

**Cause.** Only one request of the command was patient, and it was not the first. Neither that wait nor the one for names told a refusal from silence.

**Fix.** The wait comes first. From its end until the coordinator starts, each of the command's requests is retried with no limit. If TLS fails with most members, or the resolver says that the name does not exist, the command ends with 2.

**Test.** `test_a_new_run_with_a_standby_waits_for_etcd_too`, `test_train_outlasts_an_outage_of_etcd_that_begins_while_it_compiles`, `test_train_does_not_wait_for_an_etcd_that_has_another_secret` and `test_the_jax_engine_refuses_a_host_name_only_if_it_is_known_not_to_exist`.

**Cost.** One look-up of a name. A wrong address of etcd looks like an etcd that is late, so it is shown after 8 s and still ends the command after five minutes.
