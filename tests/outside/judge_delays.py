"""Judges the delays that the callers timed, against the budget."""
import collections
import math
import re
import struct
import time
from bisect import bisect_left
from typing import Any

import numpy as np

from cluster import SHUT
from history import ROW, Holds, breach, events, figures
from router import AGENTLESS

MINUTE = 60_000_000

LIMIT_US = 5000
HELD_US = 900  # the shortest hold is 1 ms, and a packet that isn't held takes tens of microseconds
ADVANCE = 4  # holds beyond 2% of one client's requests
REST = 30  # seconds without holds after one over the limit


def judge_client(who: str, held: np.ndarray, calls: np.ndarray) -> None:
    """`held` has the time of each hold on one client's calls to one instance, and that call's start."""
    times, starts = held[:, 0], np.sort(calls["start"])
    # Any call that was on its way between two holds may have earned its share between them.
    begun = np.searchsorted(starts, times + LIMIT_US, "right")
    ended = np.searchsorted(np.sort(np.maximum(calls["start"], calls["replied"])), times)
    lowest = math.inf
    for n, t in enumerate(times.tolist()):
        lowest = min(lowest, 50 * n - ended[n])
        ahead = (50 * (n + 1) - begun[n] - lowest) / 50
        figures["most_saved_holds"] = max(figures["most_saved_holds"], ahead)
        if ahead > ADVANCE:
            breach("A4 each client", t / 1e6, f"{who} {ahead:.2f} times beyond 1 in 50")
            lowest = math.inf


def judge_delays(rows: np.ndarray, hosts: dict[int, str]) -> Holds:
    stalls = collections.defaultdict(list)
    for a, b, cpu in struct.iter_unpack("<qqq", open("stalls", "rb").read()):
        stalls[cpu].append((a, b))

    def stalled(t: int, us: int, cpu: int) -> int:
        """For how much of a delay a CPU stood still. The probe's own sleep of 0.4 ms counts."""
        near = stalls[cpu][
            max(0, bisect_left(stalls[cpu], (t,)) - 1):bisect_left(stalls[cpu], (t + us + 200,))
        ]
        return sum(max(0, min(b, t + us + 200) - max(a, t)) for a, b in near)

    left = dict(struct.iter_unpack("<qq", open("left", "rb").read()))  # how late a reply passed the router
    where = rows["dst"].astype(np.int64) << 16 | rows["port"]
    requests = {
        (hosts[int(w) >> 16], int(w) & 65535): np.sort(rows["start"][(where == w) & (rows["turn"] == 0)])
        for w in np.unique(where)
    }
    for r in rows[(rows["ok"] == 0) & (rows["port"] != events["mesh"][0]["services"][SHUT][1])]:
        breach(
            "A12 holds break nothing", r["start"] / 1e6, f'a call to {hosts[int(r["dst"])], r["port"]} failed'
        )
    figures["resent"] = int(rows["resent"].sum())
    # Each hold is charged to the instance whose agent made it, and to the request that it delayed.
    holds, suspects, either, by_request, by_client = (collections.defaultdict(list) for _ in range(5))
    overruns, by_callers = collections.defaultdict(list), collections.defaultdict(list)
    shares = collections.defaultdict(lambda: 0.02, {tuple(e["place"]): e["share"] for e in events["lowered"]})
    slow = rows[np.maximum(np.maximum(rows["syn"], rows["request"]), rows["reply"]) > HELD_US]
    for r in (dict(zip(ROW.names, row)) for row in slow.tolist()):
        callee, caller = (hosts[r["dst"]], r["port"]), (hosts.get(r["src"]), r["caller"])
        early = min(left.get(r["id"], 0), r["reply"])
        if not r["caller"]:
            r["id"] = r["parent"]  # which all exchanges of a client's request share
        delays = [
            (r["start"], r["syn"], r["cpu"], callee, r["id"]),
            (r["sent"], r["request"], r["cpu"], callee, r["id"]),
        ]
        if r["src"] == r["dst"]:  # no router tells whose hold it was
            delays.append((r["replied"], r["reply"], r["reply_cpu"], (callee, caller), r["id"]))
        else:
            delays += [
                (r["replied"], early, r["reply_cpu"], callee, r["id"]),
                (r["replied"] + early, r["reply"] - early, r["reply_cpu"], caller, r["parent"]),
            ]
        for t, us, cpu, place, request in delays:
            if us <= HELD_US:
                continue
            figures["slow_for_any_cause"] += 1
            figures["over_5ms"] += us > LIMIT_US
            figures["longest_us"] = max(figures["longest_us"], us)
            # A delay line's timer may run on any CPU, so a stall of any excuses a long hold.
            stall = max((stalled(t, us, c) for c in list(stalls)), default=0)
            if us - stall > LIMIT_US:
                breach("B1 5 ms", t / 1e6, f"{place} held {us} us, of which a CPU stalled for {stall}")
            if us - stalled(t, us, cpu) <= HELD_US:
                suspects[place].append(t)
                continue
            figures["holds"] += 1
            figures["holds_on_long_requests"] += r["port"] == 8010
            figures["holds_over_5ms"] += us > LIMIT_US
            is_callers = callee[0] == AGENTLESS
            if us > LIMIT_US:
                overruns[(caller if is_callers else callee)[0]].append((t + us) / 1e6)
            if not shares[caller]:
                breach("A17 an exempt service's calls are spared", t / 1e6, f"{callee} held {caller} {us} us")
            if is_callers:  # it is the callee's hold, and counts against the caller too
                figures["holds_by_callers"] += 1
                by_callers[callee, r["src"]].append(t)
                by_request[callee, r["id"]].append((t, us - stall))
                place, request = caller, r["parent"]
            elif place == caller:
                breach(
                    "A6 only the server holds", t / 1e6, f"a reply from {callee} was held {us} us at {place}"
                )
            if type(place[0]) is tuple:
                either[place].append(t)
                continue
            if place[1] == 0:
                continue
            if not by_request[place, request]:
                holds[place].append(t)
            if place == callee:
                by_client[place, r["src"]].append((t, r["start"]))
            by_request[place, request].append((t, us - stall))

    for (place, request), held in by_request.items():
        if len(held) > 1 or held[0][1] > LIMIT_US:
            breach("B1 5 ms", held[0][0] / 1e6, f"{place} held one request {len(held)} times: {held}")

    def count(times: Any, a: Any, b: Any) -> int:
        return int(np.searchsorted(times, b, "right") - np.searchsorted(times, a))

    worst = collections.defaultdict(lambda: (0,))
    groups = {place: (held, requests[place]) for place, held in holds.items()}
    for pair, held in either.items():
        groups[pair] = held + holds[pair[0]] + holds[pair[1]], np.sort(
            np.concatenate([requests[p] for p in pair])
        )
    addresses = {host: address for address, host in hosts.items()}

    def calls_to(place: tuple[str, int], src: int) -> np.ndarray:
        calls = rows[(where == (addresses[place[0]] << 16 | place[1])) & (rows["src"] == src)]
        return calls[calls["turn"] == 0]

    for (place, src), held in by_callers.items():
        groups[hosts[src], place] = held, np.sort(calls_to(place, src)["start"])
        groups.setdefault(place, ([], requests[place]))[0].extend(held)
    for place, (held, seen) in groups.items():
        held = np.sort(held)
        for t in held.tolist():
            for window, a in (
                ("clock minute", t - t % MINUTE),
                ("60 s before a hold", t - MINUTE),
                ("60 s from a hold", t),
            ):
                n, of = count(held, a, a + MINUTE), count(seen, a, a + MINUTE)
                if not of or window == "60 s from a hold" and (of < 1000 or seen[-1] < a + MINUTE):
                    continue
                if place[0] == AGENTLESS and window != "clock minute":  # its callers share only that
                    continue
                worst[window] = max(
                    worst[window], (n / of, n, of, str(place), time.strftime("%T", time.gmtime(a / 1e6)))
                )
                if n > shares[place] * of and window != "60 s from a hold":
                    breach("B2 2%", t / 1e6, f"{place}: {n} of {of} in the {window}")
    for (place, src), held in by_client.items():
        judge_client(f"{place} held {hosts[src]}", np.array(sorted(held)), calls_to(place, src))
    figures["most_held_in_any_60s_percent"] = round(100 * worst["60 s from a hold"][0], 2)
    for window, found in worst.items():
        print(f"highest share, {window}: {found[0]:.2%} {found[1:]}")
    top = rows[np.isin(rows["port"], (8001, 8002, 8003, 8006))]
    late = (top["below"] > 0) | (np.maximum(np.maximum(top["syn"], top["request"]), top["reply"]) > HELD_US)
    cells, which, sizes = np.unique(
        ((top["start"] // MINUTE) % 1024) << 48 | top["dst"].astype(np.int64) << 16 | top["port"],
        return_inverse=True,
        return_counts=True,
    )
    figures["most_delayed_with_callees_percent"] = round(
        100 * float(max(np.bincount(which, late)[sizes > 200] / sizes[sizes > 200], default=0)), 2
    )
    for (callee, _), held in either.items():
        holds[callee] += held
    for held in holds.values():
        held.sort()
    for q in events["quiet"]:
        ago = [
            t / 1e6 - q["began"]
            for (h, p), ts in holds.items()
            if h in q["hosts"] and q["port"] in (None, p)
            for t in ts[bisect_left(ts, (q["began"] - 3) * 1e6):bisect_left(ts, (q["t"] - 0.005) * 1e6)]
        ]
        figures["stops"] += 1
        figures["stops_while_holding"] += bool(ago)
        q["last"] = max(ago, default=0)
        if late := [a for a in ago if a > q["grace"] + 0.001]:
            breach(
                "B4 B10 C1-C3 A17 failed or paused adds no delay",
                q["began"],
                f'{len(late)} holds, up to {max(late):.3f} s after; {q["grace"]} s allowed',
            )
    figures.update(
        requests=len(rows),
        **{f"requests_{n}": int((rows["how"] == ord(n[0])).sum()) for n in ("new", "pooled", "udp")},
    )
    judge_overruns(overruns, holds)
    return holds


def judge_overruns(overruns: dict[str, list[float]], holds: Holds) -> None:
    """`status` must count each hold over 5 ms for its own host to the end, and that host must rest."""
    status, counted = events["last"][0]["status"] or {}, collections.Counter()
    for problem in status.get("problems", []):
        if found := re.search(r"over 5 ms: (\d+)", problem["reason"]):
            counted.update(dict.fromkeys(problem["hosts"], int(found[1])))
    figures["overruns_in_status"] = status.get("overruns", 0)
    if (most := max(s["overruns"] for s in events["status"])) > figures["overruns_in_status"]:
        breach(
            "A2 overruns are counted",
            events["last"][0]["t"],
            f'status counted {most}, but only {figures["overruns_in_status"]} at the end',
        )
    for host, ends in overruns.items():
        if counted[host] < len(ends):
            breach(
                "A2 overruns are counted",
                ends[0],
                f"{host} made {len(ends)} holds over 5 ms, and status counts {counted[host]}",
            )
        starts = [s["t"] for s in events["start"] if s["node"] == host]
        for end in ends:
            # No rest is promised across a restart.
            until = min([end + REST - 1, *(t for t in starts if t > end)])
            if early := [
                t for (h, _), ts in holds.items() if h == host for t in ts if end + 1 < t / 1e6 < until
            ]:
                breach(
                    "A19 a host rests after an overrun",
                    end,
                    f"{host} made {len(early)} holds within {REST} s",
                )
