# Scrapes one node on the same machine, and evaluates the alerts.
global:
  scrape_interval: 5s
  evaluation_interval: 5s
rule_files:
  - alerts.yml
scrape_configs:
  - job_name: tilbury
    static_configs:
      - targets: ["127.0.0.1:7401"]
  # Add the address of `tilbury probe`, which is 127.0.0.1:7411 by default.
  - job_name: tilbury-probe
    static_configs:
      - targets: []
  # Add the --metrics-address of each terminal, bridge and relayer.
  - job_name: tilbury-lanes
    static_configs:
      - targets: []
