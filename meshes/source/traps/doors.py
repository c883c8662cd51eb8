"""Doors: a's mark leaves a's host towards b, though a doesn't call b."""

from builder import REPLY, Scene, call, work


def neighbour(s: Scene) -> None:
    """a calls b: its neighbour does."""
    s.client(call("a"))
    s.service("a", "1", call("n"))
    s.service("n", "1", call("b"))
    s.service("b", "2")


def bounce(s: Scene) -> None:
    """a calls b, or x calls y: the chain bounces between two hosts."""
    s.client(call("a"))
    s.service("a", "1", call("x"))
    s.service("x", "2", call("n"))
    s.service("n", "1", call("b"))
    s.service("b", "2", call("m"))
    s.service("m", "1", call("y"))
    s.service("y", "2")


def pooled_neighbour(s: Scene) -> None:
    """a calls b: a neighbour does, which a enters over an open connection."""
    s.client(call("a"))
    s.service("a", "1", call("n", reuse=1))
    s.service("n", "1", call("b"))
    s.service("b", "2")


def pooled_bounce(s: Scene) -> None:
    """a calls b: the mark leaves and returns over open connections."""
    s.client(call("a"))
    s.service("a", "1", call("x", reuse=1))
    s.service("x", "2", call("n", reuse=1))
    s.service("n", "1", call("b"))
    s.service("b", "2")


def half_pooled(s: Scene) -> None:
    """a calls b: half of its calls to the neighbour that does leave no record."""
    s.client(call("a"))
    s.service("a", "1", call("n", reuse=0.5))
    s.service("n", "1", call("b"))
    s.service("b", "2")


def pooled_endpoint(s: Scene) -> None:
    """a calls b: the neighbour's own marks never get to b, as only its pooled endpoint calls b."""
    s.client(call("a"))
    s.client(call("n/plain"))
    s.service("a", "1", call("n/inner", reuse=1))
    s.service("n", "1", endpoints={"plain": [], "inner": [call("b")]})
    s.service("b", "2")


def rare_endpoint(s: Scene) -> None:
    """a calls b: nearly all requests to the neighbour lead nowhere, but a's do."""
    s.client(call("a"), rate=5)
    s.client(call("n/plain"), rate=300)
    s.service("a", "1", call("n/inner"))
    s.service("n", "1", endpoints={"plain": [], "inner": [call("b")]})
    s.service("b", "2")


def site_endpoint(s: Scene) -> None:
    """a calls b: the neighbour's busy instance in another site never connects to b."""
    s.host("3", site="west")
    s.client(call("a"))
    s.client(call("n/plain"), on="3", rate=100)
    s.service("a", "1", call("n/inner"))
    s.service("n", "13", endpoints={"plain": [], "inner": [call("b")]})
    s.service("b", "2")


def quiet_neighbour(s: Scene) -> None:
    """a calls b: the neighbour that does is too quiet to be marked."""
    s.client(call("a"))
    s.service("a", "1", call("n", probability=0.015))
    s.service("n", "1", call("b", count=4))
    s.service("b", "2")


def caller(s: Scene) -> None:
    """a calls or reaches b: a's caller is on its host, and calls b next."""
    s.client(call("p"))
    s.service("p", "1", call("a"), call("b"))
    s.service("a", "1", work(1))
    s.service("b", "2")


def ancestor(s: Scene) -> None:
    """a calls or reaches b: its caller's caller is on its host, and is reached over an open connection."""
    s.client(call("p"))
    s.service("p", "1", call("x", reuse=1), call("b"))
    s.service("x", "2", call("a"))
    s.service("a", "1")
    s.service("b", "2")


def cron_caller(s: Scene) -> None:
    """a calls b: a cron job on its host calls one and then the other."""
    s.client(call("a"), call("b"), on="1", arrivals="periodic")
    s.service("a", "1")
    s.service("b", "2")


def contention(s: Scene) -> None:
    """a reaches or precedes b: it only shares the one worker of q with b's callers."""
    s.client(call("a"), rate=60)
    s.client(call("p"), rate=60)
    s.service("a", "1", call("q"))
    s.service("p", "1", call("q"), call("b"))
    s.service("q", "2", work(5, 0.1), workers=1)
    s.service("b", "2")


def shared_worker(s: Scene) -> None:
    """a reaches b: a's requests and b's callers queue for one worker, at different endpoints."""
    s.client(call("a"), rate=60)
    s.client(call("g/on"), rate=60)
    s.service("a", "1", call("g/idle"))
    s.service("g", "1", endpoints={"idle": [work(8, 0.1)], "on": [call("b")]}, workers=1)
    s.service("b", "2")


def busy_worker(s: Scene) -> None:
    """a precedes or reaches b: a's reply frees the only worker, whose next request calls b."""
    s.client(call("g/first"), rate=60)
    s.client(call("g/second"), rate=60)
    s.service("g", "1", endpoints={"first": [call("a")], "second": [call("b")]}, workers=1)
    s.service("a", "2", work(8, 0.1))
    s.service("b", "2")


def background_worker(s: Scene) -> None:
    """a precedes b: after its reply g holds its only worker for a, and the next request calls b."""
    s.client(call("g/first"), call("g/second"))
    s.service("g", "1", endpoints={"first": [REPLY, call("a")], "second": [call("b")]}, workers=1)
    s.service("a", "2", work(3))
    s.service("b", "2")
