"""An estate of nginx, HAProxy, Redis, dnsmasq and curl, in the less usual shapes that clusters have.

A model wrote it from the manual. Each client prints a line for each answer, so its log gives the true rate.
"""

import json
from typing import Any

Object = dict[str, Any]

SPACE = "odd"
PROGRAMS = ("nginx", "haproxy", "redis-server", "redis-cli", "curl", "dnsmasq", "bash")
EXEMPTION = {"ripplemap.io/budget": "exempt"}
CALLS = {
    ("browser", "edge"),
    ("edge", "web"),
    ("edge", "web-canary"),
    ("web", "api"),
    ("web-canary", "beta"),
    ("api", "vault"),
    ("worker", "redis"),
    ("worker", "config"),
    ("worker", "logs"),
    ("redis", "redis"),
    ("scraper", "api"),
    ("debug", "legacy"),
    ("debug", "node-cache"),
    ("debug", "resolver"),
    ("detour", "portal"),
    ("emitter", "statsd"),
    ("emitter", "syslog"),
    ("payer", "inlet"),
    ("beta.cronjob", "config"),
    ("stray", "logs"),
    ("loop", "loop"),
}


def container(name: str, script: str, **more: Any) -> Object:
    node = {"name": "NODE", "valueFrom": {"fieldRef": {"fieldPath": "status.hostIP"}}}
    image = {"image": "lab/odd:1", "imagePullPolicy": "Never", "resources": {"requests": {"cpu": "50m"}}}
    return {"name": name, "command": ["bash", "-c", script], "env": [node], **image, **more}


def nginx(port: int = 8080, upstream: str = "", **declared: int) -> Object:
    action = f"proxy_pass http://{upstream};" if upstream else 'return 200 "ok\\n";'
    folders = "".join(f"{kind}_temp_path /tmp;" for kind in "client_body proxy fastcgi uwsgi scgi".split())
    config = (
        f"daemon off; pid /tmp/pid; events {{}} http {{ access_log off; keepalive_requests 50; {folders}"
        f" server {{ listen {port}; location /healthz {{ return 200; }} location / {{ {action} }} }} }}"
    )
    return container(
        "nginx",
        f"echo '{config}' >/tmp/conf; exec nginx -e stderr -c /tmp/conf",
        ports=[{"name": "http", "containerPort": port, **declared}],
        readinessProbe={"httpGet": {"path": "/healthz", "port": "http"}, "periodSeconds": 2},
    )


def curl(server: str, rate: int, name: str = "curl") -> Object:
    return container(name, f'while :; do curl -sN -m 2 --rate {rate}/s "http://{server}/[1-1000]"; done')


def pod(*containers: Object, node: int = 0, **more: Any) -> Object:
    place = {"nodeName": f"node{node}"} if node else {}
    return {"containers": containers, "terminationGracePeriodSeconds": 1, **place, **more}


def thing(kind: str, name: str, spec: Object, **metadata: Any) -> Object:
    version = {"Pod": "v1", "Service": "v1", "CronJob": "batch/v1"}.get(kind, "apps/v1")
    metadata |= {"name": name, "namespace": SPACE}
    return {"apiVersion": version, "kind": kind, "metadata": metadata, "spec": spec}


def workload(
    name: str,
    pods: Object,
    kind: str = "Deployment",
    selector: Object | None = None,
    version: str = "v1",
    **metadata: Any,
) -> Object:
    selector = selector or {"app": name}
    template = {"metadata": {"labels": selector | {"version": version}}, "spec": pods}
    return thing(kind, name, {"selector": {"matchLabels": selector}, "template": template}, **metadata)


def service(name: str, port: Object | None = None, **more: Any) -> Object:
    ports = [port or {"port": 80, "targetPort": "http"}]
    return thing("Service", name, {"selector": {"app": name}, "ports": ports, **more})


def canary_chain() -> list[Object]:
    """Two Deployments behind one Service, whose named port differs between them, and an ExternalName."""
    config = (
        "global\n maxconn 200\n nbthread 1\ndefaults\n mode http\n option http-server-close\n"
        " timeout connect 2s\n timeout client 9s\n timeout server 9s\n"
        "listen edge\n bind :8080\n server web web:80\n"
    )
    haproxy = container(
        "haproxy",
        f"echo '{config}' >/tmp/conf; exec haproxy -f /tmp/conf",
        ports=[{"name": "http", "containerPort": 8080}],
    )
    alias = {"type": "ExternalName", "externalName": f"api.{SPACE}.svc.cluster.local"}
    canary = {"app": "web", "track": "canary"}
    return [
        *map(service, ("edge", "web", "api", "beta", "vault")),
        thing("Service", "backend", alias),
        workload("browser", pod(curl("edge", 40))),
        workload("edge", pod(haproxy)),
        workload("web", pod(nginx(8080, "backend"))),
        workload("web-canary", pod(nginx(9090, "beta")), selector=canary, version="v2"),
        workload("api", pod(nginx(8080, "vault"), node=2)),
        workload("beta", pod(nginx())),
        workload("vault", pod(nginx()), annotations=EXEMPTION),
    ]


def worker_and_redis() -> list[Object]:
    """An init container, a native sidecar, and a StatefulSet whose second pod replicates the first."""
    first = [
        container("fetch", "until curl -s -m 2 config; do sleep 1; done"),
        curl("logs", 5, "shipper") | {"restartPolicy": "Always"},
    ]
    client = container(
        "client", "while :; do redis-cli -h redis-0.redis -r 500 -i 0.03 incr n; sleep 0.1; done"
    )
    follow = "[ $HOSTNAME = redis-0 ] || follow='--replicaof redis-0.redis 6379'"
    server = container("redis", f"{follow}; exec redis-server --protected-mode no --dir /tmp $follow")
    redis = workload("redis", pod(server), "StatefulSet")
    redis["spec"] |= {"replicas": 2, "serviceName": "redis"}
    return [
        *map(service, ("config", "logs")),
        service("redis", {"port": 6379}, clusterIP="None"),
        workload("worker", pod(client, initContainers=first)),
        workload("config", pod(nginx())),
        workload("logs", pod(nginx())),
        redis,
    ]


def through_nodes() -> list[Object]:
    """Pods that use their node's network, a hostPort, or another node's NodePort, and one-way datagrams."""
    on_node = {"hostNetwork": True, "dnsPolicy": "ClusterFirstWithHostNet"}
    sender = container(
        "sender", "exec 3>/dev/udp/syslog/514; while sleep 0.2; do echo a line for the log >&3; done"
    )
    return [
        workload("scraper", pod(curl("api", 10), node=2, **on_node), annotations=EXEMPTION),
        workload("hidden", pod(nginx(9200) | {"ports": [], "readinessProbe": None}, node=3, **on_node)),
        service("hidden", {"port": 80, "targetPort": 9200}),
        workload("seeker", pod(curl("hidden", 10), node=1)),
        workload("inlet", pod(nginx(), node=2)),
        service("inlet", {"port": 80, "targetPort": "http", "nodePort": 30082}, type="NodePort"),
        workload("payer", pod(curl("10.200.0.12:30082", 40), node=1), annotations=EXEMPTION),
        workload("node-cache", pod(nginx(9100), node=3, **on_node), annotations=EXEMPTION),
        service("node-cache"),
        workload("portal", pod(nginx(), node=3)),
        service("portal", {"port": 80, "targetPort": "http", "nodePort": 30081}, type="NodePort"),
        workload("detour", pod(curl("10.200.0.12:30081", 20), node=1)),
        workload("statsd", pod(nginx(8080, hostPort=8126), node=1)),
        workload("emitter", pod(curl("$NODE:8126", 20), sender, node=1)),
        workload("syslog", pod(container("sink", "exec dnsmasq -d -R -p 514"), node=2)),
        service("syslog", {"port": 514, "protocol": "UDP"}),
    ]


def bare() -> list[Object]:
    """A pod with no controller, a ReplicaSet with no Deployment, and a UDP server at a remapped port."""
    asker = container("asker", "while sleep 0.2; do nslookup -type=a a.test resolver | grep Name; done")
    debug = pod(curl("legacy", 40), curl("node-cache", 20, "cache"), asker, node=1)
    return [
        thing("Pod", "debug", debug, labels={"run": "debug"}),
        workload("legacy", pod(nginx(), node=2), "ReplicaSet", annotations=EXEMPTION),
        service("legacy"),
        workload("resolver", pod(container("dnsmasq", "exec dnsmasq -d -R -p 5353 -A /test/192.0.2.1"))),
        service("resolver", {"port": 53, "targetPort": 5353, "protocol": "UDP"}),
    ]


def muddles() -> list[Object]:
    """A CronJob with a Deployment's name, a pod that calls its own Service, and one to be relabelled."""
    run = pod(container("curl", "curl -s config"), restartPolicy="Never")
    template = {"metadata": {"labels": {"app": "beta-cleanup", "version": "v1"}}, "spec": run}
    return [
        thing("CronJob", "beta", {"schedule": "* * * * *", "jobTemplate": {"spec": {"template": template}}}),
        workload("loop", pod(nginx(), curl("loop", 30))),
        service("loop"),
        workload("stray", pod(curl("logs", 10))),
    ]


def manifest() -> str:
    space = {"apiVersion": "v1", "kind": "Namespace", "metadata": {"name": SPACE}}
    things = canary_chain() + worker_and_redis() + through_nodes() + bare() + muddles()
    things.sort(key=lambda one: one["kind"] != "Service")  # nginx looks up names as it starts
    return json.dumps({"apiVersion": "v1", "kind": "List", "items": [space, *things]})
