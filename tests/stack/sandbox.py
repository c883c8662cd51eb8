"""A private world of processes, mounts, networks and cgroups, which takes everything with it when it ends."""

import os
import pwd
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

# Without --ipc, a killed PostgreSQL leaves shared memory on the machine, under keys that the next run uses.
UNSHARE = "unshare --net --mount --ipc --cgroup --pid --fork --kill-child --mount-proc".split()
# Inside the sandbox: the root of its own cgroups.
CGROUPS = Path("/run/cgroups")
START_TIMEOUT_S = 90
POLL_S = 0.2
Result = TypeVar("Result")


class CommandFailed(RuntimeError):
    def __init__(self, result: subprocess.CompletedProcess[str]) -> None:
        super().__init__(f"{' '.join(result.args)}: {result.stderr}{result.stdout}")
        self.code = result.returncode


def run(*command: object, stdin: str = "") -> str:
    result = subprocess.run(list(map(str, command)), input=stdin, capture_output=True, text=True, check=False)
    if result.returncode != 0:
        raise CommandFailed(result)
    return result.stdout


def retry(action: Callable[[], Result]) -> Result:
    """Repeats an action until it stops raising RuntimeError."""
    deadline = time.monotonic() + START_TIMEOUT_S
    while True:
        try:
            return action()
        except RuntimeError:
            if time.monotonic() > deadline:
                raise
            time.sleep(POLL_S)


def as_user(user: str) -> list[str]:
    return ["setpriv", f"--reuid={user}", f"--regid={pwd.getpwnam(user).pw_gid}", "--init-groups"]


def in_cgroup(cgroup: Path) -> list[str]:
    """The start of a command whose rest runs in this cgroup, which is made if it is missing."""
    return ["sh", "-c", 'mkdir -p "$0" && echo 0 >"$0/cgroup.procs" && exec "$@"', str(cgroup)]


def own_cgroup() -> Path:
    mount = run("findmnt", "--types=cgroup2", "--first-only", "--noheadings", "--output=TARGET").strip()
    return Path(mount + Path("/proc/self/cgroup").read_text().rpartition("0::")[2].strip())


def enter_sandbox() -> None:
    """Runs this program again as a sandbox's first process, and returns only there.

    From then on, all writes to the system's folders stay in the sandbox's memory.
    """
    if os.getpid() == 1:
        return make_system_private()
    cgroup = Path(tempfile.mkdtemp(prefix="ripplemap-lab-", dir=own_cgroup()))
    cgroup.chmod(0o755)
    dies_with_parent = ["setpriv", "--pdeathsig=KILL"]
    this_program = [sys.executable, "-B", *sys.argv]
    inner = subprocess.Popen([*dies_with_parent, *in_cgroup(cgroup), *UNSHARE, *this_program])
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, lambda *_: inner.kill())
    code = inner.wait()
    retry(lambda: run("find", cgroup, "-type", "d", "-delete"))
    sys.exit(code)


def make_system_private() -> None:
    for folder in ("/run", "/dev/shm"):
        run("mount", "-t", "tmpfs", "tmpfs", folder)
    run("mount", "--mkdir", "-t", "cgroup2", "cgroup2", CGROUPS)
    for folder in ("etc", "usr", "var"):
        upper, work = Path("/run/layers", folder), Path("/run/layers", f"{folder}.work")
        upper.mkdir(parents=True)
        work.mkdir()
        options = f"lowerdir=/{folder},upperdir={upper},workdir={work}"
        run("mount", "-t", "overlay", "-o", options, "overlay", f"/{folder}")
