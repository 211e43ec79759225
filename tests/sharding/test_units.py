import pytest

from meshcut.support.units import describe_at_least, parse_bytes


@pytest.mark.parametrize(
    ("count", "text"),
    [
        (1_440_000_000, "1.5 GB"),
        (1_400_000_000, "1.4 GB"),
        (361_200_000, "362 MB"),
        (999_400_000, "1.0 GB"),
        (999_700_000, "1000 MB"),
    ],
)
def test_a_suggested_cap_is_never_rounded_down(count, text):
    assert describe_at_least(count) == text and parse_bytes(text) >= count
