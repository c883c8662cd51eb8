"""When the exempt workload had which address, by the network plugin's own files and not by the API."""

import contextlib
import re
import threading
import time
from typing import Any

from estate import truth
from trial import Trial

SPAN_SECONDS = 5


class ExemptPods:
    def __init__(self, trial: Trial) -> None:
        self.folder = trial.folder
        self.terms: dict[tuple[str, str], list[float]] = {}  # first and last seen, by address and sandbox
        threading.Thread(target=self.follow, daemon=True).start()

    def follow(self) -> None:
        while self.folder.exists():
            with contextlib.suppress(OSError, IndexError):  # a file that is coming or going
                for lease in self.folder.glob("node?/lib/cni/networks/lab/10.*"):
                    now = time.time()
                    self.terms.setdefault((lease.name, lease.read_text().split()[0]), [now, now])[1] = now
            time.sleep(0.1)

    def among(self, records: list[dict[str, Any]]) -> list[dict[str, Any]]:
        """Those with an end that only the exempt workload had during their span."""
        logs = "".join(log.read_text() for log in self.folder.glob("node?/log/containerd.log"))
        exempt = set(re.findall(rf'Name:{truth.EXEMPT.split("/")[1]}-.* returns sandbox id \\"(\w+)', logs))
        terms = self.terms.copy()
        assert exempt & {sandbox for _, sandbox in terms}

        def is_exempt(end: str, start: float) -> bool:
            holders = {
                sandbox
                for (address, sandbox), (first, last) in terms.items()
                if address == end and first < start + SPAN_SECONDS and start <= last
            }
            return bool(holders) and holders <= exempt

        return [
            one
            for one in records
            if any(is_exempt(one[end], one["span"] * SPAN_SECONDS) for end in ("src", "dst"))
        ]
