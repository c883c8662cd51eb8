"""Judges the stored records against what was acknowledged, and against the traffic."""
import calendar
import collections
import json
import re
import socket
import time
from signal import SIGCONT

import numpy as np

from history import breach, events, figures
from router import AGENTLESS

WHOLE_FOR = 15 * 60  # seconds. Starts may then be rounded down to the millisecond


def judge_shown() -> None:
    """Whatever any query has shown, of any kind and in any span, the site's last query shows too."""
    for last in events["remaining"]:
        shown = collections.Counter()
        for e in events["shown"]:
            if e["site"] == last["site"] and e["t"] < last["began"]:
                shown |= collections.Counter(e["counts"])
        figures["records_shown_before"] += shown.total()
        for key, lost in (shown - collections.Counter(last["counts"])).items():
            breach("R1 a record that was shown stays", int(key.split()[2]) * 5, f"{lost} are gone from {key}")


def outages(host: str) -> list[tuple[float, float]]:
    """When its agent may have lost records that were not yet acknowledged: in the faults that stopped it."""
    stops = [e["t"] for e in events["signal"] if host in e["nodes"] and e["number"] != SIGCONT]
    periods = events["fault"] + events["revived"] + events["upgraded"]
    hit = [p for p in periods if any(p["began"] <= t <= p["t"] for t in stops)]
    # The open span is lost, and the one before may not have been sealed.
    return [((p["began"] // 5 - 1) * 5e6, p["t"] * 1e6) for p in hit]


def judge_acknowledged() -> None:
    for q in events["query"]:
        if any(e["site"] == q["site"] and e["t"] < q["t"] for e in events["site_removed"]):
            continue  # until then, a lost site's queries must fail or be whole
        figures["queries"] += 1
        due = [a["batch"] for a in events["ack"] if a["site"] == q["site"] and a["t"] < q["began"]]
        if lost := [b for b in due if not q["intact"].get(str(b[0]), 0) >> b[1] & 1]:
            breach(
                "B5 R1 R10 acknowledged records survive",
                q["t"],
                f'{q["site"]}: {len(lost)} batches missing, changed or doubled, such as {lost[0]}',
            )
    for site, last_ack in {a["site"]: a["t"] for a in events["ack"]}.items():
        if not any(q["site"] == site and q["began"] > last_ack for q in events["query"]):
            breach("B5 R1 R10 acknowledged records survive", 0, f"{site}: the last query was refused")
    figures["acked_records"] = 5 * len(events["ack"])


def judge_records(rows: np.ndarray, hosts: dict[int, str], site: str) -> set[tuple[str, int]]:
    """Judges what this site's hosts recorded, and returns their complete spans."""
    own = {address: host for address, host in hosts.items() if host[:-1] == site}
    last = int(rows["start"][-1])
    rows = rows[np.isin(rows["src"], [*own]) | np.isin(rows["dst"], [*own])]
    agents = {*own.values()} - {AGENTLESS}
    line = re.compile(
        r'"connection","host":"(\w+)".*?"src":"([\d.]+)".*?"dst_port":(\d+),"src_port":(\d+),'
        r'"start":"(.{19})\.(\d+)Z"(.*)"span":(\d+).*"complete":(.)'
    )
    stored, complete, seconds, channels = collections.defaultdict(list), set(), {}, collections.Counter()
    address = {socket.inet_ntoa(a.to_bytes(4, "big")): a for a in hosts}
    for text in open(f"flows-{site}.jsonl"):
        if m := line.search(text):
            host, src, port, sport, second, micros, rest, span, whole = m.groups()
            if second not in seconds:
                seconds[second] = calendar.timegm(time.strptime(second, "%Y-%m-%dT%H:%M:%S")) * 1_000_000
            stored[host, address.get(src), int(port), int(sport)].append(seconds[second] + int(micros))
            if whole == "t":
                complete.add((host, int(span)))
        elif (
            '"requests":' in text
            and (c := json.loads(text))["complete"]
            and c["src"] in address
            and c["dst"] in address
        ):
            complete.add((c["host"], c["span"]))
            channels[
                c["host"], c["direction"], address[c["src"]], address[c["dst"]], c["dst_port"], c["span"]
            ] += c["requests"]
            figures["logged_marks"] += c["marks"]
    made, tcp = collections.Counter(), rows[(rows["opened"] == 1) & (rows["how"] != ord("u"))]
    away = {host: outages(host) for host in hosts.values()}
    closed = {e["site"]: e["t"] * 1e6 for e in events["closed"]}
    read = {e["site"]: e["t"] for e in events["remaining"]}
    # The last query of a site that was then lost ends within a span.
    complete = {(host, span) for host, span in complete if span * 5e6 < closed.get(host[:-1], 0) + 30e6}
    for start, replied, src, dst, sport, port, ok in tcp[
        ["start", "replied", "src", "dst", "sport", "port", "ok"]
    ].tolist():
        for host in {hosts[dst], hosts.get(src, hosts[dst])} & agents:
            made[ends := (host, src, port, sport)] += 1
            whole = (host, start // 5_000_000) in complete and (host, replied // 5_000_000) in complete
            alive = not any(a <= replied and start <= b for a, b in away[host])
            if ok and (whole or alive and replied < closed[host[:-1]]):
                figures["connections_compared"] += 1
                may_be_thinned = start / 1e6 < read[host[:-1]] - WHOLE_FOR
                earliest = (start - 200) // 1000 * 1000 if may_be_thinned else start - 200
                figures["connections_due_to_be_thinned"] += may_be_thinned
                if not any(earliest <= t <= replied + 200 for t in stored.get(ends, ())):
                    breach(
                        "R2 complete spans are whole" if whole else "B5 a live agent's records survive",
                        start / 1e6,
                        f"{host} has no record of a connection to {hosts[dst]}:{port}",
                    )
    for ends, times in stored.items():  # but for those cut short when the traffic was ended
        if made[ends] and sum(t < last - 2e6 for t in times) > made[ends]:
            breach("R10 no record is doubled", times[0] / 1e6, str(ends))
    # Each complete span must count the requests that were sent in it, at both ends.
    kinds, which = np.unique(
        rows[["src", "dst", "port"]].astype([("src", ">u4"), ("dst", ">u4"), ("port", ">u2")]).view("S10"),
        return_inverse=True,
    )
    order = np.lexsort((rows["sent"], which))
    for part in np.split(order, np.flatnonzero(np.diff(which[order])) + 1):
        (src, dst, port), sent = rows[["src", "dst", "port"]][part[0]].tolist(), rows["sent"][part]
        if src not in hosts:
            continue
        for span in range(int(sent[0]) // 5_000_000, min(int(sent[-1]), last - 7_000_000) // 5_000_000 + 1):
            a, b = span * 5_000_000, (span + 1) * 5_000_000
            least, most = (
                int(np.searchsorted(sent, b + d) - np.searchsorted(sent, a - d)) for d in (-20_000, 20_000)
            )
            for host, direction in ((hosts[dst], "inbound"), (hosts[src], "outbound")):
                if (host, span) not in complete or host not in agents:  # an exporter counts no requests
                    continue
                figures["channel_spans_compared"] += 1
                if not least <= (n := channels[host, direction, src, dst, port, span]) <= most:
                    breach(
                        "R2 complete spans count each request once",
                        a / 1e6,
                        f"{host} {direction} {hosts[src]} to {hosts[dst]}:{port}: {n}, not {least} to {most}",
                    )
    return complete
