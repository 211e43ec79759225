"""The TLS files with which etcd's members and clients authenticate each other.

Everyone who knows a secret derives the same certificate authority from it, and issues a certificate to itself. So the
secret is all that machines must share, as for a job's own ports. etcd needs an authority and host names, which is why
it cannot use the certificate of rpc/secret.py.
"""

import contextlib
import datetime
import functools
import hmac
import ipaddress
import os
import ssl
from collections.abc import Sequence
from pathlib import Path
from typing import Any, NamedTuple

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from meshcut.commits.etcd_settings import TLS_FILE_NAMES, Etcd
from meshcut.errors import BadInput
from meshcut.rpc import Secret
from meshcut.rpc.address import is_ip
from meshcut.storage.permissions import refuse_if_exposed
from meshcut.system.descriptors import memory_file


class TlsFiles(NamedTuple):
    """The paths of the authority's certificate, and of one's own certificate and key."""

    ca: str | None
    cert: str | None
    key: str | None
    priority_token: str = ""
    """What lets a client go before a flood (see rpc/server.py). It follows from the secret, or from the shared key."""

    def server_context(self) -> ssl.SSLContext:
        """Returns the context of a server that demands a certificate from this authority."""
        context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH, cafile=self.ca)
        context.load_cert_chain(str(self.cert), self.key)
        context.verify_mode = ssl.CERT_REQUIRED
        return context


def tls_files(etcd: Etcd, hosts: Sequence[str] = ()) -> TlsFiles:
    """Returns the files that the settings name, or that follow from their secret. A member gives its `hosts`."""
    if etcd.secret_file is None:
        return TlsFiles(etcd.ca_file, etcd.cert_file, etcd.key_file, _token_of_key(etcd.key_file))
    return _files_in_memory(etcd.secret_file, tuple(hosts), os.readlink("/proc/self"))


def make_certificates(tls_dir: Path, hosts: Sequence[str]) -> None:
    """Creates `tls_dir` with ca.pem, and one cert.pem and key.pem that all members and clients use.

    The certificate authority's key is thrown away, so no further certificate can be issued.
    """
    try:
        os.makedirs(tls_dir, mode=0o700)
    except OSError as error:
        raise BadInput(f"Cannot create {tls_dir}: {error.strerror}. Name a new directory.") from None
    refuse_if_exposed(tls_dir)
    for name, content in zip(TLS_FILE_NAMES, _issue(Secret.generate(), hosts), strict=True):
        (tls_dir / name).touch(mode=0o600)
        (tls_dir / name).write_bytes(content)


def _token_of_key(key_file: str | None) -> str:
    with contextlib.suppress(OSError):  # Whoever uses the key says what is wrong with it.
        if key_file:
            return hmac.digest(Path(key_file).read_bytes(), b"meshcut priority token", "sha256")[:16].hex()
    return ""


@functools.cache
def _files_in_memory(secret_file: str, hosts: tuple[str, ...], pid: str) -> TlsFiles:
    """Returns files that last as long as this process, whatever becomes of its disk. Only its user can open them."""
    secret, paths = Secret.read(secret_file), []
    for name, content in zip(TLS_FILE_NAMES, _issue(secret, hosts), strict=True):
        descriptor = memory_file(name)
        os.write(descriptor, content)
        paths.append(f"/proc/{pid}/fd/{descriptor}")
    ca, cert, key = paths
    return TlsFiles(ca, cert, key, secret.priority_token)


def _issue(secret: Secret, hosts: Sequence[str]) -> tuple[bytes, bytes, bytes]:
    """Returns, as PEM, the certificate of the secret's authority, a new certificate for these hosts, and its key."""
    exponent = 1 + (int.from_bytes(secret.derive("authority of etcd")) >> 1)  # It must be less than the curve's order.
    authority, key = ec.derive_private_key(exponent, ec.SECP256R1()), ec.generate_private_key(ec.SECP256R1())

    def name(text: str) -> x509.Name:
        return x509.Name([x509.NameAttribute(x509.NameOID.ORGANIZATION_NAME, text)])

    def certificate(subject: str, public_key: Any, *extensions: Any) -> bytes:
        builder = x509.CertificateBuilder(
            issuer_name=name("meshcut etcd authority"),
            subject_name=name(subject),
            public_key=public_key,
            serial_number=x509.random_serial_number(),
            not_valid_before=datetime.datetime(1960, 1, 1),
            not_valid_after=datetime.datetime(9999, 1, 1),
        ).add_extension(x509.SubjectKeyIdentifier.from_public_key(public_key), critical=False)
        for extension in extensions:
            builder = builder.add_extension(extension, not isinstance(extension, x509.AuthorityKeyIdentifier))
        return builder.sign(authority, hashes.SHA256()).public_bytes(Encoding.PEM)

    signs_certificates = x509.KeyUsage(False, False, False, False, False, True, False, False, False)
    # etcd's own JSON gateway connects to it over loopback.
    names = [x509.IPAddress(ipaddress.ip_address(h)) if is_ip(h) else x509.DNSName(h) for h in {*hosts, "127.0.0.1"}]
    issuer = x509.AuthorityKeyIdentifier.from_issuer_public_key(authority.public_key())
    return (
        certificate(
            "meshcut etcd authority", authority.public_key(), x509.BasicConstraints(True, 0), signs_certificates
        ),
        certificate("meshcut etcd", key.public_key(), x509.SubjectAlternativeName(names), issuer),
        key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption()),
    )
