# The rules expect one cluster, scraped as the job "heatsink".
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: heatsink
    static_configs:
      # List every control process: any may be elected, and only that one has the cluster's gauges.
      - targets: ["10.0.1.10:7009", "10.0.1.11:7009", "10.0.2.10:7009", "10.0.2.11:7009", "10.0.3.10:7009"]
      - targets: ["10.0.1.21:7109", "10.0.2.21:7109", "10.0.3.21:7109"] # nodes
      - targets: ["10.0.1.31:8009", "10.0.2.31:8009"] # routers
