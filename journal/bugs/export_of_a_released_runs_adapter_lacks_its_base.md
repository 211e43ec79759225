# The export of a released run's adapter lacked its base

**Found by** an independent test of the operator's tools.

**How it showed.** 1bebcaf0 had trained an adapter on a base from `--init-from`. This release exported only the adapter, which loads onto the published base.

**Cause.** [The earlier fix](adapter_is_exported_for_a_base_that_init_from_replaced.md) changed only new descriptions.

**Fix.** The run's record has the files of `--init-from`. If they are not the named base's, the export is refused, since only the job can describe `base/`.
The message names a fork that trains nothing. Its description, like that of any resume, has those weights.

**Test.** `test_a_released_runs_adapter_is_not_exported_onto_a_base_that_it_was_not_trained_on` in tests/checkpoint/test_descriptions.py.

**Cost.** None.
