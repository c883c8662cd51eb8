"""What a test does when its wait for holds or proofs runs out. tools/time_to_hold.py has the rule."""

import subprocess
import sys
import time
from pathlib import Path

TOOL = Path(__file__).resolve().parents[2] / "tools/time_to_hold.py"


def blame_stalls_or_fail(missing: str, logs: Path, seconds: float, until: float | None = None) -> None:
    """Raises, unless the agents' logs show that stalls forbade them to hold during the wait.

    It then prints that evidence, and the test goes on to its checks of safety.
    """
    wait = [f"--seconds={seconds}", f"--until={until or time.time()}"]
    result = subprocess.run([TOOL, logs, f"--missing={missing}", *wait], stdout=sys.stderr, check=False)
    assert result.returncode == 0, missing
