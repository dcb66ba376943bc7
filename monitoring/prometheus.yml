# An example for one cluster. Each target is a daemon's metrics_listen.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: keel
    static_configs:
      - targets: ["192.0.2.1:7401", "192.0.2.11:7402", "192.0.2.21:7403"]
