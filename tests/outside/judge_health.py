"""Judges the rates, refusals and latencies of `health`, by the limits of docs/monitoring.md."""
import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from history import Json, breach, events, figures
from joining import NEW_CALL
from truth import RENAMED, Calls, Pair, pair_of

PROMISE = "M1 health is right or unknown"
SPAN = 5  # seconds
SPANS_NOW, FEWEST_SPANS = 6, 3  # "now" is half a minute, and is unknown if most of that was not recorded
OLDEST_NOW = 30 + 90  # seconds, since a host is silent after 90
RATE_ERROR, LATENCY_ERROR = 0.1, 0.2


def half_minutes(by_span: np.ndarray) -> np.ndarray:
    return np.sort(sliding_window_view(by_span, min(SPANS_NOW, len(by_span))))


def may_be_none(excess: np.ndarray) -> bool:
    """Whether enough spans of some half minute have requests, and no excess in all. An idle span has NaN."""
    windows = half_minutes(excess)
    needed = np.maximum(1, FEWEST_SPANS - np.isnan(windows).sum(axis=1))
    return bool((windows.cumsum(axis=1)[np.arange(len(windows)), needed - 1] <= 0).any())


class Edge:
    def __init__(self, rows: np.ndarray) -> None:
        self.refused, sent = rows["start"][rows["sent"] == 0] / 1e6, rows[rows["sent"] > 0]
        self.sent = sent["start"] / 1e6
        # The agent's stamps lie between the server's and the caller's own.
        self.shortest_ms = (sent["replied"] - sent["sent"] - sent["request"]) / 1e3
        self.longest_ms = (sent["replied"] - sent["sent"] + sent["reply"]) / 1e3

    def excess(self, ms: np.ndarray, limit: float, share: float, borders: np.ndarray) -> np.ndarray:
        """How many more than this share of each span's requests took under `limit`."""
        at = np.searchsorted(self.sent, borders)
        under = np.diff(np.append(0, np.cumsum(ms[at[0]:at[-1]] < limit))[at - at[0]])
        return np.where(np.diff(at) > 0, under - share * np.diff(at), np.nan)


def judge_figures(t: float, pair: Pair, period: str, said: Json, edge: Edge, start: float) -> None:
    borders = np.arange(start // SPAN * SPAN, t + SPAN, SPAN)
    for field, times in ("requests_per_s", edge.sent), ("refusals_per_s", edge.refused):
        if (rate := said.get(field)) is None:
            figures["health_unknown"] += 1
            continue
        figures["health_rates" if times is edge.sent else "health_refusals"] += rate > 0
        true = half_minutes(np.diff(np.searchsorted(times, borders)) / SPAN)
        least, most = true[:, :FEWEST_SPANS].mean(axis=1).min(), true[:, -FEWEST_SPANS:].mean(axis=1).max()
        if period == "day" or RENAMED & {*pair}:  # a day may begin before the traffic
            least = 0
        if not least * (1 - RATE_ERROR) <= rate <= most * (1 + RATE_ERROR):
            breach(PROMISE, t, f"{pair}, {period}: {field} is {rate:.2f}, not {least:.2f} to {most:.2f}")
    for percent in 50, 90, 99:
        if (ms := said.get(f"p{percent}_ms")) is None:
            figures["health_latencies_unknown"] += bool(said.get("requests_per_s"))
            continue
        figures["health_latencies"] += 1
        if not may_be_none(-edge.excess(edge.shortest_ms, ms / (1 - LATENCY_ERROR), percent / 100, borders)):
            breach(PROMISE, t, f"{pair}, {period}: p{percent} of {ms:.3f} ms is too low")
        elif not may_be_none(edge.excess(edge.longest_ms, ms / (1 + LATENCY_ERROR), percent / 100, borders)):
            breach(PROMISE, t, f"{pair}, {period}: p{percent} of {ms:.3f} ms is too high")


def judge_health(mesh: Json, calls: Calls) -> None:
    edges = {pair: Edge(rows) for pair, rows in calls.items()}
    for e in events["health"]:
        for said in (said for said in e["edges"] if said["from"] not in ("", *NEW_CALL)):
            if (pair := pair_of(said["from"], said["to"])) not in edges:
                breach(PROMISE, e["t"], f"{pair} is no call")
                continue
            for period, start in ("now", e["t"] - OLDEST_NOW), ("day", mesh["epoch"]):
                judge_figures(e["t"], pair, period, said.get(period, {}), edges[pair], start)
