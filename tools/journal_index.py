#!/usr/bin/env python3
"""Writes journal/README.md from the titles of the journal's files, and the states of its bugs."""

import re
from pathlib import Path

JOURNAL = Path(__file__).resolve().parent.parent / "journal"
HEAD = """# The journal

The files beside this one each record a design decision, with the options that lost, or a set of measurements.
They describe the code of their time. `bugs/` has one file for each cause of bugs: who found it, the fix,
what failed and what it cost. `tools/journal_index.py` writes this list.
"""
# By how a bug's state begins.
SECTIONS = {
    "Open": ("open",),
    "Partly fixed": ("partly",),
    "Closed as a stated limit": ("closed", "an assumption", "a limit"),
    "Fixed": ("",),
}


def section_of(bug: Path) -> str:
    state = re.search(r"^State: (.*)", bug.read_text(), re.MULTILINE)
    if state is None:
        raise SystemExit(f"{bug} has no line that begins with 'State: '")
    return next(title for title, beginnings in SECTIONS.items() if state[1].startswith(beginnings))


def listing(title: str, files: list[Path]) -> str:
    titles = {file: file.read_text().partition("\n")[0].removeprefix("# ") for file in files}
    lines = [f"- [{titles[file]}]({file.relative_to(JOURNAL)})\n" for file in files]
    return f"\n## {title}\n\n" + "".join(lines)


def main() -> None:
    index = JOURNAL / "README.md"
    bugs = sorted(JOURNAL.glob("bugs/*.md"))
    text = HEAD + listing("Decisions", sorted(set(JOURNAL.glob("*.md")) - {index}))
    for title in SECTIONS:
        text += listing(title, [bug for bug in bugs if section_of(bug) == title])
    index.write_text(text)


if __name__ == "__main__":
    main()
