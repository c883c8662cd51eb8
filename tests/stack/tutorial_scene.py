"""Runs the tutorial's commands as its reader would, in a sandbox, and prints what they print. Needs root.

Given an archive or an RPM, it runs each `ripplemap` command from that, in a root with none of Debian's files.
"""

import os
import re
import subprocess
import sys
from pathlib import Path

import foreign_root
from progress import TOOL
from sandbox import enter_sandbox, run

ROOT = Path(__file__).resolve().parents[2]
PROGRAMS = Path(os.environ.get("BIN_DIR", ROOT / "build/bin"))
PATH = f"{PROGRAMS}:{os.environ['PATH']}"
TIMEOUT_S = 420
READING_S = 20  # by then, every call that the reader has made is on the map
TRACE = Path("/run/tutorial.trace")
START_TRACE = f"exec {{trace}}>{TRACE}; BASH_XTRACEFD=$trace; PS4='+ $SECONDS s: '; set -x\n"
DIAGNOSIS = f"""echo 'Its last commands:'; tail {TRACE}; cd /var/tmp/tutorial; tail -n 30 up.log
for question in status coverage 'blast-radius stock'; do timeout 5 ripplemap $question; done"""
# The tutorial's one loop waits for a proof. If stalls forbid that, the rest of it must still work.
LOOP = "do sleep 2; done"
BOUNDED_LOOP = f"""do sleep 2; ((SECONDS < {TIMEOUT_S - 90})) && continue
{TOOL} /var/tmp/tutorial --missing='shop depends on stock' && break
{DIAGNOSIS}; exit 1; done"""


def shell_blocks(page: str) -> list[str]:
    return re.findall(r"```sh\n(.*?)```", (ROOT / "docs" / page).read_text(), re.DOTALL)


if __name__ == "__main__":
    if sys.argv[1:] and os.getpid() != 1:
        foreign_root.fetch()
    enter_sandbox()
    run("ip", "link", "set", "lo", "up")
    # The build's programs stand in for the first block, which installs the package.
    script = "".join(f"sleep {READING_S}\n{block}" if "nft -f" in block else block
                     for block in shell_blocks("tutorial.md")[1:])
    script = script.replace(LOOP, BOUNDED_LOOP)
    env = {"PATH": PATH, "HOME": "/run"}
    if sys.argv[1:]:
        env["PATH"] = f"{foreign_root.install(Path(sys.argv[1]).resolve())}:{os.environ['PATH']}"
    try:
        subprocess.run(["bash", "-ec", START_TRACE + script], env=env, check=True, timeout=TIMEOUT_S)
    except subprocess.TimeoutExpired:
        subprocess.run(["bash", "-c", DIAGNOSIS], env=env, check=False)
        sys.exit(f"The tutorial did not end within {TIMEOUT_S} s.")
