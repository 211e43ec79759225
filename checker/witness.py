"""A client of etcd beside the run. It notes a key once etcd has confirmed it, and whether later reads still find it."""

import base64
import datetime
import hmac
import http.client
import json
import ssl
import tempfile
import time

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from checker.record import Line, Log

TIMEOUT_S = 1.0


class Witness:
    def __init__(self, log: Log, secret: str):
        self._log, self._context = log, _tls_context(secret)

    def put(self, endpoint: str, key: str) -> bool:
        confirmed = self._call(endpoint, "kv/put", _naming(key)) is not None
        if confirmed:
            self._log.write({"saw": "etcd-put", "time": time.time(), "key": key})
        return confirmed

    def get(self, endpoint: str, key: str) -> bool:
        """Returns whether there was an answer. Only a majority can give one."""
        started, reply = time.time(), self._call(endpoint, "kv/range", _naming(key))
        if reply is not None:
            line = {"saw": "etcd-get", "time": time.time(), "started": started, "endpoint": endpoint, "key": key}
            self._log.write({**line, "found": "kvs" in reply})
        return reply is not None

    def leads(self, endpoint: str) -> bool:
        status = self._call(endpoint, "maintenance/status", {})
        return status is not None and status.get("leader") == status["header"]["member_id"]

    def is_healthy(self, endpoint: str) -> bool:
        return self._request(endpoint, "GET", "/health", None, timeout_s=2) is not None

    def _call(self, endpoint: str, path: str, request: Line) -> Line | None:
        return self._request(endpoint, "POST", f"/v3/{path}", json.dumps(request), TIMEOUT_S)

    def _request(self, endpoint: str, method: str, path: str, body: str | None, timeout_s: float) -> Line | None:
        connection = http.client.HTTPSConnection(endpoint, timeout=timeout_s, context=self._context)
        try:
            connection.request(method, path, body)
            response = connection.getresponse()
            return json.load(response) if response.status == 200 else None
        except (OSError, http.client.HTTPException):
            return None
        finally:
            connection.close()


def _naming(key: str) -> Line:
    return {"key": base64.b64encode(key.encode()).decode()}


def _tls_context(secret: str) -> ssl.SSLContext:
    """It shows a certificate from the authority that docs/internals/security.md derives from the secret."""

    def name(text: str) -> x509.Name:
        return x509.Name([x509.NameAttribute(x509.NameOID.ORGANIZATION_NAME, text)])

    digest = hmac.digest(secret.encode(), b"meshcut authority of etcd", "sha256")
    authority = ec.derive_private_key(1 + int.from_bytes(digest) // 2, ec.SECP256R1())
    key, span = ec.generate_private_key(ec.SECP256R1()), (datetime.datetime(2000, 1, 1), datetime.datetime(2100, 1, 1))
    builder = x509.CertificateBuilder(name("meshcut etcd authority"), name("witness"), key.public_key(), 1, *span)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    with tempfile.NamedTemporaryFile(buffering=0) as file:
        file.write(key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption()))
        file.write(builder.sign(authority, hashes.SHA256()).public_bytes(Encoding.PEM))
        context.load_cert_chain(file.name)
    return context
