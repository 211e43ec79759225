# A PyTorch batch lost its strides

**Found by** an independent test of the clients.

**How it showed.** `batch` returned `rows[:, :8]`. The step masked `ids.contiguous()`, and that changed `ids` too, with exit code 0.

**Cause.** Every traced tensor of a batch was contiguous, so it gave a view where eager PyTorch copies.

**Fix.** If a recording writes to a tensor of its batch, it is made again with that tensor's layout (`strides.py`), and later batches must have the same. Doing so for every tensor would put a padded copy into the program of each job that slices its tokens.

That fix ended ordinary runs, as an independent test of older jobs found: a batch that is padded or cut, with `labels[labels == pad] = -100`, stopped at the first one that was cut. Later batches must now have the same layout only if a write follows a reshape, a `contiguous` or a look at the strides of that memory. Withholding batch 0's layout in the other cases was tried too, and was wrong for `x.mul_(2); x.T.reshape(-1)[:8] = 0`.

A write only to a reshape of a transposed tensor, or of its clone, was still wrong. Such a tensor now gets its layout if the step writes to a reshape of any memory of its size. Seven ordinary jobs with channels-last images or transposed tokens kept their programs.

**Failed attempts.** Giving every tensor its order of dimensions from the start was right too, but changed the programs of a ViT and of a linear layer on channels-last images, so their stored runs would not resume. Requiring batch 0's order of later batches ended a job that was right: its batches alternate between two layouts, and it masks `x[:, 1:].reshape(-1)`.

**Still open.** Such a write can differ from eager PyTorch if only some batches are transposed, or if the reshaped tensor was computed from a transposed one and has another size. `test_a_write_to_a_reshape_may_depend_on_any_layout` and `test_a_write_to_a_clone_of_a_written_batch_that_is_transposed_later` are expected to fail. So is `test_strides_may_differ_if_a_slice_is_copied_whatever_they_are`: batches that are padded or cut are refused if the step writes to them and to a `contiguous` copy of a slice. No fix has been tried for that.

**Test.** `step_reshapes_a_batch_that_is_…` in `tests/torch/sharing_jobs.py`, and `test_an_evaluation_gets_the_strides_of_its_batch`. `test_strides_may_differ_if_nothing_is_reshaped_before_the_write` and `test_strides_may_not_differ_otherwise` in `tests/torch/test_batch_parts.py`. `test_a_write_to_a_reshape_of_a_transposed_batch` in `tests/torch/test_batch_edges.py`.

**Cost.** Only such a job is recorded once more, and copies that tensor in each step.
