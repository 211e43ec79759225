# Ctrl-C in an upload left a mixture of two exports

**Found by** an independent test of the fixes to storage.

**How it showed.** Ctrl-C came while the store completed an adapter's upload. The folder then loaded, with the old base and the new adapter.

**Cause.** A regression. The earlier files were put back after Ctrl-C, although a request was still in flight.

**Fix.** That part is undone: they are put back only after a refusal. After Ctrl-C the folder then had no config, which [a later fix](interrupted_upload_leaves_a_folder_with_no_config.md) mends.

**Test.** `test_ctrl_c_in_an_upload_leaves_no_mixture_that_would_load`.

**Cost.** None.
