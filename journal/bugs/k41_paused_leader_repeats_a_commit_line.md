# A paused leader repeated a `commit` line

**Found by** a review of the known limits.

**How it showed.** `events.jsonl` had two lines with the same `entry`.

**Cause.** The leader was paused between its look at the history and its append, and its successor reported the commit.

**Fix.** A lock would not do, since a paused process could hold it for ever. The writer looks again after its append, and erases its line if that is a repeat. Observers get each commit once.
The first version left white space as the file's last line, which a JSON parser rejects, so a `late_report` event follows it. A program that follows the file can still see the line for a moment.

**Test.** `tests/runtime/test_held_up_writer.py`.

**Cost.** One more read for each commit, on the thread that writes events.
