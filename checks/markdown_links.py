#!/usr/bin/env python3
"""Checks that each relative link in the given Markdown files and directories names an existing file and heading.

Targets must be below the working directory.
"""

import re
import sys
from pathlib import Path


def read_prose(page: Path) -> str:
    return re.sub(r"^```.*?^```", "", page.read_text(encoding="utf-8"), flags=re.MULTILINE | re.DOTALL)


def list_anchors(page: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", read_prose(page), flags=re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings}


def is_valid_link(page: Path, link: str) -> bool:
    path, _, anchor = link.partition("#")
    target = (page.parent / path if path else page).resolve()
    if not target.exists() or not target.is_relative_to(Path.cwd()):
        return False
    return not anchor or target.suffix != ".md" or anchor in list_anchors(target)


def check_links(paths: list[Path]) -> None:
    pages = [page for path in paths for page in (sorted(path.rglob("*.md")) if path.is_dir() else [path])]
    errors = [
        f"page={page} has the broken link={link}"
        for page in pages
        for link in re.findall(r"\]\(([^):\s]+)\)", read_prose(page))
        if not is_valid_link(page, link)
    ]
    if errors:
        sys.exit("\n".join(errors))


if __name__ == "__main__":
    check_links([Path(argument) for argument in sys.argv[1:]])
