"""Loads the agent's BPF programs on Debian 12's Linux 6.1, whose verifier refuses much that newer ones take.

The machine is emulated, and has no disk or network. Usage: load_test.py LOAD_PROGRAMS
"""

import re
import shutil
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

# The installer's kernel is the stock one, in a package that leaves /boot alone.
KERNEL = "/usr/lib/debian-installer/images/12/amd64/text/debian-installer/amd64/linux"
MACHINE = "qemu-system-x86_64 -accel tcg -cpu Nehalem -m 2048 -nodefaults -display none -serial stdio"
# The linker takes what is 0.3 ms apart for unrelated, and emulation is far slower than any real machine. So
# the clock counts instructions, a nanosecond each, whatever else the host is doing.
CLOCK = ["-icount", "shift=0,sleep=off"]
# The kernel panics when its first process ends, which ends the machine.
BOOT = ["-no-reboot", "-kernel", KERNEL]
OPTIONS = "console=ttyS0 quiet panic=-1 no_timer_check"


def pack_as_first_process(program: str, folder: Path) -> Path:
    root = folder / "root"
    for name in ("proc", "sys"):
        (root / name).mkdir(parents=True)
    subprocess.run(["objcopy", "--strip-all", program, root / "init"], check=True)
    for library in re.findall(r"(/\S+) \(0x", subprocess.check_output(["ldd", program], text=True)):
        copy = root / library.lstrip("/")
        copy.parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(library, copy)
    archive = folder / "initrd"
    names = "\n".join(str(path.relative_to(root)) for path in sorted(root.rglob("*")))
    pack = ["cpio", "--quiet", "-o", "-H", "newc", "-O", str(archive)]
    subprocess.run(pack, input=names, text=True, cwd=root, check=True)
    return archive


class OldKernelTest(unittest.TestCase):
    def expect(self, words: str, options: str = "") -> None:
        with tempfile.TemporaryDirectory() as folder:
            archive = pack_as_first_process(sys.argv[1], Path(folder))
            kernel = [*BOOT, "-append", f"{OPTIONS} {options}", "-initrd", str(archive)]
            command = [*MACHINE.split(), *CLOCK, *kernel]
            console = subprocess.check_output(command, stdin=subprocess.DEVNULL, errors="replace")
        self.assertTrue(words in console, console.partition("Kernel panic")[0][-8000:])

    def test_the_programs_load_with_every_sensor(self) -> None:
        self.expect("All programs loaded.")

    def test_the_error_names_a_lockdown(self) -> None:
        self.expect("the agent needs lockdown=integrity or none", "lockdown=confidentiality")


if __name__ == "__main__":
    unittest.main(argv=sys.argv[:1])
