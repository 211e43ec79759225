# The hash of `batch`'s code overlooked ordinary edits

**How it showed.** An independent review of the [first fix](edit_to_batch_in_a_long_run.md), a hash of what `batch` can reach, made 35 edits, and 26 left it as it was. In a long run each could change
earlier batches unnoticed. The walk also ran a lazy module and hid its error, and took 800 MB for 20,000 references to one document.

**Cause.** It skipped constructors, overridden methods, enums, bytes, slices, tuples as keys, and the items of a dict's subclass. It took a dict for a configuration
if any name in the code was one of its keys. It pooled the constants of all lists, so moving one to another list changed nothing. And it kept all their text.

**Fix.** The hash no longer looks at values. [Any edit to the source or the settings counts](edit_to_batch_in_a_long_run.md). The walk remains only to find the functions
of a `meshcut.Job`. It follows constructors and overridden methods, keeps only hashes, and leaves lazy modules alone.

**Test.** `test_an_edit_counts_however_batch_comes_by_it`, `test_a_lazy_module_is_not_run` and `test_the_text_of_a_corpus_in_memory_is_not_kept`.

**Cost.** Harmless edits make a resume load all earlier batches. The walk's time is not measured.

**What failed.** Following each kind of value that the review had found. Four kinds were left, because each looks just like something that differs between honest commands:
text with a slash, the order of a dict, a key that is reached only by a loop, and a field that the code never names. Those four expected failures are now plain tests.
