"""Installs the archive or the RPM in a root that has none of Debian's files.

The root has conda-forge's copy of Enterprise Linux 8's C library, which is too old for Debian's programs,
and conda-forge's bash and coreutils. It has no systemd, and a stand-in for useradd.
"""

from pathlib import Path

from sandbox import run

ROOT = Path("/run/foreign")
TOOLS = Path(__file__).resolve().parents[2] / "build/foreign-tools"
WRAPPERS = Path("/run/foreign-wrappers")
PACKAGES = ["sysroot_linux-64=2.28", "bash", "coreutils"]
USERADD = '#!/bin/sh\nfor name; do :; done\necho "$name:x:999:999::/:/bin/false" >>/etc/passwd\n'


def inside(*command: object) -> str:
    return run("chroot", ROOT, "/tools/bin/env", "PATH=/usr/bin:/usr/sbin:/tools/bin", *command)


def fetch() -> None:
    """Call it first, and outside the sandbox, which has no network."""
    run("micromamba", "create", "--quiet", "--yes", "--copy", "--prefix", TOOLS, "--override-channels",
        "--channel=conda-forge", *PACKAGES)


def make_root() -> None:
    run("cp", "-a", TOOLS / "x86_64-conda-linux-gnu/sysroot", ROOT)
    (ROOT / "tools").mkdir()
    run("cp", "-a", *(TOOLS / folder for folder in ("bin", "lib", "share")), ROOT / "tools")
    for tool in (ROOT / "tools/bin").iterdir():
        if not (ROOT / "usr/bin" / tool.name).exists():
            (ROOT / "usr/bin" / tool.name).symlink_to(f"/tools/bin/{tool.name}")
    (ROOT / "bin").symlink_to("usr/bin")
    (ROOT / "usr/bin/sh").symlink_to("bash")
    (ROOT / "etc/passwd").write_text("root:x:0:0::/:/bin/sh\n")
    (ROOT / "etc/group").write_text("root:x:0:\n")
    (ROOT / "usr/sbin/useradd").write_text(USERADD)
    (ROOT / "usr/sbin/useradd").chmod(0o755)
    for folder in ("opt", "run", "tmp"):
        (ROOT / folder).mkdir()
    for folder in ("dev", "proc", "sys", "var/tmp"):
        run("mount", "--mkdir", "--rbind", f"/{folder}", ROOT / folder)


def rpm(*arguments: object) -> str:
    """The root has no database of packages, in which a dependency could be found."""
    return run("rpm", "--root", ROOT, "--dbpath=/var/lib/rpm", "--nodeps", *arguments)


def install(package: Path) -> Path:
    """Returns a folder whose `ripplemap` runs the installed one. The two roots share /var/tmp."""
    make_root()
    if package.suffix == ".rpm":
        rpm("--install", package)
    else:
        run("tar", "-C", ROOT / "opt", "-xf", package)
        inside("/opt/ripplemap/install")
    WRAPPERS.mkdir()
    wrapper = WRAPPERS / "ripplemap"
    wrapper.write_text(f'#!/bin/sh\nexec unshare --root={ROOT} --wd="$PWD" /usr/bin/ripplemap "$@"\n')
    wrapper.chmod(0o755)
    return WRAPPERS
