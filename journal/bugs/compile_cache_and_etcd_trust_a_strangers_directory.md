# The compile cache and etcd used a directory of another user's

**How it showed.** An independent review suspected both. Both were real: the cache returned machine code from under a directory that another user owned, and `meshcut etcd` started in one.

**Cause.** Neither checked an owner. The cache's checksum has no key.

**Fix.** Both make their directory with `make_own_directory`. etcd is refused. The cache counts a miss, and warns once.

**Test.** `test_nothing_is_loaded_from_or_kept_in_a_strangers_cache` and `test_etcd_refuses_a_strangers_directory` in `tests/test_permissions.py`.

**Cost.** With such a cache, every command compiles again. Looking in the cache now creates its folder.
