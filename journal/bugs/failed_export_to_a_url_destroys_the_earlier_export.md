# A failed export to a URL deleted the earlier one

**Found by** an independent test of commits.

**How it showed.** `export --huggingface` met a damaged shard, and left the URL empty.

**Cause.** It deleted everything before it had read a byte.

**Fix.** Shards go up under free names, and files with fixed names wait on the local disk. Then the files that differ are switched, and the old shards go last. If only the index differs, that is one write. If several differ, the config is away meanwhile, so a kill leaves a folder that no reader opens, and never a mixture. An export to a directory had the same mistake between its two renames, and now puts the earlier one back. It also deleted a user's copy such as `best.safetensors`, and now refuses that folder.

**Test.** tests/weights/test_replacing_exports.py.

**Cost.** The bucket holds both exports for a while, every second export has `-v2` in its shards' names, and an adapter needs room in `$TMPDIR`.
