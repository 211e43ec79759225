"""A job's secret, and the TLS identity that follows from it.

Everyone who knows the secret derives the same Ed25519 key and self-signed certificate, and trusts that
certificate alone. A mutual TLS 1.3 handshake is then the proof of knowledge: it is fresh on both sides, reveals
nothing of the secret, and needs no authority, host names or agreeing clocks.
"""

import datetime
import functools
import hmac
import os
import secrets
import ssl
import tempfile
from pathlib import Path

import msgspec

from meshcut.errors import BadInput
from meshcut.storage.permissions import is_pods_secret, refuse_if_exposed
from meshcut.system.descriptors import memory_file

MIN_SECRET_BYTES = 32
"""A password is too weak, because anyone who connects sees the certificate and can test guesses against it."""


class Secret(msgspec.Struct, frozen=True):
    """A job's secret key, and the TLS certificate and private key (as PEM) that are derived from it."""

    key: bytes
    certificate: str
    private_key: str

    @staticmethod
    def of(key: bytes) -> "Secret":
        """Derives the TLS identity from a key."""
        return Secret(key, *_identity(_derive(key, "tls")))

    @staticmethod
    def generate() -> "Secret":
        """Returns a new random secret."""
        return Secret.of(secrets.token_hex(32).encode())

    @staticmethod
    def read(path: str | Path) -> "Secret":
        """Reads a secret file. It raises `BadInput` if the key is short or other users have access to the file."""
        try:
            mode, key = os.stat(path).st_mode, Path(path).read_bytes().strip()
        except OSError as error:
            raise BadInput(
                f"Cannot read the secret file {path}: {error.strerror}. Copy the job's secret file to this machine."
            ) from None
        if mode & 0o077 and not is_pods_secret(path):
            raise BadInput(f"Other users have access to the secret file {path}. Run: chmod 600 {path}")
        refuse_if_exposed(path)
        if len(key) < MIN_SECRET_BYTES:
            raise BadInput(
                f"The secret in {path} has {len(key)} characters, and needs at least {MIN_SECRET_BYTES} random ones. "
                f"Make one with: (umask 077; openssl rand -hex 32 > {path})"
            )
        return Secret.of(key)

    @staticmethod
    def read_or_create(path: str | Path) -> "Secret":
        """Reads a secret file, and creates it first if it is missing. Processes that race all get the same secret."""
        if not os.path.exists(path):
            try:
                Secret.generate().write(path)
            except FileExistsError:
                pass
            except OSError as error:
                raise BadInput(f"Cannot create the secret file {path}: {error.strerror}. Name another.") from None
        return Secret.read(path)

    def write(self, path: str | Path) -> None:
        """Creates the secret file atomically, for its owner alone. It raises `FileExistsError` if there is one."""
        with tempfile.NamedTemporaryFile(dir=Path(path).parent, prefix=".secret") as draft:
            draft.write(self.key + b"\n")
            draft.flush()
            os.fsync(draft.fileno())
            os.link(draft.name, path)

    def derive(self, purpose: str) -> bytes:
        """Returns a 32-byte key for one purpose. It reveals nothing of the secret or of other purposes' keys."""
        return _derive(self.key, purpose)

    @property
    def priority_token(self) -> str:
        """What a client offers as an ALPN protocol, so that a server lets it go before a flood (see server.py)."""
        return self.derive("priority token")[:16].hex()

    def __repr__(self) -> str:
        return "Secret(...)"

    def __rich_repr__(self) -> list[str]:  # type: ignore[override]
        return ["..."]


@functools.lru_cache(maxsize=8)
def tls_context(secret: Secret, *, server: bool) -> ssl.SSLContext:
    """Returns a TLS context that presents the secret's certificate, and accepts no other from the peer."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if server else ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.check_hostname = False
    context.verify_mode = ssl.CERT_REQUIRED
    context.load_verify_locations(cadata=secret.certificate)
    if server:
        context.num_tickets = 0  # No resumption: every connection makes the full proof.
    else:
        context.set_alpn_protocols([secret.priority_token])
    # The ssl module loads keys only from paths. This one is in memory and vanishes when closed.
    with open(memory_file("identity"), "w") as file:
        file.write(secret.private_key + secret.certificate)
        file.flush()
        context.load_cert_chain(f"/proc/self/fd/{file.fileno()}")
    return context


def _derive(key: bytes, purpose: str) -> bytes:
    return hmac.digest(key, f"meshcut {purpose}".encode(), "sha256")


def _identity(seed: bytes) -> tuple[str, str]:
    """Returns the certificate and its key as PEM. Ed25519 signs deterministically, so all machines get equal bytes."""
    # Imported here because workers are handed a finished Secret, and their memory is counted.
    from cryptography import x509
    from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
    from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

    key = Ed25519PrivateKey.from_private_bytes(seed)
    name = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, "meshcut job")])
    certificate = x509.CertificateBuilder(
        issuer_name=name,
        subject_name=name,
        public_key=key.public_key(),
        serial_number=1,
        not_valid_before=datetime.datetime(1960, 1, 1),
        not_valid_after=datetime.datetime(9999, 1, 1),
    ).sign(key, None)
    private_key = key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
    return certificate.public_bytes(Encoding.PEM).decode(), private_key.decode()
