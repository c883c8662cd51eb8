"""Plays some of the lab's cells under a whole cluster, and prints what the map says of each one's call to B.

    cluster.py SECONDS RUNTIME:CELL...

It fails if a call that nobody awaits gets a `depends` edge, or if the machine was too busy for any hold. It
needs root, and takes the runtimes that are one process reached by plain HTTP. BIN_DIR is the folder of the
programs, and KEEP a new one for `ripplemesh replay`.
"""

import asyncio
import json
import os
import re
import selectors
import shutil
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

from driver import Driver
from scenes import RUNTIMES, Cell

HERE = Path(__file__).resolve().parent
sys.path.append(str(HERE.parent / "stack"))
from deployment import MACHINES, SITE, Deployment, install  # noqa: E402
from network import Network  # noqa: E402
from sandbox import enter_sandbox  # noqa: E402

HOSTS = ["app", "data"]
FIRST_PORT, PORTS_OF_SCENE = 7000, 20


def cell_of(scene: str) -> Cell:
    runtime, name = scene.split(":")
    return next(cell for cell in RUNTIMES[runtime].cells if cell.name == name)


async def drive(role: str, scene: str, host: str, port: int) -> None:
    driver = Driver("http", cell_of(scene), host, port, port + 1)
    if role == "callees":
        await driver.listen_plainly()
        await asyncio.Event().wait()
    await driver.play(driver.cell, sys.maxsize)


def start(network: Network, scene: str, port: int) -> list[dict[str, Any]]:
    """Returns the scene's services. Its copy of the apps has addresses of its own."""
    name, runtime = scene.replace(":", "-"), RUNTIMES[scene.split(":")[0]]
    app, data = (network.addresses[host] for host in HOSTS)

    def move(text: str) -> str:
        text = re.sub(r"127\.0\.0\.1(\W{1,3})8000", rf"{app}\g<1>{port}", text)
        text = text.replace("8000, '127.0.0.1'", f"{port}, '{app}'")
        return text.replace("127.0.0.1", data).replace("9001", str(port + 1))

    folder = shutil.copytree(HERE / "apps", Path("/run", name), ignore=shutil.ignore_patterns(".*", "__*"))
    for file in folder.iterdir():
        file.write_text(move(file.read_text()))
    subprocess.run(runtime.build, shell=True, cwd=folder, check=True)
    network.start("data", f"{name}-callees", sys.executable, "-B", __file__, "callees", scene, data, port)
    network.start("app", name, "env", "-C", folder, *move(runtime.commands[0]).split())
    network.start("users", f"{name}-users", sys.executable, "-B", __file__, "users", scene, app, port)
    ports = {f"{name}-b": port + 1, f"{name}-c": port + 2}
    callees = [{"name": callee, "port": its, "hosts": ["data"]} for callee, its in ports.items()]
    return [{"name": name, "port": port, "hosts": ["app"]}, *callees]


def verdict(found: dict[str, Any], name: str) -> str:
    pair = (name, f"{name}-b")
    for edge in found.get("edges", []):
        if (edge["from"], edge["to"]) == pair and edge["kind"] == "depends":
            return f"depends, gain {edge.get('gain', 0):.1f} from {edge.get('gain_low', 0):.1f}"
    traces = [trace for trace in found.get("traces", []) if (trace["from"], trace["to"]) == pair]
    return "" if not traces else "no delay passed" if traces[0].get("ignored") else "traced"


def keep(cluster: Deployment, out: Path) -> None:
    shutil.copytree("/run/logs", out / "logs")
    (out / "map.json").write_text(cluster.command("map"))
    for folder in Path("/var/lib/ripplemap").glob("*/collector-*/**/flows"):
        shutil.copytree(folder, out / "records" / folder.relative_to("/var/lib/ripplemap"))


def main(seconds: float, scenes: list[str]) -> None:
    Path("/run/logs").mkdir()
    network = Network([*HOSTS, "users", *MACHINES], Path("/run/logs"))
    services = [start(network, scene, FIRST_PORT + PORTS_OF_SCENE * i) for i, scene in enumerate(scenes)]
    hosts = [{"name": host, "site": SITE, "addresses": [network.addresses[host]]} for host in HOSTS]
    install(Path(os.environ.get("BIN_DIR", HERE.parents[1] / "build/bin")) / "ripplemap")
    cluster = Deployment(network, {"hosts": hosts, "services": sum(services, [])})
    cluster.command("resume")
    began = time.monotonic()
    said = dict.fromkeys(scenes, "")
    while time.monotonic() < began + seconds:
        time.sleep(5)
        found = json.loads(cluster.command("map"))
        for scene in scenes:
            if (now := verdict(found, scene.replace(":", "-"))) != said[scene]:
                print(f"{time.monotonic() - began:4.0f} s  {scene}: {now or 'nothing'}", flush=True)
            said[scene] = now
    print(cluster.command("status"), *(f"{scene:36}{said[scene]}" for scene in scenes), sep="\n")
    if "KEEP" in os.environ:
        keep(cluster, Path(os.environ["KEEP"]))
    false = [scene for scene in scenes if "depends" in said[scene] and "B" not in cell_of(scene).awaited]
    assert not false, f"false edges: {false}"
    holds = cluster.agent_totals()["holds"]
    print(f"{holds} holds")
    assert holds > 0, "nothing was tested"


if __name__ == "__main__":
    if sys.argv[1] in ("callees", "users"):
        # select() takes its timeout in microseconds, and epoll in milliseconds.
        loop = asyncio.SelectorEventLoop(selectors.SelectSelector())
        loop.run_until_complete(drive(sys.argv[1], sys.argv[2], sys.argv[3], int(sys.argv[4])))
    enter_sandbox()
    main(float(sys.argv[1]), sys.argv[2:])
