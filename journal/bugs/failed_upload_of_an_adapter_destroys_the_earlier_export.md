# A failed upload of an adapter with its base destroyed the earlier export

**Found by** an independent test of the operator's tools.

**How it showed.** The store refused the adapter's weights, and the export at that URL was left with no config.

**Cause.** A bucket cannot replace two files at once, so the configs were deleted first, lest a reader load two steps. Nothing kept what was replaced.

**Fix.** Those files are first copied to `.replaced/`, so a store that takes no writes refuses before anything has changed. After a refusal they are put back.
After a kill, an outage or keys that expire just then, the folder [can have no config](interrupted_upload_leaves_a_folder_with_no_config.md), but all its files are kept. Leaving the configs in place would let a reader load one step's adapter onto another's base.

**Test.** `test_no_refused_upload_loses_a_file_of_an_adapter_and_its_base`, which refuses each upload in turn, in tests/weights/test_replacing_exports.py.

**Cost.** The earlier adapter is downloaded and uploaded once.
