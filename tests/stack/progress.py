"""What a test does when it lacks some progress that a stalling machine can't make."""

import subprocess
import sys
import threading
import time
from pathlib import Path

TOOL = Path(__file__).resolve().parents[2] / "tools/time_to_hold.py"
sys.path.append(str(TOOL.parent))
from watch_stalls import lateness  # noqa: E402

LATE_S = 0.001
BEARABLE_STALLS = 0.05


def blame_stalls_or_fail(missing: str, logs: Path, seconds: float, until: float | None = None) -> None:
    """Raises, unless the agents' logs show that stalls forbade them to hold during the wait.

    It then prints that evidence, and the test goes on to its checks of safety. The tool has the rule.
    """
    wait = [f"--seconds={seconds}", f"--until={until or time.time()}"]
    result = subprocess.run([TOOL, logs, f"--missing={missing}", *wait], stdout=sys.stderr, check=False)
    assert result.returncode == 0, missing


class StallWatch:
    """For a test with no holds, in which stalls rightly leave the product in doubt. Needs root.

    While it is entered, a thread that outranks all others samples how often each CPU is away.
    """

    def __init__(self) -> None:
        self._samples = self._late = 0
        self._stopping = threading.Event()
        self._thread = threading.Thread(target=self._watch, daemon=True)

    def __enter__(self) -> "StallWatch":
        self._thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._stopping.set()
        self._thread.join()

    def blame_or_fail(self, missing: str) -> None:
        """As blame_stalls_or_fail."""
        self._excuse("Progress not judged", f"Missing: {missing}")

    def expect_known_bug(self, wrong: str) -> None:
        """For a wrong result of an open bug that stalls bring on. It raises if there were few."""
        self._excuse("Expected failure", f"Wrong: {wrong}")

    def _excuse(self, verdict: str, what: str) -> None:
        share = self._late / max(self._samples, 1)
        evidence = f"{share:.1%} of {self._samples} timers were over 1 ms late. {what}"
        assert share > BEARABLE_STALLS, evidence
        print(f"{verdict}: {evidence}", file=sys.stderr)

    def _watch(self) -> None:
        for late_s in lateness():
            if self._stopping.is_set():
                return
            self._samples += 1
            self._late += late_s > LATE_S
