# A tight cap gave one microbatch for each row

**How it showed.** Under 11 MB, a check's job got 1,500 microbatches and 52 s a step, where an earlier plan took 0.014 s. That job was not kept. Four layers of 256 on 1,500 rows and
a mesh of 2x2 do the same: 1,500 microbatches and 0.53 s under 10, 10.5 and 12 MB, but 10 microbatches and 0.022 s under 11 MB.

**Cause.** A worker's buffers are most of such a peak, and the estimate leaves them out, so the first attempts all miss. The last resort is one row in each microbatch. For the like job that
plan first appears at 0b6a54e, whose parent refuses 11 MB. Since 58fb911 one count of fewer microbatches was guessed from the estimate, and if its build missed, the 1,500 stayed. So which caps
end there is luck, and any change to the search or to the buffers moves them. We cannot say which later commit moved the original job.

**Fix.** The count is found by bisection with real builds. The like job now gets 5 to 50 microbatches and 0.020 to 0.042 s under every cap that we tried from 9.5 to 13 MB.

**Test.** `test_a_step_whose_buffers_outweigh_its_arrays_does_not_get_one_microbatch_for_each_row` in `tests/compiler/test_search.py`.

**Cost.** A step that only the smallest plans fit takes a few more builds, about the logarithm of its batch's number of divisors. Not measured.
