# A resume forgot a flag that a step had set from a batch's text

**Found by** an independent test. It was listed as an open bug.

**How it showed.** A step set a flag for one text, and read it only for a later one. An unbroken run was refused at the later text. A resume had forgotten the flag, and went on.

**Cause.** A change was refused only if a rerun was seen to read it.

**Fix.** A variable that the step sets for this batch, and leaves alone for the first, carries history, and is refused whether or not it is read. That includes a library's public attributes and the optimizer's groups, but no progress bar.
To tell the step's work from another thread's, the step is rerun 16 times on the two batches in a fixed irregular order, and the change must follow that order. Each variable has one such trial.

**Still open.** A flag that every step sets anew from its own text passes for a note. If only a later text reads it, the first step after a resume gets the recorded value.

**Test.** `test_a_step_that_sets_a_flag_from_a_text_is_refused_before_a_resume_can_forget_it`, and the next two. The last of those is an expected failure.

**Cost.** One rerun for each note, once. A step that sets a flag for some texts only to log it is refused.
