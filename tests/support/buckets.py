"""A pytest plugin with fixtures for a real MinIO. It also keeps every test's clients away from the clouds.

A client with no keys would ask a metadata address for some, and one with no endpoint would go to its cloud. So all
three stores get dummy keys and a closed port on loopback, unless a test asks for `bucket`.
"""

import json
import os
import secrets

import pytest

from checker.lab.bucket import BUCKET, FaultyProxy, minio, variables
from tests.support.ports import free_ports

NOWHERE = "http://127.0.0.1:9"


def pytest_configure():
    for name in [name for name in os.environ if name.startswith(("AWS_", "GOOGLE_", "AZURE_"))]:
        del os.environ[name]
    account = dict(gcs_base_url=NOWHERE, disable_oauth=True, client_email="", private_key="", private_key_id="")
    os.environ.update(
        variables(NOWHERE),
        GOOGLE_SERVICE_ACCOUNT_KEY=json.dumps(account),
        GOOGLE_BASE_URL=NOWHERE,
        AZURE_STORAGE_ENDPOINT=NOWHERE,
        AZURE_STORAGE_ACCOUNT_NAME="dummy",
        AZURE_STORAGE_ACCOUNT_KEY="ZHVtbXk=",
    )


def pytest_itemcollected(item):
    if "minio_port" in getattr(item, "fixturenames", ()):
        item.add_marker(pytest.mark.needs("minio"))
        item.add_marker("processes")


@pytest.fixture(scope="session")
def minio_port(tmp_path_factory):
    with minio(tmp_path_factory.mktemp("minio"), free_ports(1)) as port:
        yield port


@pytest.fixture
def proxy(minio_port, monkeypatch):
    """The proxy through which this test's processes reach the store."""
    with FaultyProxy(minio_port) as proxy:
        monkeypatch.setenv("AWS_ENDPOINT_URL", proxy.endpoint)
        yield proxy


@pytest.fixture
def bucket(proxy):
    """A URL under which there is nothing yet."""
    return f"s3://{BUCKET}/{secrets.token_hex(4)}"
