# An adapter was exported for a base that the run did not use

**Found by** an independent test of the clients.

**How it showed.** The export's loss was 4.15, and the run's 0.017.

**Cause.** A weight that the present step does not write was taken to be as `make` loads it.

**Fix.** A weight is also needed if it came from another file, or if the commit that the run goes on from would be exported with it (`describing.py`). A second test then found bases that `make` had merged, pruned or loaded from another file. So a base is left out only if each weight is a rearranged array of its own folder.

**Test.** `test_an_adapter_gets_its_base_if_that_was_loaded_from_elsewhere_or_was_trained_before`.

**Cost.** Such an export holds the base.
