# A coordinator's port that is taken during `submit --hosts` keeps its host out

**Found by.** A reading of the launcher.

**How it showed.** Another process took the port while the host's command was down. That coordinator failed every 30 s, and a run with no spare waited for ever.

**Cause.** The ports were chosen once, before planning.

**Fix.** A host whose coordinator has failed says whether its port is taken, and names a free one. All hosts then commit and start again with the new address. etcd keeps running, and learns from the heartbeats which
coordinators it must outlast. A member of etcd whose own port is taken still moves only at the next command, since the other two carry the run.

**Test.** `test_a_run_goes_on_when_a_coordinators_port_is_taken_while_its_host_is_away` in `tests/deploy/test_surroundings.py`.

**Cost.** One restart of the run.
