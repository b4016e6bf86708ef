# For Prometheus 2.42 or later, on a machine with the servers as the package configures them.
# Remove the jobs of those that you do not run. A guardian's metrics are public, so you can add the others'.

global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

# Alertmanager tells you of an alert. Without it, one only shows on Prometheus's own page.
alerting:
  alertmanagers:
    - static_configs: [{ targets: ["localhost:9093"] }]

scrape_configs:
  - job_name: guardian
    static_configs: [{ targets: ["localhost:7402"] }]
  # A page of under 1 kB, so that an outage pages at once. A scrape may take only as long as its
  # interval, so no alert depends on this one's success.
  - job_name: guardian-outages
    scrape_interval: 1s
    metrics_path: /metrics/outages
    static_configs: [{ targets: ["localhost:7402"] }]
  # This is also the port of `harbormint serve`, which needs no job for its web wallet.
  - job_name: gateway
    scrape_interval: 5s
    static_configs: [{ targets: ["localhost:7431"] }]
  - job_name: reserve
    static_configs: [{ targets: ["localhost:7432"] }]
  - job_name: web-wallet
    static_configs: [{ targets: ["localhost:7433"] }]
  - job_name: shop
    static_configs: [{ targets: ["localhost:7434"] }]
