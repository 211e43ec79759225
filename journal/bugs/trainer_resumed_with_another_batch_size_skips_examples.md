# A trainer's place counted steps

**Found by** an independent test.

**How it showed.** After a resume with twice the batch size, 5 of 24 examples came twice and 5 never.

**Cause.** The feed's record was a whole step.

**Fix.** The place counts rows. Its form has the batch size wherever the order, or the rows of an example, could depend on that.

**Test.** `test_a_resume_with_another_batch_size_goes_on_with_the_next_example`.

**Cost.** A place inside one of the new batches is refused.
