"""The commit log in etcd, for machines that share no file system. It needs the extra `meshcut[etcd]`.

A run uses only client.py, and certificates.py for TLS. The other modules serve `meshcut etcd`, which runs etcd for a
lab that has none:

    supervisor.py       keeps a member's process running
    proxy.py            holds its ports, and passes on only the connections that have shown a certificate
    members.py          decides whether a member may start from its disk, or must rejoin and catch up
    log_comparison.py   lets members that have no majority find out whose disk is furthest behind
    turns.py            lets one member of a large cluster rejoin at a time
    data_dir.py         moves a member's data aside until it has caught up
    wal.py              reads the end of a stopped member's Raft log

Nothing outside this package imports it until etcd is asked for.
"""

from meshcut.errors import BadInput

try:
    import etcd3gw  # noqa: F401
    import google.protobuf  # noqa: F401
    import google_crc32c  # noqa: F401
except ModuleNotFoundError as missing:
    raise BadInput(f"Using etcd needs {missing.name}, which is missing. Run: pip install 'meshcut[etcd]'") from None
