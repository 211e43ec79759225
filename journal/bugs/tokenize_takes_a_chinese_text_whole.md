# `tokenize` took a Chinese text whole

**Found by** an independent test of stress and hangs.

**How it showed.** 13 MB of text took 2 GB in one process.

**Cause.** A text was cut only before a space.

**Fix.** Failing that, it is cut at the start of a line, or before a line's last punctuation. A text with neither spaces nor lines is still taken whole.

**Test.** `test_a_text_without_spaces_is_cut_too`.

**Cost.** None.
