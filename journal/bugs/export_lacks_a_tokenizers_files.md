# An export lacked some of its tokenizer's files

**Found by** an independent test of clients, from reading.

**How it showed.** `bpe.codes`, further chat templates and a tokenizer's own code were left out.

**Cause.** The files came from a fixed list.

**Fix.** The list is only the start. The tokenizer's class names its files, `auto_map` names its code, and that code names its imports and its vocabulary. Copying the whole folder lost, since it may hold anything of the user's.

**Test.** `tests/torch/test_tokenizer_files.py`.

**Cost.** None.
