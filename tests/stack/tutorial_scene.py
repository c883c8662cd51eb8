"""Runs the tutorial's commands as its reader would, in a sandbox, and prints what they print. Needs root."""

import os
import re
import subprocess
from pathlib import Path

from sandbox import enter_sandbox, run

ROOT = Path(__file__).resolve().parents[2]
PATH = f"{os.environ.get('BIN_DIR', ROOT / 'build/bin')}:{os.environ['PATH']}"
TIMEOUT_S = 420
READING_S = 20  # by then, every call that the reader has made is on the map


def shell_blocks(page: str) -> list[str]:
    return re.findall(r"```sh\n(.*?)```", (ROOT / "docs" / page).read_text(), re.DOTALL)


if __name__ == "__main__":
    enter_sandbox()
    run("ip", "link", "set", "lo", "up")
    # The build's programs stand in for the first block, which installs the package.
    script = "".join(f"sleep {READING_S}\n{block}" if "nft -f" in block else block
                     for block in shell_blocks("tutorial.md")[1:])
    subprocess.run(["bash", "-ec", script], env={"PATH": PATH, "HOME": "/run"}, check=True, timeout=TIMEOUT_S)
