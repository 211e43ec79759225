"""A long text is cut into pieces for the tokenizer, in any script."""

import pytest

from meshcut.data.tokens.documents import CHUNK_CHARACTERS, read_chunks


@pytest.mark.parametrize("ending", ["。\n", "。\n\n"])
def test_a_text_without_spaces_is_cut_too(tmp_path, ending):
    (path := tmp_path / "book.txt").write_text(text := f"天地玄黄宇宙洪荒{ending}" * 100_000, "utf-8")
    pieces = [piece.text for piece in read_chunks(str(path), None, "text", "utf-8", lambda _: None)]
    assert "".join(pieces) == text and max(map(len, pieces)) < 2 * CHUNK_CHARACTERS
