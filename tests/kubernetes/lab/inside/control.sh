# The control machine: the nodes' switch, etcd and the control plane. It runs no pods.
# shellcheck shell=bash

ip link add switch address "02:00:00:00:00:0$LAB_NUMBER" up type bridge
ip address add "$CONTROL_ADDRESS/24" dev switch
sysctl -q net.ipv4.ip_forward=0

start etcd --data-dir /run/lab/etcd --listen-client-urls http://127.0.0.1:2379 \
  --advertise-client-urls http://127.0.0.1:2379 --listen-peer-urls http://127.0.0.1:2380
await 20 etcd busybox wget -qO- http://127.0.0.1:2379/version

run_api_server() {
  start kube-apiserver --etcd-servers http://127.0.0.1:2379 \
    --advertise-address "$CONTROL_ADDRESS" --service-cluster-ip-range "$SERVICE_NETWORK" \
    --tls-cert-file "$LAB_DIR/api.crt" --tls-private-key-file "$LAB_DIR/api.key" \
    --token-auth-file "$LAB_DIR/tokens.csv" --authorization-mode Node,RBAC --allow-privileged \
    --service-account-issuer https://kubernetes.default.svc \
    --service-account-key-file "$LAB_DIR/api.crt" --service-account-signing-key-file "$LAB_DIR/api.key" \
    --kubelet-client-certificate "$LAB_DIR/api.crt" --kubelet-client-key "$LAB_DIR/api.key" \
    --kubelet-preferred-address-types InternalIP
  echo $! >/run/lab/api.pid
  wait $! || true
  rm /run/lab/api.pid
}
while :; do
  [[ -e /run/lab/api.stopped ]] || run_api_server
  sleep 0.2
done &
await 60 "the API server" kubectl get --raw /readyz

start kube-controller-manager --kubeconfig "$KUBECONFIG" --leader-elect=false --secure-port 0 \
  --root-ca-file "$LAB_DIR/api.crt" --service-account-private-key-file "$LAB_DIR/api.key" \
  --flex-volume-plugin-dir /run/lab/volume-plugins
start kube-scheduler --kubeconfig "$KUBECONFIG" --leader-elect=false --secure-port 0
