"""Runs the examples in the documents as a reader would, and follows their links."""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parent.parent
BLOCK = re.compile(r'^```(python|sh)(?: title="(.*?)")?\n(.*?)^```', re.DOTALL | re.MULTILINE)


@pytest.mark.processes
@pytest.mark.parametrize(
    "page",
    [
        "README.md",
        "docs/tutorial.md",
        "docs/api.md",
        "docs/jax.md",
        "docs/monitoring.md",
        "docs/open.md",
        "docs/recovery.md",
        "docs/evaluation.md",
        "docs/debugging.md",
        "docs/data.md",
        "CONTRIBUTING.md",
    ],
)
def test_the_examples_run(page, tmp_path):
    """A block with a title is saved under that name. Shell blocks run in order, and then the Python as one script."""
    shutil.copytree(ROOT / "examples", tmp_path / "examples")
    scripts = {"sh": "", "python": ""}
    for language, title, code in BLOCK.findall((ROOT / page).read_text()):
        if title:
            (tmp_path / title).write_text(code)
        else:
            scripts[language] += code
    assert any(scripts.values())
    environment = os.environ | {"PATH": f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"}
    for command in (["bash", "-ec", scripts["sh"]], [sys.executable, "-c", scripts["python"]]):
        result = subprocess.run(command, cwd=tmp_path, env=environment, capture_output=True, text=True)
        assert result.returncode == 0, result.stderr


def test_every_link_leads_somewhere():
    pages = [
        *ROOT.glob("*.md"),
        *(page for folder in ("docs", "journal", "examples", "benchmarks") for page in (ROOT / folder).rglob("*.md")),
    ]
    links = [
        (page, link) for page in pages for link in re.findall(r"\]\((?!http|#)([\w./-]+)[^)]*\)", page.read_text())
    ]
    assert len(links) > 20
    assert [f"{page.name}: {link}" for page, link in links if not (page.parent / link).exists()] == []


def anchors_of(page):
    """Names a page's headings as GitHub does, which numbers those that repeat."""
    headings = re.findall(r"^#+ (.*)$", BLOCK.sub("", page.read_text()), re.MULTILINE)
    names = [re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings]
    return {f"{name}-{count}" if count else name for name in names for count in range(names.count(name))}


def test_every_section_that_the_manual_links_to_exists():
    pages = [*ROOT.glob("*.md"), *(ROOT / "docs").rglob("*.md")]
    links = [(page, *link) for page in pages for link in re.findall(r"\]\(([\w./-]*)#([\w-]+)\)", page.read_text())]
    assert len(links) > 20
    broken = [
        f"{page.name}: {path}#{anchor}"
        for page, path, anchor in links
        if anchor not in anchors_of(page.parent / (path or page.name))
    ]
    assert broken == []
