"""Files of tokens, as other tools write them, and the making of such files from text.

formats.py    finds where a file's tokens are, from its header or its index
sniffing.py   recognises files that would otherwise be taken for raw tokens
listing.py    turns patterns and prefixes into the files of a corpus
documents.py  reads text and JSON Lines, for `meshcut tokenize`
parquet.py    reads the texts of a table
encoding.py   turns those into tokens, and writes them
"""
