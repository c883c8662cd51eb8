"""What a run recorded, and what the judges find in it."""
import collections
import time
from typing import Any

import numpy as np

Json = dict[str, Any]
Holds = dict[tuple[str, int], list[int]]  # when each host and port held, in microseconds
CLAIMS = "edges", "removed", "gain_bounds"  # the fields of a map that its digest covers
ROW = np.dtype(
    [
        (n, t)
        for names, t in (
            ("start sent replied id parent", "<i8"),
            ("src dst", "<u4"),
            ("syn request reply below", "<i4"),
            ("sport port caller", "<u2"),
            ("cpu reply_cpu resent ok how opened waited turn pad", "<i2"),
        )
        for n in names.split()
    ],
    align=True,
)
breaches, figures, events = (
    collections.defaultdict(list),
    collections.Counter(),
    collections.defaultdict(list),
)


def breach(promise: str, t: float, text: str) -> None:
    during = next((f["name"] for f in events["fault"] if f["began"] <= t <= f["t"] + 2.5), "no fault")
    breaches[promise].append(f'{time.strftime("%T", time.gmtime(t))} [{during}] {text}')


def upgraded_at(node: str) -> float:
    """Until when it ran the older release, or 0."""
    starts = (s["t"] for s in events["start"] if s["node"] == node)
    return min(t for t in starts if t > events["upgraded"][0]["began"]) if events["upgraded"] else 0
