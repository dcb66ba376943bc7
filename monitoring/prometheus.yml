# An example for one cluster. `keel cluster init` writes keel-targets.json.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: keel
    file_sd_configs:
      - files: [keel-targets.json]
