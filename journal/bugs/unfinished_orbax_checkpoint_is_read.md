# `--init-from` read a checkpoint that Orbax had not finished

**How it showed.** An independent review removed, halved and emptied each file of four layouts in turn. Each was harmless, or refused by name. But a
directory that still had Orbax's temporary name was accepted. If its metadata lets chunks of zeros be left out, as that of older releases does, the chunks that
were never written were read as zeros.

**Cause.** Only the name says that such a directory is a draft.

**Fix.** A tree is refused if it, or its step's directory, has `.orbax-checkpoint-tmp` in its name.

**Test.** `test_an_orbax_checkpoint_that_is_not_whole_is_refused_by_name`. Its third case, a lost data file, was refused before too.

**Cost.** None. A chunk that is deleted from a finished checkpoint of that older kind, without OCDBT, leaves the very files of one with zeros there, for Orbax too.
