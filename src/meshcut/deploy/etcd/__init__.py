"""Operates etcd servers for a lab that has none, as `meshcut etcd`. It needs the extra `meshcut[etcd]`.

supervisor.py       keeps a member's process running
proxy.py            holds its ports, and passes on only the connections that have shown a certificate
members.py          decides whether a member may start from its disk, or must rejoin and catch up
log_comparison.py   lets members that have no majority find out whose disk is furthest behind
moving.py           lets a whole cluster go on at new addresses
turns.py            lets one member of a large cluster rejoin at a time
data_dir.py         moves a member's data aside until it has caught up
wal.py              reads the end of a stopped member's Raft log
"""

import meshcut.commits.etcd  # It names the extra if that is missing.
