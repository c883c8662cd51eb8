"""Judges that joined hosts and adopted services reach the map, and stay there."""
from history import Json, breach, events, figures
from joining import NEW_CALL, NEWCOMERS


def judge_joining(mesh: Json) -> None:
    if not events["joined"]:
        return
    last, known = events["last"][0], set()
    for read in sorted((r for r in events["read"] if r["via"] != "old"), key=lambda r: r["version"]):
        if lost := known - set(read["unlisted"]):
            breach("J2 what has joined stays", read["t"], f'version {read["version"]} lacks {sorted(lost)}')
        known = set(read["unlisted"])
    found = last["map"] or {}
    addresses = {h["name"]: h["addresses"] for h in found.get("catalog", {}).get("hosts", [])}
    for e in events["joined"]:
        served = {name for name, (host, _, _) in mesh["services"].items() if host == e["host"]}
        figures.update(joined_hosts=1, adopted_services=len(served))
        if addresses.get(e["host"]) != [e["address"]] or served - known:
            breach(
                "J1 a joined host is mapped",
                last["t"],
                f'{e["host"]} is at {addresses.get(e["host"])}, and lacks {sorted(served - known)}',
            )
    if any(e["host"] in NEWCOMERS and e["t"] + 120 < last["t"] for e in events["joined"]):
        calls = {
            (u["from"], u.get("to"))
            for u in found.get("unexplained", [])
            if u.get("host") in NEWCOMERS and u.get("from")
        }
        figures["newcomers_calls"] = len(calls)
        if calls != {NEW_CALL}:
            breach("J1 a joined host is mapped", last["t"], f"the newcomers' calls are {calls}")
