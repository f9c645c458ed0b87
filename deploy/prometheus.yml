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
