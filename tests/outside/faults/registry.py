"""The faults by name."""
from collections.abc import Callable

from lab import Lab

FAULTS: dict[str, Callable[[Lab], None]] = {}


def fault(f: Callable[[Lab], None]) -> None:
    FAULTS[f.__name__] = f
