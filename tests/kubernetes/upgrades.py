"""What `helm upgrade` restarts, refuses and undoes, on real Kubernetes. Needs root."""

import json
import time

from trial import CHART, Trial, new_trial

SERVERS = ("-l", "app.kubernetes.io/component=server")
DELETING_CLASS = {
    "apiVersion": "storage.k8s.io/v1",
    "kind": "StorageClass",
    "metadata": {"name": "fast"},
    "provisioner": "example.com/disks",
}


def upgrade(trial: Trial, *values: str, timeout: str = "5m") -> str:
    """Returns why it failed, or nothing."""
    options = (f"--set={value}" for value in ("image.pullPolicy=Never", *values))
    try:
        trial.helm("upgrade", "ripplemap", CHART, f"--timeout={timeout}", *options)
    except ChildProcessError as failure:
        return str(failure)
    return ""


def servers(trial: Trial) -> set[str]:
    return {pod["metadata"]["uid"] for pod in trial.pods(*SERVERS)}


def main() -> None:
    with new_trial(LAB_NODES="5") as trial:
        trial.install()
        trial.kubectl("-n", "ripplemap", "wait", "pods", *SERVERS, "--for=condition=Ready", "--timeout=180s")
        first = servers(trial)
        assert not upgrade(trial) and servers(trial) == first, "the same values must restart nothing"

        trial.kubectl("apply", "-f", "-", text=json.dumps(DELETING_CLASS))
        assert "reclaimPolicy: Retain" in upgrade(trial, "servers.storageClass=fast")

        too_large = "servers.resources.collector.requests.cpu=1000"
        assert upgrade(trial, "servers.count=5", too_large, timeout="40s")
        assert len(servers(trial) - first) == 2
        assert not (failure := upgrade(trial)), failure
        listing = ("-n", "ripplemap", "get", "statefulsets,services,pvc,pv,pods", "-o", "name")
        trial.wait_until_none(
            "part of the two servers is left",
            time.time() + 60,
            lambda: [name for name in trial.kubectl(*listing).split() if "server-5" in name],
        )
        print(trial.ripplemap("status"))


if __name__ == "__main__":
    main()
