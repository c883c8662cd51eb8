"""How often the estate's pods really called each other, by their own logs."""

import contextlib
import re
import threading
import time
from collections import Counter, defaultdict
from pathlib import Path
from typing import TextIO

from estate import truth

CALLEES = {callee.split("/")[1]: callee for _, callee in truth.RATES}


class TrueCalls:
    def __init__(self, lab: Path) -> None:
        self.lab = lab
        self.by_second: defaultdict[truth.Pair, Counter[int]] = defaultdict(Counter)
        threading.Thread(target=self.follow, daemon=True).start()

    def follow(self) -> None:
        """Each log stays open, since the kubelet deletes it with its pod."""
        logs: dict[Path, TextIO] = {}
        while self.lab.exists():
            with contextlib.suppress(OSError):
                for path in set(self.lab.glob("node?/log/pods/*/*/*.log")) - set(logs):
                    logs[path] = path.open()
            for path, log in logs.items():
                caller = "/".join(re.split("[_-]", path.parts[-3])[:2])
                for server, second in re.findall(r"called ([a-z]+)\S* (\d+)\n", log.read()):
                    self.by_second[caller, CALLEES[server]][int(second)] += 1
            time.sleep(1)

    def per_second(self, pair: truth.Pair, start: int, end: int) -> float:
        return sum(self.by_second[pair][second] for second in range(start, end)) / (end - start)

    def unusual_levels(self, pair: truth.Pair) -> list[float]:
        """The rates, far from the estate's own, that were steady for 30 s of the last two minutes."""
        now = int(time.time()) - 2
        levels = []
        for end in range(now - 90, now):
            thirds = [self.per_second(pair, start, start + 10) for start in range(end - 30, end, 10)]
            level = sum(thirds) / 3
            if abs(level / truth.RATES[pair] - 1) > 0.15 and max(thirds) - min(thirds) < 0.2 * level:
                levels.append(level)
        return levels

    def was_usual(self, pair: truth.Pair) -> bool:
        """Whether the calls came at about the estate's own rate for 10 s of the last two minutes."""
        now = int(time.time()) - 2
        busiest = max(self.per_second(pair, start, start + 10) for start in range(now - 120, now - 10))
        return busiest > 0.85 * truth.RATES[pair]
