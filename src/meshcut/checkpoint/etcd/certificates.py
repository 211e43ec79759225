"""Creates the TLS files with which etcd's members and clients authenticate each other."""

import datetime
import ipaddress
import os
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from meshcut.errors import BadInput


def make_certificates(tls_dir: Path, hosts: Sequence[str]) -> None:
    """Creates `tls_dir` with ca.pem, and one cert.pem and key.pem that all members and clients use.

    The certificate authority's key is thrown away, so no further certificate can be issued.
    """

    authority, key = ec.generate_private_key(ec.SECP256R1()), ec.generate_private_key(ec.SECP256R1())

    def name(text: str) -> x509.Name:
        return x509.Name([x509.NameAttribute(x509.NameOID.ORGANIZATION_NAME, text)])

    def certificate(subject: str, public_key: Any, *extensions: Any) -> bytes:
        builder = x509.CertificateBuilder(
            issuer_name=name("meshcut etcd authority"),
            subject_name=name(subject),
            public_key=public_key,
            serial_number=x509.random_serial_number(),
            not_valid_before=datetime.datetime(2000, 1, 1),
            not_valid_after=datetime.datetime(2100, 1, 1),
        ).add_extension(x509.SubjectKeyIdentifier.from_public_key(public_key), critical=False)
        for extension in extensions:
            builder = builder.add_extension(extension, not isinstance(extension, x509.AuthorityKeyIdentifier))
        return builder.sign(authority, hashes.SHA256()).public_bytes(Encoding.PEM)

    signs_certificates = x509.KeyUsage(False, False, False, False, False, True, False, False, False)
    # etcd's own JSON gateway connects to it over loopback.
    names = [x509.IPAddress(ipaddress.ip_address(h)) if is_ip(h) else x509.DNSName(h) for h in {*hosts, "127.0.0.1"}]
    issuer = x509.AuthorityKeyIdentifier.from_issuer_public_key(authority.public_key())
    try:
        os.makedirs(tls_dir, mode=0o700)
    except OSError as error:
        raise BadInput(f"Cannot create {tls_dir}: {error.strerror}. Name a new directory.") from None
    (tls_dir / "ca.pem").write_bytes(
        certificate(
            "meshcut etcd authority", authority.public_key(), x509.BasicConstraints(True, 0), signs_certificates
        )
    )
    (tls_dir / "cert.pem").write_bytes(
        certificate("meshcut etcd", key.public_key(), x509.SubjectAlternativeName(names), issuer)
    )
    (tls_dir / "key.pem").touch(mode=0o600)
    (tls_dir / "key.pem").write_bytes(key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption()))


def is_ip(host: str) -> bool:
    """Returns whether a host is given as an IP address, and not by name."""
    try:
        ipaddress.ip_address(host)
    except ValueError:
        return False
    return True
