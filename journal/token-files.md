# Reading and writing files of tokens

**The problem.** `TokenFiles` took every file that was not a NumPy array for raw uint16. Megatron's int32 token 66871 became 1335 and 1, llm.c's header was trained on, and of 40 packed
rows only 3 began where a row does. All exited with 0, since any bytes are valid raw tokens.

## Reading

A header or an index now decides, and the file's size must agree with it. The layouts were checked against the sources of Megatron-LM, llm.c and Dolma; fairseq's variant of the index was not.
No file that those tools wrote was at hand, so the tests write their own.

- **Megatron.** Only the index's header and its last entry are read. Opening 2,000 pairs takes 0.39 to 0.45 CPU-seconds, against 0.19 to 0.25 without the indexes. A batch of 1024 x 4096 takes
  63 to 75 ms, against 62 to 94 ms, and has the same values (three alternating runs).
- **Dolma** states no dtype. Its index ends with the number of tokens, so the size gives the width, but only after the whole index is decompressed: 0.16 s for 100 million tokens. For a
  trillion that would be half an hour in every process, so the count is cached beside the files' hashes (1 ms). Looking for the separator at the first documents' ends would be faster, and is a guess.
- **Raw files** stay uint16. Sniffing only ever refuses one: an archive, text, or a file in which every second token is under 16. Choosing uint32 for the last would usually be right, but a wrong
  refusal costs one argument and a wrong choice costs the run.
- **Rows of another length** are refused, although a stream that was saved as `[N, length]` used to be read rightly. Nothing tells it from packed rows, whose last target would come from the next row.

## What no rule can tell

Take a folder with `a.npy` and `b.npy`, of one dtype, whose numbers have no pattern. For one user they are two shards. For another, `b.npy` holds a teacher's predictions for `a.npy`, which are tokens too.
The call and the bytes are the same, so any rule that reads the folder is wrong for one of them. Accepting only names that differ in their digits would refuse `books.npy` beside `web.npy`, and would still take `1.npy` beside `0.npy`.
A pattern therefore means the files that it matches, unless their format, names or numbers show otherwise.

## Many files

With more than 64 files nearly every row mapped its file afresh, and every row checked its file's stamp. Now the rows that a machine needs are grouped by file. Each file is opened once, read with
`preadv`, checked after the read, and closed. The batches have the same bytes.

| Median ms a batch, on two cores of a loaded machine | mapped, one run | grouped, three runs | NumPy, all files mapped, no shuffle or check |
|---|--:|--:|--:|
| 8 files, 32 x 128 | 1.1 | 0.4 to 0.5 | 0.1 |
| 8 files, 1024 x 4096 | 44 | 13 to 16 | 8 to 12 |
| 1,024 files, 32 x 128 | 2.8 | 1.1 | 0.3 to 0.4 |
| 1,024 files, 1024 x 4096 | 98 | 24 to 30 | 11 to 14 |

What remains is about 20 microseconds for each file that is touched, and 5 for each row, most of which is the shuffle that stored runs depend on. Keeping every file mapped was not built: each map holds a file
descriptor, and the usual limit is 1,024. Nothing was timed on a network file system, where an `open` is a round trip.

## `meshcut tokenize`

It writes `.npy`, which says its dtype and length in one file. Forked processes each take 256 K characters at a time, and the results are written in order. The folder is renamed into place at the end.

| 17.3 MB of JSON Lines, 4.5 million tokens, one run each on a loaded machine | wall time |
|---|--:|
| two short documents, which is all importing Transformers | 6.6 s |
| one process | 15.2 s |
| four processes | 9.8 s |

Apart from the import that is about 0.5 million tokens a second for one process, and 1.4 million for four. The `tokenizers` library alone would start sooner, but it does not know a model's end-of-text token.

A long text cannot be cut just anywhere. Cutting after a newline changes GPT-2's tokens for a blank line, and SentencePiece puts a space before every piece. So a cut falls between a word and a space, each
piece is tokenised behind the 256 characters before it, and their tokens are dropped. For a text of 2 MB that gave exactly the tokens of one call, with the tokenizers of GPT-2, SmolLM2 and T5.

The `zstandard` library's stream reader returns a file that is cut off as a shorter one, so frames are read here and their ends are checked. A killed command starts again from nothing, which
will hurt for corpora that take hours. Tokenise those in several folders.
