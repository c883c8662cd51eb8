"""No program that uses gRPC runs exit handlers, which would free OpenSSL's state under gRPC's threads."""

import os
import re
import subprocess
import tempfile
import unittest
from pathlib import Path

from programs import BIN_DIR, RIPPLEMAP, RIPPLEMESH

# The loader then tells of each library that it starts, and of each that its own exit handler ends.
TRACED = os.environ | {"LD_DEBUG": "files"}
HANDLERS_RAN = r"calling fini: \S*/libc\.so"
USES_GRPC = r"calling init: \S*/libgrpc"


def trace(*command: str | Path) -> str:
    return subprocess.run(command, env=TRACED, capture_output=True, text=True, check=False).stderr


class ExitTest(unittest.TestCase):
    def assert_skips_handlers(self, said: str) -> None:
        self.assertRegex(said, USES_GRPC)
        self.assertNotRegex(said, HANDLERS_RAN)

    def test_the_program_that_runs_them_has_no_grpc(self) -> None:
        said = trace(BIN_DIR / "ripplemesh-process", "--help")
        self.assertRegex(said, HANDLERS_RAN)
        self.assertNotRegex(said, USES_GRPC)

    def test_commands_skip_them_whether_they_succeed_or_fail(self) -> None:
        for program in (RIPPLEMAP, RIPPLEMESH):
            for arguments in (["--help"], ["no-such-command"]):
                self.assert_skips_handlers(trace(program, *arguments))
        self.assert_skips_handlers(trace(RIPPLEMAP, "status", "--config=/no/such/file"))

    def test_a_node_skips_them_when_it_is_stopped(self) -> None:
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (folder / "catalog.csv").write_text("host,site,address,service,port\nh1,main,127.0.0.1,s1,8000\n")
        roles = [f"--{role}=main=127.0.0.1" for role in ("etcd", "controller", "detector")]
        init = [RIPPLEMAP, "init", f"--catalog={folder}/catalog.csv", f"--out={folder}/cluster", *roles]
        subprocess.run([*init, "--collector=main=127.0.0.1,main=127.0.0.1"], check=True, capture_output=True)
        serve = [RIPPLEMAP, "serve", f"{folder}/cluster/nodes/controller-1/config.yaml"]
        alone = ["unshare", "--net", "sh", "-ec", 'ip link set lo up; LD_DEBUG=files exec "$@"', "sh"]
        with subprocess.Popen([*alone, *serve], stderr=subprocess.PIPE, text=True) as node:
            assert node.stderr
            said = ""
            for line in node.stderr:
                said += line
                if "can't lead" in line:  # it has dialled etcd in vain
                    node.terminate()
        self.assertEqual(node.returncode, 0, said[-1000:])
        self.assert_skips_handlers(said)

    def test_the_tests_skip_them_too(self) -> None:
        programs = [*BIN_DIR.parent.rglob("*_test"), BIN_DIR / "agent_bench"]
        said = {program.name: trace(program, "--help") for program in programs if program.is_file()}
        self.assertRegex(said["collector_server_test"], USES_GRPC)
        self.assertEqual([name for name in said if re.search(HANDLERS_RAN, said[name])], [])

    def test_no_code_of_theirs_calls_exit(self) -> None:
        for program in (RIPPLEMAP, RIPPLEMESH):
            imports = subprocess.check_output(["nm", "-Du", program], text=True)
            self.assertIn(" quick_exit@", imports)
            self.assertNotIn(" exit@", imports)


if __name__ == "__main__":
    unittest.main()
