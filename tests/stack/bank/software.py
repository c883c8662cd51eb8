"""The bank's software."""

import socket
from pathlib import Path

import bank
from bank import BANK
from estate import Estate
from network import Process
from sandbox import as_user, run

INSTALLED = BANK.installed
APPS, ETC = INSTALLED / "apps", INSTALLED / "etc"
SOCKETS = Path("/run/bank")
JARS = ["tomcat10-embed-core", "tomcat10-annotations-api", "HikariCP", "mariadb-java-client", "amqp-client"]
JARS += ["slf4j-api", "slf4j-nop"]
CLASS_PATH = ":".join([str(APPS), *(f"/usr/share/java/{jar}.jar" for jar in JARS)])
TRUST_STORE = INSTALLED / "trusted.p12"
TRUST_PASSWORD = "changeit"
# Seven JVMs share a few cores, where each would have its own machine.
JVM = ["java", "-Xmx256m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData"]
JVM += ["-cp", CLASS_PATH, f"-Djavax.net.ssl.trustStore={TRUST_STORE}"]
JVM += [f"-Djavax.net.ssl.trustStorePassword={TRUST_PASSWORD}"]
MARIADB_OPTIONS = f"--defaults-file={ETC}/mariadb.cnf"


def home_of(name: str, user: str) -> Path:
    run("install", "-d", "-o", user, INSTALLED / name)
    return INSTALLED / name


def command_of(host: str, name: str) -> list[object]:
    port = BANK.services[name]["port"]
    web_user = as_user("www-data")
    if name in bank.DATABASES:
        places = [f"--datadir={INSTALLED / name}", f"--socket={INSTALLED / name}/socket", f"--port={port}"]
        return [*as_user("nobody"), "mariadbd", MARIADB_OPTIONS, *places]
    if name in bank.JAVA:
        return [*web_user, *JVM, "Bank", name, port, home_of(f"{name}@{host}", "www-data")]
    if name in bank.PUMA:
        options = ["--environment=production", "--workers=2", "--threads=8:8", f"--bind=tcp://0.0.0.0:{port}"]
        return [*web_user, "puma", *options, APPS / f"{name}.ru"]
    if name in bank.PYTHON:
        return [*web_user, "/usr/bin/python3", "-B", APPS / f"{name}.py", port]
    if name == "broker":
        home = home_of(name, "rabbitmq")
        settings = {
            "NODENAME": "rabbit@localhost",
            "CONFIG_FILE": ETC / "rabbitmq.conf",
            "MNESIA_BASE": home,
            "LOG_BASE": home,
            "LOGS": "-",
            "SERVER_ADDITIONAL_ERL_ARGS": "+S 2:2 +sbwt none +sbwtdcpu none +sbwtdio none",
        }
        variables = [
            f"HOME={home}",
            "LANG=C.UTF-8",
            *(f"RABBITMQ_{key}={value}" for key, value in settings.items()),
        ]
        return [*as_user("rabbitmq"), "env", *variables, "/usr/lib/rabbitmq/bin/rabbitmq-server"]
    varnish = ["-F", "-a", f":{port}", "-T", "none", "-n", SOCKETS / name, "-p", "thread_pool_min=10"]
    commands: dict[str, list[object]] = {
        "edge": [
            "env",
            f"HOME={INSTALLED}",
            "caddy",
            "run",
            "--adapter=caddyfile",
            f"--config={ETC}/Caddyfile",
        ],
        "page-cache": ["varnishd", *varnish, "-f", ETC / "varnish.vcl"],
        "site": ["apache2", "-DFOREGROUND", "-f", ETC / "apache.conf"],
        "cms": ["php-fpm8.2", "--nodaemonize", "--fpm-config", ETC / "php-fpm.conf"],
        "portal": ["nginx", "-c", ETC / "nginx.conf"],
        "portal-app": [*web_user, "uwsgi-core", "--ini", ETC / "uwsgi.ini"],
        "cache": [*as_user("nobody"), "memcached", "--listen=0.0.0.0", f"--port={port}"],
        "directory": ["slapd", "-d", "0", "-h", f"ldap://0.0.0.0:{port}", "-f", ETC / "slapd.conf"],
    }
    return commands[name]


def create_databases() -> None:
    first, *others = (home_of(name, "nobody") for name in bank.DATABASES)
    run(*as_user("nobody"), "mariadb-install-db", MARIADB_OPTIONS, f"--datadir={first}", "--skip-test-db")
    for other in others:
        run("cp", "--archive", "--no-target-directory", first, other)


def create_directory() -> None:
    home_of("directory", "root")
    entries = ["dn: o=bank\nobjectClass: organization\no: bank\n"]
    entries += [f"dn: uid={number},o=bank\nobjectClass: account\nuid: {number}\n" for number in range(1000)]
    run("slapadd", "-q", "-f", ETC / "slapd.conf", stdin="\n".join(entries))


class Bank(Estate):
    description = BANK
    probe = "bank.probe"

    def _install(self) -> None:
        names = [f"127.0.0.1 localhost {socket.gethostname()}"]
        names += [f"{address} {host}.{BANK.domain}" for host, address in self.network.addresses.items()]
        Path("/etc/hosts").unlink(missing_ok=True)
        Path("/etc/hosts").write_text("\n".join([*names, self._hosts_file()]))
        run("install", "-d", "-o", "www-data", SOCKETS)
        run("javac", "-cp", CLASS_PATH, *APPS.glob("*.java"))
        trust = ["-keystore", TRUST_STORE, "-storepass", TRUST_PASSWORD]
        run("keytool", "-importcert", "-noprompt", "-file", BANK.certificate, *trust)
        run("chmod", "-R", "a+rX", INSTALLED)
        create_databases()
        create_directory()

    def _start(self, host: str, name: str) -> Process:
        return self.network.start(host, name, *command_of(host, name))
