"""Takes each CPU that this process may use away at random moments, as a busy hypervisor does. Needs root.

A process that spins would not do, since the kernel releases a held packet in a soft interrupt, ahead of any
process. So each stall is one test run of a BPF program, during which its CPU serves no soft interrupts.
The program is attached to nothing.
"""

import ctypes
import os
import random
import sysconfig
import tempfile
import threading
import time

from description import SOURCE
from sandbox import run

# They take 0.9% of each CPU, and stretch about 1 hold in 1,000 beyond 5 ms. On stalling virtual machines,
# that was 1.7.
STALLS_PER_S = 6
MEDIAN_MS = 1.0
SIGMA = 0.9
LONGEST_MS = 20
PACKET_BYTES = 64


class TestRun(ctypes.Structure):
    """The start of libbpf's bpf_test_run_opts."""

    _fields_ = [
        ("size", ctypes.c_size_t),
        ("data_in", ctypes.c_char_p),
        ("data_out", ctypes.c_void_p),
        ("data_size_in", ctypes.c_uint32),
    ]


def checked(result: int) -> int:
    if result < 0:
        raise OSError(-result, f"libbpf: {os.strerror(-result)}")
    return result


def load_program(libbpf: ctypes.CDLL) -> int:
    libbpf.bpf_object__open_file.restype = libbpf.bpf_object__next_program.restype = ctypes.c_void_p
    with tempfile.NamedTemporaryFile(suffix=".o") as file:
        headers = f"-I/usr/include/{sysconfig.get_config_var('MULTIARCH')}"
        run("clang", "-O2", "-g", "--target=bpf", headers, "-c", SOURCE / "stall.bpf.c", "-o", file.name)
        programs = ctypes.c_void_p(libbpf.bpf_object__open_file(file.name.encode(), None))
    checked(libbpf.bpf_object__load(programs))
    return checked(libbpf.bpf_program__fd(ctypes.c_void_p(libbpf.bpf_object__next_program(programs, None))))


class Stalls:
    """The same seed gives each CPU the same pauses and stalls."""

    def __init__(self, seed: int) -> None:
        self._libbpf = ctypes.CDLL("libbpf.so.1")
        self._program = load_program(self._libbpf)
        self._stopping = threading.Event()
        self._lengths_s: list[float] = []
        self._threads = [
            threading.Thread(target=self._stall, args=(cpu, random.Random(f"{seed} {number}")), daemon=True)
            for number, cpu in enumerate(sorted(os.sched_getaffinity(0)))
        ]
        for thread in self._threads:
            thread.start()

    def stop(self) -> dict[str, float]:
        """Returns how many stalls there were, and the CPU time that they were measured to take."""
        self._stopping.set()
        for thread in self._threads:
            thread.join()
        return {"count": len(self._lengths_s), "seconds": round(sum(self._lengths_s), 1)}

    def _stall(self, cpu: int, dice: random.Random) -> None:
        os.sched_setaffinity(0, {cpu})
        while not self._stopping.wait(dice.expovariate(STALLS_PER_S)):
            length_ms = min(MEDIAN_MS * dice.lognormvariate(0, SIGMA), LONGEST_MS)
            packet = bytes(ctypes.c_uint64(round(1e6 * length_ms))).ljust(PACKET_BYTES, b"\0")
            test = TestRun(ctypes.sizeof(TestRun), packet, None, len(packet))
            began = time.thread_time()
            checked(self._libbpf.bpf_prog_test_run_opts(self._program, ctypes.byref(test)))
            self._lengths_s.append(time.thread_time() - began)
