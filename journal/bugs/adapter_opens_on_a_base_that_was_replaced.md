# An adapter was exported onto a base that had been replaced

**Found by** an independent test.

**How it showed.** It was a listed limit. The base's folder got other weights after `train`, and the adapter opened as another model.

**Cause.** The base was compared only when `train` started.

**Fix.** The export compares a local base with the run's checksums, and its config with the hash in the description. A commit of 0.2.0 is still exported with a warning, since exports of earlier releases need no flag.

**Test.** `test_an_adapter_is_not_exported_onto_a_base_that_has_been_replaced`.

**Cost.** A base whose files have been touched is read once.
