"""Maps real servers with the Debian package and with the container image, each in a root of its own that
can't see the checkout. Nothing is installed on this machine.

Run it as root, after scripts/package and scripts/image: python3 -B tests/operator/installed.py
"""

import argparse
import contextlib
import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

CHECKOUT = Path(__file__).resolve().parents[2]
PORTS = {"gateway": 8000, "shop": 8001, "stock": 8002, "idle": 8003}
CALLS = {("gateway", "shop"), ("shop", "stock")}
ADDRESS = "10.9.0.1"
PATIENCE_S = 240
USERS = f"""
import contextlib, http.client, random, time
while True:
    time.sleep(random.expovariate(200))
    with contextlib.suppress(OSError):
        connection = http.client.HTTPConnection("{ADDRESS}", {PORTS["gateway"]})
        connection.request("GET", "/")
        connection.getresponse().read()
"""


def shell(script: str, *arguments: str | Path) -> None:
    subprocess.run(["sh", "-ec", script, "sh", *arguments], check=True)


@contextlib.contextmanager
def running(*command: str | Path) -> Iterator[subprocess.Popen[bytes]]:
    with subprocess.Popen(command) as process:
        try:
            yield process
        finally:
            process.terminate()


def install_package(package: Path) -> None:
    """Over a throw-away view of this machine's files, which have the libraries that it depends on."""
    shell(
        """mkdir upper work root
        mount -t overlay -o lowerdir=/,upperdir=upper,workdir=work overlay root
        mount -t tmpfs -o X-mount.mkdir none "root$2"
        cp "$1" root/ripplemap.deb
        mount --rbind /dev root/dev
        chroot root dpkg --install /ripplemap.deb""",
        package,
        CHECKOUT,
    )


def unpack_image(image: Path) -> None:
    shell('mkdir -p root/dev; tar -xOf "$1" layer.tar | tar -xC root; mount --rbind /dev root/dev', image)


def start_servers(stack: contextlib.ExitStack) -> None:
    shell(f"""ip link set lo up
        mount -t tmpfs none /run
        ip netns add users
        ip link add wire up type veth peer name wire netns users
        ip address add {ADDRESS}/24 dev wire
        ip -n users link set wire up
        ip -n users address add 10.9.0.2/24 dev wire""")
    for name, port in PORTS.items():
        callee = dict(CALLS).get(name)
        answer = f"proxy_pass http://{ADDRESS}:{PORTS[callee]}" if callee else "return 200"
        Path(f"{name}.conf").write_text(
            f"daemon off; pid {name}.pid; events {{}}\n"
            f"http {{ access_log off; server {{ listen {port}; location / {{ {answer}; }} }} }}"
        )
        stack.enter_context(running("nginx", "-p", Path.cwd(), "-c", f"{name}.conf", "-e", "stderr"))
    stack.enter_context(running("ip", "netns", "exec", "users", sys.executable, "-c", USERS))


def map_servers() -> None:
    shell("""for folder in run tmp; do mount -t tmpfs none root/$folder; done
        mount -t proc -o X-mount.mkdir proc root/proc
        mount -t sysfs -o X-mount.mkdir,ro sysfs root/sys""")
    catalog = {
        "hosts": [{"name": "here", "site": "main", "addresses": [ADDRESS]}],
        "services": [{"name": name, "port": port, "hosts": ["here"]} for name, port in PORTS.items()],
    }
    Path("root/tmp/catalog.json").write_text(json.dumps(catalog))
    ripplemap = "unshare --root=root --wd=/tmp env -i PATH=/usr/bin HOME=/tmp ripplemap".split()
    with contextlib.ExitStack() as stack:
        start_servers(stack)
        cluster = stack.enter_context(running(*ripplemap, "up", "--catalog=catalog.json", "--agent=here"))
        began = time.monotonic()
        proved: set[tuple[str, str]] = set()
        while proved != CALLS:
            assert cluster.poll() is None and time.monotonic() < began + PATIENCE_S, proved
            time.sleep(1)
            graph = json.loads(subprocess.run([*ripplemap, "map"], capture_output=True).stdout or "{}")
            edges = graph.get("edges", [])
            proved = {(edge["from"], edge["to"]) for edge in edges if edge["kind"] == "calls"}
            assert proved <= CALLS, proved
        print(f"Both calls were proved in {time.monotonic() - began:.0f} s", flush=True)
        subprocess.run([*ripplemap, "verify"], check=True)
        answer = subprocess.check_output([*ripplemap, "blast-radius", "stock"], text=True)
        assert "gateway" in answer, answer


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="*", type=Path, help="packages and images (default: the built ones)")
    files = [file.resolve() for file in parser.parse_args().files]
    if os.getpid() == 1:
        shell('mount -t tmpfs none "$1"', Path.cwd())
        os.chdir(Path.cwd())
        (install_package if files[0].suffix == ".deb" else unpack_image)(files[0])
        return map_servers()
    built = CHECKOUT / "build/packages"
    files = files or [max(built.glob("ripplemap_*.deb"), key=os.path.getmtime), built / "ripplemap-image.tar"]
    for file in files:
        print(f"== {file}", flush=True)
        with tempfile.TemporaryDirectory() as folder:
            apart = ["unshare", "--mount", "--net", "--pid", "--kill-child", "--mount-proc"]
            again = [sys.executable, "-B", Path(__file__).resolve(), file]
            subprocess.run([*apart, *again], cwd=folder, check=True)


if __name__ == "__main__":
    main()
