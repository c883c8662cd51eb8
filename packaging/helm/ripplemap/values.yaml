# docs/kubernetes.md says how to install, upgrade and uninstall.
image:
  repository: ripplemap
  tag: ""  # the chart's appVersion by default
  architecture: amd64  # pods run only on such nodes. "" is for an image that has every node's
  pullPolicy: IfNotPresent
  pullSecrets: []  # such as [{name: registry}]

# Goes before the names of this cluster's workloads and nodes. It can't change later, and one cluster of a map needs none.
clusterName: ""
site: kubernetes
# Their workloads are never held. Nor are those of the system's namespaces and of the release's own.
exemptNamespaces: []
retentionMinutes: 1440
# How long the times and names of messages stay, which only tests and `ripplemesh replay` read.
messageRetentionMinutes: 15
logLevel: info
# Under SELinux, the type of the pods that use their node's network or folders. "" leaves them the runtime's default.
seLinuxType: spc_t

# Each server is a pod with a collector and a detector. The first ones also run a controller and etcd.
servers:
  count: 3  # an upgrade may lower either number by one, while the other servers are healthy
  controllers: 3
  # With no class, each new server keeps its data in this folder of its node.
  storageClass: ""
  acceptDeletingClass: false  # whether that class's reclaimPolicy may be Delete; each install or upgrade sets the volumes to Retain
  storageSize: 100Gi
  nodeFolder: /var/lib/ripplemap-servers
  nodeFolderMiB: 102400  # there, a server refuses new records while its old ones take this much
  deleteData: false  # whether an uninstall deletes the servers' data, which otherwise stays for the next install
  # For agents outside this cluster: the Services' type, and the name or address that leads to each.
  serviceType: ClusterIP
  addresses: []
  nodeSelector: {}
  tolerations: []
  resources:
    etcd: {requests: {cpu: 50m, memory: 64Mi}}
    controller: {requests: {cpu: 100m, memory: 256Mi}}
    collector: {requests: {cpu: 100m, memory: 128Mi}}
    detector: {requests: {cpu: 100m, memory: 128Mi}}

# Further clusters for these servers to watch, such as
#   - {name: west, server: "https://west.example:6443", secret: west-access}
# The Secret is in the release's namespace, and has the keys ca.crt and token.
otherClusters: []

# With these set, the chart runs only agents, for servers that are elsewhere.
join:
  controllers: []  # ADDRESS:7443
  authority: ""    # the content of their authority.pem

agents:
  config: {}  # the `agent` section of docs/configuration.md
  nodeSelector: {}
  tolerations: [{operator: Exists}]
  priorityClassName: ""
  # Set no CPU limit: an agent that is throttled stops its experiments.
  resources: {requests: {cpu: 200m, memory: 128Mi}}
