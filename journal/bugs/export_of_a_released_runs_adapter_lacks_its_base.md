# The export of a released run's adapter lacked its base

**Found by** an independent test of the operator's tools.

**How it showed.** 1bebcaf0 had trained an adapter on a base from `--init-from`. This release exported only the adapter, which loads onto the published base.

**Cause.** [The earlier fix](adapter_is_exported_for_a_base_that_init_from_replaced.md) changed only new descriptions.

**Fix.** The run's record has the files of `--init-from`. If they are not the named base's, the export is refused, since only the job can describe `base/`.
The message names a fork that trains nothing. Its description, like that of any resume, has those weights.

A second test found the same for a base that 1bebcaf0 had trained in part, or drawn at random. Its description tells neither, so the export now compares each leaf of the base with the checksum that was recorded when it was loaded (`formats/old_adapters.py`).
It refuses if one differs, or if nothing was loaded and the adapter names no base. (Refusing whenever no checksum was recorded also hit a base from `pytorch_model.bin`, as an independent test showed.)
A leaf from such a file, or one that was computed or narrowed on loading, has no such checksum, and gets only a warning, since a refusal would hit ordinary runs. That stays open, with `test_a_released_runs_trained_base_with_no_checksums_is_not_left_out`. A resume or a fork of such a run always describes `base/`.

**Test.** `test_a_released_runs_adapter_is_not_exported_onto_a_base_that_it_was_not_trained_on` and `test_no_base_is_left_out_on_the_word_of_a_released_runs_description` in tests/commits/test_descriptions.py,
and `test_a_released_runs_adapter_is_not_exported_without_the_base_weights_that_it_trained` in tests/torch/test_exported_bases.py.

**Cost.** The export of such a run's adapter reads its base from the commit. After a resume, its exports hold a base that they may not need.
