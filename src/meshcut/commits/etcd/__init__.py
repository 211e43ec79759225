"""The commit log in etcd, for machines that share no file system. It needs the extra `meshcut[etcd]`.

client.py stores the entries, history.py reads many at once, and certificates.py has the files for TLS. The servers are
operated by `meshcut.deploy.etcd`. Nothing imports this package until etcd is asked for.
"""

from meshcut.errors import BadInput

try:
    import etcd3gw
    import google.protobuf
    import google_crc32c
except ModuleNotFoundError as missing:
    raise BadInput(f"Using etcd needs {missing.name}, which is missing. Run: pip install 'meshcut[etcd]'") from None
