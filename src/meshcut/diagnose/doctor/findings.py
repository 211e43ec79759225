"""Defines what the doctor reports."""

from typing import Literal, NamedTuple


class Finding(NamedTuple):
    """The outcome of one check. A warning means that runs will work, but not as well as they should."""

    check: str
    verdict: Literal["ok", "warning", "failed"]
    detail: str

    @staticmethod
    def judged(check: str, has_passed: bool, detail: str, remedy: str) -> "Finding":
        """Returns a finding that, if the check failed, ends with what to do."""
        return Finding(check, "ok", detail) if has_passed else Finding(check, "failed", f"{detail}. {remedy}")

    def __str__(self) -> str:
        return f"{self.verdict:8} {self.check:16} " + self.detail.replace("\n", "\n" + " " * 26)
