"""The lab's runtimes, and the cells that each one plays.

A service gets requests for /MODE/WORK_US/ID, and calls B, C, F and G. Nothing waits for F or G.
"""

from dataclasses import dataclass


@dataclass(frozen=True)
class Cell:
    name: str
    mode: str
    work_ms: float
    rate: float
    b_ms: tuple[float, float] = (2, 6)  # the range of the latencies of all callees but C
    c_ms: tuple[float, float] = (2, 6)
    awaited: str = "BC"
    closes: bool = False  # each connection carries one request


WAITS = [
    Cell("light-0", "wait", 0, 25),
    Cell("busy-0", "wait", 0, 150, (10, 30), (10, 30)),
    Cell("quick-0", "wait", 0, 25, (0, 0), (0, 0)),
    Cell("fresh-0", "wait", 0, 25, closes=True),
]
WORK = [
    Cell("busy-5", "wait", 5, 50, (20, 60), (20, 60)),
    Cell("light-20", "wait", 20, 12),
    Cell("nap-20", "nap", 20, 25),
    Cell("parallel-5", "parallel", 5, 25, (2, 12), (2, 12)),
]
BESIDE = [Cell("beside-10", "beside", 10, 20)]
PAD = Cell("padded", "pad", 0, 25, awaited="B")
# As many requests at once as in busy-5, but their handlers seldom contend for an interpreter's lock.
NAPS = Cell("busy-nap-5", "nap", 5, 50, (20, 60), (20, 60))
TRUE = WAITS + WORK + BESIDE


def no_wait(modes: str) -> list[Cell]:
    """B's reply sets off 10 ms of work, during which something else lets the answer go."""
    return [Cell(f"false-{mode}", mode, 10, 25, (2.7, 3.3), (7.7, 8.3), "C") for mode in modes.split()]


# With no work, the reply and what lets the answer go share a turn of the loop.
SAME_TURN = [
    Cell("false-forget-0", "forget", 0, 100, (2.9, 3.1), (2.9, 3.1), "C"),
    Cell("false-timer-0", "timer", 0, 100, (7, 8.5), awaited="C"),
]


# The handler blocks on B with a timeout, and then sleeps until well after it.
SLACK = [
    Cell("false-optional", "optional", 0, 25, c_ms=(38, 42), awaited="C"),
    Cell("false-padded", "padded", 0, 25, awaited=""),
]
# The same, where a task closes the socket. Its thread mostly sleeps for an earlier request's task.
WATCHDOG = [
    Cell("false-job", "job", 0, 25, c_ms=(130, 170), awaited="C"),
    Cell("false-padded", "padded", 0, 25, awaited=""),
]


@dataclass(frozen=True)
class Runtime:
    commands: list[str]  # for a shell, in a copy of apps/
    cells: list[Cell]
    build: str = "true"
    reached_by: str = "http"  # or "tls", or "queue"


LEAN_JVM = "-XX:+UseSerialGC -XX:-UsePerfData"
DEFAULT_JVM = "-XX:+UseG1GC -XX:+PerfDisableSharedMem"  # with more threads of its own
JAVA = (
    f"java -Xmx256m {LEAN_JVM} -XX:TieredStopAtLevel=1 -Dhttp.maxConnections=100"
    " -Dsun.net.httpserver.nodelay=true -Djava.util.concurrent.ForkJoinPool.common.parallelism=4 Server"
)
JAVAC = "javac -J-XX:-UsePerfData -J-XX:TieredStopAtLevel=1 Server.java"
GO_BUILD = "GO111MODULE=off GOPATH=/usr/share/gocode CGO_ENABLED=0 go build server.go"
GUNICORN = "/usr/bin/gunicorn -k gthread --threads 32 --keep-alive 60 -b 127.0.0.1:8000 blocking"
UWSGI = "uwsgi --plugin python3 -s /run/app.sock -w blocking -p 12 --lazy-apps --enable-threads -L"
PHP = "php-fpm8.2 -y php-fpm.conf"
FRONT = "nginx -c /run/apps/front.conf"
TO_UWSGI = "echo 'include /etc/nginx/uwsgi_params; uwsgi_pass unix:/run/app.sock;' >/run/pass.conf"
TO_PHP = (
    "echo 'include /etc/nginx/fastcgi_params; fastcgi_param SCRIPT_FILENAME /run/apps/index.php;"
    " fastcgi_pass unix:/run/app.sock;' >/run/pass.conf"
)
VARNISH = "varnishd -F -j none -n /run/varnish -a 127.0.0.1:8000 -f /run/apps/varnish.vcl -s malloc,16m -t 0"
RUNTIMES = {
    "java-threads": Runtime(
        [f"{JAVA} threads"], [*TRUE, PAD, *no_wait("timer reuse combine single hidden any"), *WATCHDOG], JAVAC
    ),
    "java-default": Runtime([f"{JAVA.replace(LEAN_JVM, DEFAULT_JVM)} threads"], TRUE, JAVAC),
    "java-sync": Runtime([f"{JAVA} sync"], TRUE + no_wait("forget timer reuse combine single any"), JAVAC),
    "java-async": Runtime([f"{JAVA} async"], TRUE + no_wait("forget timer compute"), JAVAC),
    "node": Runtime(["node server.js"], TRUE + no_wait("forget timer commit compute") + SAME_TURN),
    "asyncio": Runtime(["/usr/bin/python3 loop.py"], TRUE + no_wait("forget timer commit") + SAME_TURN),
    "go-http": Runtime(["./server http"], TRUE + no_wait("forget timer compute"), GO_BUILD),
    "go-direct": Runtime(["./server direct"], TRUE + no_wait("forget timer") + SLACK, GO_BUILD),
    "grpc": Runtime(["./server grpc-server", "./server grpc-client"], TRUE, GO_BUILD),
    "gunicorn": Runtime([GUNICORN], [*TRUE, NAPS, *no_wait("forget timer")]),
    "gunicorn-tls": Runtime([f"env CALL_BY_TLS=1 {GUNICORN}"], WAITS),
    "gunicorn-grpc": Runtime(
        ["./server grpc-server", f"env CALL_BY_GRPC=1 {GUNICORN}"], WAITS + WORK, GO_BUILD
    ),
    "uwsgi": Runtime([UWSGI, FRONT], WAITS + WORK, TO_UWSGI),
    "php-fpm": Runtime([PHP, FRONT], WAITS + WORK, TO_PHP),
    "apache": Runtime([PHP, "apache2 -DFOREGROUND -f /run/apps/apache.conf"], WAITS + WORK),
    "puma": Runtime(["puma -q -e production -t 16:16 -b tcp://127.0.0.1:8000"], WAITS + WORK),
    "consumer": Runtime(["/usr/bin/python3 blocking.py"], [WAITS[0], *WORK[1:]], reached_by="queue"),
    "nginx": Runtime(["nginx -c /run/apps/nginx.conf"], WAITS),
    "nginx-tls": Runtime(["nginx -c /run/apps/nginx-tls.conf"], WAITS, reached_by="tls"),
    "haproxy": Runtime(["haproxy -f haproxy.cfg"], WAITS),
    "varnish": Runtime([VARNISH], WAITS),
    "timerfd": Runtime(["/usr/bin/python3 timerfd.py"], no_wait("timer")),
}
