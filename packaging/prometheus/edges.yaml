# Scrapes the edges and the rules of what should never happen. docs/monitoring.md explains it.
# The token and the authority are in the cluster's folder clients/reader.
rule_files: [alerts.yaml]
scrape_configs:
  - job_name: ripplemap-edges
    scrape_interval: 30s
    scheme: https
    metrics_path: /api/v1/metrics
    params: {limit: ["1000"]}
    authorization: {credentials_file: reader.token}
    tls_config: {ca_file: authority.pem}
    static_configs:
      - targets: ["CONTROLLER:7442"]
