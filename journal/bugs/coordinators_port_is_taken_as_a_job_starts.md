# Another process took a coordinator's port as a Slurm job started

**How it showed.** `test_a_large_job_loses_nodes_…` failed once with "Address already in use". A job of one node ended as `FAILED`.

**Cause.** One job step found a free port and closed it, and `meshcut train` opened it seconds later in another.

**Fix.** There is no probe. `slurm_node.py` listens, tells the script the address, and waits for its orders. `meshcut train` inherits
the socket, named by `MESHCUT_LISTENER_FD`.

**Test.** `test_a_coordinators_port_cannot_be_taken_as_it_starts` in `tests/runtime/test_slurm.py`. It replaces the expected failure, whose
thief read the port from `slurm_node.py`'s arguments and so would now have passed without trying.

**Cost.** Two job steps fewer. A job that has had to wait for its predecessor waits 5 s more. Not measured.

**What failed.** Starting the steps before that wait. Slurm numbers each allocation's steps from 0, and when a frozen predecessor woke, the
end of its step ended the new one. The 5 s keep the two apart; an old step that ends later still costs a node or a requeue.
