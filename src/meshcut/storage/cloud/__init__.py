"""Reads and writes buckets in S3, Google Cloud Storage and Azure, through obstore. It needs the extra `meshcut[cloud]`.

client.py    configures obstore, and turns its errors into ones that hold no credentials
bucket.py    has the operations on objects, and repeats those that fail
paths.py     lets code that reads files read objects too
cache.py     keeps blocks of objects on this machine's disk

Nothing imports this package until a URL is given.
"""

from meshcut.errors import BadInput

try:
    import obstore
except ModuleNotFoundError:
    raise BadInput("Using a bucket needs obstore, which is missing. Run: pip install 'meshcut[cloud]'") from None
