"""Runs an estate's software where its description places it."""

import json
import os
import shutil
import signal
import sys
from abc import ABC, abstractmethod
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

from deployment import MACHINES
from description import SOURCE, USERS_HOST, Description, Pair
from network import Network, Process
from sandbox import retry, run

# Goes before the name of a module of this folder, and its arguments.
RUN_MODULE = ["env", f"PYTHONPATH={SOURCE}", sys.executable, "-B", "-m"]


def make_network(description: Description, logs: Path) -> Network:
    hosts = [host["name"] for host in description.mesh["hosts"]]
    return Network(hosts + MACHINES, logs, description.plain_hosts)


class Estate(ABC):
    """Installs and starts every service, and returns once all of them work."""

    description: Description
    probe: str  # the module that prints which services fail

    def __init__(self, network: Network) -> None:
        self.network = network
        self._processes: dict[str, list[Process]] = {}
        self._copy_files()
        self._install()
        for tier in self.description.tiers.values():
            for name in tier:
                self.start(name)
            for name in set(tier) - set(self.description.programs):
                self._await_port(name)
        self.await_health()

    def start(self, name: str) -> None:
        self._processes[name] = [self._start(host, name) for host in self.description.services[name]["hosts"]]

    def kill(self, name: str) -> None:
        send(signal.SIGKILL, self._stop(name))
        for process in self._processes[name]:
            process.wait()

    @contextmanager
    def frozen(self, name: str) -> Iterator[list[int]]:
        stopped = self._stop(name)
        yield stopped
        send(signal.SIGCONT, reversed(stopped))

    def restart_the_dead(self) -> None:
        """As an init system would. Some programs end when a server of theirs does."""
        for name, processes in self._processes.items():
            for number, host in enumerate(self.description.services[name]["hosts"]):
                if processes[number].poll() is not None:
                    processes[number] = self._start(host, name)
            if name not in self.description.programs:
                self._await_port(name)

    def start_users(self, load: float) -> Process:
        """They log each request under the name "users"."""
        entry = self.network.addresses[self.description.services[self.description.entry]["hosts"][0]]
        site = [self.description.file, self.description.domain, self.description.certificate]
        return self.network.start(USERS_HOST, "users", *RUN_MODULE, "users", *site, entry, load)

    def failing(self) -> dict[str, str]:
        """The services that fail a request of their own now, each with its error."""
        return dict(json.loads(self.network.run(USERS_HOST, *RUN_MODULE, self.probe)))

    def await_health(self) -> None:
        def require_health() -> None:
            if failing := self.failing():
                raise RuntimeError(f"these services fail: {failing}")

        retry(require_health)

    def freeze_in_turn(self, services: Iterable[str]) -> set[Pair]:
        """Returns the pairs whose first service fails a request while the second is frozen.

        Stop the users first. Their waiting requests would use up the workers of services that need nothing of
        the frozen one.
        """
        suffering = set()
        for service in services:
            with self.frozen(service):
                failed = {(other, service) for other in self.failing() if other != service}
                # A starved machine times out for a moment. What the freeze has caused goes on.
                if failed - self.description.waiting.keys():
                    failed &= {(other, service) for other in self.failing()}
            suffering |= failed
            self.await_health()
        return suffering

    @abstractmethod
    def _install(self) -> None:
        """Does all that must be done between copying the files and starting the first service."""

    @abstractmethod
    def _start(self, host: str, name: str) -> Process:
        """Starts one instance."""

    def _hosts_file(self) -> str:
        return "".join(
            f"{self.network.addresses[host]} {name}.{self.description.domain}\n"
            for name, service in self.description.services.items()
            for host in service["hosts"]
        )

    def _copy_files(self) -> None:
        """Copies the folders beside the mesh file, and makes the certificate that every server has."""
        description, domain = self.description, self.description.domain
        for folder in ("apps", "etc"):
            shutil.copytree(description.file.parent / folder, description.installed / folder)
        new_key = ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:prime256v1", "-nodes"]
        files = ["-keyout", description.key, "-out", description.certificate]
        names = ["-subj", f"/CN={domain}", "-addext", f"subjectAltName=DNS:{domain},DNS:*.{domain}"]
        run("openssl", "req", "-x509", *new_key, *names, *files)
        run("chmod", "-R", "a+rX", description.installed)

    def _stop(self, name: str) -> list[int]:
        """Returns all of its processes, each after its parent."""
        stopped: list[int] = []
        generation = [process.pid for process in self._processes[name]]
        while generation:
            send(signal.SIGSTOP, generation)
            stopped += generation
            pairs = [line.split() for line in run("ps", "-e", "-o", "ppid=,pid=").splitlines()]
            generation = [int(child) for parent, child in pairs if int(parent) in generation]
        return stopped

    def _await_port(self, name: str) -> None:
        service = self.description.services[name]
        for host, process in zip(service["hosts"], self._processes[name]):
            try:
                retry(partial(self.network.connect, USERS_HOST, host, service["port"]))
            except RuntimeError as error:
                log = self.network.log_of(host, name).read_text()
                error.add_note(f"{name}'s exit status: {process.poll()}\n{log}")
                raise


def send(number: signal.Signals, pids: Iterable[int]) -> None:
    for pid in pids:
        with suppress(ProcessLookupError):  # a worker may have ended since it was listed
            os.kill(pid, number)
