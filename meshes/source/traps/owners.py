"""Shared processes, background calls, multiplexing, health checks, and calls that are not waited for."""

from builder import REPLY, Scene, call, to, together, work


def shared_process(s: Scene) -> None:
    """a calls b: the service that it calls in its own process does."""
    s.client(call("a", reuse=1))
    s.service("a", "1", call("n", reuse=1))
    s.service("n", "1", call("b", reuse=1), process="a")
    s.service("b", "2")


def shared_on_one_host(s: Scene) -> None:
    """a calls b: a has a process to itself on one host, and on the other shares it with b's caller."""
    s.client(call("a"), call("n"))
    s.service("a", "12", call("c", reuse=1))
    s.service("n", "1", call("b", reuse=1), process="a")
    s.service("b", "3")
    s.service("c", "3")


def timer_in_shared_process(s: Scene) -> None:
    """a or n calls b: a timer in their process calls a, and then b."""
    s.client(call("a"), call("b", reuse=1), on="1", process="a")
    s.client(call("n"))
    s.service("a", "1")
    s.service("n", "1", process="a")
    s.service("b", "2")


def housemate_waits(s: Scene) -> None:
    """a waits for b: both services of its process call b, but only the other waits."""
    s.client(together(to("a"), to("n")))
    s.service("a", "1", call("b", wait=False, reuse=1), work(1))
    s.service("n", "1", call("b", reuse=1), process="a")
    s.service("b", "2")


def timer_calls_itself(s: Scene) -> None:
    """a waits for b: a timer in its process calls b and then a, so b's replies move a's answers."""
    s.client(call("a"))
    s.client(call("b", reuse=1), call("a", reuse=1), on="1", process="a")
    s.service("a", "1", work(3), workers=1)
    s.service("b", "2")


def timer_reaches(s: Scene) -> None:
    """a reaches c: only a timer in its process does, over the one connection that a's requests use too."""
    s.client(call("a"), rate=300)
    s.client(call("g/on", reuse=1), on="1", process="a", rate=300)
    s.service("a", "1", call("g/idle", reuse=1))
    s.service("g", "2", endpoints={"idle": [], "on": [call("c", reuse=1)]}, multiplex=True)
    s.service("c", "3")


def unwaited_in_queue(s: Scene) -> None:
    """a waits for b: it doesn't, but b's second call takes the worker that a's other callee needs."""
    s.client(call("a"))
    s.service("a", "1", call("b", wait=False, count=2, reuse=1), work(4, 0.1), call("q", reuse=1))
    s.service("b", "2", call("q", reuse=1))
    s.service("q", "3", work(2, 0.1), workers=1)


def unwaited_beside_waited(s: Scene) -> None:
    """a waits for b: b answers just before c, which a does wait for."""
    s.client(call("a"))
    s.service("a", "1", together(to("b", wait=False, reuse=1), to("c", reuse=1)))
    s.service("b", "2", work(1, 0))
    s.service("c", "2", work(1.1, 0))


def unwaited_called_back(s: Scene) -> None:
    """a waits for b: each reply from b sets off a repeat, which calls a back."""
    s.client(call("a/out"))
    s.service("a", "1", endpoints={"out": [call("b", wait=False, count=2, reuse=1)], "back": []})
    s.service("b", "2", call("a/back", reuse=1))


def multiplexed_gateway(s: Scene) -> None:
    """a reaches c: its requests and p's go on over one connection, where p's wait behind a's held ones."""
    s.client(call("a"), rate=200)
    s.client(call("p"), rate=200)
    s.service("a", "1", call("g/left", reuse=1))
    s.service("p", "1", call("g/right", reuse=1))
    routes = {side: [call(f"x/{side}", reuse=1)] for side in ("left", "right")}
    s.service("g", "2", endpoints=routes)
    s.service("x", "3", endpoints={"left": [], "right": [call("c", reuse=1)]}, multiplex=True)
    s.service("c", "4")


def handshake_not_waited(s: Scene) -> None:
    """a waits for b, or b precedes c: a held handshake turn moves a's next message, and nothing else."""
    s.client(call("a"))
    s.service("a", "1", call("b", wait=False), work(1, 0), call("c"), REPLY)
    s.service("b", "2", handshake_turns=2)
    s.service("c", "2", handshake_turns=1)


def health_checked_proxy(s: Scene) -> None:
    """a calls b: its pooled proxy does, whose only new connections are health checks."""
    s.client(call("a"))
    s.client(call("proxy/health"), on="1", arrivals="periodic", rate=1)
    s.service("a", "1", call("proxy", reuse=1), work(0.5))
    s.service("proxy", "1", endpoints={"main": [call("b")], "health": []})
    s.service("b", "2", work(1))
    s.client(call("web"), rate=120)
    s.client(call("cache/health"), on="345", rate=4)
    s.service("web", "345", call("cache", reuse=1))
    s.service("cache", "678", endpoints={"main": [work(200)], "health": []})


def proxy_for_each_site(s: Scene) -> None:
    """a calls b: both of its hosts do, each through a pooled proxy with a name of its own."""
    s.host("2", site="west")
    s.host("4", site="west")
    s.client(call("a/east"))
    s.client(call("a/west"), on="4")
    s.service("a", "12", endpoints={site: [call(site, reuse=1), work(0.5)] for site in ("east", "west")})
    s.service("east", "1", call("b"))
    s.service("west", "2", call("b"))
    s.service("b", "34", work(1))
