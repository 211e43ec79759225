# A resume missed an edit to a configuration in Python that the job ran by its path

**How it showed.** In an independent review, `runpy.run_path("cfg.py")` gave another `batch(1)`, and the resume ended with 0.

**Cause.** The file was not watched, since it was code, and was no part of the job's source, since it was not imported.

**Fix.** Such files count as the job's source when a resume decides whether to make its earlier batches again.

**Test.** `test_a_resume_notices_a_change_in_any_batch_that_was_trained_on[file_of_code]`.

**Cost.** Up to 10 s for a resume after such an edit. The known issue of batches that take longer applies.
