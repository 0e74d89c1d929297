"""Checks that each link in a Markdown file leads to a file and a heading, and that each page which other files name exists.

It also checks that the page of limits links to every open bug.
"""

import re
import subprocess
import sys
from collections.abc import Iterator
from functools import cache
from pathlib import Path

FENCED = re.compile(r"^```.*?^```", re.M | re.S)
LINK = re.compile(r"\]\(([^\s():#]*)(?:#([^\s()]+))?\)")
PAGE = re.compile(r"(?<!\w)(?<!\w/)docs/[\w/-]+\.md")


def prose(page: Path) -> str:
    return FENCED.sub("", page.read_text(encoding="utf-8-sig"))


@cache
def anchors(page: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", prose(page), re.M)
    return {re.sub(r"[^\w -]", "", heading.strip().lower()).replace(" ", "-") for heading in headings}


def broken_links(page: Path) -> Iterator[str]:
    for path, anchor in LINK.findall(re.sub(r"`[^`\n]*`", "", prose(page))):
        target = page.parent / path if path else page
        if not target.exists():
            yield path
        elif anchor and target.suffix == ".md" and anchor not in anchors(target):
            yield f"{path}#{anchor}"


def missing_pages(source: Path) -> list[str]:
    return [name for name in PAGE.findall(source.read_text(errors="replace")) if not Path(name).exists()]


def unlisted_bugs(bugs: str, limits: str) -> list[str]:
    """The pages in the table of open bugs that `limits` does not link to."""
    table = bugs.split("\n## Open\n")[1].split("\n## ")[0]
    return [page for page in re.findall(r"^\| \[[^]]*\]\((bugs/[\w-]+\.md)", table, re.M) if page not in limits]


def main() -> int:
    files = map(Path, subprocess.check_output(["git", "ls-files", "-z"], text=True).split("\0"))
    faults = [
        f"{file}: there is no {target}"
        for file in files
        if file.is_file()
        for target in (broken_links(file) if file.suffix == ".md" else missing_pages(file))
    ]
    unlisted = unlisted_bugs(prose(Path("journal/bugs.md")), prose(Path("docs/limits.md")))
    faults += [f"docs/limits.md: it needs a line that links to the open bug journal/{page}" for page in unlisted]
    print(*faults, sep="\n")
    return 1 if faults else 0


if __name__ == "__main__":
    sys.exit(main())
