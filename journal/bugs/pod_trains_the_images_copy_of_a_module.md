# A pod trained the image's installed copy of a submitted module, or none

**Found by.** An independent test of the operator's tools.

**How it showed.** The Job completed with the image's older rate. Where the image lacked the module, the job took its `except ImportError`.

**Cause.** Texts were served by path, once Python had found the module there. Installed modules were not compared.

**Fix.** A submitted module that is installed or missing is served by its name. An installed one keeps its place, so that it finds its data. A batch loader that has built the job early without it starts again.

**Test.** `test_a_pod_trains_the_submitted_text_or_nothing` in `tests/deploy/test_submitted_code.py`.

**Cost.** None.
