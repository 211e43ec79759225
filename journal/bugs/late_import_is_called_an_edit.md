# A module that a later batch imports is called an edit

**How it showed.** In an independent review. The first resume of a job that nobody had edited said "its source has been edited". Its later batches imported a module by a computed name, or from outside its folder inside a function.
b72e954f and 8c232e7d say so too. If b72e954f began the run, that resume also makes all earlier batches again, as 8c232e7d does and b72e954f did not.
So it does if the caller of `meshcut.train` had imported the job's library from another folder. That case was not traced.

**Cause.** A resume makes the last committed batch before it freezes the job's code, so `JobCode.hash` covers modules that the first command never imported. A commit of b72e954f has no hash of the syntax, so the text decides.

**Fix.** None. It costs a wrong message and time, and never a commit or an answer.

**Test.** `test_a_job_is_not_called_edited_for_what_its_last_batch_imports` in `tests/runtime/test_other_data.py`, an expected failure. It shows the message. The upgrade was run by hand.

**Cost.** None.

**What failed.** Nothing was tried, since a change to that hash would have other unedited runs make their batches again.

**Since then** 7b6cf67b has had every resume audit its earlier batches, whatever that hash says, and has removed the test.
