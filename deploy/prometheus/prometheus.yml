# A complete Prometheus configuration for one exchange. See docs/runbooks.md#alerts.
global:
  scrape_interval: 5s
  evaluation_interval: 5s
rule_files:
  - alerts.yml
scrape_configs:
  - job_name: lucerna
    # The deployment directory's file, which gives each server its job and instance labels.
    file_sd_configs:
      - files: [prometheus-targets.json]
        refresh_interval: 10s
