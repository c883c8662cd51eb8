"""`ripplemap doctor` on this host, and in surroundings that no agent can work in. Needs root."""

import subprocess
import unittest

from programs import RIPPLEMAP


def doctor(*surroundings: str) -> subprocess.CompletedProcess[str]:
    command = [*surroundings, RIPPLEMAP, "doctor", "--seconds=2"]
    return subprocess.run(command, capture_output=True, text=True, check=False)


class DoctorTest(unittest.TestCase):
    def test_it_passes_this_host_and_leaves_its_network_alone(self) -> None:
        script = 'was=$(ip link); "$@"; code=$?; [ "$(ip link)" = "$was" ] && echo unchanged; exit $code'
        result = doctor("unshare", "--net", "sh", "-c", script, "sh")
        self.assertRegex(result.stdout, r"Record traffic +yes", result.stderr)
        self.assertRegex(result.stdout, r"Prove dependencies +yes")
        self.assertIn("unchanged", result.stdout)
        # The machine's own stalls are a true finding.
        self.assertRegex(result.stdout, r"Hold requests +((yes|limited): for up to|NO: its timers run too)")
        self.assertEqual(result.returncode, 2 if "NO" in result.stdout else 0)

    def test_it_names_a_time_namespace(self) -> None:
        result = doctor("unshare", "--time", "--monotonic=1000", "--fork")
        self.assertRegex(result.stdout, r"Record traffic +NO: .*outside any time namespace")
        self.assertEqual(result.returncode, 2)

    def test_it_blames_a_policy_and_not_the_kernel_when_bpf_is_forbidden(self) -> None:
        result = doctor("unshare", "--user", "--map-root-user")
        self.assertRegex(result.stdout, r"Record traffic +NO: BPF is forbidden here")
        self.assertEqual(result.returncode, 2)

    def test_it_names_a_missing_capability(self) -> None:
        result = doctor("setpriv", "--bounding-set=-sys_admin")
        self.assertIn("needs root", result.stderr)
        self.assertEqual(result.returncode, 1)


if __name__ == "__main__":
    unittest.main()
