"""Judges the stored records against what was acknowledged, and against the traffic."""
import calendar
import collections
import glob
import itertools
import json
import re
import socket
import time

import numpy as np

from history import breach, events, figures


def judge_records(rows: np.ndarray, hosts: dict[int, str]) -> set[tuple[str, int]]:
    for q in events["query"]:
        if any(e["site"] == q["site"] and e["t"] < q["t"] for e in events["site_lost"]):
            continue  # the operator has removed the site. Until then, its queries must fail or be whole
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
    line = re.compile(
        r'"connection","host":"(\w+)".*?"src":"([\d.]+)".*?"dst_port":(\d+),"src_port":(\d+),'
        r'"start":"(.{19})\.(\d+)Z"(.*)"span":(\d+).*"complete":(.)'
    )
    stored, complete, seconds, channels = collections.defaultdict(list), set(), {}, collections.Counter()
    address = {socket.inet_ntoa(a.to_bytes(4, "big")): a for a in hosts}
    for text in itertools.chain(*map(open, glob.glob("flows-*.jsonl"))):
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
    restarted = {h for q in events["quiet"] if q["grace"] < 1 or q["port"] for h in q["hosts"]}
    closed = {e["site"]: e["t"] * 1e6 for e in events["closed"]}
    # The last query of a site that was then lost ends within a span.
    complete = {(host, span) for host, span in complete if span * 5e6 < closed.get(host[:-1], 0) + 30e6}
    closed |= {e["host"]: e["began"] * 1e6 for e in reversed(events["agent_restarted"])}
    for start, replied, src, dst, sport, port, ok in tcp[
        ["start", "replied", "src", "dst", "sport", "port", "ok"]
    ].tolist():
        host, ends = hosts[dst], (hosts[dst], src, port, sport)
        made[ends] += 1
        whole = (host, start // 5_000_000) in complete and (host, replied // 5_000_000) in complete
        if ok and (whole or host not in restarted and replied < closed.get(host, closed[host[:-1]])):
            figures["connections_compared"] += 1
            if not any(start - 200 <= t <= replied + 200 for t in stored.get(ends, ())):
                breach(
                    "R2 complete spans are whole" if whole else "B5 a live agent's records survive",
                    start / 1e6,
                    f"{host}:{port} has no record",
                )
    last = int(rows["start"][-1])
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
                if (host, span) not in complete:
                    continue
                figures["channel_spans_compared"] += 1
                if not least <= (n := channels[host, direction, src, dst, port, span]) <= most:
                    breach(
                        "R2 complete spans count each request once",
                        a / 1e6,
                        f"{host} {direction} {hosts[src]} to {hosts[dst]}:{port}: {n}, not {least} to {most}",
                    )
    return complete
