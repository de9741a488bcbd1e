# Create targets.json with: crosscut endpoints --config crosscut.toml --json > targets.json
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

# Without an Alertmanager, the alerts notify nobody. Replace this address with that of yours.
alerting:
  alertmanagers:
    - static_configs:
        - targets: ["localhost:9093"]

scrape_configs:
  # The rules need this job name.
  - job_name: crosscut
    honor_labels: true
    file_sd_configs:
      - files: [targets.json]
