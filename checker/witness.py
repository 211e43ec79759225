"""A client of etcd beside the run. It notes a key once etcd has confirmed it, and whether later reads still find it."""

import base64
import http.client
import json
import time

from checker.record import Line, Log

TIMEOUT_S = 1.0


def put(log: Log, endpoint: str, key: str) -> bool:
    confirmed = _call(endpoint, "kv/put", _naming(key)) is not None
    if confirmed:
        log.write({"saw": "etcd-put", "time": time.time(), "key": key})
    return confirmed


def get(log: Log, endpoint: str, key: str) -> bool:
    """Returns whether there was an answer. Only a majority can give one."""
    started, reply = time.time(), _call(endpoint, "kv/range", _naming(key))
    if reply is not None:
        line = {"saw": "etcd-get", "time": time.time(), "started": started, "endpoint": endpoint, "key": key}
        log.write({**line, "found": "kvs" in reply})
    return reply is not None


def leads(endpoint: str) -> bool:
    status = _call(endpoint, "maintenance/status", {})
    return status is not None and status.get("leader") == status["header"]["member_id"]


def _naming(key: str) -> Line:
    return {"key": base64.b64encode(key.encode()).decode()}


def _call(endpoint: str, path: str, request: Line) -> Line | None:
    connection = http.client.HTTPConnection(endpoint, timeout=TIMEOUT_S)
    try:
        connection.request("POST", f"/v3/{path}", json.dumps(request))
        response = connection.getresponse()
        return json.load(response) if response.status == 200 else None
    except (OSError, http.client.HTTPException):
        return None
    finally:
        connection.close()
