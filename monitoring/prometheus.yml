# Prometheus's configuration for one cluster.
# `keel cluster init` writes this file, and the three that it names.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: keel
    authorization:
      credentials_file: metrics.token
    file_sd_configs:
      - files: [keel-targets.json]
