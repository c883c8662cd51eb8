"""Installs the archive or the RPM in a foreign root, and uses each part that loads a file. Needs root."""

import os
import subprocess
import sys
from pathlib import Path

import foreign_root
from sandbox import enter_sandbox, retry, run

CATALOG = "host,site,address,service,port\napp,east,10.9.0.2,café,80\n"

if __name__ == "__main__":
    package = Path(sys.argv[1]).resolve()
    enter_sandbox()
    run("ip", "link", "set", "lo", "up")
    ripplemap = foreign_root.install(package) / "ripplemap"
    os.chdir("/var/tmp")
    os.environ["HOME"] = "/run"
    foreign_root.inside("getent", "passwd", "ripplemap", "ripplemap-agent")
    print(*(unit.name for unit in sorted(foreign_root.ROOT.glob("[eu]*/**/system/ripplemap*.service"))))
    for encoding in ("utf-16", "cp1252"):
        Path("catalog.csv").write_text(CATALOG, encoding)
        print(encoding, run(ripplemap, "catalog", "show", "--format=csv", "catalog.csv").splitlines()[-1])
    sys.stdout.flush()
    subprocess.run([ripplemap, "doctor", "--seconds=2"], check=False)
    with subprocess.Popen([ripplemap, "up", "--catalog=catalog.csv"], stdout=sys.stderr) as cluster:
        try:
            retry(lambda: run(ripplemap, "budget", "café", "exempt"))  # which needs etcd
            print("The cluster took a command.")
        finally:
            cluster.terminate()
    if package.suffix == ".rpm":
        foreign_root.rpm("--erase", "ripplemap")
        assert not (foreign_root.ROOT / "opt/ripplemap").exists()
