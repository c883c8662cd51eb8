"""Reads the pods that the chart makes. It installs nothing."""

import os
import subprocess
import unittest
from pathlib import Path
from typing import Any

import yaml

HERE = Path(__file__).resolve().parent
CHART = HERE.parents[1] / "packaging/helm/ripplemap"
HELM = Path(os.environ.get("LAB_PROGRAMS", "/opt/ripplemap-kubernetes"), "bin/helm")
KINDS = ("Pod", "DaemonSet", "StatefulSet", "Deployment", "Job")


def objects_in(node: Any) -> list[dict[str, Any]]:
    """Those that make pods. The hooks carry some of them as text."""
    if isinstance(node, str):
        return objects_in(yaml.safe_load(node)) if node.lstrip().startswith("apiVersion:") else []
    if isinstance(node, dict):
        own = [node] if "spec" in node and node.get("kind") in KINDS else []
        return own + objects_in(list(node.values()))
    return [found for item in node for found in objects_in(item)] if isinstance(node, list) else []


def pods_of_type(kind: str, *values: str) -> set[str]:
    """The first container's name, for each pod with that SELinux type."""
    text = subprocess.check_output([HELM, "template", CHART, *(f"--set={one}" for one in values)])
    specs = [one["spec"].get("template", one)["spec"] for one in objects_in(list(yaml.safe_load_all(text)))]
    return {spec["containers"][0]["name"] for spec in specs
            if spec.get("securityContext", {}).get("seLinuxOptions", {}).get("type") == kind}


class ChartTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls) -> None:
        subprocess.run([HERE / "lab/install"], check=True)

    def test_only_pods_that_use_the_node_leave_selinux_confinement(self) -> None:
        on_the_node = {"agent", "done", "unpack", "erase"}
        self.assertEqual(pods_of_type("spc_t"), on_the_node | {"controller"})
        self.assertEqual(pods_of_type("spc_t", "servers.storageClass=fast"), on_the_node)
        self.assertEqual(pods_of_type("own_t", "seLinuxType=own_t"), on_the_node | {"controller"})
        self.assertEqual(pods_of_type("spc_t", "seLinuxType="), set())


if __name__ == "__main__":
    unittest.main()
