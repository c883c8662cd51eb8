"""A short run of the lab: true waits are mostly released, and calls that nobody awaits are not."""

import sys
import tempfile
import unittest
from pathlib import Path

import lab
from lab import LINKED, RELEASED, Score
from progress import StallWatch  # from tests/stack, which lab has put on the path


def play(runtime: str, cells: str, seconds: int) -> dict[str, Score]:
    with tempfile.TemporaryDirectory() as out:
        options = ["--cells", cells, "--seconds", seconds]
        lab.run(sys.executable, "-B", lab.__file__, "record", out, runtime, *options)
        scores = [lab.score(truth) for truth in Path(out).glob("*.truth")]
    return {score.cell.name: score for score in scores}


class WitnessesTest(unittest.TestCase):
    def expect_share(self, share: float, least: float, what: object = "") -> None:
        """Stalls make timers due before answers, and the linker must then release less."""
        if share < least:
            self.stalls.blame_or_fail(f"a share of {least}, beyond {share:.2f} {what}")

    def check(
        self, runtime: str, least: dict[str, float], false: str = "", callees: str = "B C", seconds: int = 3
    ) -> dict[str, Score]:
        """`least` has the share of calls that each true cell must have released."""
        false_cells = [f"false-{mode}" for mode in false.split()]
        with StallWatch() as self.stalls:
            scores = play(runtime, f"^({'|'.join([*least, *false_cells])})$", seconds)
        for name, share in least.items():
            for callee in callees.split():
                self.expect_share(scores[name].share(callee, RELEASED), share, (name, callee))
        for name in false_cells:
            if scores[name].share("B", LINKED) <= 0.1:
                self.stalls.blame_or_fail(f"links that {name} would fool")
        for name, score in scores.items():
            # A wrong witness may come by chance. A rule that is fooled gives dozens.
            self.assertLessEqual(score.false_releases(), 2, name)
            if runtime != "consumer":
                self.assertLessEqual(score.misplaced, 2, name)
            elif score.misplaced > 4:
                # Until a consumer has idled for a while, a callee may be taken for its queue.
                self.stalls.expect_known_bug(f"{score.misplaced} calls of a consumer were misplaced")
        return scores

    def test_the_hooks_on_this_kernel(self) -> None:
        lab.run("unshare", "--net", "sh", "-c", f"ip link set lo up && {lab.FOLLOW} check")

    def test_python_threads(self) -> None:
        # A wait for the interpreter's lock is a timer of 5 ms. The slower the machine, the more busy-5 has.
        least = {"busy-nap-5": 0.6, "busy-5": 0.25, "nap-20": 0.4, "parallel-5": 0.05}
        scores = self.check("gunicorn", least, "timer", "B", seconds=5)
        # The service has a timer every 100 ms, which is due before half of these answers.
        for name, share in (least | {"busy-nap-5": 0.3, "busy-5": 0.15}).items():
            self.expect_share(scores[name].share("C", RELEASED), share, name)
        for name in ("busy-nap-5", "busy-5", "nap-20"):
            self.expect_share(min(map(scores[name].untimed_share, "BC")), 0.7, name)

    def test_java_with_a_client_whose_own_threads_read(self) -> None:
        self.check("java-sync", {"light-20": 0.1}, "timer single any")

    def test_java_with_timers_that_no_request_is_seen_to_set(self) -> None:
        self.check("java-threads", {}, "hidden job padded")

    def test_the_jvms_own_timers_are_passed_over(self) -> None:
        # Those alone would leave a third, beside the service's timer.
        scores = self.check("java-default", {"nap-20": 0.5}, callees="B")
        self.expect_share(min(map(scores["nap-20"].untimed_share, "BC")), 0.9)

    def test_go(self) -> None:
        self.check("go-http", {"light-0": 0.2}, "forget timer compute")

    def test_go_with_calls_in_the_handler(self) -> None:
        scores = self.check("go-direct", {"busy-5": 0.5}, "timer optional padded", callees="B")
        self.expect_share(scores["busy-5"].share("C", RELEASED), 0.3)
        self.expect_share(scores["busy-5"].untimed_share("C"), 0.5)

    def test_node(self) -> None:
        self.check("node", {"light-0": 0.2, "light-20": 0.05}, "timer commit compute")

    def test_a_loop_with_a_timerfd(self) -> None:
        self.check("timerfd", {}, "timer")

    def test_both_ends_of_a_unix_socket(self) -> None:
        # Each of the 16 workers may have a timer that was not seen, until its first request of these 108.
        self.check("php-fpm", {"light-20": 0.77}, callees="B C inner", seconds=9)

    def test_a_consumer(self) -> None:
        self.check("consumer", {"light-0": 0.4})


if __name__ == "__main__":
    unittest.main()
