metadata: {namespace: shop, labels: {ripplemap-perimeter: p}, annotations: {ripplemap-service: db}}
spec:
  podSelector: &db {matchLabels: {app: db}, matchExpressions: [{key: track, operator: In, values: [a, b]}]}
  policyTypes: [Ingress, Egress]
  ingress:
  - from: [{podSelector: *db}, {ipBlock: {cidr: 10.0.0.0/8, except: [10.1.0.0/16]}}]
    ports: [{protocol: TCP, port: 80, endPort: 90}]
