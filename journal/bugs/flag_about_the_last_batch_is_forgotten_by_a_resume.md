# A resume forgot a flag about the last batch

**Found by** an independent test.

**How it showed.** Each step set a flag from its batch's text, and only a later text read it. An unbroken run was refused there. A run that was resumed at that very step trained on with the first batch's flag, and exited with 0.

**Cause.** A variable that every step sets passes for a note, and a new process has no earlier step.

**Fix.** A resume has just made its commit's batch again, so it now also runs the step's Python on that. If this leaves a variable changed, it confirms that step and the next in turn, and is refused where an unbroken run is. If a stream was too long to make the batch, it does so whenever the step looks at a text at all.
Refusing the flag when it changes would refuse every note for a log. Finding notes by tripwires fails for a flag that keeps its value.

**Left.** A spare that replaces every machine between the two steps, before any loader has made the second, has no history either. That was not reproduced.

**Test.** `test_a_resume_does_not_forget_a_flag_about_the_last_batch`. It replaces an expected failure that asked for a refusal at the step that sets the flag.

**Cost.** One more check of a step in each resume. With such a note, two more batches, and a second replay of a stream that has no state.
