# A fork's export lacked the weights that its parent had trained

**Found by** an independent test of the operator's tools.

**How it showed.** The parent trained a whole PEFT model, and its fork only the adapter. The fork's folder had no `base/`, and the export exited with 0.

**Cause.** The earlier description says which weights have been trained, and one that could not be read counted as empty. That of a parent on local disks was never found, because it is in etcd.

**Fix.** It is looked for there too. If it cannot be read, every leaf counts as trained, unless the present job gives a description with the very same hash.

**Test.** `test_without_the_earlier_description_any_leaf_may_have_been_trained` and `test_a_fork_finds_the_description_of_a_parent_on_local_disks`, in tests/commits/test_descriptions.py.

**Cost.** Such a run may export a `base/` that it does not need.
