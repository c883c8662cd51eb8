"""When a test may lay a lack of proofs to stalls, and how the scripts name the tests that didn't pass."""

import subprocess
import tempfile
import unittest
from datetime import UTC, datetime
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
FREE = "msg=marking hold_us=2750 shortened=false"
SHORT = "msg=marking hold_us=1500 shortened=true"
RESTING = 'msg="not marking" why="resting, since a stall stretched a hold beyond its limit"'
REFUSED = 'msg="not marking" why="its timers run too late to keep a hold under 5 ms"'
NO_PLAN = 'msg="not marking" why="it has no fresh plan"'
MISSING = "--missing=a call"


def judge(changes: dict[int, str], *options: str, stalls: str = "150") -> tuple[int, str]:
    """The wait is from second 100 to 400. One host has the changes, and another is always free."""
    with tempfile.TemporaryDirectory() as folder:
        for host, its in (("app", changes), ("db", {0: FREE})):
            stamps = (datetime.fromtimestamp(at, UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ") for at in its)
            lines = (f"time={at} level=info node={host} {said}\n" for at, said in zip(stamps, its.values()))
            Path(folder, f"{host}.log").write_text("".join(lines))
        Path(folder, "stalls").write_text(stalls)
        options += (f"--witness={folder}/stalls",)
        command = [str(ROOT / "tools/time_to_hold.py"), folder, "--seconds=300", "--until=400", *options]
        result = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False)
    return result.returncode, result.stdout


class TimeToHoldTest(unittest.TestCase):
    def test_stalls_excuse_only_if_they_took_over_a_tenth_of_the_wait(self) -> None:
        for state, seconds in ((RESTING, 30), (REFUSED, 30), (SHORT, 60)):
            self.assertEqual(judge({0: FREE, 200: state, 200 + seconds: FREE}, MISSING)[0], 1)
            code, said = judge({0: FREE, 200: state, 202 + seconds: FREE}, MISSING)
            self.assertEqual(code, 0)
            self.assertRegex(said, r"not judged: .* took 3\d s from app; .* 1 stalls\. Missing: a call")

    def test_no_other_reason_excuses(self) -> None:
        code, said = judge({0: NO_PLAN}, MISSING)
        self.assertEqual(code, 1)
        self.assertIn("app: 300 s it has no fresh plan", said)
        self.assertEqual(judge({}, MISSING)[0], 1)

    def test_only_the_time_of_the_wait_counts(self) -> None:
        self.assertEqual(judge({70: RESTING, 120: FREE, 395: RESTING, 900: FREE}, MISSING)[0], 1)
        self.assertEqual(judge({70: RESTING, 130: RESTING, 190: FREE}, MISSING)[0], 0)

    def test_a_dead_agents_state_ends_with_its_log(self) -> None:
        self.assertEqual(judge({0: RESTING, 60: RESTING}, MISSING)[0], 1)

    def test_an_agents_own_word_is_not_enough(self) -> None:
        for stalls in ("", "500"):
            self.assertEqual(judge({200: REFUSED}, MISSING, stalls=stalls)[0], 1)

    def test_the_demo_speaks_of_stalls_only_if_there_were_some(self) -> None:
        self.assertEqual(judge({0: FREE}), (0, ""))
        code, said = judge({0: FREE} | dict.fromkeys(range(150, 400, 60), REFUSED), stalls="")
        self.assertEqual(code, 0)
        self.assertIn("app: 50 s free to hold; 250 s refused for late timers", said)
        self.assertIn("This machine stalled", said)


class SummaryTest(unittest.TestCase):
    def test_names_each_test_that_failed_or_was_skipped(self) -> None:
        tests = r"""
            add_test(passes true)
            add_test(fails false)
            add_test(partly echo "Progress not judged: stalls")
            add_test(known echo "Expected failure: stalls")
            add_test(python echo "test_it (Case.test_it) ... skipped 'no module'")
            add_test(gtest printf "a.cc:1: Skipped\\none CPU\\n[  SKIPPED ] Suite.Case\\n")
            add_test(unexplained echo "[  SKIPPED ]")
            set_tests_properties(gtest unexplained PROPERTIES SKIP_REGULAR_EXPRESSION " SKIPPED ")"""
        script = """source scripts/common.sh
            { ctest --test-dir "$0" || skipped_in "$0/Testing/Temporary/LastTest.log"; } | not_passed"""
        with tempfile.TemporaryDirectory() as folder:
            Path(folder, "CTestTestfile.cmake").write_text(tests)
            said = subprocess.check_output(["bash", "-c", script, folder], cwd=ROOT, text=True)
        expected = [
            "SKIPPED unexplained (Skipped)",
            "SKIPPED python: 'no module'",
            "SKIPPED gtest: one CPU",
            "SKIPPED IN PART partly: Progress not judged: stalls",
            "SKIPPED AS A KNOWN BUG known: stalls",
            "FAILED fails (Failed)",
        ]
        self.assertCountEqual(said.splitlines(), expected)


if __name__ == "__main__":
    unittest.main()
