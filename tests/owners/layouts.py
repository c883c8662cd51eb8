"""Programs for the owner tests. `layouts.py NAME [ARGUMENT...]` runs the function of that name.

Each program calls a port of its own on the other host, so the port tells who really made a call.
"""
import contextlib
import ctypes
import os
import select
import socket
import struct
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path

OTHER_HOST = "10.9.0.1"
PR_SET_CHILD_SUBREAPER = 36


def call(port: int | str, address: str = OTHER_HOST) -> None:
    with socket.create_connection((address, int(port))) as connection:
        connection.sendall(b"ping")
        connection.recv(16)


def repeat(action: Callable[[], object]) -> None:
    while True:
        with contextlib.suppress(OSError):
            action()
        time.sleep(0.05)


def keep_calling(port: int | str, address: str = OTHER_HOST) -> None:
    repeat(lambda: call(port, address))


def listen(port: int | str, address: str = "") -> socket.socket:
    return socket.create_server((address, int(port)))


def answer(listener: socket.socket) -> None:
    def talk(connection: socket.socket) -> None:
        with connection:
            while connection.recv(16):
                connection.sendall(b"ok")

    while True:
        thread(talk, listener.accept()[0])


def thread(action: Callable[..., object], *arguments: object) -> None:
    threading.Thread(target=action, args=arguments).start()


def fork(action: Callable[[], object]) -> None:
    if os.fork() == 0:
        action()
        os._exit(0)


def command(*arguments: object) -> list[str]:
    return [sys.executable, __file__, *map(str, arguments)]


def shell_call(port: int | str) -> list[str]:
    return ["bash", "-c", f"echo ping >/dev/tcp/{OTHER_HOST}/{port}"]


def echo(*ports: str) -> None:
    for port in ports:
        thread(answer, listen(port))


def service(port: str, callee: str, address: str = "", callee_address: str = OTHER_HOST) -> None:
    thread(answer, listen(port, address))
    thread(keep_calling, callee, callee_address)


def in_cgroup(folder: str, *arguments: str) -> None:
    (Path(folder) / "cgroup.procs").write_text("0")
    os.execv(sys.executable, command(*arguments))


def ztunnel(*pods: str) -> None:
    """Opens sockets in other pods' networks, as Istio's ambient mode does. The pods call port 7001 and on."""
    def serve(pod: str, callee: int) -> None:
        with Path("/run/netns", pod).open() as network:
            assert ctypes.CDLL(None).setns(network.fileno(), 0) == 0
        service("15008", str(callee))

    for callee, pod in enumerate(pods, 7001):
        thread(serve, pod, callee)


def pause() -> None:
    threading.Event().wait()


def named(hostname: str, *arguments: str) -> None:
    socket.sethostname(hostname)
    os.execv(sys.executable, command(*arguments))


def called(name: str, *arguments: str) -> None:
    """Runs under another file name."""
    link = Path("/run", name)
    link.symlink_to(sys.executable)
    os.execv(link, [str(link), __file__, *arguments])


def prefork(port: str, callee: str, closing_callee: str) -> None:
    """One worker keeps the listener, as nginx's do. One closes it and detaches, as PostgreSQL's do."""
    listener = listen(port)

    def detached() -> None:
        listener.close()
        os.setsid()
        keep_calling(closing_callee)

    fork(lambda: keep_calling(callee))
    fork(detached)
    answer(listener)


def forking(port: str, callee: str) -> None:
    thread(answer, listen(port))
    repeat(lambda: subprocess.run(["sh", "-c", '"$@"; true', "sh", *shell_call(callee)]))


def login(port: str, callee: str) -> None:
    thread(answer, listen(port))
    repeat(lambda: subprocess.run(shell_call(callee), start_new_session=True))


def with_worker(port: str, callee: str) -> None:
    thread(answer, listen(port))
    subprocess.run(command("keep_calling", callee))


def exec_after_job(port: str, callee: str, job_callee: str) -> None:
    """As `job & exec server` in a shell script."""
    fork(lambda: keep_calling(job_callee))
    os.execv(sys.executable, command("service", port, callee))


def supervisor(port: str, callee: str, child_port: str, child_callee: str, job_callee: str) -> None:
    listener = listen(port)
    subprocess.Popen(command("service", child_port, child_callee))
    thread(answer, listener)
    thread(keep_calling, callee)
    repeat(lambda: subprocess.run(shell_call(job_callee), pass_fds=[listener.fileno()]))


def activator(*ports_and_callees: str) -> None:
    """Opens every listener, and gives one to each service."""
    listeners = [listen(port) for port in ports_and_callees[::2]]
    for listener, callee in zip(listeners, ports_and_callees[1::2]):
        subprocess.Popen(command("activated", listener.fileno(), callee), pass_fds=[listener.fileno()])
    os.wait()


def activated(descriptor: str, callee: str) -> None:
    thread(answer, socket.socket(fileno=int(descriptor)))
    keep_calling(callee)


def launcher(port: str, job_callee: str) -> None:
    """As supervisord with an fcgi-program and a job."""
    listener = listen(port)
    subprocess.Popen(command("take_over", listener.fileno()), pass_fds=[listener.fileno()])
    time.sleep(1)
    repeat(lambda: subprocess.run(shell_call(job_callee)))


def take_over(descriptor: str) -> None:
    answer(socket.socket(fileno=int(descriptor)))


def leak_to_daemon(port: str, callee: str) -> None:
    listener = listen(port)
    loop = f"while sleep 0.05; do echo ping >/dev/tcp/{OTHER_HOST}/{callee}; done &"
    subprocess.run(["bash", "-c", loop], pass_fds=[listener.fileno()])
    answer(listener)


def two_ports(port: str, second_port: str, callee: str) -> None:
    with listen(port), listen(second_port):
        keep_calling(callee)


def pooled(port: str, callee: str, address: str = OTHER_HOST) -> None:
    thread(answer, listen(port))
    with socket.create_connection((address, int(callee))) as connection:
        repeat(lambda: (connection.send(b"ping"), connection.recv(16)))


def idle_pool(port: str, callee: str) -> None:
    with socket.create_connection((OTHER_HOST, int(callee))):
        answer(listen(port))


def idle_worker(port: str, callee: str, closing_callee: str) -> None:
    """Only a worker that gets no request has connections, and one of them is half closed."""

    def work() -> None:
        with socket.create_connection((OTHER_HOST, int(callee))):
            with socket.create_connection((OTHER_HOST, int(closing_callee))) as closing:
                closing.shutdown(socket.SHUT_WR)
                pause()

    with listen(port):
        fork(work)
        pause()


def publisher(port: str) -> None:
    connection = listen(port).accept()[0]
    while True:
        connection.sendall(b"news")
        time.sleep(0.3)


def subscriber(port: str, callee: str, address: str) -> None:
    thread(answer, listen(port))
    with socket.create_connection((address, int(callee))) as connection:
        while connection.recv(16):
            pass


def adopter(port: str, callee: str) -> None:
    """As a container's first process after `worker --detach; exec server`."""
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1)
    subprocess.run(command("detach", callee))
    os.execv(sys.executable, command("echo", port))


def detach(callee: str) -> None:
    def work() -> None:
        time.sleep(1)
        keep_calling(callee)

    fork(work)


def corked(port: str, callee: str) -> None:
    """A timer sends its requests, while another service has the CPU."""
    os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])
    if os.fork() == 0:
        with listen(port):
            while True:
                pass
    with socket.create_connection((OTHER_HOST, int(callee))) as connection:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
        repeat(lambda: (connection.send(b"ping"), select.select([], [], [], 0.25)))


def ask_times(count: str, port: str, address: str) -> None:
    ask_in_lengths(port, address, *["16"] * int(count))


def ask_in_lengths(port: str, address: str, *lengths: str) -> None:
    with socket.create_connection((address, int(port))) as connection:
        for length in lengths:
            time.sleep(0.002)
            connection.sendall((b"ping" * 4)[:int(length)])
            assert connection.recv(16) == b"ok"


def call_from_one_port(count: str, port: str, address: str) -> None:
    for _ in range(int(count)):
        with socket.create_connection((address, int(port)), source_address=("", 20000)) as connection:
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            connection.sendall(b"ping")
            connection.recv(16)


def noise() -> None:
    """Broadcasts, multicasts, fragments, and packets for ports and hosts that don't exist."""
    sender = socket.socket(type=socket.SOCK_DGRAM)
    sender.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
    sender.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, b"wire")
    for _ in range(300):
        for address in ("10.9.0.1", "10.9.0.2", "10.9.0.255", "224.0.0.1"):
            sender.sendto(bytes(4000), (address, 9))
        for address in ("10.9.0.1", "10.9.0.2", "fd09::2", "127.0.0.1"):
            with contextlib.suppress(OSError):
                call(9, address)


def upload(port: str, address: str) -> None:
    with socket.create_connection((address, int(port))) as connection:
        connection.sendall(bytes(1 << 27))


def discard(port: str) -> None:
    connection = listen(port).accept()[0]
    while connection.recv(1 << 20):
        pass


def udp_socket(port: int | str) -> socket.socket:
    bound = socket.socket(type=socket.SOCK_DGRAM)
    bound.bind(("", int(port)))
    bound.settimeout(0.5)
    return bound


def ask_udp(port: str, address: str, from_port: int | str = 0) -> None:
    with udp_socket(from_port) as client:
        client.sendto(b"ping", (address, int(port)))
        client.recv(16)


def keep_asking_udp(port: str, address: str, from_port: str = "0") -> None:
    repeat(lambda: ask_udp(port, address, from_port))


def send_udp(port: str, address: str) -> None:
    with udp_socket(20000) as client:
        client.sendto(b"ping", (address, int(port)))


def accept_once(port: str, ending: str) -> None:
    with listen(port) as listener:
        connection = listener.accept()[0]
    if ending == "server_shuts_down":
        connection.shutdown(socket.SHUT_WR)
    if ending == "server_closes":
        connection.close()
    time.sleep(3600)


def connect_once(port: str, address: str, ending: str) -> None:
    with socket.create_connection((address, int(port))) as connection:
        if ending == "client_shuts_down":
            connection.shutdown(socket.SHUT_WR)
        time.sleep(3600)


def share_port(port: str) -> None:
    answer(socket.create_server(("", int(port)), reuse_port=True))


def socket_pair() -> tuple[socket.socket, socket.socket]:
    with listen(0, "127.0.0.1") as listener:
        return socket.create_connection(listener.getsockname()), listener.accept()[0]


def wakes_itself(callee: str) -> None:
    """Keeps one pair, and makes a brief one for each call."""
    kept = socket_pair()

    def work() -> None:
        for writer, reader in kept, socket_pair():
            writer.send(b"x")
            reader.recv(1)
        call(callee)

    repeat(work)


def holds_pair() -> None:
    writer, reader = socket_pair()
    with writer, reader:
        time.sleep(3600)


def sidecar(port: str) -> None:
    """Passes each connection on to the socket that its client dialed, with the mark 7."""
    original_destination = 80
    listener = listen(port)
    while True:
        with listener.accept()[0] as client, socket.socket() as server:
            dialed = client.getsockopt(socket.SOL_IP, original_destination, 16)
            server.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, 7)
            server.connect((socket.inet_ntoa(dialed[4:8]), int.from_bytes(dialed[2:4], "big")))
            while request := client.recv(16):
                server.sendall(request)
                client.sendall(server.recv(16))


def hold_port(port: str) -> None:
    """As docker-proxy does, while NAT takes the port's traffic away."""
    with listen(port), udp_socket(port):
        time.sleep(3600)


def udp_echo(port: str) -> None:
    server = udp_socket(port)
    repeat(lambda: server.sendto(*server.recvfrom(16)))


def slow_resolver(port: str, callee: str, calling_port: str) -> None:
    """Waits for an answer on a port that it chose."""
    thread(udp_echo, port)
    time.sleep(1)
    with udp_socket(calling_port):
        keep_calling(callee)


def resolver(port: str, callee: str) -> None:
    """Like dnsmasq, it binds a new port for each call."""
    thread(udp_echo, port)
    ports = iter(range(20000, 30000))
    repeat(lambda: ask_udp(callee, OTHER_HOST, next(ports)))


if __name__ == "__main__":
    globals()[sys.argv[1]](*sys.argv[2:])
