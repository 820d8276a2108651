# A Prometheus configuration for one cluster. Copy alerts.yml and the cluster's ca.pem beside it.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: cdg
    scheme: https
    tls_config: { ca_file: ca.pem }
    static_configs:
      - targets: ["cdg1.example.com:7402", "cdg2.example.com:7402", "cdg3.example.com:7402"]
